package recover

import (
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/signing"
	"kestrelsound.coop/islandline/order"
)

// Three of a restored region's old machines can go on paying, and no wait shows that they do not. So no lift of
// a fence is drafted or signed until the trustees say what became of them. They do so in the restore's
// amendment, or else at the end of the lift's reason, which a ledger of any level takes.

// OldMachines is what the trustees are to say of them. At most one is set.
type OldMachines struct{ Destroyed, Unaccounted bool }

// State puts in a lift what the charter does not say already.
func (f OldMachines) State(held *charter.Charter, region charter.RegionID, lift *order.Reconcile) error {
	switch stated := describe.StatedDestroyed(held, region, lift.Fence); {
	case lift.Fence == 0 && f != OldMachines{}:
		return failure.Usagef("--destroyed and --unaccounted go with --fence")
	case f.Unaccounted && stated:
		return errStatedDestroyed()
	case f.Unaccounted:
		lift.Reason += describe.SaysUnaccounted
	case f.Destroyed && !stated:
		lift.Reason += describe.SaysDestroyed
	}
	return signing.CheckOldMachines(held, region, *lift)
}

func errStatedDestroyed() error {
	return failure.Newf("the trustees have stated that the old machines are destroyed, so --unaccounted can bring no wait").
		Hinting("if that was a mistake, find the machines before you lift the fence")
}

// checkDraftedOldMachines compares a recovery's draft with the flags.
func (r *Recoverer) checkDraftedOldMachines(draft signing.Bundle) error {
	if draft.Order == nil {
		return nil
	}
	amended, lift := r.Charter, draft.Order.Body.(order.Reconcile)
	for _, document := range draft.Amendments {
		amendment, _ := charter.ReadAmendment(document) // parseBundle has read it.
		if next, err := amended.Preview(amendment); err == nil {
			amended = next
		}
	}
	if r.flags.Old.Unaccounted && !strings.HasSuffix(lift.Reason, describe.SaysUnaccounted) {
		return draftedWithout("--unaccounted", nil)
	}
	return signing.CheckOldMachines(amended, r.by.Region.ID, lift)
}
