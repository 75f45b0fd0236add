package api

import (
	"testing"
	"time"
)

// A check that meets a change of leader can take a second.
func TestFeedsOutlastOneLateCheckButNotALostQuorum(t *testing.T) {
	for silence, want := range map[time.Duration]bool{0: true, 1500 * time.Millisecond: true, 3 * time.Second: false} {
		h := newHeartbeats(func(age time.Duration) bool { return silence <= age })
		if got := h.inTouch(); got != want {
			t.Errorf("%v after the last check that passed, feeds go on: %t", silence, got)
		}
	}
}
