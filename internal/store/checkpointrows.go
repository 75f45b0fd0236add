package store

import (
	"encoding/binary"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// A slot is given as one byte, within its checkpoint.
//
//	checkpoint = 256 chains, { slot bundle }
//	amendment  = { slot chain bundle }
//	chain      = newest-id count [ balance entry ]

func checkpointKey(number int) []byte { return numberKey(balanceSpace, uint64(number)) }

// amendmentKey sorts just after its checkpoint's.
func amendmentKey(number int) []byte { return append(checkpointKey(number), 0) }

func (c *chain) append(to []byte) []byte {
	if c.count == 0 {
		return wire.AppendUvarints(to, uint64(c.newestID), 0)
	}
	return c.indexEntry.append(wire.AppendUvarints(to, uint64(c.newestID), c.count, uint64(c.balance)))
}

func readChain(r *wire.Reader) chain {
	c := chain{newestID: uint32(r.Uvarint()), count: r.Uvarint()}
	if c.count > 0 {
		c.balance = charter.Amount(r.Uvarint())
		c.indexEntry = readIndexEntry(r)
	}
	return c
}

func (b *books) saveCheckpoint(number int) {
	cs, first := &b.checkpoints, number*checkpointAccounts
	cs.growTo(first)
	chains, row := b.chains[min(first, len(b.chains)):min(first+checkpointAccounts, len(b.chains))], cs.row[:0]
	for i := range chains {
		row, cs.counts[first+i] = chains[i].append(row), chains[i].count
	}
	for range checkpointAccounts - len(chains) {
		row = new(chain).append(row)
	}
	for i := range chains {
		if bundle := &chains[i].bundle; bundle.last != 0 {
			row = bundle.append(append(row, byte(i)))
		}
	}
	saved := &cs.all[number]
	b.replaceTerm(&saved.own, checkpointKey(number), row)
	if saved.amendment != 0 {
		b.replaceTerm(&saved.amendment, amendmentKey(number), nil)
	}
	clear(saved.touched[:])
	cs.row = row
}

func (b *books) amendCheckpoint(number int) {
	cs, slots := &b.checkpoints, make([]uint32, 0, checkpointAccounts)
	for slot := range cs.touchedIn(number) {
		slots = append(slots, uint32(slot))
	}
	if len(slots) == 0 {
		return
	}
	b.ExpectPostings(slots)
	row := cs.row[:0]
	for _, slot := range slots {
		c := &b.chains[slot]
		row, cs.counts[slot] = c.bundle.append(c.append(append(row, byte(slot)))), c.count
	}
	b.replaceTerm(&cs.all[number].amendment, amendmentKey(number), row)
	cs.row = row
}

// loadCheckpoints returns their part of the digest.
func (b *books) loadCheckpoints() Digest {
	cs := &b.checkpoints
	for key, row := range scan(b.rows, []byte{balanceSpace}, []byte{balanceSpace + 1}) {
		number, r := int(binary.BigEndian.Uint64(key[1:])), wire.NewReader(row)
		first := number * checkpointAccounts
		if cs.growTo(first); len(key) == len(checkpointKey(0)) {
			cs.all[number].own = digestOf(key, row)
			b.readCheckpoint(r, first)
		} else {
			cs.all[number].amendment = digestOf(key, row)
			b.readAmendment(r, first)
		}
		sound(r, "a sheet")
	}
	for slot := range b.chains {
		cs.counts[slot] = b.chains[slot].count
	}
	b.closed = slices.Clone(cs.counts)
	return cs.digest()
}

func (b *books) readCheckpoint(r *wire.Reader, first int) {
	for slot := first; slot < first+checkpointAccounts; slot++ {
		if c := readChain(r); c != (chain{}) {
			*b.growTo(slot) = c
		}
	}
	for r.Len() > 0 {
		c := b.growTo(first + int(r.Byte()))
		c.bundle = readIndexEntry(r)
	}
}

func (b *books) readAmendment(r *wire.Reader, first int) {
	for r.Len() > 0 {
		slot := first + int(r.Byte())
		c := b.growTo(slot)
		*c = readChain(r)
		c.bundle = readIndexEntry(r)
		b.checkpoints.touch(slot)
	}
}
