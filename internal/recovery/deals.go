package recovery

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	tillsale "kestrelsound.coop/islandline/internal/sale"
	"kestrelsound.coop/islandline/order"
)

// A deal is one account's side of a payment, with all that has gone either way because of it.
// What home has paid for a purse's debts is a deal too.
type deal struct {
	ledger.CaseKey
	record ledger.CaseRecord
	other  charter.AccountID // in the peer

	// amount is zero if these books do not have the payment.
	amount charter.Amount
	stands bool
	sale   sale // its home is the payer's, even if it has no name
	// taken is what a correction took from the account, and the trustees may make good. Offer says on what ground.
	taken charter.Amount
	offer QuestionKind

	// refunded and refundsBack are the refunds that stand, and those that came back to the payee.
	refunded, refundsBack charter.Amount
	// refunds has the amount of each one that stands, unless the payment was local.
	refunds []charter.Amount
	// sent and received are the adjustments that stand.
	sent, received charter.Amount
	duplicateOf    charter.PaymentName
	// spared and voided are refunds that corrections of level 1 booked against the supply: here, and at the payer's.
	spared, voided charter.Amount

	touched  bool // by a correction, an adjustment or a returned refund, or else another payment of its sale was
	inFlight bool // some of it
	closed   bool
	waits    string // why it cannot be judged yet
	doubt    string // why the trustees must approve its adjustment by name
}

// paid returns what stands of the payment.
func (d *deal) paid() charter.Amount {
	if !d.stands {
		return 0
	}
	return d.amount
}

// remainder is what is left of the payment after its refunds. The payee meant those that level 1 made void, too.
func (d *deal) remainder() charter.Amount { return max(d.paid()-d.fitting()-d.voided, 0) }

// overRefunded is the sum of the refunds that do not fit in the payment.
func (d *deal) overRefunded() charter.Amount { return d.refunded - d.fitting() }

// maxRefundSums bounds the work of fitting. It allows every choice among ten refunds.
const maxRefundSums = 1 << 10

// fitting is the most of the refunds that one history could have taken. A ledger refuses whole any that would
// exceed the payment, so such a refund was made in ignorance of another. Among very many, the payment is the bound.
func (d *deal) fitting() charter.Amount {
	if d.refunded <= d.paid() || len(d.refunds) < 2 {
		return min(d.refunded, d.paid())
	}
	sums := []charter.Amount{0}
	for _, refund := range d.refunds {
		for _, sum := range sums {
			if sum+refund <= d.paid() {
				sums = append(sums, sum+refund)
			}
		}
		slices.Sort(sums)
		if sums = slices.Compact(sums); len(sums) > maxRefundSums {
			return d.paid()
		}
	}
	return slices.Max(sums)
}

// adjusted is what adjustments have taken from the account, in all.
func (d *deal) adjusted() charter.Amount { return d.sent - d.received }

// deals are all those of a region that a loss could have left unfair. They grow with refunds
// and corrections, and not with other payments.
type deals struct {
	view   ledger.View
	region charter.RegionID
	all    map[ledger.CaseKey]*deal
	// cameBack is what each purse abroad has sent home, with its loads that were returned.
	cameBack map[ledger.CaseKey]charter.Amount
	// loaded is what these books sent to each, and did not get back.
	loaded map[ledger.CaseKey]charter.Amount
	// exposed are the peers whose word could open a case.
	exposed map[charter.RegionID]bool
	// partial is set if some history could not be read.
	partial bool
}

func readDeals(known *charter.Charter, view ledger.View) *deals {
	ds := &deals{
		view: view, region: view.Region(), all: map[ledger.CaseKey]*deal{},
		cameBack: map[ledger.CaseKey]charter.Amount{}, loaded: map[ledger.CaseKey]charter.Amount{}, exposed: map[charter.RegionID]bool{},
	}
	crossings := append(view.Corrected(), ds.find(func(_ charter.RegionID, _ bool, _ uint64, e *certificate.Export) bool {
		return e.Purpose != certificate.Payment
	})...)
	named := map[ledger.CorrectedExport]bool{}
	for _, c := range crossings {
		if name, is := ds.paymentOf(c.Peer, c.Outward, c.Export); is && !name.IsDebt() {
			named[ledger.CorrectedExport{Peer: c.Peer, Outward: name.Source == ds.region, Index: name.Number}] = true
		}
	}
	crossings = append(crossings, ds.find(func(peer charter.RegionID, outward bool, index uint64, e *certificate.Export) bool {
		return e.Purpose == certificate.Payment && named[ledger.CorrectedExport{Peer: peer, Outward: outward, Index: index}]
	})...)
	// A payment says whose adjustments count, and the last adjustment says what it duplicates.
	slices.SortStableFunc(crossings, func(a, b ledger.Crossed) int {
		return cmp.Or(cmp.Compare(a.Export.Purpose, b.Export.Purpose), certificate.CompareEntries(a.Export, b.Export))
	})
	for _, c := range crossings {
		ds.add(c)
		ds.addTaken(known, c)
	}
	ds.addRivals(known)
	ds.addRobbedPurses(known)
	for key, d := range ds.all {
		d.record = view.Case(key)
		d.closed = d.closed || d.record.Waived > 0
	}
	return ds
}

// find goes through all that the region has sent and credited, and that no correction has overruled.
// Loads and homecomings are many, so it only sums them.
func (ds *deals) find(wanted func(peer charter.RegionID, outward bool, index uint64, e *certificate.Export) bool) (all []ledger.Crossed) {
	for _, peer := range ds.view.Peers() {
		for _, outward := range []bool{true, false} {
			selection := func(index uint64, e *certificate.Export) bool {
				return (outward || !isLoad(e.Purpose)) && wanted(peer.Region, outward, index, e)
			}
			whole := ds.view.Uncorrected(peer.Region, outward, selection, func(c ledger.Crossed) {
				if _, bears := ds.paymentOf(c.Peer, c.Outward, c.Export); bears {
					all = append(all, c)
				} else {
					ds.addCameBack(c)
				}
			})
			ds.partial = ds.partial || !whole
		}
	}
	return all
}

// paymentOf names the payment on which an export bears, if it does.
func (ds *deals) paymentOf(peer charter.RegionID, outward bool, e certificate.Entry) (name charter.PaymentName, bears bool) {
	source, destination := peer, ds.region
	if outward {
		source, destination = destination, source
	}
	switch e.Purpose {
	case certificate.Payment:
		return charter.PaymentName{Source: source, Number: e.Index, Mark: e.Mark}, true
	case certificate.Refund:
		return charter.PaymentName{Source: destination, Number: e.Ref, Mark: e.RefMark}, e.RefMark != 0
	case certificate.Adjustment:
		name = e.Case.Payment
		return name, name.IsDebt() || name.Source == source || name.Source == destination
	}
	return name, false
}

// of begins the deal if need be.
func (ds *deals) of(key ledger.CaseKey, other charter.AccountID) *deal {
	if ds.all[key] == nil {
		ds.all[key] = &deal{CaseKey: key, other: other}
	}
	return ds.all[key]
}

func otherEnd(c ledger.Crossed) charter.AccountID {
	if c.Outward {
		return c.Export.Payee
	}
	return c.Export.Payer
}

func (ds *deals) add(c ledger.Crossed) {
	e := c.Export
	name, bears := ds.paymentOf(c.Peer, c.Outward, e)
	if !bears {
		ds.addCameBack(c)
		return
	}
	d := ds.of(ledger.CaseKey{Account: c.Party, Peer: c.Peer, Payment: name}, otherEnd(c))
	payer := cmp.Or(e.Home, charter.Address{Region: c.Peer, Account: e.Payer})
	stands := e.State != certificate.Returned
	d.touched = d.touched || c.Remedy != 0 || !stands || e.Purpose == certificate.Adjustment
	d.closed = d.closed || c.Waived && e.Purpose != certificate.Refund // Whoever bore a refund, its payment may be a duplicate.
	d.inFlight = d.inFlight || e.State == certificate.InFlight
	switch {
	case e.Purpose == certificate.Payment:
		d.amount, d.stands = e.Amount, stands
		d.sale = sale{payer, c.Party, e.Amount, e.Sale}
	case e.Purpose == certificate.Refund && !stands:
		d.refundsBack = bounded(d.refundsBack + e.Amount)
	case e.Purpose == certificate.Refund:
		if c.Remedy != order.VoidRefund {
			d.refunded, d.refunds = bounded(d.refunded+e.Amount), append(d.refunds, e.Amount)
		}
	case c.Outward:
		d.addSent(c)
	case stands && (!d.OfPayee() || d.amount == 0 || payer == d.sale.home): // From anyone else it is an ordinary payment.
		d.received = bounded(d.received + e.Amount)
	}
}

// addSent takes the adjustments that left, in order.
func (d *deal) addSent(c ledger.Crossed) {
	switch {
	case c.Export.State != certificate.Returned:
		d.sent = bounded(d.sent + c.Export.Amount)
		d.duplicateOf = c.Export.Case.DuplicateOf
		d.doubt = ""
	case c.Reason != certificate.Stranded:
		d.doubt = "the last such adjustment was refused, as " + c.Reason.String()
	}
}

func (ds *deals) addCameBack(c ledger.Crossed) {
	e := c.Export
	purse := ledger.CaseKey{Account: c.Party, Peer: c.Peer, Payment: charter.DebtOf(e.Anchor)}
	var change charter.Amount
	switch returned := e.State == certificate.Returned; {
	case c.Outward && !isLoad(e.Purpose), !c.Outward && e.Purpose != certificate.Homecoming:
		return
	case c.Remedy == order.ChargeLoad:
		change = -e.Amount
	case c.Outward == returned: // It is a load that came back, or a homecoming that stands.
		change = e.Amount
	case c.Outward && c.Remedy == 0: // One that only a correction shows may be a thief's.
		ds.loaded[purse] = bounded(ds.loaded[purse] + e.Amount)
	}
	ds.cameBack[purse] = bounded(ds.cameBack[purse] + change)
	ds.exposed[c.Peer] = true
}

// addRivals finds the other payments of each sale that a loss has touched.
func (ds *deals) addRivals(known *charter.Charter) {
	sales := map[sale]bool{}
	payees := map[charter.AccountID]bool{}
	for _, d := range ds.all {
		if d.OfPayee() && d.touched && d.sale.name != 0 {
			sales[d.sale] = true
			payees[d.Account] = true
		}
	}
	if len(sales) == 0 {
		return
	}
	for _, c := range ds.find(func(peer charter.RegionID, outward bool, _ uint64, e *certificate.Export) bool {
		buyer := cmp.Or(e.Home, charter.Address{Region: peer, Account: e.Payer})
		return !outward && e.Purpose == certificate.Payment && e.Sale != 0 && sales[sale{buyer, e.Payee, e.Amount, e.Sale}]
	}) {
		ds.add(c)
	}
	atLevel3 := ds.view.Level() >= charter.Level3
	for payee := range payees {
		for line := range ds.view.LinesInReach(payee, &ds.partial) {
			if s, pays := ds.saleOf(known, &line, atLevel3); pays && sales[s] {
				ds.addLocal(&line, s)
			}
		}
	}
	for _, d := range ds.all {
		d.touched = d.touched || d.OfPayee() && sales[d.sale]
	}
}

// saleOf returns the sale that a line's local payment would be for, unless it was part of a payroll.
func (ds *deals) saleOf(known *charter.Charter, line *ledger.Posting, atLevel3 bool) (s sale, pays bool) {
	if line.Kind != ledger.Received {
		return s, false
	}
	made := order.Order{Region: ds.region, Account: line.Counterparty.Account, ID: line.Order}
	pay := order.Pay{To: charter.Address{Region: ds.region, Account: line.Account}, Amount: line.Amount, Memo: line.Memo}
	name := tillsale.PaidBy(known, &made, pay, atLevel3)
	if name == 0 {
		return s, false
	}
	payer, _ := ds.view.Account(line.Counterparty.Account)
	return sale{cmp.Or(payer.Home, line.Counterparty), line.Account, line.Amount, name}, true
}

func (ds *deals) addLocal(line *ledger.Posting, s sale) {
	payer := line.Counterparty.Account
	if _, signed, found := ds.view.Receipt(payer, line.Order); !found || signed.Body.Kind() != order.KindPay {
		return
	}
	mark := sha256.Sum256(binary.BigEndian.AppendUint32(line.Order[:], uint32(payer)))
	name := charter.PaymentName{Source: ds.region, Number: line.Seq, Mark: binary.BigEndian.Uint64(mark[:])}
	d := ds.of(ledger.CaseKey{Account: line.Account, Peer: ds.region, Payment: name}, payer)
	record := ds.view.Case(d.CaseKey)
	d.amount, d.stands, d.sale = line.Amount, true, s
	d.refunded = ds.view.RefundedIn(d.CaseKey)
	d.sent, d.duplicateOf = record.Paid, record.DuplicateOf
}

// inOrder returns the deals in an order that does not change from run to run.
func (ds *deals) inOrder() []*deal {
	return slices.SortedFunc(maps.Values(ds.all), func(a, b *deal) int {
		return cmp.Or(
			cmp.Compare(a.Account, b.Account), cmp.Compare(a.Peer, b.Peer), cmp.Compare(a.Payment.Source, b.Payment.Source),
			cmp.Compare(a.Payment.Number, b.Payment.Number), cmp.Compare(a.Payment.Mark, b.Payment.Mark))
	})
}

// A sale is what a member owes for one till's code.
type sale struct {
	home   charter.Address
	payee  charter.AccountID
	amount charter.Amount
	name   uint64
}

// bounded keeps a sum of amounts that may be forged from overflowing.
func bounded(sum charter.Amount) charter.Amount {
	return max(-charter.MaxAmount, min(sum, charter.MaxAmount))
}

func isLoad(purpose certificate.Purpose) bool {
	return purpose == certificate.Purse || purpose == certificate.Grant
}
