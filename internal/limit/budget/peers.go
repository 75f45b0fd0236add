package budget

import (
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
)

// Another region's slices cost it nothing to make, compress a hundredfold, and are kept
// for ever even if every export is refused. So each region has a budget too, and its
// members' purses here share another of the same size.

// A limit is the bytes that may be written at once, and how fast that refills.
type limit struct{ atOnce, perSecond int64 }

var limits = [...]limit{
	// Room for a backlog of a hundred million exports, and for some 160 GB in a week.
	ample: {8 << 30, 256 << 10},
	// The gigabyte between low disks and full ones then lasts for ten days.
	tight: {16 << 20, 1 << 10},
}

const (
	ample = iota
	tight
)

// A Peer is one epoch of a region's keys, so that what a thief wrote does not hold
// up the keys that replace his.
type Peer struct {
	Region charter.RegionID
	Epoch  uint32
}

func (p Peer) isVoid(network *charter.Charter) bool {
	region := network.Region(p.Region)
	return region != nil && p.Epoch < region.FirstEpoch
}

// Peers meters what other regions write. The zero value is ready, and safe for concurrent use.
type Peers struct {
	mu      sync.Mutex
	elapsed int64
	room    Room
	debts   map[Peer]*peerDebt
}

type peerDebt struct {
	bytes      [len(limits)]int64
	refilledAt int64
	lately     decayingSum
	unsaved    bool
}

// Advance gives the region's elapsed time, in milliseconds.
func (p *Peers) Advance(elapsed int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.elapsed = elapsed
}

// SetRoom gives the latest news of the disks.
func (p *Peers) SetRoom(room Room) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.room = room
}

// Charge counts what a peer has written.
func (p *Peers) Charge(peer Peer, bytes uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.debts == nil {
		p.debts = make(map[Peer]*peerDebt)
	}
	if p.debts[peer] == nil {
		p.debts[peer] = &peerDebt{refilledAt: p.elapsed}
	}
	debt := p.debts[peer]
	debt.refill(p.elapsed)
	debt.unsaved = true
	debt.bytes[ample] += int64(bytes)
	if p.isTight(debt) {
		debt.bytes[tight] += int64(bytes)
	}
	debt.lately.add(p.elapsed, bytes)
}

// isTight holds for all peers when the disks are low, and before that for one that has taken half of the room.
func (p *Peers) isTight(debt *peerDebt) bool {
	return p.room.Low || p.room.pressure(debt.lately.valueAt(p.elapsed)) > 1
}

// MustWait reports whether a peer has used up its budget.
func (p *Peers) MustWait(peer Peer) bool { return p.Wait(peer) > 0 }

// Wait returns how long it will be until a peer may write again, or zero.
func (p *Peers) Wait(peer Peer) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	debt := p.debts[peer]
	if debt == nil {
		return 0
	}
	debt.refill(p.elapsed)
	wait := limits[ample].wait(debt.bytes[ample])
	if p.isTight(debt) {
		wait = max(wait, limits[tight].wait(debt.bytes[tight]))
	}
	return wait
}

// NearLimit reports whether a peer has used most of its budget, or could in a moment.
func (p *Peers) NearLimit(peer Peer) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	debt := p.debts[peer]
	if debt == nil {
		debt = &peerDebt{}
	}
	aboutToTighten := p.room.pressure(debt.lately.valueAt(p.elapsed)+marginBytes) > 1
	return p.room.Low || aboutToTighten || p.used(debt) >= most
}

func (l limit) wait(owed int64) time.Duration {
	if owed < l.atOnce {
		return 0
	}
	return time.Duration((owed-l.atOnce)/l.perSecond+1) * time.Second
}

// Spenders returns the regions that have used most of a budget, or more, under keys that are not void.
func (p *Peers) Spenders(network *charter.Charter) (regions []charter.RegionID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for peer, debt := range p.debts {
		if p.used(debt) >= most && !peer.isVoid(network) {
			regions = append(regions, peer.Region)
		}
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

func (p *Peers) used(debt *peerDebt) float64 {
	debt.refill(p.elapsed)
	used := float64(debt.bytes[ample]) / float64(limits[ample].atOnce)
	if p.isTight(debt) {
		used = max(used, float64(debt.bytes[tight])/float64(limits[tight].atOnce))
	}
	return used
}

func (d *peerDebt) refill(elapsed int64) {
	seconds := max(0, elapsed-d.refilledAt) / 1000
	d.refilledAt += seconds * 1000
	for i, limit := range limits {
		d.bytes[i] = max(0, d.bytes[i]-seconds*limit.perSecond)
	}
}
