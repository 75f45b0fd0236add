package budget

import (
	"maps"
	"math"
	"time"

	"kestrelsound.coop/islandline/charter"
)

// Accounts cost a registrar nothing, so no allowance for each can bound them all. Once all together
// have lately written more than the disks have left, they share one rate by fair queueing:
// whoever writes less than an equal part never waits, and the others divide the rest.

const (
	// lastsMS sets that rate: at any time the room that is left would last so long.
	lastsMS = 7 * 24 * 60 * 60 * 1000
	// leastRate, in bytes a millisecond, keeps a region paying on its last room: 25,000 payments in 90 minutes.
	leastRate = float64(16<<20) / refillMS
	// leastBurst is a few payments, which any account may make at once however large the crowd.
	leastBurst = 4 << 10
	// sweepMS is how long an account that owes nothing may go on being counted.
	sweepMS = 60 * 1000
	// A restart may forget unsavedBytes of what was written, and so few commits need a write for it.
	unsavedBytes = 1 << 20
)

// crowdKey is that of the saved sum. A holder's is longer.
const crowdKey = "c"

// A crowd is guarded by the meter's mutex, but for what only Charge and Advance touch.
type crowd struct {
	written decayingSum
	// fresh is not yet in written, and unsaved not yet saved. They need no lock.
	fresh, unsaved uint64
	// served is how many bytes an account that never ceased to owe has been refilled.
	served float64
	// paidAt is the value of served at which each account will owe nothing. It is nil while there is room.
	paidAt            map[charter.AccountID]float64
	servedAt, sweptAt int64
}

// inCrowd leaves out officers, who must be able to deal with a crowd, and purses, which [Peers] bounds.
func (s Signer) inCrowd() bool { return s.Account != charter.Treasury && !s.Pooled }

func (m *Meter) chargeCrowd(signer Signer, bytes uint64) {
	if !signer.inCrowd() {
		return
	}
	c := &m.crowd
	c.fresh += bytes
	if c.paidAt != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		c.paidAt[signer.Account] = max(c.paidAt[signer.Account], c.served) + float64(bytes)/float64(signer.Times)
	}
}

func (c *crowd) advance(elapsed int64, room Room) {
	c.written.add(elapsed, c.fresh)
	c.unsaved, c.fresh = c.unsaved+c.fresh, 0
	switch {
	case room.pressure(c.written.bytes) <= 1:
		c.paidAt = nil
	case c.paidAt == nil:
		c.paidAt = map[charter.AccountID]float64{}
	default:
		c.served += c.rateForEach(room) * float64(max(elapsed-c.servedAt, 0))
	}
	c.servedAt = elapsed
	if elapsed-c.sweptAt >= sweepMS {
		c.sweptAt = elapsed
		maps.DeleteFunc(c.paidAt, func(_ charter.AccountID, at float64) bool { return at <= c.served })
	}
}

// rateForEach is in bytes a millisecond.
func (c *crowd) rateForEach(room Room) float64 {
	return max(float64(room.SpareBytes)/lastsMS, leastRate) / float64(max(len(c.paidAt), 1))
}

// wait lets an account run ahead by what it is refilled in 90 minutes.
func (c *crowd) wait(signer Signer, room Room) time.Duration {
	if c.paidAt == nil || !signer.inCrowd() || room.pressure(c.written.bytes) <= 1 {
		return 0
	}
	rate := c.rateForEach(room)
	excess := c.paidAt[signer.Account] - c.served - max(rate*refillMS, leastBurst)
	return time.Duration(math.Ceil(max(excess, 0)/rate)) * time.Millisecond
}
