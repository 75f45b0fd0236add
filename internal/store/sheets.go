package store

import (
	"encoding/binary"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

const (
	sheetAccounts = 256
	// sheetRatio is how much tape is written for each byte of sheets. It trades
	// writing now against playing the tape after a restart.
	sheetRatio = 24
)

// A sweep saves the chains, one sheet after another and round again, as the
// tape grows. A sheet may be stale, but never lacks a posting before replayFrom.
type sweep struct {
	next       int   // the sheet to save
	due        place // when to save it
	began      place // when this round began
	replayFrom place // when the last whole round began
}

// saveSheets saves the sheets that are due, stopping at the end of a round.
func (b *books) saveSheets() {
	sweep, end := &b.head.sweep, b.head.tape.end()
	for sweep.due < end {
		b.scratch = b.appendSheet(b.scratch[:0], sweep.next*sheetAccounts)
		b.insert(numberKey(sheetSpace, uint64(sweep.next)), b.scratch)
		sweep.due += place(sheetRatio * len(b.scratch))
		if sweep.next++; sweep.next*sheetAccounts >= len(b.chains) {
			sweep.next, sweep.due = 0, max(sweep.due, end)
			sweep.replayFrom, sweep.began = sweep.began, end
		}
	}
}

func (b *books) appendSheet(to []byte, first int) []byte {
	balances := b.ledger.Balances()
	for slot := first; slot < first+sheetAccounts; slot++ {
		chain := b.chainIn(slot)
		// A restart knows a balance only from its postings.
		if slot < len(balances) && balances[slot] != chain.balance {
			panic(fmt.Sprintf("slot %d holds %d, but its history ends at %d", slot, balances[slot], chain.balance))
		}
		if to = binary.AppendUvarint(to, chain.count); chain.count > 0 {
			to = chain.mark.append(binary.AppendUvarint(to, uint64(chain.balance)))
		}
	}
	return to
}

func (b *books) loadSheets() {
	for key, sheet := range scan(b.rows, []byte{sheetSpace}, []byte{sheetSpace + 1}) {
		first, r := int(binary.BigEndian.Uint64(key[1:]))*sheetAccounts, wire.NewReader(sheet)
		for slot := first; slot < first+sheetAccounts; slot++ {
			if count := r.Uvarint(); count > 0 {
				*b.growTo(slot) = chain{count, charter.Amount(r.Uvarint()), readMark(r)}
			}
		}
		sound(r, "a sheet")
	}
}

// recoverLink takes a posting from the tape, unless its sheet had it already.
func (b *books) recoverLink(at place, l *link) {
	if chain := b.growTo(l.Account.Slot()); at > chain.last {
		if l.previous != chain.last {
			corrupt("the chain of account %d is broken at %d", l.Account, at)
		}
		chain.extend(at, b.causeAt(l.cause).time, l.Balance)
	}
}
