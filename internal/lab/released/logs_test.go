package released

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/ledger"
)

// The releases of each level.
const ofLevel1, ofLevel2, ofLevel3, ofLevel4 = "e1dfa224", "5bbbacc2", "82d4b407", "fb153be6"

func eachRelease(t *testing.T, test func(t *testing.T, release string)) {
	t.Parallel()
	for _, release := range []string{ofLevel1, ofLevel2, ofLevel3, ofLevel4} {
		t.Run(release, func(t *testing.T) { test(t, release) })
	}
}

func recorded(t *testing.T, release, fixture string) []Log {
	file, err := os.Open("testdata/" + release + "/" + fixture + ".gob.zst")
	Check(t, err)
	defer file.Close()
	logs, err := ReadLogs(file)
	Check(t, err)
	return logs
}

func sameLines(t *testing.T, what string, got, want []string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("%s:\n\t%s\nwant:\n\t%s", what, strings.Join(got, "\n\t"), strings.Join(want, "\n\t"))
	}
}

func TestEachRecordedLogGivesTheAnswersAndDigestsThatItGaveTheRelease(t *testing.T) {
	t.Parallel()
	for _, release := range []string{ofLevel3, ofLevel4} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			replay(t, recorded(t, release, "logs"))
		})
	}
}

func TestBooksFromBeforeLevel3GoOnAsTheyDidUnderTheRelease(t *testing.T) {
	t.Parallel()
	replay(t, recorded(t, ofLevel3, "books"))
}

func replay(t *testing.T, logs []Log) {
	for _, log := range logs {
		t.Run(log.Name, func(t *testing.T) {
			t.Parallel()
			got, err := log.Replay(t.Context())
			for i, answer := range got.Answers {
				if want := log.Result; answer != want.Answers[i] || got.Digests[i] != want.Digests[i] {
					t.Fatalf("a change is not gated on its level. Entry %d of region %d is %s.\ntoday:   digest %016x, %s\nrelease: digest %016x, %s",
						i, log.Region, log.KindsOf(i), got.Digests[i], answer, want.Digests[i], want.Answers[i])
				}
			}
			Check(t, err)
			sameLines(t, "the region would send", got.Outgoing, log.Result.Outgoing)
			sameLines(t, "the deep audit finds", got.Findings, nil)
		})
	}
}

func numbered(kind string, first, last int) (kinds []string) {
	for number := first; number <= last; number++ {
		kinds = append(kinds, fmt.Sprint(kind, " ", number))
	}
	return kinds
}

// The numbers are all that the release had.
func TestTheRecordedLogsHoldEveryKindOfEntry(t *testing.T) {
	t.Parallel()
	wanted := slices.Concat(
		numbered("proposal", 1, 12), numbered("order", 1, 10), numbered("order", 32, 39), numbered("order", 64, 66),
		numbered("remedy", 1, 5), numbered("purpose", 0, 4), numbered("control", 1, 11), numbered("verdict", 0, 10),
		[]string{"restore", "outage", "time put back", "statement", "amendment", "relayed payment", "fence lifted", "sums booked", "stop"},
	)
	wanted = slices.Concat(wanted, []string{"proposal 16", "purpose 5"}, numbered("order", 12, 15), numbered("order", 40, 42), numbered("control", 12, 14))
	for refusal := ledger.OverDailyLimit; refusal <= ledger.NeedsLimit; refusal++ {
		wanted = append(wanted, "answer "+refusal.Code())
	}
	wantKinds(t, ofLevel3, wanted)
}

func TestTheRecordedLogsOfLevel4HoldWhatItBrought(t *testing.T) {
	t.Parallel()
	wantKinds(t, ofLevel4, slices.Concat(
		numbered("order", 18, 20), numbered("order", 43, 45), numbered("control", 15, 20), []string{"order 68", "proposal 21", "proposal 26"},
	))
}

func wantKinds(t *testing.T, release string, wanted []string) {
	held := map[string]bool{}
	for _, log := range recorded(t, release, "logs") {
		maps.Copy(held, log.Kinds())
	}
	for _, kind := range wanted {
		if !held[kind] {
			t.Errorf("no log has this: %s", kind)
		}
	}
}
