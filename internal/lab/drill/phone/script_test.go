package phone

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

// The table of failovers does not reach every limit, and a script that was more patient than the pages would flatter the nodes.
func TestThePagesKeepTheScriptsTimes(t *testing.T) {
	ms := time.Duration.Milliseconds
	for file, lines := range map[string][]string{
		"region.js": {
			fmt.Sprintf("patience = %d;", ms(doorPatience)), fmt.Sprintf("retryFor = %d;", ms(retryFor)),
			fmt.Sprintf("{ patience: %d, lasts: %d, attempts: %d, lastAttempt: %d }", ms(stallPatience), ms(scanLasts), scanAttempts, lastScanAttempt.Milliseconds()),
		},
		"hedge.js": {fmt.Sprintf("longestStall = %d;", ms(longestStall)), fmt.Sprintf("queuedAfter = %d;", ms(queuedAfter))},
		"doors.js": {
			fmt.Sprintf("{ afterRead: %d, afterOrder: %d }", ms(openAfterRead), ms(openAfterOrder)), fmt.Sprintf("waitsKept = %d;", waitsKept),
		},
		"backoff.js": {
			fmt.Sprintf("firstPause = %d;", ms(firstPause)), fmt.Sprintf("longestPause = %d;", ms(longestPause)), fmt.Sprintf("triesKept = %d;", ms(triesKept)),
			fmt.Sprintf("{ first: %d, later: %d }", ms(firstPauseInACrush), ms(laterPauseInACrush)),
		},
		"feed.js":     {fmt.Sprintf("longestSilence = %d;", ms(longestSilence)), fmt.Sprintf("longestStandbySilence = %d;", ms(longestStandbySilence))},
		"standbys.js": {fmt.Sprintf("standbys = %d;", standbys), fmt.Sprintf("longestPause = %d;", ms(longestStandbyPause)), fmt.Sprintf("lookEvery = %d;", ms(lookEvery))},
	} {
		page, err := os.ReadFile("../../../web/pages/lib/" + file)
		if err != nil {
			t.Fatal(err)
		}
		for _, line := range lines {
			if !strings.Contains(string(page), line) {
				t.Errorf("%s does not say %q", file, line)
			}
		}
	}
}
