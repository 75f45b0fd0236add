package payroll

import (
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
)

// similarWindow outlasts the correcting of a month's file, and ends long before that month's name comes round again.
const similarWindow = 90 * 24 * time.Hour

// An Answer is what a person has said of the rows that are similar to earlier payments.
type Answer string

// The answers. With none, a file that has such a row pays nothing.
const (
	PaySimilar  Answer = "pay"  // They are new payments.
	SkipSimilar Answer = "skip" // They have been paid, and were edited since.
)

// A trait is a payee with an amount, with a memo, or alone.
type trait struct {
	to      charter.Address
	amount  charter.Amount
	memo    string
	isAlone bool
}

// traitsOf returns what makes two payments similar, if they share any of it.
func traitsOf(to charter.Address, amount charter.Amount, memo *wording) []trait {
	return []trait{{to: to, amount: amount}, {to: to, memo: memo.plain}, {to: to, memo: memo.unlabelled}}
}

// A comparison is what the past says of a file's rows. It weighs nothing: a row is a payment that was made, or may be one, or is not.
type comparison struct {
	*Payroll
	now    charter.Time
	memos  wordings
	dating dating
	traits map[trait]bool // of the rows

	// These have, by row, the newest payment that is the same as it.
	paid, returned map[int]earlierPayment
	standing       map[int]earlierPayment // in another period's payroll
	unclear        map[int]earlierPayment // in what may be another period's

	// unmatched has the recent payments that are no row of the file, and may have been one before it was edited.
	unmatched map[trait]earlierPayment
}

func (p *Payroll) judge(earlier *past, answer Answer) {
	c := comparison{
		Payroll: p, now: earlier.now, memos: wordings{}, traits: map[trait]bool{}, unmatched: map[trait]earlierPayment{},
		paid: map[int]earlierPayment{}, returned: map[int]earlierPayment{}, standing: map[int]earlierPayment{}, unclear: map[int]earlierPayment{},
	}
	memos := make([]*wording, len(p.Rows))
	for at, row := range p.Rows {
		memos[at] = c.memos.of(row.Memo)
		for _, t := range traitsOf(row.to, row.Amount, memos[at]) {
			c.traits[t] = true
		}
	}
	c.dating = datingOf(p.label, memos)
	for _, run := range slices.Backward(earlier.runs) {
		if len(run.payments) > 0 {
			c.add(run)
		}
	}
	for at := range p.Rows {
		c.setState(at, answer)
	}
}

func (c *comparison) add(run *earlierRun) {
	then := c.memos.datingOf(run)
	isApart, mayBeApart := c.dating.isApartFrom(then), run.id != c.run && (c.dating.mayBeApartFrom(then) || c.onlyOverlaps(run, then))
	// This is the one guess: an unchanged row is due again if the rows beside it have moved on to another period.
	hasMovedOn := isApart && then.label == "" && slices.ContainsFunc(run.payments, func(paid earlierPayment) bool { return c.isDated(paid.memo) })
	mayBeThisFile := false
	var unmatched []earlierPayment
	for _, paid := range run.payments {
		at, isRow := c.match(paid)
		namesItsPeriod := isRow && (c.label != "" || c.isDated(c.Rows[at].Memo))
		switch {
		case paid.state == Returned:
			if isRow && !isApart {
				c.returned[at] = paid
			}
		case namesItsPeriod || isRow && !mayBeApart:
			c.paid[at] = paid
		case isRow && hasMovedOn:
			c.standing[at] = paid
		case isRow:
			c.unclear[at] = paid
		case c.now-paid.time <= charter.Time(similarWindow.Milliseconds()):
			unmatched = append(unmatched, paid)
		}
		mayBeThisFile = mayBeThisFile || slices.ContainsFunc(c.traitsIn(run, paid), func(t trait) bool { return c.traits[t] })
	}
	if isApart || !mayBeThisFile {
		return
	}
	for _, paid := range unmatched {
		for _, t := range c.traitsIn(run, paid) {
			c.unmatched[t] = paid
		}
		if run.isPayroll() { // In a file that was edited, a row may have kept only its payee.
			c.unmatched[trait{to: paid.to, isAlone: true}] = paid
		}
	}
}

// onlyOverlaps holds for April's payroll and a May's that has some of April's overtime:
// their periods partly differ, and most dated rows of each are not in the other.
func (c *comparison) onlyOverlaps(run *earlierRun, then dating) bool {
	inBoth := 0
	for _, paid := range run.payments {
		if _, isRow := c.match(paid); isRow && c.isDated(paid.memo) {
			inBoth++
		}
	}
	return 2*inBoth < min(then.dated, c.dating.dated) && c.dating.partlyDiffers(then)
}

func (c *comparison) isDated(memo string) bool { return len(c.memos.of(memo).periods) > 0 }

// match also finds a row whose file was given a period then, and has none now.
func (c *comparison) match(paid earlierPayment) (row int, found bool) {
	memo := c.memos.of(paid.memo)
	if row, found = c.rowOf[payment{paid.to, paid.amount, memo.plain}]; !found && c.label == "" {
		row, found = c.rowOf[payment{paid.to, paid.amount, memo.unlabelled}]
	}
	return row, found
}

// traitsIn does not count the lack of a memo on a payment that was in no payroll.
func (c *comparison) traitsIn(run *earlierRun, paid earlierPayment) []trait {
	traits := traitsOf(paid.to, paid.amount, c.memos.of(paid.memo))
	if paid.memo == "" && !run.isPayroll() {
		return traits[:1]
	}
	return traits
}

func (c *comparison) similarTo(at int) (earlierPayment, bool) {
	if paid, found := c.unclear[at]; found {
		return paid, true
	}
	row := c.Rows[at]
	for _, t := range append(traitsOf(row.to, row.Amount, c.memos.of(row.Memo)), trait{to: row.to, isAlone: true}) {
		if paid, found := c.unmatched[t]; found {
			return paid, true
		}
	}
	return earlierPayment{}, false
}

func (c *comparison) setState(at int, answer Answer) {
	row := &c.Rows[at]
	row.State, row.Time, row.Like = Due, c.standing[at].time, nil
	if paid, found := c.paid[at]; found {
		row.State, row.Time = paid.state, paid.time
		return
	}
	if paid, found := c.returned[at]; found {
		row.State, row.Time = Returned, paid.time
	}
	if paid, found := c.similarTo(at); found {
		row.Like = &SimilarPayment{paid.amount, paid.memo, paid.time}
		if answer == SkipSimilar {
			row.State = Skipped
		} else if answer != PaySimilar {
			row.State = Similar
		}
	}
}
