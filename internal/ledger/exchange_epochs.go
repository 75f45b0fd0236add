package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A region's checkpoint keys change from time to time, and each set is an epoch.
// Cargo that old keys signed may be on a boat for months, so those keys stay good
// for what was written in their time. Two things say where that time ended, and
// neither rests on the old keys' own word:
//
//   - A statement by the keys in force gives the size that each stream had when
//     they took over, and when earlier keys did. Older keys may certify no more than that.
//   - A new generation, which only the trustees can begin, starts each stream
//     afresh. Keys that had been retired by then may certify none of it.
//
// Both are kept as a keyLimit. Limits only ever add to each other, so a thief who
// signs a generous one gains nothing, and a stingy one ends with its generation.
//
// An amendment can outrun that statement. Until it comes, nothing tells a forgery
// from true cargo, so nothing new is taken under older keys. That loses nothing:
// a source sends its records until they are acknowledged. Once it has come, only records
// that it vouches for are taken: see [View.checkVouched].

// A keyLimit bounds what the keys of all epochs before one may certify.
type keyLimit struct {
	epoch uint32
	sizes [2]uint64 // by kind
}

func (k *keyLimit) code(c *coder) {
	number(c, &k.epoch)
	number(c, &k.sizes[0], &k.sizes[1])
}

// retired reports whether a checkpoint goes beyond what its keys may certify.
func (p *Peer) retired(checkpoint certificate.Checkpoint) bool {
	return slices.ContainsFunc(p.keyLimits, func(limit keyLimit) bool {
		return checkpoint.Epoch < limit.epoch && checkpoint.Size > limit.sizes[checkpoint.Stream.Kind]
	})
}

// hasLimit reports whether it is known where the keys before an epoch stopped.
func (p *Peer) hasLimit(epoch uint32) bool {
	return epoch == 0 || slices.ContainsFunc(p.keyLimits, func(limit keyLimit) bool { return limit.epoch >= epoch })
}

// checkOlderKeys says why what a slice under retired keys would do may not be done, if so.
// Such keys halt nothing: if the stream has truly forked, the keys in force will show it.
func (v View) checkOlderKeys(from *Peer, s *certificate.Slice, found finding) error {
	switch {
	case found.contradiction != nil:
		return ErrRetiredKeysDisagree
	case len(found.fresh) == 0:
		return nil
	case !from.hasLimit(from.epoch):
		return ErrAwaitsStatement
	}
	return v.checkVouched(s, found.fresh)
}

// Outdated reports whether a statement is by keys that the charter has since replaced.
// It may be a thief's, and the keys in force will say all that was true in it.
func (n *Notice) Outdated(network *charter.Charter) bool {
	return n.Epoch < network.Region(n.Region).Epoch
}

// limitOlderKeys keeps the first word of each epoch.
func (p *peer) limitOlderKeys(epoch uint32, exports, controls uint64) {
	if !p.hasLimit(epoch) {
		p.keyLimits = append(p.keyLimits, keyLimit{epoch, [2]uint64{exports, controls}})
		p.unsaved = true
	}
}

// rotationsToState leaves out a rotation once the peer has all that was written before
// the next. Keys that were retired by then have nothing left to forge.
func (p *peer) rotationsToState() (stated []certificate.Rotation) {
	for _, limit := range p.rotations {
		if p.acked[certificate.Exports].Prefix() >= limit.sizes[certificate.Exports] &&
			p.acked[certificate.Controls].Prefix() >= limit.sizes[certificate.Controls] {
			stated = nil
		}
		stated = append(stated, certificate.Rotation{
			Epoch: limit.epoch, Exports: limit.sizes[certificate.Exports], Controls: limit.sizes[certificate.Controls],
		})
	}
	return stated
}

// followEpoch notes where this region's old keys stopped, if they have.
func (l *Ledger) followEpoch(was *charter.Region) {
	if is := l.charter.Region(was.ID); is.ID == l.summary.Region && is.Epoch != was.Epoch {
		l.summary.Unstated = true // The next statement limits the old keys.
		for _, p := range l.exchange.peers {
			p.rotations = append(p.rotations, keyLimit{is.Epoch, p.sizes})
			p.rotations = p.rotations[max(0, len(p.rotations)-certificate.MostRotations):]
			p.unsaved = true
		}
		// A statement that awaits the old keys' signatures can no longer get them. Behind
		// a fence no new one would replace it, and the nodes would be asked for ever.
		l.books.Delete(unsignedTable, key(0))
	}
}

// followKeys acts on an amendment to a region's entry. If that has made keys void,
// they may have been stolen, and so nothing is left standing on their word.
func (l *Ledger) followKeys(was *charter.Region, fenced bool) {
	l.followEpoch(was)
	is, cured := l.charter.Region(was.ID), l.charter.Cured() == was.ID
	if from := l.peer(is.ID); from != nil && is.Generation > was.Generation && (fenced || !cured) {
		from.vouching.forgotBelow = from.floor()
	}
	if is.FirstEpoch == was.FirstEpoch {
		return
	}
	held, found := first(l.view.NoticesOf(Statement, is.ID))
	if found && held.Epoch < is.FirstEpoch {
		l.books.Delete(noticeTable, held.key())
		l.books.Delete(rankTable, key(uint64(is.ID)))
	}
	if line, found := l.view.lineOf(is.ID); found && line.Epoch < is.FirstEpoch {
		l.books.Delete(lineTable, key(uint64(is.ID)))
	}
	// A region that is only being restored cannot restate its purses for days, and
	// nobody has said that its keys were stolen. Its travellers go on spending.
	onlyRestored := fenced && !cured
	if from := l.peer(is.ID); from != nil && !onlyRestored {
		from.doubtedBelow = from.floor()
		l.awaitRestatement(from)
		if cured {
			from.vouching.robbedBelow = from.floor()
		}
	}
}
