package payroll

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/order"
)

var (
	// unseen and punctuation match what a spreadsheet or a typist changes unawares: Ann's and Ann’s, 0123 and 123, 2031-05 and 2031/5.
	unseen      = regexp.MustCompile(`\p{Cf}`)
	punctuation = regexp.MustCompile(`(^|[\pP ]+)(0*(\d))?`)
	// periodMark matches what withPeriod adds.
	periodMark = regexp.MustCompile(`\[[^[]*\]$`)
	// periodWords matches a memo's period, as sameRow writes it: "march", "week 12" or "2031 5". A bare number may be an invoice's.
	periodWords = regexp.MustCompile(`\b(` +
		`(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|nov(ember)?|dec(ember)?)( 20\d\d)?|` +
		`(week|wk|w|fortnight|month|quarter|q|period) ?\d\d?( 20\d\d)?|20\d\d (w\d\d?|(1[0-2]|\d)( \d\d?)?)|(\d\d? )?\d\d? 20\d\d)\b`)
)

// sameRow returns what two rows share if they are one payment.
func sameRow(p payment) payment {
	p.memo = plainMemo(p.memo)
	return p
}

func plainMemo(memo string) string {
	words := sheet.PlainWords(unseen.ReplaceAllString(memo, ""))
	return strings.TrimSpace(punctuation.ReplaceAllString(words, " $3"))
}

// ShareARow reports whether two of an account's orders are payrolls with a payment in common.
func ShareARow(a, b order.Body) bool {
	first, _ := a.(order.PayMany)
	second, _ := b.(order.PayMany)
	rows := map[payment]bool{}
	for _, row := range paymentsOf(first, 0) {
		rows[sameRow(row)] = true
	}
	return slices.ContainsFunc(paymentsOf(second, 0), func(row payment) bool { return rows[sameRow(row)] })
}

func paymentsOf(body order.Body, here charter.RegionID) (payments []payment) {
	switch body := body.(type) {
	case order.Pay:
		payments = append(payments, payment{body.To, body.Amount, body.Memo})
	case order.PayMany:
		for _, share := range body.Shares {
			payments = append(payments, payment{charter.Address{Region: here, Account: share.To}, share.Amount, share.Memo})
		}
	}
	return payments
}

// A wording is a memo as it is compared. A payroll's rows often share one, and it is worked out once.
type wording struct {
	plain    string
	unmarked string // without what withPeriod added
	undated  string // without any period
	dated    bool
}

func wordingOf(memo string) *wording {
	plain := plainMemo(memo)
	return &wording{
		plain: plain, unmarked: plainMemo(periodMark.ReplaceAllString(memo, "")), undated: periodWords.ReplaceAllString(plain, "|"),
		dated: periodWords.MatchString(plain) || periodMark.MatchString(memo),
	}
}

// An earlierPayment went to one of the file's payees, or waits to.
type earlierPayment struct {
	to     charter.Address
	amount charter.Amount
	memo   *wording
	time   charter.Time
	state  State
	// hasPartsID tells a payroll of one row from a payment by itself.
	hasPartsID bool
}

// An earlierRun is the payments of one earlier payroll, or of one other order.
type earlierRun []earlierPayment

// An overlap is an earlier run, as it stands against the file.
type overlap struct {
	same    map[int]earlierPayment // by row
	dropped []earlierPayment       // those that are no row of the file
	// isAnotherPeriods is set if no memo that names a period is the same, and at least as many name a new one as are the same.
	isAnotherPeriods bool
}

func (p *Payroll) overlapOf(run earlierRun, rowsOf map[charter.Address][]wordedRow) overlap {
	o := overlap{same: map[int]earlierPayment{}}
	samePeriod := false
	for _, paid := range run {
		if at, found := p.match(paid); found {
			o.same[at] = paid
			samePeriod = samePeriod || paid.memo.dated
		} else {
			o.dropped = append(o.dropped, paid)
		}
	}
	o.isAnotherPeriods = !samePeriod && countRedated(rowsOf, o.same, o.dropped) >= max(len(o.same), 1)
	return o
}

// compare returns the newest payment of each row that has one, given runs newest first. A row is standing, and no repeat,
// if it was in the payroll of another period.
func (p *Payroll) compare(earlier []earlierRun) (repeated, standing map[int]earlierPayment) {
	repeated, standing = map[int]earlierPayment{}, map[int]earlierPayment{}
	rowsOf := p.wordingsByPayee()
	for _, run := range slices.Backward(earlier) {
		if o := p.overlapOf(run, rowsOf); o.isAnotherPeriods {
			maps.Copy(standing, o.same)
		} else {
			maps.Copy(repeated, o.same)
		}
	}
	return repeated, standing
}

func (p *Payroll) match(paid earlierPayment) (row int, found bool) {
	if row, found = p.rowOf[payment{paid.to, paid.amount, paid.memo.plain}]; !found {
		row, found = p.rowOf[payment{paid.to, paid.amount, paid.memo.unmarked}]
	}
	return row, found
}

type wordedRow struct {
	at   int
	memo *wording
}

func (p *Payroll) wordingsByPayee() map[charter.Address][]wordedRow {
	rowsOf, memos := map[charter.Address][]wordedRow{}, wordings{}
	for at, row := range p.Rows {
		rowsOf[row.to] = append(rowsOf[row.to], wordedRow{at, memos.of(row.Memo)})
	}
	return rowsOf
}

type wordings map[string]*wording

func (known wordings) of(memo string) *wording {
	if known[memo] == nil {
		known[memo] = wordingOf(memo)
	}
	return known[memo]
}

// countRedated counts the payees for whom a row has taken the place of one whose memo differs only in its date.
func countRedated(rowsOf map[charter.Address][]wordedRow, same map[int]earlierPayment, dropped []earlierPayment) int {
	payees := map[charter.Address]bool{}
	for _, paid := range dropped {
		redates := func(row wordedRow) bool {
			_, isSame := same[row.at]
			return !isSame && row.memo.plain != paid.memo.plain && row.memo.undated == paid.memo.undated
		}
		if !payees[paid.to] && slices.ContainsFunc(rowsOf[paid.to], redates) {
			payees[paid.to] = true
		}
	}
	return len(payees)
}

const (
	// changeWindow outlasts the correcting of a month's file, and ends long before that month's name comes round again.
	changeWindow = 90 * 24 * time.Hour
	// undatedChangeWindow ends before a weekly payroll comes round again, even a day early.
	undatedChangeWindow = 5 * 24 * time.Hour
)

// changed returns the rows whose payees were lately paid another amount under the same memo. If that names no period, the payment
// must have been in a payroll that may be this one uncorrected: one of the last few days, or one with which it shares a row.
func (p *Payroll) changed(earlier []earlierRun, now charter.Time) map[int]earlierPayment {
	type wages struct {
		to   charter.Address
		memo string
	}
	others := map[wages]earlierPayment{}
	rowsOf := p.wordingsByPayee()
	for _, run := range slices.Backward(earlier) {
		o := p.overlapOf(run, rowsOf)
		for _, paid := range o.dropped {
			isWithin := func(window time.Duration) bool { return now-paid.time <= charter.Time(window.Milliseconds()) }
			if !isWithin(changeWindow) {
				continue
			}
			if paid.memo.dated {
				others[wages{paid.to, paid.memo.plain}] = paid
			}
			if wasPayroll := paid.hasPartsID || len(run) > 1; wasPayroll && !o.isAnotherPeriods && (len(o.same) > 0 || isWithin(undatedChangeWindow)) {
				others[wages{paid.to, paid.memo.unmarked}] = paid
			}
		}
	}
	changed := map[int]earlierPayment{}
	for row, at := range p.rowOf {
		if paid, found := others[wages{row.to, row.memo}]; found {
			changed[at] = paid
		}
	}
	return changed
}

// reworded returns the rows whose payees were lately paid the same amount under a memo that the file no longer has,
// in a payroll that shares a row with it and is not another period's.
func (p *Payroll) reworded(earlier []earlierRun, now charter.Time) map[int]earlierPayment {
	dropped := map[payment]earlierPayment{} // with no memos
	rowsOf := p.wordingsByPayee()
	for _, run := range slices.Backward(earlier) {
		o := p.overlapOf(run, rowsOf)
		if len(o.same) == 0 || o.isAnotherPeriods {
			continue
		}
		for _, paid := range o.dropped {
			if now-paid.time <= charter.Time(changeWindow.Milliseconds()) {
				dropped[payment{to: paid.to, amount: paid.amount}] = paid
			}
		}
	}
	reworded := map[int]earlierPayment{}
	for at, row := range p.Rows {
		if paid, found := dropped[payment{to: row.to, amount: row.Amount}]; found {
			reworded[at] = paid
		}
	}
	return reworded
}
