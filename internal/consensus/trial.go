package consensus

import (
	"os"
	"strconv"
)

// These choose among the ways of pacing that are being compared.
var (
	trialMajority = trial("PACE_MAJORITY") == 1
	trialFixed    = trial("PACE_FIXED")
	trialBehind   = trial("PACE_BEHIND")
	trialDelayMs  = int64(trial("PACE_DELAY"))
	trialMax      = trial("PACE_MAX")
)

func trial(name string) int {
	n, _ := strconv.Atoi(os.Getenv(name))
	return n
}
