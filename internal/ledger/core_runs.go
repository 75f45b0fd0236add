package ledger

import (
	"iter"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A run is one payroll, under the name that its payer gave it. See [order.PayRun].
// In these keys the payer is an account's [Account.FirstPurse], so a purse takes over the
// runs of those that it replaced. A run has the number of its first order.
const (
	runTable        Table = 100 // payer: how many orders it has had; or payer, 0, name: the run
	runOrderTable   Table = 101 // payer, number
	runSumTable     Table = 102 // payer, run, the payee's region and account
	runPaymentTable Table = 103 // the same, and the sum before it
)

// A RunOrder is an [order.PayRun] that was carried out, or the proposal of one.
type RunOrder struct {
	Name    string
	ID      order.ID
	Account charter.AccountID
	Time    charter.Time
}

func (o *RunOrder) code(c *coder) {
	c.text(&o.Name)
	c.fixed(o.ID[:])
	number(c, &o.Account)
	number(c, &o.Time)
}

// A RunPayment is one row that was paid.
type RunPayment struct {
	order.RunRow
	Order uint64 // its place among the payer's, from 1
	// Number is the export's index, or within the region, that of the payee's line.
	Number uint64
}

func (p *RunPayment) code(c *coder) {
	number(c, &p.To.Region)
	number(c, &p.To.Account)
	number(c, &p.Before, &p.Amount)
	number(c, &p.Order, &p.Number)
	c.text(&p.Memo)
}

func runNameKey(payer charter.AccountID, name string) []byte {
	return append(key(uint64(payer), 0), name...)
}

func runSumKey(payer charter.AccountID, run uint64, to charter.Address) []byte {
	return key(uint64(payer), run, uint64(to.Region), uint64(to.Account))
}

// payRun pays every row, or none.
func (l *Ledger) payRun(o *order.Order, body order.PayRun) Refusal {
	if refusal := l.mayPayRun(l.now, o, body); refusal != Accepted {
		return refusal
	}
	payer := l.accounts.get(o.Account).FirstPurse()
	place := l.countRunOrder(payer, o, body.Run)
	run := l.view.Run(payer, body.Run)
	if run == 0 {
		run = place
		l.putCount(runTable, runNameKey(payer, body.Run), run)
	}
	local := equalRows{}
	for _, row := range body.Rows {
		if row.To.Region == l.summary.Region {
			local.add(row.To.Account, row.Amount)
		}
	}
	for _, row := range body.Rows {
		sum := runSumKey(payer, run, row.To)
		l.putCount(runSumTable, sum, uint64(row.Before+row.Amount))
		l.put(runPaymentTable, appendKey(sum, uint64(row.Before)), &RunPayment{row, place, l.payRow(o, row, local)})
	}
	l.askTopUps(o.Account)
	return Accepted
}

func (l *Ledger) countRunOrder(payer charter.AccountID, o *order.Order, run string) (place uint64) {
	place = l.view.RunOrders(payer) + 1
	l.putCount(runTable, key(uint64(payer)), place)
	l.insert(runOrderTable, key(uint64(payer), place), &RunOrder{run, o.ID, o.Account, l.now})
	return place
}

// proposeRun gives a run's draft its turn as it is proposed, since it has none when it is approved.
func (l *Ledger) proposeRun(o *order.Order) Refusal {
	drafts, _ := o.Body.(order.Propose).Drafts(o.Network, o.Region)
	if len(drafts) != 1 || drafts[0].Body.Kind() != order.KindPayRun {
		return Accepted
	}
	body := drafts[0].Body.(order.PayRun)
	if body.Follows != l.view.RunOrders(charter.Treasury) {
		return AlreadyRun
	}
	l.countRunOrder(charter.Treasury, o, body.Run)
	return Accepted
}

// payRow returns a [RunPayment]'s number.
func (l *Ledger) payRow(o *order.Order, row order.RunRow, local equalRows) uint64 {
	if row.To.Region == l.summary.Region {
		l.transfer(o, order.Share{To: row.To.Account, Amount: row.Amount, Memo: row.Memo}, 0, local.take(row.To.Account, row.Amount))
		return l.books.Posted(row.To.Account)
	}
	return l.lockByOrder(l.peer(row.To.Region), asOrdered, Export{Order: o.ID, Record: certificate.Export{
		Payer: o.Account, Payee: row.To.Account, Amount: row.Amount, Memo: row.Memo, Home: l.accounts.get(o.Account).Home,
	}})
}

// mayPayRun looks for staleness first, so that rows which have been paid are never said to lack funds.
func (l *Ledger) mayPayRun(now charter.Time, o *order.Order, body order.PayRun) Refusal {
	payer := l.accounts.get(o.Account).FirstPurse()
	if !o.IsProposed() && body.Follows != l.view.RunOrders(payer) {
		return AlreadyRun
	}
	if stale, early := l.view.CompareRun(payer, body); stale || early {
		return AlreadyRun
	}
	if l.Level() >= charter.GatePayrollsFromHome && l.accounts.get(o.Account).Visitor() {
		return NotForVisitors // Its home has runs of its own, and two ledgers cannot stop each other.
	}
	for _, row := range body.Rows {
		refusal := l.mayBePaid(row.To.Account)
		if row.To.Region != l.summary.Region {
			_, refusal = l.reach(row.To.Region)
		}
		if refusal != Accepted {
			return refusal
		}
		if row.Amount > charter.MaxAmount-row.Before {
			return Overflow
		}
	}
	return l.maySpendAt(now, o.Account, order.Commits(body))
}

// coversRun is asked while entries wait to be applied, so it says no rather than read many sums. A new run has none.
func (l *Ledger) coversRun(now charter.Time, o *order.Order, body order.PayRun) bool {
	const mostSumsRead = 16
	isQuick := len(body.Rows) <= mostSumsRead || l.view.Run(l.accounts.get(o.Account).FirstPurse(), body.Run) == 0
	return isQuick && l.mayPayRun(now, o, body) == Accepted
}

// CompareRun holds the sums that an order states to its run's. It is stale if one is too
// small, which lasts, since a sum never falls. It is early if one is too large.
func (v View) CompareRun(payer charter.AccountID, body order.PayRun) (stale, early bool) {
	run := v.Run(payer, body.Run)
	sums := make(map[charter.Address]charter.Amount, len(body.Rows))
	for _, row := range body.Rows {
		sum, known := sums[row.To]
		if !known && run != 0 {
			sum = v.RunSum(payer, run, row.To)
		}
		stale, early = stale || row.Before < sum, early || row.Before > sum
		sums[row.To] = row.Before + row.Amount
	}
	return stale, early
}

// needsRun picks out the orders by which a program of level 2 pays a payroll, or proposes one.
// It knows nothing of runs, and so might pay the rows of one again.
func (l *Ledger) needsRun(o *order.Order) bool {
	switch body := o.Body.(type) {
	case order.Pay:
		return o.ID.IsPayroll()
	case order.PayMany:
		return o.ID.IsPayroll() || l.repeatsARun(l.accounts.get(o.Account).FirstPurse(), body)
	case order.Propose: // Nor can several orders be approved as one.
		drafts, _ := body.Drafts(o.Network, o.Region)
		return len(drafts) > 1 || len(drafts) == 1 && drafts[0].Body.Kind() == order.KindPayMany
	}
	return false
}

// A batch is held to the runs of its payer's last few orders, for less than a week, so that weekly wages pass.
const (
	RecentRunOrders              = 16
	RecentRunTime   charter.Time = 6 * 24 * 60 * 60 * 1000
)

// MayHaveSavedPayrolls reports whether an order that was signed before level 3, with the command line's default deadline, can still be live.
func (v Levels) MayHaveSavedPayrolls(now charter.Time) bool {
	const overDefaultLife charter.Time = 3 * 60 * 60 * 1000
	since := v.Activation3.Time
	return since != 0 && since <= now && now < since+overDefaultLife
}

// repeatsARun picks out a payroll of level 2 whose id has no mark: it gives some payee just what a run has lately sent her.
// While such payrolls may be saved, any sum will do, since the run may have corrected them all.
func (l *Ledger) repeatsARun(payer charter.AccountID, body order.PayMany) bool {
	var runs []uint64
	last := l.view.RunOrders(payer)
	for back := range min(last, RecentRunOrders) {
		if made := l.view.RunOrder(payer, last-back); l.now-made.Time < RecentRunTime {
			if run := l.view.Run(payer, made.Name); run != 0 && !slices.Contains(runs, run) {
				runs = append(runs, run)
			}
		}
	}
	if len(runs) == 0 {
		return false
	}
	sums := map[charter.AccountID]charter.Amount{}
	for _, share := range body.Shares {
		sums[share.To] += share.Amount
	}
	return slices.ContainsFunc(body.Shares, func(share order.Share) bool {
		to := charter.Address{Region: l.summary.Region, Account: share.To}
		return slices.ContainsFunc(runs, func(run uint64) bool {
			sent := l.view.RunSum(payer, run, to)
			return sent == sums[share.To] || sent != 0 && l.levels.MayHaveSavedPayrolls(l.now)
		})
	})
}

// Run returns the number of a payer's run, or zero if it has not begun.
func (v View) Run(payer charter.AccountID, name string) uint64 {
	run, _ := v.count(runTable, runNameKey(payer, name))
	return run
}

// RunOrders counts a payer's, in all its runs.
func (v View) RunOrders(payer charter.AccountID) uint64 {
	orders, _ := v.count(runTable, key(uint64(payer)))
	return orders
}

// RunOrder returns one of them by its place.
func (v View) RunOrder(payer charter.AccountID, place uint64) (o RunOrder) {
	v.get(runOrderTable, key(uint64(payer), place), &o)
	return o
}

// RunSum returns what a run has sent to a payee, whether or not she still has it.
func (v View) RunSum(payer charter.AccountID, run uint64, to charter.Address) charter.Amount {
	sum, _ := v.count(runSumTable, runSumKey(payer, run, to))
	return charter.Amount(sum)
}

// RunPayments yields a run's by payee, and each payee's in turn. It begins at one payee's sum.
func (v View) RunPayments(payer charter.AccountID, run uint64, from charter.Address, sum charter.Amount) iter.Seq[RunPayment] {
	return rows[RunPayment](v, runPaymentTable, appendKey(runSumKey(payer, run, from), uint64(sum)), after(key(uint64(payer), run)))
}

// RunRows counts the rows of all runs' tables, so that an audit can tell that none was added.
func (v View) RunRows() (rows int) {
	for _, table := range []Table{runTable, runOrderTable, runSumTable, runPaymentTable} {
		for range v.Scan(table, nil, nil) {
			rows++
		}
	}
	return rows
}

// RunPayment returns the one that followed a payee's sum.
func (v View) RunPayment(payer charter.AccountID, run uint64, to charter.Address, sum charter.Amount) (p RunPayment) {
	v.get(runPaymentTable, appendKey(runSumKey(payer, run, to), uint64(sum)), &p)
	return p
}
