package api

import (
	"cmp"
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

// plainGloss is what a posting alone tells.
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

// needsBooks is false for a payment received, so that a till's feed reads nothing. The caller must also ask
// the books about an import that may be from the account's own purse. Home is whose purse the account is, if it is one.
func needsBooks(p *ledger.Posting, home charter.Address) bool {
	switch p.Kind {
	case ledger.Exported, ledger.Returned, ledger.MovedIn, ledger.RefundReceived, ledger.Corrected:
		return true
	case ledger.Imported:
		return p.Counterparty == home
	}
	return false
}

// A glosser works out what one account's lines mean. Nothing else does.
type glosser struct {
	home    charter.Address
	purses  []charter.RegionID
	network *charter.Charter
	view    *store.View
	imports importReader
	refunds refundReader
}

func (s *Server) glosser(view *store.View, id charter.AccountID) *glosser {
	account, _ := view.Account(id)
	history := view.HistoryName()
	return &glosser{
		home: account.Home, purses: view.Purses(id), network: s.node.Charter(), view: view,
		imports: importReader{view: view.View, history: history, known: &s.deliveries},
		refunds: refundReader{lines: view, history: history, known: &s.refunded},
	}
}

// gloss says what the posting alone tells if the rest is in a volume out of reach, since that must not hide a later line.
func (b *glosser) gloss(p *ledger.Posting) gloss {
	g := plainGloss(b.network.Currency, p)
	if needsBooks(p, b.home) || p.Kind == ledger.Imported && slices.Contains(b.purses, p.Counterparty.Region) {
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
		g.Purpose, g.refunds = purposeOf(export.Record.Purpose, export.Record.Home, p.Counterparty), export.Refunds
	}
	return g
}

func (b *glosser) ofImport(p *ledger.Posting) (g gloss) {
	here, there := b.view.Region(), p.Counterparty.Region
	record, found := b.imports.originOf(there, p.Index)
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
