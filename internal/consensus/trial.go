package consensus

import (
	"os"
	"strconv"
)

var gathers = trial("GATHER", 1) == 1

func trial(name string, usual int64) int64 {
	if value, err := strconv.ParseInt(os.Getenv("TRIAL_"+name), 10, 64); err == nil {
		return value
	}
	return usual
}
