package store

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/sys/prefetch"
)

// ExpectPostings brings the accounts' chains into the processor's cache.
func (b *books) ExpectPostings(slots []uint32) { prefetch.Elements(b.chains, slots) }

func (b *books) Post(p *ledger.Posting) { b.post(p, b.ledger.Slot(p.Account)) }

// fetchedAhead chains are asked for at a time, while as many before them are posted to.
const fetchedAhead = 8

func (b *books) PostImports(imports *ledger.Imports) {
	defer b.countAsImported(b.unflushed)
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
	chain := b.growTo(slot)
	marked := (chain.count+1)%stride == 0 && b.marksStride(chain)
	chain.extend(b.writeLine(p, chain, marked), p.Time, p.Balance)
	b.checkpoints.touch(slot)
	if b.watchers.wants(p, slot) {
		b.watchers.hear(p, chain.count, b.ledger.IsFromOwnPurse(p))
	}
	if marked {
		if bundle, full := chain.bundleStride(); full {
			b.addIndexEntry(p.Account, chain.count/bundleLines, bundle)
		}
	} else if chain.count%stride == 0 {
		b.addIndexEntry(p.Account, chain.count/stride, chain.indexEntry)
	}
}

// writeLine puts the next line of a chain in the history log, after its cause, and returns where.
func (b *books) writeLine(p *ledger.Posting, c *chain, marked bool) place {
	history, short := &b.head.history, isShort(p) && b.ledger.Level() >= charter.GateLinesInOnePage
	for range 2 { // The second try has a page to itself.
		if short {
			b.becauseOfImports(p)
		} else {
			b.because(p.Time, &p.Order, p.Memo)
		}
		at, page := history.end(), history.open
		if marked {
			page = c.markFor(p.Time).append(page)
		}
		if short {
			page = appendShortLine(page, p, b.head.cause.offset(), p.Index-b.lastCause.first, uint64(at-c.last))
		} else {
			page = appendLink(page, at, p, b.head.cause, c.last)
		}
		if len(page) <= volume.ContentBytes {
			history.open = page
			return at
		}
		b.turnPage()
	}
	panic("a line is longer than a page")
}
