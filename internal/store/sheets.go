package store

import (
	"encoding/binary"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/wire"
)

// A sheet holds the chains of 256 accounts as they were when the last volume was closed.
// The sheets and the open volume together give every balance.
const sheetAccounts = 256

func (b *books) saveSheets() {
	balances := b.ledger.Balances()
	for first := 0; first < len(balances); first += sheetAccounts {
		key := numberKey(sheetSpace, uint64(first/sheetAccounts))
		b.scratch = b.appendSheet(b.scratch[:0], first, balances)
		b.head.passes(digestOf(key, b.scratch))
		must(b.batch.Set(key, b.scratch, nil))
	}
	b.noteClosed()
}

func (b *books) appendSheet(to []byte, first int, balances []charter.Amount) []byte {
	for slot := first; slot < first+sheetAccounts; slot++ {
		chain := b.chainIn(slot)
		// A restart knows a balance only from its postings.
		if slot < len(balances) && balances[slot] != chain.balance {
			panic(fmt.Sprintf("slot %d holds %d, but its history ends at %d", slot, balances[slot], chain.balance))
		}
		to = binary.AppendUvarint(to, uint64(chain.newestID))
		if to = binary.AppendUvarint(to, chain.count); chain.count > 0 {
			to = chain.mark.append(binary.AppendUvarint(to, uint64(chain.balance)))
		}
	}
	return to
}

// noteClosed is called when the chains hold nothing of the open volume.
func (b *books) noteClosed() {
	b.closed = b.closed[:0]
	for slot := range b.chains {
		b.closed = append(b.closed, b.chains[slot].count)
	}
}

// loadSheets returns their part of the digest.
func (b *books) loadSheets() (digest Digest) {
	for key, sheet := range scan(b.rows, []byte{sheetSpace}, []byte{sheetSpace + 1}) {
		digest += digestOf(key, sheet)
		first, r := int(binary.BigEndian.Uint64(key[1:]))*sheetAccounts, wire.NewReader(sheet)
		for slot := first; slot < first+sheetAccounts; slot++ {
			c := chain{newestID: uint32(r.Uvarint()), count: r.Uvarint()}
			if c.count > 0 {
				c.balance = charter.Amount(r.Uvarint())
				c.mark = readMark(r)
			}
			if c != (chain{}) {
				*b.growTo(slot) = c
			}
		}
		sound(r, "a sheet")
	}
	b.noteClosed()
	return digest
}

// replay rebuilds the chains from the sheets and the open volume, and hashes that again.
func (b *books) replay() {
	digest := b.loadSheets()
	slotOf := b.slotsInRows()
	take := func(found *record) bool {
		if !found.isReceipt {
			b.recoverLink(slotOf(found.link.Account), found.at, &found.link)
		} else {
			b.noteDate(slotOf(found.stub.account), b.causeAt(found.stub.cause).order)
		}
		return true
	}
	for number, page := range b.pagesBetween(b.firstAllowed, b.head.tape.number) {
		b.hasher.Write(page)
		digest += digestOf(numberKey(pageSpace, number), page)
		b.playPage(number, page[:volume.ContentBytes], take)
	}
	b.playPage(b.head.tape.number, b.head.tape.open, take)
	if digest != b.head.passing {
		corrupt("the open volume is not the one that the rows were written with")
	}
}

// slotsInRows finds accounts' slots before the ledger is open. It reads each row once.
func (b *books) slotsInRows() func(charter.AccountID) int {
	drawn := map[charter.AccountID]int{}
	return func(account charter.AccountID) int {
		if slot, inOrder := account.Slot(); inOrder {
			return slot
		}
		slot, found := drawn[account]
		if found {
			return slot
		}
		slot, found = ledger.View{Reader: b}.Slot(account)
		if !found || slot >= charter.MaxAccounts {
			corrupt("the open volume speaks of account %d, which the rows lack", account)
		}
		drawn[account] = slot
		return slot
	}
}

func (b *books) recoverLink(slot int, at place, l *link) {
	chain := b.growTo(slot)
	if l.previous != chain.last {
		corrupt("the chain of account %d is broken at %d", l.Account, at)
	}
	chain.extend(at, b.causeAt(l.cause).time, l.Balance)
}
