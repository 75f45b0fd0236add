package phone

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

// The table of failovers compares the times of requests. These are the times of feeds.
func TestThePagesKeepTheScriptsTimes(t *testing.T) {
	ms := time.Duration.Milliseconds
	for file, lines := range map[string][]string{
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
