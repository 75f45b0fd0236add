package signing

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/order"
)

// CheckJoinerID fails if an amendment adds a region under another id than its name's, or under one that is taken and that it does not mean to displace.
func CheckJoinerID(held *charter.Charter, joiner *charter.Region) error {
	if joiner == nil || held.RegionNamed(joiner.Name) != nil {
		return nil
	}
	id := held.JoinerID(joiner.Name)
	if joiner.ID != id {
		return failure.Newf("it adds %s as region %d and not %d, so a fork of the charter might never be mended", joiner.Name, joiner.ID, id).
			Hinting(`draft it again with "islandline amend"`)
	}
	if holder := held.Region(id); holder != nil && joiner.Generation <= holder.Generation {
		return failure.Newf("a region's id follows from its name, and %s would have that of %s", joiner.Name, holder.Name).
			Hinting(`give it another name, unless it has that id on another branch: see "A forked charter" in docs/recover.md`)
	}
	return nil
}

// CheckSwapsStand fails if an amendment would name a node again that a standing swap has put out.
// That node could never serve, and its region would send no cargo until it had signed the swap anew, if it can.
func CheckSwapsStand(held, amended *charter.Charter, region charter.RegionID) error {
	for _, swap := range held.StandingSwaps(region) {
		if amended.Region(region).Node(swap.Dead) != nil {
			return failure.Newf("%s has swapped node %d out, and this would name it again", held.RegionName(region), swap.Dead).
				Hinting("delete its card from the roll, and rename spare-%d.card to %[1]d.card, or put a new node's in its place", swap.Spare)
		}
	}
	return nil
}

// CheckOldMachines refuses a lift that says nothing of them. One that precedes its fence's amendment lifts nothing.
func CheckOldMachines(held *charter.Charter, region charter.RegionID, lift order.Reconcile) error {
	restarted := slices.ContainsFunc(slices.Collect(held.Restores(region)), func(restore charter.Amendment) bool { return restore.Fence == lift.Fence })
	if !restarted || describe.StatedDestroyed(held, region, lift.Fence) || strings.HasSuffix(lift.Reason, describe.SaysDestroyed) || strings.HasSuffix(lift.Reason, describe.SaysUnaccounted) {
		return nil
	}
	return failure.Newf("nothing says what became of the old machines of %s, which could spend the same money again", held.RegionName(region)).
		Hinting("draft it again, and %s", AskForOldMachines(held, region))
}

// AskForOldMachines lists every node that the region has had, since one that was replaced votes until its successor does.
func AskForOldMachines(held *charter.Charter, region charter.RegionID) string {
	nodes := map[charter.NodeID]bool{}
	for past := range held.Named().History() {
		if then := past.Region(region); then != nil {
			for _, node := range then.Machines() { // A spare may have been swapped in, and that forgotten.
				nodes[node.ID] = true
			}
		}
	}
	return fmt.Sprintf("account for every other machine that has ever run one of nodes %v, with those that were replaced and those of earlier restores. Any three may still take payments.\n"+
		"Switch off each that you find, and salvage its disk. If that knows more than the backup, recover from it instead.\n"+
		"Once all but two are destroyed or in hand, add --destroyed. If that can never be, --unaccounted reopens after %v, and money may then be spent twice.",
		slices.Sorted(maps.Keys(nodes)), held.MaxOutage())
}
