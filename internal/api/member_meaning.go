package api

import (
	"cmp"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/payback"
	"kestrelsound.coop/islandline/internal/sale"
	"kestrelsound.coop/islandline/internal/store"
)

// A gloss is what a line says beyond its posting.
type gloss struct {
	client.Meaning
	refunds uint64
}

// plainGloss is what a posting alone tells.
func plainGloss(currency charter.Currency, here charter.RegionID, p *ledger.Posting) (g gloss) {
	switch p.Kind {
	case ledger.Paid, ledger.Collected, ledger.Received, ledger.Imported:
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
	switch {
	case p.Explained && p.Counterparty.Region != here:
		g = glossOfExport(p.Meaning(), p.Kind == ledger.RefundReceived, here, p.Counterparty.Region)
	case p.Kind == ledger.RefundReceived && p.Note != "":
		m := p.Meaning()
		g.About = client.About{Payment: payback.Name(m.Order, int(m.Later)), Amount: m.Amount}
	}
	return g.withMemo(currency, p)
}

// glossOfExport words the meaning of an export between two regions. A refund names its payment only if asked to.
func glossOfExport(m ledger.Meaning, namesRefunded bool, here, there charter.RegionID) gloss {
	g := gloss{Meaning: client.Meaning{Purpose: purposes[m.Purpose]}, refunds: m.Refunds}
	if m.Own {
		g.Purpose = client.PurposeOwn
	}
	if m.Source != 0 && (namesRefunded || m.Purpose == certificate.Adjustment) {
		payment := client.ExportID{Source: m.Source, Destination: here, Index: m.Index}
		if m.Source == here {
			payment.Destination = there
		}
		g.About = client.About{Payment: payment.String(), Amount: m.Amount}
	}
	return g
}

var adjustmentMemos = []string{ledger.SettlementMemo, ledger.CollectionMemo, ledger.HonourMemo, ledger.SupplyMemo}

// withMemo adds what only a memo can say.
func (g gloss) withMemo(currency charter.Currency, p *ledger.Posting) gloss {
	switch g.Purpose {
	case client.PurposePayment:
		g.Sale = sale.NamedBy(p.Memo)
		if about, asks := payback.Request.Read(currency, p.Memo); asks && max(p.Amount, -p.Amount) == payback.LeastAmount {
			g.Purpose, g.About = client.PurposeRequest, about
		}
	case client.PurposeRefund:
		if about, answers := payback.Return.Read(currency, p.Memo); answers {
			g.Purpose = client.PurposeReturn
			if p.Kind == ledger.RefundReceived {
				g.About = cmp.Or(g.About, about) // The books cannot say if it came under an earlier release.
			}
		}
	}
	return g
}

// needsBooks is false for a payment received, so that a till's feed reads nothing. The caller must also ask the books
// about an unexplained import that may be from the account's own purse. Home is whose purse the account is, if it is one.
func needsBooks(p *ledger.Posting, home charter.Address) bool {
	switch p.Kind {
	case ledger.Exported, ledger.Returned, ledger.MovedIn, ledger.Corrected:
		return !p.Explained
	case ledger.RefundReceived:
		return p.Note == ""
	case ledger.Imported:
		return p.Counterparty == home
	}
	return false
}

// A glosser works out what one account's lines mean. Nothing else does.
type glosser struct {
	here    charter.RegionID
	home    charter.Address
	purses  func() []charter.RegionID // takes a seek, which most pages can do without
	network *charter.Charter
	view    *store.View
	imports importReader
	refunds refundReader
}

func (s *memberAPI) glosser(view *store.View, id charter.AccountID) *glosser {
	account, _ := view.Account(id)
	history := view.HistoryName()
	return &glosser{
		here: s.node.Region(), home: account.Home, network: s.node.Charter(), view: view,
		purses:  sync.OnceValue(func() []charter.RegionID { return view.Purses(id) }),
		imports: importReader{view: view.View, history: history, known: &s.deliveries},
		refunds: refundReader{lines: view, history: history, known: &s.refunded},
	}
}

// gloss marks what the posting alone tells as incomplete if the rest is in a volume out of reach, since that must not hide a later line.
func (b *glosser) gloss(p *ledger.Posting) gloss {
	g := plainGloss(b.network.Currency, b.here, p)
	if needsBooks(p, b.home) || p.Kind == ledger.Imported && !p.Explained && slices.Contains(b.purses(), p.Counterparty.Region) {
		done := ledger.WithinReach(func() { g = b.lookUp(p, g) })
		g.Incomplete = !done
	}
	return g
}

var purposes = map[certificate.Purpose]string{
	certificate.Payment: client.PurposePayment, certificate.Refund: client.PurposeRefund, certificate.Adjustment: client.PurposeAdjustment,
	certificate.Purse: client.PurposeLoad, certificate.Grant: client.PurposeLoad, certificate.Homecoming: client.PurposeHomecoming,
}

func (b *glosser) lookUp(p *ledger.Posting, plain gloss) gloss {
	var g gloss
	switch {
	case p.Kind == ledger.Corrected:
		g = b.ofCorrection(p)
	case p.Kind == ledger.Exported || p.Kind == ledger.Returned:
		g = b.ofExport(p)
	case p.Counterparty.Region == b.here:
		plain.About = cmp.Or(b.refunds.about(p), plain.About)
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
		g = glossOfExport(export.Meaning(), false, b.here, p.Counterparty.Region)
	}
	return g
}

func (b *glosser) ofImport(p *ledger.Posting) (g gloss) {
	there := p.Counterparty.Region
	if p.Kind == ledger.Imported && p.Counterparty == b.home {
		g.Purpose = client.PurposeOwn
		return g
	}
	switch meaning, found := b.imports.meaningOf(there, p.Index); {
	case found:
		g = glossOfExport(meaning, true, b.here, there)
	case p.Kind == ledger.MovedIn && (b.home.Region != 0 || p.Account == charter.Treasury):
		g.Purpose = client.PurposeLoad
	case p.Kind == ledger.MovedIn:
		g.Purpose = client.PurposeHomecoming
	}
	return g
}

func (b *glosser) ofCorrection(p *ledger.Posting) (g gloss) {
	made, there, found := b.view.CorrectionBehind(p)
	if !found {
		return g
	}
	e, outward := made.Export, made.Remedy.Outward()
	payer, payee := charter.Address{Region: there, Account: e.Payer}, charter.Address{Region: b.here, Account: e.Payee}
	other := payer
	if outward {
		payer.Region, payee.Region = payee.Region, payer.Region
		other = payee
	}
	record := certificate.Export{Payee: e.Payee, Purpose: e.Purpose, Home: e.Home, Ref: e.Ref, Case: &e.Case}
	g = glossOfExport(ledger.MeaningOf(&record, payee.Region), true, b.here, there)
	g.Corrects = client.Correction{Export: client.ExportID{Source: payer.Region, Destination: payee.Region, Index: e.Index}, Counterparty: b.network.FormatAddress(other)}
	return g
}
