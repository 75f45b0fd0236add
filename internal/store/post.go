package store

import (
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/sys/prefetch"
)

// ExpectPostings brings the accounts' chains into the processor's cache.
func (b *books) ExpectPostings(slots []uint32) { prefetch.Elements(b.chains, slots) }

func (b *books) Post(p *ledger.Posting) { b.post(p, b.ledger.Slot(p.Account)) }

// fetchedAhead chains are asked for at a time, while as many before them are posted to.
const fetchedAhead = 8

func (b *books) PostImports(imports *ledger.Imports) {
	slots := imports.Slots
	b.ExpectPostings(slots[:min(fetchedAhead, len(slots))])
	for row, p := range imports.Postings() {
		if row%fetchedAhead == 0 {
			b.ExpectPostings(slots[min(row+fetchedAhead, len(slots)):min(row+2*fetchedAhead, len(slots))])
		}
		b.post(p, int(slots[row]))
	}
}

func (b *books) post(p *ledger.Posting, slot int) {
	b.because(p.Time, &p.Order, p.Memo)
	chain := b.growTo(slot)
	at := b.write(func(page []byte, at place) []byte { return appendLink(page, at, p, b.head.cause, chain.last) })
	chain.extend(at, p.Time, p.Balance)
	if b.watchers.wants(p, slot) {
		b.watchers.hear(p, chain.count, b.ledger.IsFromOwnPurse(p))
	}
	if chain.count%stride == 0 {
		b.addIndexEntry(p.Account, chain.count/stride, chain.indexEntry)
	}
}
