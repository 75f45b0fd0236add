package cli

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/failure"
)

// treasuryLimitFlag belongs to the commands that found a network, or switch it to level 2.
type treasuryLimitFlag struct {
	TreasuryLimit string `placeholder:"AMOUNT" help:"The most that one officer alone may spend from a treasury in a day. Default: a 25th of the cap on inflow."`
}

// capToLimit ties the default to the one sum that the trustees must name, since no fixed figure suits every currency.
// A treasurer then takes about a month to cost as much as a captured region can cost each other one.
const capToLimit = 25

func (f treasuryLimitFlag) resolve(currency charter.Currency, inflowCap charter.Amount) (charter.Amount, error) {
	if f.TreasuryLimit == "" {
		return max(inflowCap/capToLimit, 1), nil
	}
	return parseTreasuryLimit(currency, f.TreasuryLimit)
}

func parseTreasuryLimit(currency charter.Currency, text string) (charter.Amount, error) {
	limit, err := currency.Parse(text)
	if err != nil {
		return 0, failure.Usagef("--treasury-limit: %v", err)
	} else if limit == 0 {
		return 0, failure.Usagef("--treasury-limit must be more than 0").Hinting("with %s, all spending takes two officers in effect", currency.Number(1))
	}
	return limit, nil
}
