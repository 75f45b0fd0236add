package api

import (
	"cmp"
	"iter"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/mistake"
	"kestrelsound.coop/islandline/internal/sale"
	"kestrelsound.coop/islandline/internal/store"
)

// A gloss is what a line says beyond its posting.
type gloss struct {
	client.Meaning
	refunds uint64
}

// plainGloss is that of a posting for which needsBooks is false.
func plainGloss(currency charter.Currency, p *ledger.Posting) (g gloss) {
	switch p.Kind {
	case ledger.Paid, ledger.Received, ledger.Imported:
		g.Purpose = client.PurposePayment
	case ledger.RefundSent:
		g.Purpose, g.refunds = client.PurposeRefund, p.Index
	case ledger.RefundReceived:
		g.Purpose = client.PurposeRefund
	case ledger.Corrected:
		g.Purpose = client.PurposeCorrection
		if slices.Contains(adjustmentMemos, p.Memo) {
			g.Purpose = client.PurposeAdjustment
		}
	}
	return g.withMemo(currency, p)
}

var adjustmentMemos = []string{ledger.SettlementMemo, ledger.CollectionMemo, ledger.HonourMemo, ledger.SupplyMemo}

// withMemo adds what only a memo can say.
func (g gloss) withMemo(currency charter.Currency, p *ledger.Posting) gloss {
	switch g.Purpose {
	case client.PurposePayment:
		g.Sale = sale.NamedBy(p.Memo)
		if about, asks := mistake.Request.Read(currency, p.Memo); asks && max(p.Amount, -p.Amount) == mistake.LeastAmount {
			g.Purpose, g.About = client.PurposeRequest, about
		}
	case client.PurposeRefund:
		if about, answers := mistake.Return.Read(currency, p.Memo); answers {
			g.Purpose = client.PurposeReturn
			if p.Kind == ledger.RefundReceived {
				g.About = cmp.Or(g.About, about) // The books cannot say if it came under an earlier release.
			}
		}
	}
	return g
}

// A household says where an account's holder has her other accounts.
type household struct {
	home   charter.Address
	purses []charter.RegionID
}

func householdOf(view *store.View, id charter.AccountID) household {
	account, _ := view.Account(id)
	return household{account.Home, view.Purses(id)}
}

// needsBooks is false for an ordinary sale, so that a till's feed reads nothing.
func (h household) needsBooks(p *ledger.Posting) bool {
	switch p.Kind {
	case ledger.Exported, ledger.Returned, ledger.MovedIn, ledger.RefundReceived, ledger.Corrected:
		return true
	case ledger.Imported:
		return p.Counterparty == h.home || slices.Contains(h.purses, p.Counterparty.Region)
	}
	return false
}

// A glosser works out what one account's lines mean. Nothing else does.
type glosser struct {
	household
	network  *charter.Charter
	view     *store.View
	imported ledger.ImportReader
}

func (s *Server) glosser(view *store.View, account charter.AccountID) *glosser {
	return &glosser{householdOf(view, account), s.node.Charter(), view, view.ImportReader()}
}

// gloss says what the posting alone tells if the rest is in a volume out of reach, since that must not hide a later line.
func (b *glosser) gloss(p *ledger.Posting) gloss {
	g := plainGloss(b.network.Currency, p)
	if b.needsBooks(p) {
		ledger.WithinReach(func() { g = b.lookUp(p, g) })
	}
	return g
}

var purposes = map[certificate.Purpose]string{
	certificate.Payment: client.PurposePayment, certificate.Refund: client.PurposeRefund, certificate.Adjustment: client.PurposeAdjustment,
	certificate.Purse: client.PurposeLoad, certificate.Grant: client.PurposeLoad, certificate.Homecoming: client.PurposeHomecoming,
}

// purposeOf words that of an export, given whose purse made it, if one did.
func purposeOf(purpose certificate.Purpose, payersHome, payee charter.Address) string {
	if purpose == certificate.Payment && payersHome == payee {
		return client.PurposeOwn
	}
	return purposes[purpose]
}

func (b *glosser) lookUp(p *ledger.Posting, plain gloss) gloss {
	var g gloss
	switch {
	case p.Kind == ledger.Corrected:
		g = b.ofCorrection(p)
	case p.Kind == ledger.Exported || p.Kind == ledger.Returned:
		g = b.ofExport(p)
	case p.Counterparty.Region == b.view.Region():
		plain.About = cmp.Or(b.refundedLocally(p), plain.About)
	default:
		g = b.ofImport(p)
	}
	if g.Purpose == "" {
		return plain
	}
	return g.withMemo(b.network.Currency, p)
}

func (b *glosser) ofExport(p *ledger.Posting) (g gloss) {
	if export, found := b.view.Export(p.Counterparty.Region, p.Index); found {
		g.Purpose, g.refunds = purposeOf(export.Record.Purpose, export.Record.Home, p.Counterparty), export.Refunds
	}
	return g
}

func (b *glosser) ofImport(p *ledger.Posting) (g gloss) {
	here, there := b.view.Region(), p.Counterparty.Region
	record, found := b.imported(there, p.Index)
	switch {
	case p.Kind == ledger.Imported && p.Counterparty == b.home:
		g.Purpose = client.PurposeOwn
	case found:
		g.Purpose = purposeOf(record.Purpose, record.Home, charter.Address{Region: here, Account: p.Account})
	case p.Kind == ledger.MovedIn && (b.home.Region != 0 || p.Account == charter.Treasury):
		g.Purpose = client.PurposeLoad
	case p.Kind == ledger.MovedIn:
		g.Purpose = client.PurposeHomecoming
	}
	if g.IsRefund() {
		g.About = client.About{Payment: mistake.Name(client.ExportID{Source: here, Destination: there, Index: record.Ref}, 0), Amount: record.RefAmount}
	}
	return g
}

func (b *glosser) ofCorrection(p *ledger.Posting) (g gloss) {
	made, there, found := b.view.CorrectionBehind(p)
	if !found {
		return g
	}
	e, outward := made.Export, made.Remedy.Outward()
	payer, payee := charter.Address{Region: there, Account: e.Payer}, charter.Address{Region: b.view.Region(), Account: e.Payee}
	other := payer
	if outward {
		payer.Region, payee.Region = payee.Region, payer.Region
		other = payee
	}
	g.Purpose = purposeOf(e.Purpose, e.Home, payee)
	g.Corrects = client.Correction{Export: client.ExportID{Source: payer.Region, Destination: payee.Region, Index: e.Index}, Counterparty: b.network.FormatAddress(other)}
	if g.IsRefund() {
		g.About.Payment = mistake.Name(client.ExportID{Source: payee.Region, Destination: payer.Region, Index: e.Ref}, 0)
	}
	return g
}

// refundedLocally names the payment that a refund from this region gives back. Only the sender's line of it says.
func (b *glosser) refundedLocally(refund *ledger.Posting) client.About {
	payee := refund.Counterparty.Account
	first, last := b.view.Between(payee, refund.Time, refund.Time+1)
	for sent := range b.from(payee, first, last) {
		if sent.Kind == ledger.RefundSent && sent.Order == refund.Order {
			return b.received(payee, sent.Index)
		}
	}
	return client.About{}
}

// received names the payment at a line of its payee's.
func (b *glosser) received(payee charter.AccountID, seq uint64) (about client.About) {
	var payment ledger.Posting
	later := 0
	for row := range b.from(payee, seq, b.view.Postings(payee)) {
		switch {
		case row.Seq == seq:
			payment = row
		case row.Kind == ledger.Corrected: // A debt may be collected between two rows.
		case row.Order != payment.Order || row.Counterparty != payment.Counterparty:
			return about
		case row.Amount == payment.Amount:
			later++
		}
		about = client.About{Payment: mistake.Name(payment.Order, later), Amount: payment.Amount}
	}
	return about
}

// from yields an account's postings with first <= seq <= last, or none if first is zero.
func (b *glosser) from(account charter.AccountID, first, last uint64) iter.Seq[ledger.Posting] {
	const atOnce = 16
	return func(yield func(ledger.Posting) bool) {
		for seq := first; 0 < seq && seq <= last; seq += atOnce {
			for _, p := range b.view.After(account, seq-1, int(min(atOnce, last-seq+1))) {
				if !yield(p) {
					return
				}
			}
		}
	}
}
