package cli

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func TestAnEditedPayrollIsARepeatAndAnotherPeriodsIsNot(t *testing.T) {
	row := func(to charter.AccountID, amount charter.Amount, memo string) order.Share {
		return order.Share{To: to, Amount: amount, Memo: memo}
	}
	ann, bo, nets := row(1, 70, "march"), row(2, 80, "march"), row(2, 5, "nets")
	march := paidOrder{ann: {Memo: ann.Memo}, bo: {Memo: bo.Memo}, nets: {Memo: nets.Memo}}
	for name, c := range map[string]struct {
		rows               []order.Share
		repeated, standing int
	}{
		"the same":                   {[]order.Share{ann, bo, nets}, 3, 0},
		"one row of it":              {[]order.Share{nets}, 1, 0},
		"more rows than it had":      {[]order.Share{ann, row(3, 1, "x"), row(4, 1, "x")}, 1, 0},
		"corrected amounts":          {[]order.Share{row(1, 71, "march"), row(2, 81, "march"), nets}, 1, 0},
		"a corrected memo":           {[]order.Share{row(1, 70, "march wages"), bo, nets}, 2, 0},
		"corrected memos":            {[]order.Share{row(1, 70, "march wages"), row(2, 80, "march wages"), nets}, 1, 0},
		"april, with a standing row": {[]order.Share{row(1, 70, "april"), row(2, 85, "april"), nets}, 0, 1},
	} {
		p := payroll{lineOf: map[order.Share]int{}}
		for i, share := range c.rows {
			p.lineOf[share] = i + 1
		}
		if repeated, standing := p.compare([]paidOrder{march}); len(repeated) != c.repeated || len(standing) != c.standing {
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
		row := func(to charter.AccountID, memo string) order.Share {
			return sameRow(order.Share{To: to, Amount: 1, Memo: memo})
		}
		paid := paidOrder{row(1, c.before): {Memo: c.before}, row(2, c.unchanged): {Memo: c.unchanged}}
		p := payroll{lineOf: map[order.Share]int{row(1, c.after): 1, row(2, c.unchanged): 2}}
		if repeated, standing := p.compare([]paidOrder{paid}); (len(standing) == 1) != c.standing || (len(repeated) == 0) != c.standing {
			t.Errorf("%+v: %d rows are repeats, and %d standing", c, len(repeated), len(standing))
		}
	}
}
