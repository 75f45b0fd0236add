package cli

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/failure"
)

// inflowCapHint says how to size the charter's cap.
const inflowCapHint = "it is the most that a region takes from any other, net, until the trustees renew it. A thief of one region's keys can " +
	"pay out that much in each of the others. Take about twice the largest net flow that you expect between two regions from one audit to the next"

// parseInflowCap reads the charter's cap, which cannot be left out.
func parseInflowCap(currency charter.Currency, text string) (charter.Amount, error) {
	if text == "" {
		return 0, failure.Usagef("give the network's cap on inflow with --inflow-cap").Hinting(inflowCapHint)
	}
	limit, err := currency.Parse(text)
	if err != nil {
		return 0, failure.Usagef("--inflow-cap: %v", err)
	} else if limit == 0 {
		return 0, failure.Usagef("--inflow-cap must be more than 0").Hinting(inflowCapHint)
	}
	return limit, nil
}
