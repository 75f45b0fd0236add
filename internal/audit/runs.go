package audit

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// runs are the payrolls that have been paid so far.
type runs struct {
	orders  map[charter.AccountID]uint64
	numbers map[run]uint64
	sums    map[runPayee]charter.Amount
	// filed counts the orders and payments, each of which the books must have. misfiled is set if one is not as it should be.
	filed    int
	misfiled bool
}

type run struct {
	payer charter.AccountID
	name  string
}

type runPayee struct {
	run
	to charter.Address
}

func newRuns() runs {
	return runs{orders: map[charter.AccountID]uint64{}, numbers: map[run]uint64{}, sums: map[runPayee]charter.Amount{}}
}

// isStale reports whether an order misstates what its run, or its payer, had paid before it.
func (d *deep) isStale(r *ruling) bool {
	if draft, is := proposedRun(r.Order); is {
		return draft.Follows != d.runs.orders[charter.Treasury]
	}
	body, isRun := r.Body.(order.PayRun)
	of := run{d.firstPurse(r.Account), body.Run}
	added := map[charter.Address]charter.Amount{}
	for _, row := range body.Rows {
		if row.Before != d.runs.sums[runPayee{of, row.To}]+added[row.To] {
			return true
		}
		added[row.To] += row.Amount
	}
	return isRun && !r.IsProposed() && body.Follows != d.runs.orders[of.payer]
}

func proposedRun(o *order.Order) (body order.PayRun, is bool) {
	proposal, _ := o.Body.(order.Propose)
	if drafts, _ := proposal.Drafts(o.Network, o.Region); len(drafts) == 1 {
		body, is = drafts[0].Body.(order.PayRun)
	}
	return body, is
}

// takeTurn returns the place among its payer's of an order that pays or proposes some of a run.
func (d *deep) takeTurn(r *ruling, of run) uint64 {
	d.forbid(r, d.isStale(r), "it misstates what had been paid before it")
	d.runs.orders[of.payer]++
	place := d.runs.orders[of.payer]
	d.runs.file(d.view.RunOrder(of.payer, place) == ledger.RunOrder{Name: of.name, ID: r.ID, Account: r.Account, Time: r.receipt.Time})
	return place
}

func (d *deep) payRun(r *ruling, body order.PayRun) {
	d.maySpend(r)
	d.forbid(r, d.past4 && r.by.purse != nil, "a travel purse pays no payroll")
	of := run{d.firstPurse(r.Account), body.Run}
	place := d.takeTurn(r, of)
	if d.runs.numbers[of] == 0 {
		d.runs.numbers[of] = place
	}
	for _, row := range body.Rows {
		d.runs.sums[runPayee{of, row.To}] += row.Amount
		due := ledger.RunPayment{RunRow: row, Order: place, Number: d.payRow(r, row)}
		d.runs.file(d.view.RunPayment(of.payer, d.runs.numbers[of], row.To, row.Before) == due)
	}
}

// payRow takes an export's index, or the number of the payee's line, from the history. Each is held to its turn.
func (d *deep) payRow(r *ruling, row order.RunRow) (number uint64) {
	lineAt := func(at int) (line ledger.Posting) {
		if at < len(d.unclaimed) {
			line = d.unclaimed[at]
		}
		return line
	}
	if row.To.Region == d.report.Region {
		d.payMany(r, order.PayMany{Shares: []order.Share{{To: row.To.Account, Amount: row.Amount, Memo: row.Memo}}})
		return lineAt(len(r.lines) - 1).Seq
	}
	index := lineAt(len(r.lines)).Index
	record := certificate.Export{Payer: r.Account, Payee: row.To.Account, Amount: row.Amount, Memo: row.Memo, Home: r.by.row.Home}
	record.IDHash = d.idHashDue(r.ID, row.To.Region, index)
	r.lines = append(r.lines, d.exported(row.To.Region, index, record, r.ID, r.receipt.Time))
	return index
}

func (d *deep) linesOf(body order.PayRun) int {
	return len(body.Rows) + len(d.payees(body))
}

func (all *runs) file(isRight bool) {
	all.filed++
	all.misfiled = all.misfiled || !isRight
}

func (d *deep) runsStand() bool {
	all := d.runs
	for payer, orders := range all.orders {
		all.file(d.view.RunOrders(payer) == orders)
	}
	for of, number := range all.numbers {
		all.file(d.view.Run(of.payer, of.name) == number)
	}
	for of, sum := range all.sums {
		all.file(d.view.RunSum(of.payer, all.numbers[of.run], of.to) == sum)
	}
	return !all.misfiled && d.view.RunRows() == all.filed
}

// needsRun picks out the payrolls and the proposals that level 3 refuses.
func (d *deep) needsRun(r *ruling) bool {
	o := r.Order
	if batch, is := o.Body.(order.PayMany); is && d.repeatsARun(r, batch) {
		return true
	}
	if proposal, is := o.Body.(order.Propose); is {
		drafts, _ := proposal.Drafts(o.Network, o.Region)
		return len(drafts) > 1 || len(drafts) == 1 && drafts[0].Body.Kind() == order.KindPayMany
	}
	return o.ID.IsPayroll() && (o.Body.Kind() == order.KindPay || o.Body.Kind() == order.KindPayMany)
}

func (d *deep) repeatsARun(r *ruling, batch order.PayMany) bool {
	sums := map[charter.Address]charter.Amount{}
	for _, row := range order.PaymentsOf(batch, r.Region) {
		sums[row.To] += row.Amount
	}
	payer := d.firstPurse(r.Account)
	last := d.runs.orders[payer]
	anySumRepeats := last > 0 && d.view.Levels().MayHaveSavedPayrolls(r.receipt.Time)
	for place := last; place > 0 && last-place < ledger.RecentRunOrders; place-- {
		made := d.view.RunOrder(payer, place)
		for to, sum := range sums {
			sent := d.runs.sums[runPayee{run{payer, made.Name}, to}]
			if r.receipt.Time < made.Time+ledger.RecentRunTime && (sent == sum || sent != 0 && anySumRepeats) {
				return true
			}
		}
	}
	return false
}
