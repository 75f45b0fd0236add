package phone

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

// The tests against Chromium compare what is sent. They cannot compare when, on a busy machine.
func TestThePagesKeepTheScriptsTimes(t *testing.T) {
	ms := time.Duration.Milliseconds
	for file, lines := range map[string][]string{
		"hedge.js": {
			fmt.Sprintf("nodesAsked = %d;", nodesAsked), fmt.Sprintf("{ lastBy: %d, apart: %d }", ms(lastStepBy), ms(stepsApart)),
			fmt.Sprintf("leastWait = %d;", ms(leastWait)), fmt.Sprintf("leastLife = %d;", ms(leastLife)),
		},
		"region.js": {
			fmt.Sprintf("patience = %d;", ms(doorPatience)), fmt.Sprintf("retryFor = %d;", ms(retryFor)),
			fmt.Sprintf("{ patience: %d, lasts: %d, attempts: %d, atOnce: %d, lastLasts: %d }", ms(stallPatience), ms(scanLasts), scanAttempts, ms(atOnce), ms(lastLasts)),
		},
		"backoff.js":  {fmt.Sprintf("firstPause = %d;", ms(firstPause)), fmt.Sprintf("longestPause = %d;", ms(longestPause))},
		"feed.js":     {fmt.Sprintf("longestSilence = %d;", ms(longestSilence)), fmt.Sprintf("longestStandbySilence = %d;", ms(longestStandbySilence))},
		"standbys.js": {fmt.Sprintf("standbys = %d;", standbys), fmt.Sprintf("longestPause = %d;", ms(longestStandbyPause))},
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
