package web_test

import (
	"os"
	"regexp"
	"strconv"
	"testing"
)

func TestLiveLapsesWithinThreeSeconds(t *testing.T) {
	declared := regexp.MustCompile(`const liveFor = (\d+)`).FindSubmatch(must(os.ReadFile("pages/lib/account.js"))(t))
	if lasts := must(strconv.Atoi(string(declared[1])))(t); lasts > 3000 {
		t.Errorf(`"Live" lasts %d ms`, lasts)
	}
}
