package audit

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A backup is one node's word, and a statement is that of three. A history that is
// cut short or made up would prove nothing about the region, so it must pass through
// a point where its orders, its supply, its balances and its trade are those of the statement.

// awaitStatements picks the statements that the history must reach. One from before
// the region's latest restart may be of a history that the region has rightly lost.
func (d *deep) awaitStatements(signed []*certificate.Statement) {
	signed = slices.Clone(signed)
	for held := range d.view.NoticesOf(ledger.Statement, d.report.Region) {
		note, _ := certificate.OpenNotice(d.newest(), held.Raw)
		own, genuine := note.(*certificate.Statement)
		if !genuine {
			d.find(NotAsStated, "the statement that these books hold as their own is not signed by the region")
			continue
		}
		signed = append(signed, own)
	}
	home := d.newest().Region(d.report.Region)
	for _, s := range signed {
		if s.Region == d.report.Region && home != nil && !d.totals.Fence.Up && generationOf(s.Number) >= home.Generation {
			d.awaited = append(d.awaited, s)
		}
	}
	d.passStatements()
}

func (d *deep) noteHistory(signed *order.Signed, receipt ledger.Receipt) {
	d.history = certificate.NextHistory(d.history, receipt.Time, uint8(receipt.Refusal), signed.Bytes())
	d.report.Unstated++
}

// passStatements is called wherever the history could have been at rest.
func (d *deep) passStatements() {
	d.awaited = slices.DeleteFunc(d.awaited, func(s *certificate.Statement) bool {
		if !d.standsAs(s) {
			return false
		}
		d.report.Statement = max(d.report.Statement, s.Number)
		d.report.Unstated = 0
		return true
	})
}

func (d *deep) standsAs(s *certificate.Statement) bool {
	if s.History != d.history || s.Balances != d.report.Balances || s.Issued != d.issued || s.Loss != d.loss {
		return false
	}
	for i := range s.Pairs {
		pair := &s.Pairs[i]
		if *d.tradeWith(pair.Peer).in(pair.Generation) != (tallies{pair.Imported, pair.Exported, pair.Refunded}) {
			return false
		}
	}
	return true
}

func (d *deep) checkStatements() {
	for _, s := range d.awaited {
		d.find(NotAsStated, "at no point of this history are the books those of the region's signed statement %d", s.Number)
	}
}
