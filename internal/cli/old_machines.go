package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Three of a restored region's old machines can go on paying, and no wait shows that they do not. So no lift of
// a fence is drafted or signed until the trustees say what became of them. They do so in the restore's
// amendment, or else at the end of the lift's reason, which a ledger of any level takes.

type oldMachinesFlags struct {
	// Destroyed and Unaccounted have no gain to measure. Each is off since it is the trustees' word,
	// and a restore needs one of them. See journal/accounting-for-old-machines.md.
	Destroyed   bool `xor:"old" help:"Have the trustees state that all but two of the old machines are destroyed or in hand, and that none in hand knows more than the backup."`
	Unaccounted bool `xor:"old" help:"Have the trustees reopen after a day's wait, though three old machines may still take payments."`
}

// The ends of a lift's reason.
const (
	saysDestroyed   = " [old machines destroyed]"
	saysUnaccounted = " [old machines unaccounted for]"
)

// statedDestroyed reports whether an amendment for a region's last restore says so, and is for this fence.
func statedDestroyed(held *charter.Charter, region charter.RegionID, fence charter.Time) bool {
	for restore := range held.Restores(region) {
		if restore.Fence != fence || restore.Destroyed {
			return restore.Fence == fence
		}
	}
	return false
}

// state puts in a lift what the charter does not say already.
func (f oldMachinesFlags) state(held *charter.Charter, region charter.RegionID, lift *order.Reconcile) error {
	switch stated := statedDestroyed(held, region, lift.Fence); {
	case lift.Fence == 0 && f != oldMachinesFlags{}:
		return usagef("--destroyed and --unaccounted go with --fence")
	case f.Unaccounted && stated:
		return errStatedDestroyed()
	case f.Unaccounted:
		lift.Reason += saysUnaccounted
	case f.Destroyed && !stated:
		lift.Reason += saysDestroyed
	}
	return checkOldMachines(held, region, *lift)
}

func errStatedDestroyed() error {
	return failf("the trustees have stated that the old machines are destroyed, so --unaccounted can bring no wait").
		hinting("if that was a mistake, find the machines before you lift the fence")
}

// checkOldMachines refuses a lift that says nothing of them. One that precedes its fence's amendment lifts nothing.
func checkOldMachines(held *charter.Charter, region charter.RegionID, lift order.Reconcile) error {
	restarted := slices.ContainsFunc(slices.Collect(held.Restores(region)), func(restore charter.Amendment) bool { return restore.Fence == lift.Fence })
	if !restarted || statedDestroyed(held, region, lift.Fence) || strings.HasSuffix(lift.Reason, saysDestroyed) || strings.HasSuffix(lift.Reason, saysUnaccounted) {
		return nil
	}
	return failf("nothing says what became of the old machines of %s, which could spend the same money again", held.RegionName(region)).
		hinting("draft it again, and %s", askForOldMachines(held, region))
}

// checkDraftedOldMachines compares a recovery's draft with the flags.
func (r *recoverer) checkDraftedOldMachines(draft bundle) error {
	if draft.order == nil {
		return nil
	}
	amended, lift := r.charter, draft.order.Body.(order.Reconcile)
	for _, document := range draft.amendments {
		amendment, _ := charter.ReadAmendment(document) // parseBundle has read it.
		if next, err := amended.Preview(amendment); err == nil {
			amended = next
		}
	}
	if r.flags.Old.Unaccounted && !strings.HasSuffix(lift.Reason, saysUnaccounted) {
		return draftedWithout("--unaccounted", nil)
	}
	return checkOldMachines(amended, r.by.region.ID, lift)
}

// askForOldMachines lists every node that the region has had, since one that was replaced votes until its successor does.
func askForOldMachines(held *charter.Charter, region charter.RegionID) string {
	nodes := map[charter.NodeID]bool{}
	for past := range held.History() {
		if then := past.Region(region); then != nil {
			for _, node := range then.Nodes {
				nodes[node.ID] = true
			}
		}
	}
	return fmt.Sprintf("account for every other machine that has ever run one of nodes %v, with those that were replaced and those of earlier restores. Any three may still take payments.\n"+
		"Switch off each that you find, and salvage its disk. If that knows more than the backup, recover from it instead.\n"+
		"Once all but two are destroyed or in hand, add --destroyed. If that can never be, --unaccounted reopens after %v, and money may then be spent twice.",
		slices.Sorted(maps.Keys(nodes)), held.MaxOutage())
}

func (s *session) describeOldMachines(p *page, region charter.RegionID, lift order.Reconcile) {
	if strings.HasSuffix(lift.Reason, saysUnaccounted) {
		p.line("  The old machines are NOT ACCOUNTED FOR. If three run, or start without the true date, members can spend the same money twice.")
	} else if strings.HasSuffix(lift.Reason, saysDestroyed) || statedDestroyed(s.charter, region, lift.Fence) {
		p.line("  You state that all but two of the other machines that have ever run the region are destroyed or in hand, and that none in hand knows more than the backup.")
	}
}
