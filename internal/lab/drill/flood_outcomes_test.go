package drill

import (
	"context"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/lab/drill/check"
)

func TestAFloodThatLosesItsFollowerFailsSaysWhyAndStillJudgesTheMoney(t *testing.T) {
	for name, story := range map[string]struct{ killedAt, backAt, why string }{
		"before the unload": {"certificates in", "are unloaded again", "since its backup follower was away"},
		"before the load":   {"every drive is in", "for the outcomes", "loading cargo"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var running *Drill
			options := forTest(t, Options{Scale: 0.001, Rate: 30, Follower: true, Dir: t.TempDir()})
			options.Progress = writerFunc(func(said []byte) {
				t.Logf("%s", said)
				if strings.Contains(string(said), story.killedAt) {
					running.Net.Regions[0].KillFollower()
				} else if strings.Contains(string(said), story.backAt) {
					if err := running.Net.Regions[0].StartFollower(t.Context()); err != nil {
						t.Error(err)
					}
				}
			})
			report, err := Run(t.Context(), Scenario{Name: "flood", play: func(ctx context.Context, d *Drill) error {
				running = d
				return flood(ctx, d)
			}}, options)
			if err != nil {
				t.Fatal(err)
			}
			if report.OK() || !strings.Contains(report.evidence(), story.why) || report.Credited+report.Refused != 30_000 {
				t.Errorf("%d were credited and %d refused, and the evidence is:\n%s", report.Credited, report.Refused, report.evidence())
			}
			for _, verdict := range report.Verdicts {
				if verdict.Broken > 0 && verdict.Promise != check.P9 {
					t.Errorf("%v was called broken: %q", verdict.Promise, verdict.Evidence)
				}
			}
		})
	}
}
