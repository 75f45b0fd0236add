package cli

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func TestAnEditedPayrollIsARepeatAndAnotherPeriodsIsNot(t *testing.T) {
	row := func(to charter.AccountID, amount charter.Amount, memo string) order.Share {
		return order.Share{To: to, Amount: amount, Memo: memo}
	}
	ann, bo, nets := row(1, 70, "march"), row(2, 80, "march"), row(2, 5, "nets")
	march := paidOrder{ann: client.Line{}, bo: client.Line{}, nets: client.Line{}}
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
