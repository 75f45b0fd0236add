package adversary

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// From firstWithSuspensions to twice that, every seventh seed has an insider suspend and reinstate officers.
// No seed that another test has pinned is among those.
const firstWithSuspensions = 700_000_007

// nextOfSuspension gives the true keys and numbers, which the dice never find.
func (a *insider) nextOfSuspension(in *region) order.Body {
	entry := in.Charter().Region(in.ID)
	officer := pick(a.dice, entry.Officers()...)
	if a.role != Trustees {
		return order.Suspend{Officer: officer, After: in.View.TimesSuspended(officer)}
	}
	if officer = entry.Operators[0]; len(in.Suspended()) == 0 { // Honest registrars give him something to end.
		signed := in.Sign(charter.Treasury, order.Suspend{Officer: officer, After: in.View.TimesSuspended(officer)}, a.Regions[in.ID].Registrars...)
		_, _, _ = a.submit(in, signed)
	}
	return order.Reinstate{Officer: officer, Number: in.View.TimesSuspended(officer)}
}

// judgeSuspensions holds a thief to one suspension for each two officers' keys.
func (a *insider) judgeSuspensions(in *region) {
	if suspended := in.Suspended(); a.role != Trustees && len(suspended) > len(a.stolen)/order.SuspensionQuorum {
		fail("the %s has suspended %d officers of r%d", a.role, len(suspended), in.ID)
	}
	// The story's honest officers have work to do.
	if treasurer := a.Regions[in.ID].Treasurer.Key(); slices.Contains(in.Suspended(), treasurer) {
		a.asTrustees(in, order.Reinstate{Officer: treasurer, Number: in.View.TimesSuspended(treasurer)})
	}
}
