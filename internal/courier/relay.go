package courier

import (
	"maps"
	"slices"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
)

// sampleRecords is the most of a stream of exports that goes to a relay which is only being tried:
// half a day of an ordinary one. A flood would only reach its destination twice.
const sampleRecords = 4 * certificate.MaxRecords

// A role is what a peer carries for one destination.
type role struct {
	// sample limits it to the oldest exports that wait in each stream.
	sample bool
	// held is set if it takes what this region holds for others, besides this region's own.
	held bool
	// prompt is set if it is expected to pass cargo on at once.
	prompt bool
}

// leavesOut reports whether a span lies beyond the sample of a stream whose oldest waiting record
// is given. Control never does, since the cancel of a sampled export may be anywhere in it.
func (r role) leavesOut(span cargo.Span, oldest uint64) bool {
	return r.sample && span.Stream.Kind == certificate.Exports && span.Records.First >= oldest+sampleRecords
}

// roleOf reports whether a peer is to relay for a destination, and how.
func (r *routes) roleOf(now time.Time, peer, destination charter.RegionID) (_ role, relays bool) {
	if r.handsOver(destination) {
		return role{held: true, prompt: true}, peer == r.hub
	}
	chosen, guess := r.relays(now, destination)
	if len(chosen) == 0 {
		return role{}, false
	}
	if peer == chosen[0] && guess {
		return r.guessRole(destination), true
	}
	if peer == chosen[0] {
		return role{held: true}, true
	}
	// The second relay may be the detour, which gives it what is held too.
	other, proven := r.detourTo(now, destination, chosen[:1])
	second := slices.Contains(chosen, peer)
	if peer != other {
		return role{}, second
	}
	return role{sample: !proven && !second, held: true}, true
}

// reviewRelaying decides which destinations the peer relays for, and returns
// those to ask it about: new ones, and now and then the rest, since a relay may
// lose what it holds. Reviews come thick as a call begins, when other links are coming up too.
func (s *session) reviewRelaying(now time.Time) (regions []charter.RegionID) {
	if !s.peer.review.Swap(false) && !s.reached(now, s.reviewDue) {
		return nil
	}
	s.reviewDue = now.Add(min(max(now.Sub(s.began)/4, linger), s.config.RelayAfter/10))
	s.reached(now, s.reviewDue)
	network := s.node.Charter()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, region := range network.Regions {
		if region.ID == s.peer.region || region.ID == s.node.Region() {
			continue
		}
		var role role
		relays := s.mayNeedRelay(region.ID)
		if relays {
			role, relays = s.routes.roleOf(now, s.peer.region, region.ID)
		}
		if !relays {
			delete(s.destinations, region.ID)
			continue
		}
		isNew := s.destinations[region.ID] == nil
		if isNew {
			s.destinations[region.ID] = new(destination)
		}
		to := s.destinations[region.ID]
		if isNew || !to.servedAt.IsZero() && now.Sub(to.servedAt) >= 3*s.config.RelayAfter {
			regions, to.servedAt, to.open = append(regions, region.ID), time.Time{}, false
		}
		to.role = role
	}
	return regions
}

// noteServed starts the wait before the peer is next asked. A question holds cargo back,
// so if the wait ran from the last one, a slow peer would be sent nothing but questions.
func (s *session) noteServed(now time.Time) {
	for _, to := range s.destinations {
		if to.open && to.servedAt.IsZero() {
			to.servedAt = now
		}
	}
}

// mayNeedRelay reports whether to look for a relay to a region. A large network does so only once
// cargo waits, since most of those that are out of reach will never have any. The caller holds c.mu.
func (c *Courier) mayNeedRelay(region charter.RegionID) bool {
	p := c.peers[region]
	return c.isSmall() || p == nil || p.link == nil || p.waiting.Load() > 0 || c.routes.handsOver(region)
}

// reviewRelays has every link reconsider whom it relays for. The caller holds c.mu.
func (c *Courier) reviewRelays() {
	for region := range c.routes.connected {
		c.peers[region].review.Store(true)
		signal(c.peers[region].work)
	}
}

// crampedShare divides the quota of a leader that is short of disk, for what its siblings hand it.
// Only the leader can pass their cargo on. By default it leaves 8 MiB for each source.
const crampedShare = 8

// crampedQuota is stretched to twice a large parcel, which would otherwise never fit. Exports may not use all of a quota.
func crampedQuota(quota int64, piece cargo.Piece) int64 {
	return min(quota, max(quota/crampedShare, 2*spool.InBlocks(int64(len(piece.Frame)))))
}

// mostOffered bounds the intervals that an arrival remembers of one stream. An honest one has a few.
const mostOffered = 64

// keepBehindControl puts a parcel for another region in the spool, unless it is exports whose control has
// been turned away, and is still missing. A full quota may be one key's junk, so that stops another key's exports
// only if the spool lacks control which their label names, or their source's statement counts.
func (a *arrival) keepBehindControl(piece cargo.Piece) (cargo.Delivery, error) {
	if err := a.catchUpFor(piece.Parcel); err != nil {
		return cargo.Delivery{}, err
	}
	if a.way == byDrive && a.spool.Quota() < 0 {
		return cargo.Delivery{}, nil // It is no relay, so the unload has no lack of room to report.
	}
	control, by := controlOf(piece.Parcel.Stream), spool.SealerOf(piece.Parcel)
	if rank(piece) == rankExports && (a.stillUnkept(control, by) || a.stillUnkept(control, spool.AnyKey) || a.refusedCancelsOf(piece.Parcel.Label)) {
		return cargo.Delivery{OverQuota: 1}, nil
	}
	if rank(piece) == rankExports && a.unamended[control] {
		return cargo.Delivery{Early: 1}, nil
	}
	quota, hasDisk := a.quotaFor(piece)
	if err := a.noteCrowding(quota, piece); err != nil {
		return cargo.Delivery{}, err
	}
	if rank(piece) == rankExports && a.crowded[control.Source] && a.spool.LacksAnyCounted(spool.SpansOf(a.offered, control)) {
		return cargo.Delivery{OverQuota: 1}, nil
	}
	result := cargo.Delivery{OverQuota: 1}
	if hasDisk {
		result = a.keepWithin(quota, piece)
	} else {
		by = spool.AnyKey
	}
	if a.way == bySibling && result.Relayed > 0 {
		a.noteInherited(control.Destination)
	}
	if rank(piece) != rankControl {
		return result, nil
	}
	if hasDisk && result.Relayed+result.OverQuota > 0 {
		a.noteOffered(piece.Parcel.Span)
	}
	if result.OverQuota > 0 {
		lot := spool.Lot{Stream: control, Sealer: by}
		a.unkept[lot] = hull(a.unkept[lot], piece.Parcel.Records)
	}
	// On a link, amendments come first. So none will make this good, and the call may last for days.
	if a.way != byLink && result.Forged > 0 && a.lacksKeysOf(piece.Parcel) {
		a.unamended[control] = true
	}
	return result, nil
}

// stillUnkept reports whether control that found no room has been neither kept nor delivered since.
func (a *arrival) stillUnkept(control certificate.Stream, by spool.Sealer) bool {
	lot := spool.Lot{Stream: control, Sealer: by}
	records, unkept := a.unkept[lot]
	if unkept && a.spool.Covers(spool.HeldSpan{Span: cargo.Span{Stream: control, Records: records}, Sealer: by}) {
		delete(a.unkept, lot)
		return false
	}
	return unkept
}

// beginAfresh is due when a caller asks about some destinations. It then sends all their control
// that is still needed, and what was turned away may have settled by another way.
func (a *arrival) beginAfresh(destinations []charter.RegionID) {
	maps.DeleteFunc(a.unkept, func(lot spool.Lot, _ certificate.Interval) bool {
		return slices.Contains(destinations, lot.Stream.Destination)
	})
}

// hull returns the least interval that has both. The first may be empty.
func hull(a, b certificate.Interval) certificate.Interval {
	if a.Empty() {
		return b
	}
	return certificate.Interval{First: min(a.First, b.First), End: max(a.End, b.End)}
}

// quotaFor returns the quota within which a parcel is to be kept, unless the disk has no room for it.
func (a *arrival) quotaFor(piece cargo.Piece) (quota int64, hasDisk bool) {
	if a.node.HasSpareRoom() {
		return a.spool.Quota(), true
	}
	return crampedQuota(a.spool.Quota(), piece), a.way == bySibling
}

// noteCrowding gives the spool the newest statements once a source is short of room, since they
// tell its cancels from junk. A drive's may have come in through another node.
func (a *arrival) noteCrowding(quota int64, piece cargo.Piece) error {
	source := piece.Parcel.Stream.Source
	if a.node.Charter().Region(source) != nil && a.spool.IsCrowded(quota, piece) {
		a.crowded[source] = true
	}
	if !a.crowded[source] || a.informed {
		return nil
	}
	if a.way == byDrive {
		if err := a.node.CatchUp(a.ctx); err != nil {
			return err
		}
	}
	a.informed = true
	return a.refreshBoard()
}

// noteOffered bounds what is remembered by joining a stream's spans into one.
func (a *arrival) noteOffered(control cargo.Span) {
	a.offered.Add(control)
	if spans := spool.SpansOf(a.offered, control.Stream); len(spans) > mostOffered {
		control.Records = certificate.Interval{First: spans[0].Records.First, End: spans[len(spans)-1].Records.End}
		a.offered.Add(control)
	}
}

// lacksKeysOf reports whether a label names an epoch that the charter does not know.
// No relay carries such a parcel without having the amendment or the swap too.
func (c *Courier) lacksKeysOf(parcel *cargo.Parcel) bool {
	source := c.node.Charter().Region(parcel.Stream.Source)
	return source != nil && source.NodesAt(parcel.Epoch) == nil
}

// keepWithin puts a parcel for another region in the spool.
func (c *Courier) keepWithin(quota int64, piece cargo.Piece) cargo.Delivery {
	result := c.spool.KeepWithin(quota, c.node.Charter(), c.node.Region(), piece)
	if result.Relayed > 0 {
		c.wake(piece.Parcel.Stream.Destination)
	}
	return result
}
