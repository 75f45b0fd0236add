package follower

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
	if f.advance(followerProgress{Index: 1}, 1); f.isAbsent() {
		t.Error("a claim does not end the absence")
	}
}

func TestAFollowerThatIsBehindAndGetsNoFurtherIsAbsent(t *testing.T) {
	now := time.Now()
	f := following{counted: now}
	call := func(claims ...followerProgress) {
		for range 2 * followerAbsence / time.Second {
			now = now.Add(time.Second)
			f.countAbsence(now, true)
			for _, claim := range claims {
				f.advance(claim, 7)
			}
		}
	}
	if call(followerProgress{Index: 5}); !f.isAbsent() {
		t.Error("a follower that repeats itself hides its absence")
	}
	if call(followerProgress{Withdrawn: true}, followerProgress{Index: 5}); !f.isAbsent() {
		t.Error("so does one that withdraws its claim and makes it again")
	}
	if f.advance(followerProgress{Index: 6}, 7); f.isAbsent() {
		t.Error("a follower that gets on is absent")
	}
	if call(followerProgress{Index: 7}); f.isAbsent() {
		t.Error("a follower that has everything is absent")
	}
}
