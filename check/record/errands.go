package record

import "kestrelsound.coop/islandline/charter"

// An Errand is a payment that somebody meant to make once, through a program that signs
// for them. No two have the same payer, payee, amount and memo.
type Errand struct {
	// Promise is the one that speaks of that program.
	Promise int
	Payer   charter.Address
	Share
	// Memo is part of its memo.
	Memo string
	// Paid and NotPaid have whatever the program said that gave its word either way.
	Paid, NotPaid []string
}
