package store

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// replay rebuilds the chains from the balance checkpoints and the open volume, and hashes that again.
func (b *books) replay() {
	digest := b.loadCheckpoints()
	slotOf := b.slotsInRows()
	take := func(found *record) bool {
		if !found.isReceipt {
			b.recoverLink(slotOf(found.link.Account), found.at, &found.link)
		} else {
			b.noteDate(slotOf(found.stored.account), b.causeAt(found.stored.cause).order)
		}
		return true
	}
	for number, page := range b.pagesBetween(b.firstAllowed, b.head.history.number) {
		b.hasher.Write(page)
		digest += digestOf(numberKey(pageSpace, number), page)
		b.playPage(number, page[:volume.ContentBytes], take)
	}
	b.playPage(b.head.history.number, b.head.history.open, take)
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
	if at <= chain.last { // Its checkpoint was saved after it.
		b.closed[slot]--
		return
	}
	b.checkpoints.touch(slot)
	if l.previous != chain.last {
		corrupt("the chain of account %d is broken at %d", l.Account, at)
	}
	if chain.extend(at, b.causeAt(l.cause).time, l.Balance); l.marked {
		chain.bundleStride()
	}
}
