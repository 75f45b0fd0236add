package courier

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
)

func TestEachLeaderThatHangsIsAwaitedNoLongerThanTheFirst(t *testing.T) {
	p := newPeer(1).patience
	for _, leader := range []charter.NodeID{1, 2, 3, 1} {
		if got := p.with(leader); got != leastPatience {
			t.Errorf("node %d is given %v", leader, got)
		}
		p.noteLate(leader)
	}
}

func TestANodeThatIsAlwaysLateIsGivenLongerEachTime(t *testing.T) {
	p := newPeer(1).patience
	for _, want := range []time.Duration{30, 60, 120, 240, 240} {
		p.noteReply(2, time.Second, time.Hour)     // A follower says who leads.
		p.noteReply(1, time.Second/2, time.Second) // The hello is answered at once.
		if p.noteLate(1); p.with(1) != want*time.Second {
			t.Errorf("it is given %v, want %v", p.with(1), want*time.Second)
		}
	}
}

func TestPatienceComesDownToWhatRepliesTake(t *testing.T) {
	for _, c := range []struct{ least, replies, want time.Duration }{
		{leastPatience, time.Second, leastPatience},
		{leastPatience, 20 * time.Second, 80 * time.Second},
		{leastPatience, 100 * time.Second, mostPatience},
		{thinPatience, time.Second, thinPatience},
	} {
		p := patience{least: c.least}
		for range 4 {
			p.noteLate(1)
		}
		for stood := time.Duration(0); stood < 3*mostPatience; stood += c.replies {
			p.noteReply(1, c.replies, c.replies)
		}
		if got := p.with(1); got != c.want {
			t.Errorf("replies that take %v are given %v, want %v", c.replies, got, c.want)
		}
	}
}
