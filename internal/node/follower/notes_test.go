package follower

import (
	"reflect"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/consensus"
)

func TestNotesOfBackupsMergeAlikeInEitherOrder(t *testing.T) {
	earlier := grantNumbered(9)
	later := earlier.replacedBy(client.FollowerGrant{Number: 3}, 0)
	first, second := consensus.Cursor{ClusterID: 7, Index: 10}, consensus.Cursor{ClusterID: 7, Index: 20}
	a := Notes{earlier, backupMade{Number: 2, Time: 5}, []contradiction{{first, true}}}
	b := Notes{later, backupMade{Number: 1, Time: 900}, []contradiction{{first, false}, {second, false}}}
	want := Notes{b.Grant, a.Made, []contradiction{{first, true}, {second, false}}}
	for _, got := range []Notes{a.merged(b, 0), b.merged(a, 0), want.merged(a, 0).merged(b, 0)} {
		if !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	if len(want.unaccepted(7)) != 1 || len(want.unaccepted(8)) != 0 {
		t.Error("a contradiction must stop its own lineage until it is accepted, and no other")
	}
}

func grantNumbered(number uint64) heldGrant {
	return heldGrant{}.replacedBy(client.FollowerGrant{Number: number}, 0)
}

func TestTheGrantThatTheLedgerNamesOutranksOneOfAForgottenHistory(t *testing.T) {
	forgotten, named := grantNumbered(1<<60), grantNumbered(1)
	if forgotten.outranks(named, named.id()) || !named.outranks(forgotten, named.id()) {
		t.Error("the higher number won")
	}
}

func TestABackupAgesByWhicheverClockHasMovedMore(t *testing.T) {
	const hour, noon = 3_600_000, 1_800_000_000_000
	made := backupMade{Number: 1, Time: noon, Elapsed: 100 * hour}
	for name, test := range map[string]struct {
		last    backupMade
		now     charter.Time
		elapsed int64
		want    time.Duration
	}{
		"a new region":       {backupMade{}, noon, hour, time.Hour},
		"never backed up":    {backupMade{}, noon, 27 * hour, 27 * time.Hour},
		"off overnight":      {made, noon + 27*hour, 108 * hour, 27 * time.Hour},
		"the date went back": {made, 0, 127 * hour, 27 * time.Hour},
		"restored since":     {made, noon + 2*hour, 50 * hour, 2 * time.Hour},
	} {
		if age, _ := test.last.age(test.now, test.elapsed); age != test.want {
			t.Errorf("%s: %v, want %v", name, age, test.want)
		}
	}
}
