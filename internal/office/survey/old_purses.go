package survey

import (
	"context"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

// countingTimeout lets a busy region read the purses of all its peers.
const countingTimeout = 30 * time.Second

// MayHaveOldPurses reports whether the next switch may have purses to retire. Only level 1 made them.
func MayHaveOldPurses(held *charter.Charter) bool {
	return held.NetworkLevel() < charter.GateOldPursesRetired && held.FoundedAtLevel1()
}

// CountOldPurses asks a node that can count them. The operator is nil if the office has no key of the region's.
func (r *RegionUpgrade) CountOldPurses(ctx context.Context, operator *keyring.Actor) {
	if r.NetworkLevel == 0 {
		return // It is out of reach.
	}
	if operator == nil {
		r.OldPursesUnknown = `its operator's "islandline upgrade" counts them`
		return
	}
	r.OldPursesUnknown = "they are counted once a node runs the new program"
	ctx, cancel := context.WithTimeout(ctx, countingTimeout)
	defer cancel()
	for i, node := range r.Nodes {
		if !node.Ready || node.MaxLevel < charter.GateOldPursesRetired {
			continue
		}
		old, err := operator.Pin(i).OldPurses(ctx)
		if err == nil {
			r.OldPurses, r.OldPursesUnknown = old, ""
			return
		}
		r.OldPursesUnknown = "they could not be counted: " + failure.Cause(err)
	}
}

func (r RegionUpgrade) describeOldPurses(p *describe.Page, currency charter.Currency) {
	switch {
	case r.OldPursesUnknown != "":
		p.Line("  It may hold travel purses from before level 2, which the switch sends home; %s.", r.OldPursesUnknown)
	case len(r.OldPurses) > 0:
		p.Line("  The switch sends home these travel purses from before level 2. WARN THEIR OWNERS, who can load new ones now:")
		for _, old := range r.OldPurses {
			p.Line("    from %s\t%d\tholding %s", old.Home, old.Count, currency.Format(old.Sum))
		}
	case r.OldPurses != nil:
		p.Line("  It holds no travel purse from before level 2.")
	}
}
