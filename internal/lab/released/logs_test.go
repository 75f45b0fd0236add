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

func recordedLogs(t *testing.T) []Log {
	file, err := os.Open("testdata/logs.gob.zst")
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
	for _, log := range recordedLogs(t) {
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
	held := map[string]bool{}
	for _, log := range recordedLogs(t) {
		maps.Copy(held, log.Kinds())
	}
	wanted := slices.Concat(
		numbered("proposal", 1, 12), numbered("order", 1, 10), numbered("order", 32, 39), numbered("order", 64, 66),
		numbered("remedy", 1, 9), numbered("purpose", 0, 4), numbered("control", 1, 11), numbered("verdict", 0, 10),
		[]string{"restore", "outage", "time put back", "statement", "amendment", "relayed payment"},
		[]string{"fence lifted", "sums booked", "stop", "correction with a spent part"},
	)
	for refusal := range ledger.AlreadyPaid + 1 {
		wanted = append(wanted, "answer "+refusal.Code())
	}
	for _, kind := range wanted {
		if !held[kind] {
			t.Errorf("no log has this: %s", kind)
		}
	}
}
