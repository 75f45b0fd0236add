package web_test

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

func TestLiveLapsesWithinThreeSeconds(t *testing.T) {
	if knownbug.StillFails(t, "a-till-says-live-for-four-seconds", `"Live" lasts \d+ ms`) {
		return
	}
	declared := regexp.MustCompile(`const liveFor = (\d+)`).FindSubmatch(must(os.ReadFile("pages/lib/account.js"))(t))
	if lasts := must(strconv.Atoi(string(declared[1])))(t); lasts > 3000 {
		t.Errorf(`"Live" lasts %d ms`, lasts)
	}
}
