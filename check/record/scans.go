package record

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// A Scan asked one node for a recent word on a payee, after the account's opening had been acknowledged.
type Scan struct {
	Call
	Account charter.Address
	// Closed is when its closing was acknowledged, or the scan's end if that was under way. It is Never if that had not begun.
	Closed Time
	// Payee is nil if the node knew of no such account.
	Payee *client.Payee
}
