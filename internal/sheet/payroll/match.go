package payroll

// An Answer is what a person has said of the rows that are held.
type Answer string

// The answers. With none, a file that has such a row pays nothing.
const (
	PaySimilar  Answer = "pay"  // They are owed.
	SkipSimilar Answer = "skip" // They have been paid, or are not owed.
)

// Lately is how long a payment is suspected of being repeated. It is under a week, so that weekly wages raise no question.
const Lately = 6 * day

// likenesses are the earlier payments that only a person can tell from a row. Each is filed under
// what it must share with one, and the fields that need not be shared are zero.
type likenesses map[likeness]*earlierPayment

type likeness struct {
	payment
	isExact bool
}

func (p payment) exactly() likeness  { return likeness{p, true} }
func (p payment) byPayee() likeness  { return likeness{payment: payment{to: p.to}} }
func (p payment) toAnyone() likeness { return likeness{payment: payment{amount: p.amount}} }
func (p payment) byAmount() likeness { return likeness{payment: payment{to: p.to, amount: p.amount}} }
func (p payment) byMemo() likeness   { return likeness{payment: payment{to: p.to, memo: p.memo}} }

func (all likenesses) add(paid *earlierPayment, shared likeness) {
	if known := all[shared]; known == nil || known.Time < paid.Time {
		all[shared] = paid
	}
}

// addByHand takes a payment that is known to be of no payroll, or any that a single payment is compared with.
func (all likenesses) addByHand(paid *earlierPayment) {
	all.add(paid, paid.byAmount())
	if paid.memo != "" {
		all.add(paid, paid.byMemo())
	}
}

func (all likenesses) of(row payment) *earlierPayment {
	for _, shared := range []likeness{row.exactly(), row.byAmount(), row.byMemo(), row.byPayee(), row.toAnyone()} {
		if paid := all[shared]; paid != nil {
			return paid
		}
	}
	return nil
}

// match gives each row its state. A row is paid only if its own run has that very payment. Any other likeness only holds it.
func (p *Payroll) match(found *past, answer Answer) {
	for at := range p.Rows {
		row := &p.Rows[at]
		row.State, row.Time, row.Refunded, row.Like, row.Capped = Due, 0, 0, nil, false
	}
	like := likenesses{}
	p.matchRun(found, like)
	p.matchOutside(found, like)
	for at := range p.Rows {
		row := &p.Rows[at]
		paid := like.of(row.payment)
		if row.State.IsDone() || paid == nil {
			continue
		}
		row.Like = new(paid.SimilarPayment)
		if paid.to != row.to {
			row.Like.To = p.network.FormatAddress(paid.to)
		}
		switch {
		case answer == PaySimilar:
			row.State = Due
		case answer == SkipSimilar:
			row.State = Skipped
		case row.State != Refunded:
			row.State = Similar
		}
	}
}

// matchRun takes a payment that is no row of the file for a sign that a row's amount, memo or address was corrected.
func (p *Payroll) matchRun(found *past, like likenesses) {
	for i := range found.inRun {
		paid := &found.inRun[i]
		at, isRow := p.rowOf[paid.payment]
		switch {
		case !isRow && paid.State.IsDone():
			like.add(paid, paid.byPayee())
			like.add(paid, paid.toAnyone())
		case isRow && !p.Rows[at].State.IsDone():
			row := &p.Rows[at]
			row.State, row.Time, row.Refunded, row.Capped = paid.State, paid.Time, paid.refunded, paid.isCapped
			delete(like, paid.exactly()) // A row that was sent again has had its answer.
			if paid.State == Refunded {
				like.add(paid, paid.exactly())
			}
		}
	}
}

// matchOutside looks for a row that was paid by hand, before there were runs, or under another name.
// A payroll may have had every sum and memo corrected, so its payee is enough.
func (p *Payroll) matchOutside(found *past, like likenesses) {
	began := found.began()
	isNamesake := map[string]bool{}
	for i := range found.outside {
		paid := &found.outside[i]
		if _, known := isNamesake[paid.Run]; !known {
			isNamesake[paid.Run] = areAlike(paid.Run, p.run)
		}
		_, isRow := p.rowOf[paid.payment]
		isRecent := paid.Time > began-Lately || paid.State == Waiting
		isAnotherRuns := p.run != "" && paid.Run != ""
		switch {
		case isNamesake[paid.Run] && !isRow:
			like.add(paid, paid.byPayee())
			like.add(paid, paid.toAnyone())
		case isNamesake[paid.Run], paid.mayBeOfAPayroll, isAnotherRuns && isRecent:
			like.add(paid, paid.byPayee())
		case isAnotherRuns:
			continue
		case !isRow && isRecent:
			like.addByHand(paid)
		}
		if isRow {
			like.add(paid, paid.exactly())
		}
	}
}
