package report

import (
	"cmp"
	"context"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A reader fills a report from the history up to the period's end.
type reader struct {
	*Report
	view   ledger.View
	slots  map[charter.AccountID]int
	opened int // how many accounts there are so far
	peers  map[charter.RegionID]*peer
	lines  uint64
	debts  []audit.DebtChange // yet to come
	least  charter.Amount     // of a payment that may be listed

	timeline ledger.Timeline
	events   uint64 // read so far
	remedies map[ledger.CorrectedExport]order.Remedy
}

type peer struct {
	Trade
	exports certificate.Intervals
}

func newReader(report *Report, view ledger.View) *reader {
	r := &reader{
		Report: report, view: view, debts: report.Audit.Debts, least: max(report.Large, 1),
		slots: map[charter.AccountID]int{}, peers: map[charter.RegionID]*peer{}, remedies: map[ledger.CorrectedExport]order.Remedy{},
	}
	for row := range view.Accounts() {
		r.slots[row.ID] = len(r.Accounts)
		r.Accounts = append(r.Accounts, Account{ID: row.ID, Name: row.Name, Home: row.Home})
	}
	for _, region := range r.Charter.Regions {
		if region.ID != r.Audit.Region {
			r.peers[region.ID] = &peer{Trade: Trade{Peer: region.ID}}
		}
	}
	return r
}

func (r *reader) read(ctx context.Context, books Books) (err error) {
	if r.timeline, err = books.Timeline(ctx); err != nil {
		return err
	}
	for at, event := range r.dated(ctx, books.History()) {
		if event.Order == nil {
			r.takeDebts(at)
		}
		if at >= r.Until {
			break
		}
		r.events++
		r.reach(max(at, r.From))
		if event.Order != nil {
			r.takeOrder(at, event.Order, event.Receipt)
			continue
		}
		event.Posting.Time = at
		r.takeLine(&event.Posting)
		if len(r.Payments) > MostLarge {
			return ErrTooManyLarge
		}
	}
	r.finish()
	return ctx.Err()
}

func (r *reader) finish() {
	r.takeDebts(r.Taken)
	r.reach(r.Until - 1)
	r.open(1, r.Until-1)
	if r.Until > r.Taken {
		r.open(len(r.Accounts), r.Taken)
	}
	r.Accounts = r.Accounts[:r.opened]
	r.rankPayments()
	r.findLoads()
	for _, region := range r.Charter.Regions {
		if p := r.peers[region.ID]; p != nil {
			p.Pending -= r.delivered(p)
			r.Trade = append(r.Trade, p.Trade)
		}
	}
}

// reach adds the days up to that of a time.
func (r *reader) reach(at charter.Time) {
	date := r.dateOf(at)
	for len(r.Days) == 0 || r.today().Date.Before(date) {
		day := Day{Date: date, Region: Flows{Opening: r.Region.Closing()}, Treasury: Flows{Opening: r.Treasury.Closing()}}
		if len(r.Days) > 0 {
			day.Date = r.today().Date.AddDate(0, 0, 1)
		}
		r.Days = append(r.Days, day)
	}
}

func (r *reader) today() *Day { return &r.Days[len(r.Days)-1] }

// open notes that there are at least so many accounts. No order opens a purse, so it counts from its first line, or a later account's.
func (r *reader) open(accounts int, at charter.Time) {
	for ; r.opened < min(accounts, len(r.Accounts)); r.opened++ {
		r.Accounts[r.opened].Used = at
	}
}

func (r *reader) takeOrder(at charter.Time, signed *order.Signed, receipt ledger.Receipt) {
	if slot, found := r.slots[signed.Account]; found {
		r.Accounts[slot].Used = at
	}
	if receipt.Refusal != ledger.Accepted {
		return
	}
	switch body := signed.Body.(type) {
	case order.Open:
		r.open(r.slots[charter.AccountID(receipt.Number)]+len(body.Members), at)
	case order.Enrol:
		r.open(r.slots[charter.AccountID(receipt.Number)]+1, at)
	case order.Reconcile:
		for _, correction := range body.Exports {
			r.takeCorrection(at, correction)
		}
	}
}

// takeCorrection counts trade that a restore forgot, or a thief forged. Its lines name no other region.
func (r *reader) takeCorrection(at charter.Time, c order.ExportCorrection) {
	other := r.peers[c.Peer]
	if other == nil || c.Remedy.AmendsPurse() {
		return
	}
	export := ledger.CorrectedExport{Peer: c.Peer, Outward: c.Remedy.Outward(), Index: c.Index, Mark: c.Mark}
	change := changeOfPosition(c, r.remedies[export])
	r.remedies[export] = c.Remedy
	if at < r.From {
		other.Opening += change
	} else {
		other.Corrected += change
	}
}

// changeOfPosition needs the export's last remedy, since a refund that level 1 has voided still counts as credited.
func changeOfPosition(c order.ExportCorrection, last order.Remedy) charter.Amount {
	switch {
	case c.Remedy == order.VoidRefund && !last.TakesBack(), c.Remedy == order.CreditPayee && last == order.VoidRefund:
		return 0
	case c.Remedy == order.VoidRefund, c.Remedy == order.CreditPayee:
		return c.Amount
	}
	return -c.Amount
}

// takeDebts applies the changes that came before the next line, and so no later than a time.
func (r *reader) takeDebts(latest charter.Time) {
	for ; len(r.debts) > 0 && r.debts[0].Lines <= r.lines; r.debts = r.debts[1:] {
		change := r.debts[0]
		at, account := min(change.Time, latest), &r.Accounts[r.slots[change.Account]]
		if at < r.From {
			account.OwedBefore = change.Owes
		}
		if at < r.Until {
			account.Owes = change.Owes
		}
	}
}

func (r *reader) takeLine(line *ledger.Posting) {
	r.lines++
	slot, found := r.slots[line.Account]
	if !found {
		return // The audit has reported it.
	}
	r.open(slot+1, line.Time)
	account := &r.Accounts[slot]
	account.Closing += line.Amount
	account.Closed = account.Closed || line.Kind == ledger.Closed
	if line.Kind == ledger.Exported {
		account.Used = line.Time
	}

	flows := append(make([]*Flows, 0, 5), &r.Region, &r.today().Region)
	if line.Account == charter.Treasury {
		flows = append(flows, &r.Treasury, &r.today().Treasury)
	}
	other := r.peers[line.Counterparty.Region]
	if other != nil && line.Kind != ledger.Corrected {
		flows = append(flows, &other.Flows)
		other.follow(line)
	}
	if line.Time < r.From {
		account.Opening += line.Amount
		for _, f := range flows {
			f.Opening += line.Amount
		}
		return
	}
	for _, f := range flows {
		f.add(line, other != nil)
	}
	if isPayment(line, other != nil) && size(line) >= r.least {
		if r.Payments = append(r.Payments, *line); r.Large == 0 && len(r.Payments) == 2*Largest {
			r.rankPayments()
		}
	}
}

// isPayment is true of exactly one of a payment's lines in a region.
func isPayment(line *ledger.Posting, abroad bool) bool {
	switch line.Kind {
	case ledger.Paid, ledger.RefundSent, ledger.Exported:
		return true
	case ledger.Imported, ledger.MovedIn, ledger.RefundReceived:
		return abroad
	}
	return false
}

func size(line *ledger.Posting) charter.Amount { return max(line.Amount, -line.Amount) }

// rankPayments puts the earlier of two equal payments first.
func (r *reader) rankPayments() {
	slices.SortStableFunc(r.Payments, func(a, b ledger.Posting) int { return cmp.Compare(size(&b), size(&a)) })
	if r.Large == 0 && len(r.Payments) > Largest {
		r.Payments = r.Payments[:Largest]
		r.least = size(&r.Payments[Largest-1]) + 1
	}
}

func (r *reader) findLoads() {
	r.loads = map[ledger.ExportID]bool{}
	for _, line := range r.Payments {
		if to := line.Counterparty; line.Kind == ledger.Exported && to.Account == charter.Treasury && line.Account != charter.Treasury {
			export, _ := r.view.Export(to.Region, line.Index)
			purpose := export.Record.Purpose
			r.loads[ledger.ExportID{Destination: to.Region, Index: line.Index}] = purpose == certificate.Purse || purpose == certificate.Grant
		}
	}
}

// follow counts an export as pending until it returns. A delivery has no line, and is taken off at the end.
func (p *peer) follow(line *ledger.Posting) {
	if line.Kind == ledger.Exported {
		p.exports.Add(certificate.Interval{First: line.Index, End: line.Index + 1})
	}
	if line.Kind == ledger.Exported || line.Kind == ledger.Returned {
		p.Pending -= line.Amount
	}
}

// delivered returns the value of the exports that were known to have arrived by the period's end.
func (r *reader) delivered(to *peer) (value charter.Amount) {
	for run := range to.exports.All() {
		for export := range r.view.ExportsAmong(to.Peer, run) {
			if export.State == ledger.Delivered && r.settledInTime(&export) {
				value += export.Record.Amount
			}
		}
	}
	return value
}
