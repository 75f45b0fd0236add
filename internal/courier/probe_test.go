package courier

import (
	"context"
	"crypto/tls"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

func TestALongSilenceForgetsNoLeaderAndOverlooksNoNode(t *testing.T) {
	nodes := chartertest.New("search", 1).Charter.Region(1).Nodes
	p := newPeer(1)
	p.leader.Store(4)
	s := search{misses: 1_000_000}
	calls := map[charter.NodeID]int{}
	for range 40 {
		calls[s.next(p, nodes).ID]++
		s.misses++
	}
	if len(calls) != charter.RegionSize || calls[4] < 30 {
		t.Errorf("the nodes were called so often: %v", calls)
	}
	s.invited = true
	for range 4 {
		if called := s.next(p, nodes); called.ID != 4 {
			t.Errorf("node 4 has just called, and node %d is called back", called.ID)
		}
		s.misses++
	}
}

// Followers shake hands to find out whether they can reach what their leader cannot.
func TestACallThatSaysNothingIsNotTakenForTheLeaders(t *testing.T) {
	t.Parallel()
	home := archipelago(t, 1, 2, Config{})[0]
	home.setPaused(false)
	called := home.leader()
	conn, err := newAdversary(home, 2, 1).dial(home)
	check(t, err)
	defer conn.Close()
	check(t, conn.(*tls.Conn).CloseWrite())
	io.Copy(io.Discard, conn)
	called.mu.Lock()
	defer called.mu.Unlock()
	if called.peers[2].hangUp != nil {
		t.Error("it was given its region's place at the terminal")
	}
}

func TestAnOutageIsTimedFromTheFirstPacketThatGoesUnacknowledged(t *testing.T) {
	const sentAt = time.Minute + time.Millisecond
	for timeout, want := range map[time.Duration]time.Duration{4 * time.Second: outageAfter, 9 * time.Second: 9 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			ctx, end := context.WithCancelCause(t.Context())
			began := time.Now()
			watchForOutage(ctx, func() silence {
				age := time.Since(began)
				return silence{awaiting: age >= sentAt, retrying: age >= sentAt+timeout, unheard: age}
			}, end)
			if took := time.Since(began) - sentAt; (took - want).Abs() > time.Second {
				t.Errorf("with a timeout of %v the call ended after %v, want %v", timeout, took, want)
			}
		})
	}
}
