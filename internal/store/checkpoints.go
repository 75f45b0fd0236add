package store

import (
	"fmt"
	"iter"
	"math/bits"

	"kestrelsound.coop/islandline/charter"
)

// A balance checkpoint holds the chains of 256 accounts. With its amendment, if it has one, it is no older
// than the last close of a volume. So the checkpoints and the open volume together give every balance.
//
// To save them all at a close holds payments up for 25 ms in a region of 300,000. So from level 4 on they are saved
// one by one as the volume's last pages are turned, and its close only amends them with the chains that have changed since.
const checkpointAccounts = 256

// checkpoints is what memory knows of them.
type checkpoints struct {
	all []checkpoint
	// counts has, by slot, the length of each history as it was last saved.
	counts []uint64
	row    []byte // a buffer
}

type checkpoint struct {
	// touched has a bit for each chain that is not as the checkpoint says.
	touched [checkpointAccounts / 64]uint64
	// These are the terms of its two rows in the digest, or zero.
	own, amendment Digest
}

func (cs *checkpoints) growTo(slot int) {
	cs.all = append(cs.all, make([]checkpoint, max(0, slot/checkpointAccounts+1-len(cs.all)))...)
	cs.counts = append(cs.counts, make([]uint64, max(0, slot+1-len(cs.counts)))...)
}

func (cs *checkpoints) touch(slot int) {
	at := uint(slot)
	cs.all[at/checkpointAccounts].touched[at%checkpointAccounts/64] |= 1 << (at % 64)
}

// touchedIn yields the slots in one checkpoint.
func (cs *checkpoints) touchedIn(number int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range cs.all[number].touched {
			for ; word != 0; word &= word - 1 {
				if !yield(number*checkpointAccounts + 64*i + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

func (cs *checkpoints) digest() (sum Digest) {
	for i := range cs.all {
		sum += cs.all[i].own + cs.all[i].amendment
	}
	return sum
}

// checkpointCount is how many the accounts need.
func (b *books) checkpointCount() int {
	return (len(b.ledger.Balances()) + checkpointAccounts - 1) / checkpointAccounts
}

// pagesPerCheckpoint spreads the saving of 300,000 accounts over a volume's last 19 MB, or some 25 entries of a flood.
const pagesPerCheckpoint = 4

// sweepBalances follows the turning of a page. A volume's first saves a checkpoint too, so that short ones have the same in them.
func (b *books) sweepBalances(page uint64) {
	count, turned := uint64(b.checkpointCount()), page-b.firstAllowed
	due := turned == 0 || page%pagesPerCheckpoint == 0 && turned+count*pagesPerCheckpoint >= VolumeBytes/pageBytes
	if due && b.ledger.Level() >= charter.GateSweptBalances {
		b.saveCheckpoint(int(page / pagesPerCheckpoint % count))
	}
}

// saveBalances follows a close.
func (b *books) saveBalances() {
	b.checkBalances()
	swept := b.ledger.Level() >= charter.GateSweptBalances
	for number := range b.checkpointCount() {
		if !swept {
			b.saveCheckpoint(number)
		} else if number < len(b.checkpoints.all) {
			b.amendCheckpoint(number)
		}
	}
	b.closed = append(b.closed[:0], b.checkpoints.counts...)
}

// checkBalances keeps a close, and so a seal, from a balance that is not its history's. Until
// then a restart mends one, since it knows a balance only from its postings.
func (b *books) checkBalances() {
	for slot, balance := range b.ledger.Balances() {
		var ends charter.Amount
		if slot < len(b.chains) {
			ends = b.chains[slot].balance
		}
		if balance != ends {
			panic(fmt.Sprintf("slot %d holds %d, but its history ends at %d", slot, balance, ends))
		}
	}
}

// replaceTerm writes a checkpoint's row, or with nil deletes it.
func (b *books) replaceTerm(term *Digest, key, row []byte) {
	b.head.passes(-*term)
	if *term = 0; row == nil {
		must(b.batch.Delete(key, nil))
		return
	}
	*term = digestOf(key, row)
	b.head.passes(*term)
	must(b.batch.Set(key, row, nil))
}
