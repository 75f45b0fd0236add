package client

import (
	"testing"
	"time"
)

func TestACallThatHasWaitedLongWakesLessOften(t *testing.T) {
	wakings := 0
	for waited := time.Duration(0); waited < time.Minute; wakings++ {
		waited += (&call{launched: time.Now().Add(-waited)}).review()
	}
	if wakings > 60 {
		t.Errorf("a call wakes %d times in a minute's outage", wakings)
	}
}
