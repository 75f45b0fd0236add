package server

import (
	"os"
	"regexp"
	"testing"
	"time"
)

func TestSystemdLeavesANodeTheTimeToStop(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/islandline.service")
	setting := regexp.MustCompile(`(?m)^TimeoutStopSec=(\d+)$`).FindSubmatch(unit)
	if setting == nil {
		t.Fatalf("the unit sets no limit: %v", err)
	}
	// As long again is for handing over, and for closing the store.
	if limit, _ := time.ParseDuration(string(setting[1]) + "s"); limit < 2*(leaveTime+drainTime) {
		t.Errorf("it is killed after %v", limit)
	}
}
