package drill

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/lab/drill/check"
	"kestrelsound.coop/islandline/internal/lab/drill/hostile"
)

func TestFloodKeepsEveryPromiseUnderEveryAttack(t *testing.T) {
	report := rehearse(t, "flood", Options{Scale: 0.01, Hostile: true}, floodKeys...)
	for _, name := range hostile.Names() {
		counts, _ := report.Figures.Get("attack_" + strings.ReplaceAll(name, "-", "_")).(hostile.Counts)
		if counts["sent"] == 0 {
			t.Errorf("the attack %s sent nothing: %v", name, counts)
		}
	}
	if judged := report.Verdicts[check.Attacks].Checked; judged <= int64(len(hostile.Names())) {
		t.Errorf("the attackers' answers and accounts were judged only %d times", judged)
	}
}
