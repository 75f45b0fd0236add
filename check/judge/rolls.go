package judge

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
)

// rolls demands that each member got one account, under her name as it was written, and her balance once.
func (j *judge) rolls() {
	if j.Abandoned != "" {
		return
	}
	for _, roll := range j.Rolls {
		named := map[string][]*account{}
		for _, address := range roll.Accounts {
			if a := j.living(address); a != nil {
				named[a.Summary.Name] = append(named[a.Summary.Name], a)
			} else {
				j.broke(of(promise.Rolls), "%s is listed, and cannot be read", j.name(address))
			}
		}
		var twice []string
		for _, row := range roll.Rows {
			var open int
			var credits []charter.Amount
			for _, a := range named[row.Name] {
				if a.Summary.State != "closed" {
					open++
				} else if a.Summary.Balance != 0 {
					j.broke(of(promise.Rolls), "%s was closed with %d of %s's", j.name(a.Address), a.Summary.Balance, row.Number)
				}
				for _, l := range a.lines {
					if l.Amount > 0 {
						credits = append(credits, l.Amount)
					}
				}
			}
			if len(credits) == 0 {
				credits = []charter.Amount{0}
			}
			for _, number := range of(promise.Rolls, promise.SavedFiles) {
				j.demand(number, open == 1 && len(credits) == 1 && slices.Contains(row.Balances, credits[0]),
					"%s, %q, was due one of %d. She has %d open accounts, and was paid %d", row.Number, row.Name, row.Balances, open, credits)
			}
			if len(named[row.Name]) > 1 {
				twice = append(twice, row.Number)
			}
			if delete(named, row.Name); row.Misnamed != "" {
				first := named[row.Misnamed]
				j.demand(promise.Rolls, len(first) == 1 && first[0].Summary.State == "closed" && first[0].Summary.Balance == 0,
					"%s has %d accounts under her first name, where one is due, closed and empty", row.Number, len(first))
				delete(named, row.Misnamed)
			}
		}
		// Each of these is one breach, so that it crowds out no evidence about money.
		for _, number := range of(promise.Rolls, promise.SavedFiles) {
			j.demand(number, len(twice) == 0, "%d members were opened more than once, such as %q", len(twice), twice[:min(3, len(twice))])
			j.demand(number, len(named) == 0, "accounts were opened under %d names that no row has", len(named))
		}
	}
}
