package payroll

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
)

func row(to charter.AccountID, amount charter.Amount, memo string) payment {
	return payment{charter.Address{Region: 1, Account: to}, amount, memo}
}

func paid(rows ...payment) (run earlierRun) {
	for _, row := range rows {
		run = append(run, earlierPayment{to: row.to, amount: row.amount, memo: wordingOf(row.memo)})
	}
	return run
}

func file(rows ...payment) *Payroll {
	p := &Payroll{rowOf: map[payment]int{}}
	for at, row := range rows {
		p.rowOf[sameRow(row)] = at
		p.Rows = append(p.Rows, Row{to: row.to, Amount: row.amount, Memo: row.memo})
	}
	return p
}

func TestAPeriodsWagesAreNotPaidAgainAtAnotherAmount(t *testing.T) {
	may := []earlierRun{paid(row(1, 10, "Wages May"), row(2, 20, "Wages [late]"), row(3, 30, "Nets"))}
	for name, c := range map[string]struct {
		rows    []payment
		now     charter.Time
		changed int
	}{
		"every amount corrected": {[]payment{row(1, 11, "wages, May"), row(2, 21, "Wages [late]"), row(3, 31, "Nets")}, 1, 3},
		"a second row for May":   {[]payment{row(1, 10, "Wages May"), row(1, 11, "Wages May")}, 1, 0},
		"June":                   {[]payment{row(1, 11, "Wages June")}, 1, 0},
		"next May":               {[]payment{row(1, 11, "Wages May")}, 365 * 24 * 3600 * 1000, 0},
	} {
		if changed := file(c.rows...).changed(may, c.now); len(changed) != c.changed {
			t.Errorf("%s: %d rows are changed", name, len(changed))
		}
	}
}

func TestAnEditedPayrollIsARepeatAndAnotherPeriodsIsNot(t *testing.T) {
	ann, bo, nets := row(1, 70, "march"), row(2, 80, "march"), row(2, 5, "nets")
	march := paid(ann, bo, nets)
	for name, c := range map[string]struct {
		rows               []payment
		repeated, standing int
	}{
		"the same":                   {[]payment{ann, bo, nets}, 3, 0},
		"one row of it":              {[]payment{nets}, 1, 0},
		"more rows than it had":      {[]payment{ann, row(3, 1, "x"), row(4, 1, "x")}, 1, 0},
		"corrected amounts":          {[]payment{row(1, 71, "march"), row(2, 81, "march"), nets}, 1, 0},
		"a corrected memo":           {[]payment{row(1, 70, "march wages"), bo, nets}, 2, 0},
		"corrected memos":            {[]payment{row(1, 70, "march wages"), row(2, 80, "march wages"), nets}, 1, 0},
		"april, with a standing row": {[]payment{row(1, 70, "april"), row(2, 85, "april"), nets}, 0, 1},
	} {
		p := file(c.rows...)
		if repeated, standing := p.compare([]earlierRun{march}); len(repeated) != c.repeated || len(standing) != c.standing {
			t.Errorf("%s: %d rows are repeats, and %d standing", name, len(repeated), len(standing))
		}
	}
}

func TestOnlyAPeriodThatChangesThroughoutMakesAnotherPayroll(t *testing.T) {
	for _, c := range []struct {
		before, after, unchanged string
		standing                 bool
	}{
		{"Wages of week 1", "Wages of week 2", "Nets", true},
		{"Wages, December 2031", "Wages, January 2032", "Nets", true},
		{"Wages 2031-05", "Wages 2031-06", "Nets", true},
		{"Wages 31/05/2031", "Wages 30/06/2031", "Nets", true},
		{"Wages 2031-05", "Wages 2031/5", "Nets", false},
		{"Invoice 1041", "Invoice 1042", "Nets", false},
		{"40 hours", "42 hours", "Nets", false},
		{"February wages", "March wages", "March wages", false},
		{"Week 1", "Week 2", "Rent for May", false},
	} {
		before, p := paid(row(1, 1, c.before), row(2, 1, c.unchanged)), file(row(1, 1, c.after), row(2, 1, c.unchanged))
		if repeated, standing := p.compare([]earlierRun{before}); (len(standing) == 1) != c.standing || (len(repeated) == 0) != c.standing {
			t.Errorf("%+v: %d rows are repeats, and %d standing", c, len(repeated), len(standing))
		}
	}
}
