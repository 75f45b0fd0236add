package node

import (
	"reflect"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/consensus"
)

func TestNotesOfBackupsMergeAlikeInEitherOrder(t *testing.T) {
	serving, dismissed := charter.Key{1}, charter.Key{2}
	inForce := func(grant client.FollowerGrant) bool { return grant.Operator == serving }
	first, second := consensus.Cursor{ClusterID: 7, Index: 10}, consensus.Cursor{ClusterID: 7, Index: 20}
	a := backupNotes{client.FollowerGrant{Number: 9, Operator: dismissed}, backupMade{Number: 2, Time: 5}, []contradiction{{first, true}}}
	b := backupNotes{client.FollowerGrant{Number: 3, Operator: serving}, backupMade{Number: 1, Time: 900}, []contradiction{{first, false}, {second, false}}}
	want := backupNotes{b.Grant, a.Made, []contradiction{{first, true}, {second, false}}}
	for _, got := range []backupNotes{a.merged(b, inForce), b.merged(a, inForce), want.merged(a, inForce).merged(b, inForce)} {
		if !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	if len(want.unaccepted(7)) != 1 || len(want.unaccepted(8)) != 0 {
		t.Error("a contradiction must stop its own lineage until it is accepted, and no other")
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
