package node

import (
	"testing"
	"time"
)

func TestANodeThatOftenStallsStillFindsItsFollowerAbsent(t *testing.T) {
	now := time.Now()
	f := following{counted: now}
	pass := func(span time.Duration, inTouch bool) {
		for range span / time.Second {
			now = now.Add(time.Second)
			f.countAbsence(now, inTouch)
		}
	}
	if pass(10*followerAbsence, false); f.isAbsent() {
		t.Error("a node that is cut off blames the follower")
	}
	for range 3 {
		pass(followerAbsence/2, true)
		pass(2*time.Second, false)
	}
	if !f.isAbsent() {
		t.Error("stalls hide the absence")
	}
	if f.advance(followerProgress{Index: 1}); f.isAbsent() {
		t.Error("a claim does not end the absence")
	}
}
