package audit

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// mandates are all that were ever given. Unlike the ledger, the audit forgets no period that one has collected.
type mandates struct {
	all map[mandateKey]*mandate
	// latest is, for each payer, the latest date at which she gave a mandate or was charged.
	latest map[charter.AccountID]charter.Time
}

type mandateKey struct {
	payer, payee charter.AccountID
	name         string
}

type mandate struct {
	order.GiveMandate
	giver charter.Key
	given charter.Time
	ended bool
	taken []collection
}

type collection struct {
	period order.Period
	amount charter.Amount
}

func newMandates() mandates {
	return mandates{map[mandateKey]*mandate{}, map[charter.AccountID]charter.Time{}}
}

func (d *deep) isLive(of mandateKey) bool {
	m := d.mandates.all[of]
	return m != nil && !m.ended && slices.Contains(d.account(of.payer).keys, m.giver)
}

func (d *deep) giveMandate(r *ruling, give order.GiveMandate, signers []charter.Key) {
	d.mayCommit(r)
	payee := d.account(give.Payee)
	d.forbid(r, !d.past4, "it needs level 4")
	d.forbid(r, r.Account == charter.Treasury, "a treasury gives no mandate")
	d.forbid(r, payee == nil || payee == r.by || payee.closed || payee.purse != nil, "it names no other open account of this region")
	of := mandateKey{r.Account, give.Payee, give.Name}
	if d.mandates.all[of] == nil {
		d.mandates.all[of] = new(mandate)
	}
	m := d.mandates.all[of]
	m.GiveMandate, m.given, m.ended = give, r.receipt.Time, false
	d.mandates.latest[r.Account] = max(d.mandates.latest[r.Account], r.receipt.Time)
	if giver := slices.IndexFunc(signers, r.by.manages); giver >= 0 {
		m.giver = signers[giver]
	}
}

func (d *deep) endMandate(r *ruling, end order.EndMandate) {
	of := mandateKey{r.Account, end.Payee, end.Name}
	if d.forbid(r, !d.isLive(of), "there was no such mandate"); d.isLive(of) {
		d.mandates.all[of].ended = true
	}
}

// collect learns from the history which rows were taken, and holds each to its mandate. Any other must have had something against it.
func (d *deep) collect(r *ruling, body order.Collect) {
	d.forbid(r, objectionToPayee(r, body) != ledger.Accepted, "its account could not collect that period")
	for _, row := range body.Rows {
		next, objection := len(r.lines), d.objectionToRow(r, body, row)
		isTaken := next < len(d.unclaimed) && d.unclaimed[next].Account == row.From && d.unclaimed[next].Amount == -row.Amount
		switch {
		case isTaken:
			d.forbid(r, objection != ledger.Accepted, "one of its rows met "+objection.Code())
			d.takeRow(r, body, row)
		case objection == ledger.Accepted && !d.mayBeForgotten(r, row):
			d.find(UndeservedRefusal, "order %s of account %d passed over account %d, for no reason", r.ID, r.Account, row.From)
		}
	}
	d.forbid(r, r.number == 0, "it took nothing")
}

func (d *deep) takeRow(r *ruling, body order.Collect, row order.Charge) {
	r.number++
	r.post(ledger.Posting{Account: row.From, Kind: ledger.Collected, Explained: true, Amount: -row.Amount, Counterparty: d.here(r.Account), Memo: body.Memo()})
	r.post(ledger.Posting{Account: r.Account, Kind: ledger.Received, Amount: row.Amount, Counterparty: d.here(row.From), Memo: body.Memo()})
	if m := d.mandates.all[mandateKey{row.From, r.Account, body.Name}]; m != nil {
		m.taken = append(m.taken, collection{body.Period, row.Amount})
		d.mandates.latest[row.From] = max(d.mandates.latest[row.From], r.receipt.Time)
		d.account(row.From).spend(row.Amount, d.today(r.receipt.Time))
	}
}

// mayBeForgotten reports whether the clock has gone back since then. The ledger may then refuse what it cannot be sure of.
func (d *deep) mayBeForgotten(r *ruling, row order.Charge) bool {
	return r.receipt.Time < d.mandates.latest[row.From]
}

func objectionToPayee(r *ruling, body order.Collect) ledger.Refusal {
	switch now := r.receipt.Time; {
	case r.by.purse != nil:
		return ledger.NotForVisitors
	case r.by.frozen:
		return ledger.AccountFrozen
	case r.by.closed:
		return ledger.PayeeClosed
	case now < body.Period.Start() || now >= body.Period.End():
		return ledger.WrongPeriod
	}
	return ledger.Accepted
}

func (d *deep) objectionToRow(r *ruling, body order.Collect, row order.Charge) ledger.Refusal {
	of := mandateKey{row.From, r.Account, body.Name}
	switch m, payer := d.mandates.all[of], d.account(row.From); {
	case m != nil && slices.ContainsFunc(m.taken, func(c collection) bool { return c.period == body.Period }):
		return ledger.AlreadyCollected
	case !d.isLive(of):
		return ledger.NoMandate
	case m.Every != body.Period.Every:
		return ledger.WrongPeriod
	case row.Amount > m.Cap:
		return ledger.OverMandate
	case payer.closed:
		return ledger.AccountClosed
	case payer.frozen:
		return ledger.AccountFrozen
	case row.Amount > payer.balance:
		return ledger.InsufficientFunds
	case payer.exceedsLimit(row.Amount, d.today(r.receipt.Time)):
		return ledger.OverDailyLimit
	}
	return ledger.Accepted
}

// deservesForMandate is [deep.deserves] for the reasons that only these orders have.
func (d *deep) deservesForMandate(r *ruling) (deserved, known bool) {
	switch body := r.Body.(type) {
	case order.EndMandate:
		return r.receipt.Refusal == ledger.NoMandate && !d.isLive(mandateKey{r.Account, body.Payee, body.Name}), true
	case order.Collect:
		if objection := objectionToPayee(r, body); objection != ledger.Accepted {
			return r.receipt.Refusal == objection, true
		}
		deserved = r.receipt.Refusal == d.objectionToRow(r, body, body.Rows[0]) &&
			!slices.ContainsFunc(body.Rows, func(row order.Charge) bool { return d.objectionToRow(r, body, row) == ledger.Accepted })
		return deserved, deserved || !slices.ContainsFunc(body.Rows, func(row order.Charge) bool { return d.mayBeForgotten(r, row) })
	}
	return false, false
}

// mandatesStand reports whether the books have every live mandate and no other, each with its terms and unable to collect a period again.
func (d *deep) mandatesStand() bool {
	kept, payers := map[mandateKey]bool{}, map[charter.AccountID]bool{}
	for of := range d.mandates.all {
		if payers[of.payer] {
			continue
		}
		payers[of.payer] = true
		for _, filed := range d.view.Mandates(of.payer) {
			named := mandateKey{of.payer, filed.Payee, filed.Name}
			m := d.mandates.all[named]
			if kept[named] = true; m == nil || filed.Ended == d.isLive(named) || !m.matches(&filed) {
				return false
			}
		}
	}
	for of, m := range d.mandates.all {
		if kept[of] {
			continue
		}
		filed, unlisted := d.view.Mandate(of.payer, of.payee, of.name)
		if d.isLive(of) || unlisted && !(filed.Ended && m.matches(&filed)) {
			return false
		}
		if unlisted {
			kept[of] = true
		}
	}
	return d.view.MandateRows() == len(kept)+len(payers)
}

// matches lets the total begin at any collection, since a mandate that has made room begins afresh.
func (m *mandate) matches(filed *ledger.Mandate) bool {
	var total charter.Amount
	sums := filed.Total == 0 && len(filed.Taken) == 0
	for _, c := range slices.Backward(m.taken) {
		total = min(total+c.amount, charter.MaxAmount)
		if sums = sums || total == filed.Total; filed.Allows(c.period, 1) != ledger.AlreadyCollected {
			return false
		}
	}
	isInvented := func(c ledger.Collection) bool { return !slices.Contains(m.taken, collection{c.Period, c.Amount}) }
	return sums && filed.Cap == m.Cap && filed.Every == m.Every && filed.Given == m.given && !slices.ContainsFunc(filed.Taken, isInvented)
}
