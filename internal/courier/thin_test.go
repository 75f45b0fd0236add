package courier

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/charter"
)

func TestAThinTerminalThatHearsItsOtherLinksTakesNoLossForAClosedWindow(t *testing.T) {
	for name, story := range map[string]struct {
		bits           int64
		crowded, hears bool
		want           time.Duration
	}{
		"it is full":            {128_000, true, true, thinPatience},
		"its window has closed": {128_000, true, false, outageAfter},
		"it has few links":      {128_000, false, true, outageAfter},
		"it is not thin":        {2_000_000, true, true, outageAfter},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := &Courier{config: Config{BitsPerSecond: story.bits}, terminal: newTerminal(story.bits)}
			c.isCrowded.Store(story.crowded)
			ctx, end := context.WithCancelCause(t.Context())
			near, far := net.Pipe()
			other, began := &meteredConn{Conn: near, ctx: ctx, terminal: c.terminal}, time.Now()
			watchForOutage(ctx, func() silence {
				if story.hears {
					go far.Write([]byte{0})
					other.Read(make([]byte, 1))
				}
				return silence{awaiting: true, retrying: true, unheard: time.Since(began), congested: c.silenceOf(nil).congested}
			}, end)
			if took := time.Since(began); (took - story.want).Abs() > time.Second {
				t.Errorf("%s, and the call ended after %v, not %v", name, took, story.want)
			}
		})
	}
}

func TestAThinTerminalIsPatientAndAlwaysProbesThePeerForWhichMostWaits(t *testing.T) {
	t.Parallel()
	c := archipelago(t, 1, 40, Config{BitsPerSecond: 128_000})[0].leader() // Its links are paused, so no keeper runs.
	c.mu.Lock()
	c.arrangeLinks()
	for id, p := range c.peers {
		p.waiting.Store(1)
		p.linkedAt.Store(int64(id))
	}
	oldest, next := c.peers[2], c.peers[3]
	c.mu.Unlock()
	oldest.waiting.Store(35)
	if eager, usual := c.probeWait(oldest), c.probeWait(next); eager >= usual || usual != c.probeInterval() {
		t.Errorf("it is probed every %v, and one with a single export every %v", eager, usual)
	}
	c.mu.Lock() // So that nothing counts its links meanwhile.
	defer c.mu.Unlock()
	for isCrowded, want := range map[bool]time.Duration{true: thinPatience, false: leastPatience} {
		c.isCrowded.Store(isCrowded)
		if patience := c.patienceWith(oldest, charter.NodeID(1)); patience != want {
			t.Errorf("with many links (%t), a reply is awaited for %v", isCrowded, patience)
		}
	}
}
