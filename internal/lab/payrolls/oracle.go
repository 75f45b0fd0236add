package payrolls

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
	"kestrelsound.coop/islandline/order"
)

// The promises are those of "Payrolls" in docs/offices.md, and the periods here are that page's.

// judgePayments holds an order's payments to all that their period has paid before.
func (w *world) judgePayments(made []*payment) {
	if len(made) == 0 {
		return
	}
	by := made[0].by
	if w.traveler != nil && by.name != "" && w.here.Level() >= charter.GatePayrollsFromHome {
		w.fail("a purse pays clerk %d's %q, and its home could be paying that too", by.clerk, by.name)
	}
	sums, most := map[int]charter.Amount{}, map[int]charter.Amount{}
	rows, wages := map[row][]*payment{}, map[int][]*payment{}
	for _, p := range w.payments {
		// A proposal is approved later than it is planned, so the other's clerk may have been the one to answer.
		wasAsked := slices.ContainsFunc(made, func(next *payment) bool { return p.by != by && p.by.excused[next.key] })
		if p.by.period != by.period || p.kept() == 0 || by.excused[p.key] || wasAsked {
			continue
		}
		rows[p.row], wages[p.number] = append(rows[p.row], p), append(wages[p.number], p)
		if p.by.name == by.name && len(rows[p.row]) == 1 { // A second payment of a row is judged when it is made.
			sums[p.payee] += p.kept()
		}
		most[p.payee] = max(most[p.payee], p.by.file.gives(p.payee))
	}
	for _, p := range made {
		if first := rows[p.row][0]; first != p {
			w.fail("paid twice: %v, by clerks %d and %d", p.row, first.by.clerk, by.clerk)
		}
		for _, earlier := range wages[p.number] {
			if earlier != p && !by.file.has(earlier.row) && !earlier.by.file.has(p.row) && isSeenAsCorrected(earlier, p) {
				w.fail("paid twice: clerk %d's %v, and corrected to clerk %d's %v", earlier.by.clerk, earlier.row, by.clerk, p.row)
			}
		}
		if sums[p.payee] > most[p.payee] {
			w.fail("paid too much: %s has %d of %q, and no file that paid her gives over %d", payeeNames[p.payee], sums[p.payee], by.name, most[p.payee])
		}
	}
}

// isSeenAsCorrected reports whether a wage is still enough like its earlier payment that the manual has it held.
func isSeenAsCorrected(earlier, p *payment) bool {
	if earlier.payee != p.payee {
		return earlier.amount == p.amount && earlier.by.name == p.by.name && earlier.isRemembered
	}
	if earlier.by.name != "" { // Any run's payment to her holds the row, whatever its sum and memo.
		return true
	}
	return earlier.by.name == p.by.name || earlier.amount == p.amount || earlier.memo == p.memo && p.memo != ""
}

// began returns when the command's run first paid, or else the present.
func (c *command) began() charter.Time { return c.beginningOf(&c.intent) }

func (w *world) beginningOf(run *intent) charter.Time {
	for _, p := range w.payments {
		if p.isRemembered && run.isOfRun(p.by) {
			return min(p.time, w.Now)
		}
	}
	return w.Now
}

func (in *intent) isOfRun(other *intent) bool { return other.name == in.name }

// excuseTheOld passes over what the manual says is too long ago to be seen, by the region's clocks.
func (c *command) excuseTheOld() {
	began := c.began()
	for _, p := range c.payments {
		var isTooOld bool
		switch {
		case p.by.period != c.period || p.by == &c.intent:
		case !p.isRemembered:
			isTooOld = c.Now-c.restoredAt >= 25*day
		case c.isOfRun(p.by):
		case p.by.name == c.name || p.by.name == "" && c.file.has(p.row):
			isTooOld = min(began, c.Now)-p.time > 90*day
		case areNear(p.by.name, c.name):
			isTooOld = c.Now-c.beginningOf(p.by) > 90*day && began-p.time >= 6*day
		default:
			isTooOld = began-p.time >= 6*day
		}
		if isTooOld {
			c.excused[p.key] = true
		}
	}
}

// excuseWhatWasAsked takes a clerk at her word, that rows are owed though they are like earlier payments, or were not paid before a restore.
// Her word covers nothing that is sent or proposed later, and no row that her own run has paid.
func (c *command) excuseWhatWasAsked(shown []payroll.Row, checkedAbroad bool) {
	payees, amounts := map[charter.Address]bool{}, map[charter.Amount]bool{}
	for at, line := range c.file {
		if shown[at].Like != nil && shown[at].State.IsDue() {
			payees[c.payees[line.payee].Address()], amounts[line.amount] = true, true
		}
	}
	for _, p := range c.payments {
		isAsked := p.isRemembered && (payees[p.key.to] || amounts[p.amount]) && !(c.isOfRun(p.by) && c.file.has(p.row))
		if isAsked || checkedAbroad && !p.isRemembered {
			c.excused[p.key] = true
		}
	}
	for _, draft := range c.undecided() {
		for _, r := range order.PaymentsOf(draft.Body, draft.Region) {
			if payees[r.To] || amounts[r.Amount] {
				c.excused[paymentKey{draft.ID, r.To}] = true
			}
		}
	}
	if checkedAbroad {
		c.seen["doubt after a restore"]++
	}
}

type rowState struct {
	to     charter.Address
	amount charter.Amount
	memo   string
	state  payroll.State
}

// noteTruths adds the states that the run's rows have at this moment.
func (c *command) noteTruths() {
	for _, p := range c.payments {
		if !c.isOfRun(p.by) || !p.isRemembered {
			continue
		}
		note := func(state payroll.State, isTrue bool) {
			if isTrue {
				c.truths[rowState{p.key.to, p.amount, p.memo, state}] = true
			}
		}
		note(payroll.Paid, p.credit != 0 && p.gotBack < p.amount)
		note(payroll.OnItsWay, p.isAbroad && !p.cameBack)
		note(payroll.Returned, p.cameBack)
		note(payroll.Refunded, p.cameBack || p.givenBack == p.amount)
	}
	for _, draft := range c.undecided() {
		if c.isOfRun(c.intents[draft.ID]) {
			for _, r := range order.PaymentsOf(draft.Body, draft.Region) {
				c.truths[rowState{r.To, r.Amount, r.Memo, payroll.Waiting}] = true
			}
		}
	}
}

// judgeStates demands that whatever a plan says has become of a row was so at some moment of the planning.
func (c *command) judgeStates(shown []payroll.Row) {
	var states []payroll.State
	for _, r := range shown {
		states = append(states, r.State)
	}
	c.tell("clerk %d is shown %v", c.clerk, states)
	for at, line := range c.file {
		state := states[at]
		c.seen["a row "+string(state)]++
		claimsNothing := state == payroll.Due || state == payroll.Similar || state == payroll.Skipped
		if !claimsNothing && !c.truths[rowState{c.payees[line.payee].Address(), line.amount, line.memo, state}] {
			c.fail("wrong state: clerk %d is shown %v as %s", c.clerk, line, state)
		}
	}
}

// judgeBalances shows that the oracle has overlooked no money.
func (w *world) judgeBalances() {
	sums := make([]charter.Amount, len(w.payees))
	for _, p := range w.payments {
		if p.credit != 0 {
			sums[p.payee] += p.kept()
		}
	}
	for i, payee := range w.payees {
		if payee.Balance() != sums[i] {
			w.fail("%s has %d, and her payments come to %d", payeeNames[i], payee.Balance(), sums[i])
		}
	}
}
