package recover

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/order"
)

// parseCaps reads --cap, which names each source.
func parseCaps(o *office.Office, region *charter.Region, given map[string]string) (map[charter.RegionID]charter.Amount, error) {
	caps := map[charter.RegionID]charter.Amount{}
	for name, amount := range given {
		source, err := o.ParseRegion(name)
		if err != nil {
			return nil, err
		} else if source.ID == region.ID {
			return nil, failure.Usagef("--cap names the region whose inflow is bounded, which cannot be %s itself", region.Name)
		}
		if caps[source.ID], err = o.ParseAmount(amount); err != nil {
			return nil, err
		}
	}
	return caps, nil
}

// StateCaps gives a lift the caps that the region has, changed as given by the sources' names.
func StateCaps(o *office.Office, lift *order.Reconcile, region *charter.Region, changes map[string]string) error {
	if lift.Fence == 0 {
		if len(changes) > 0 {
			return failure.Usagef("--cap goes with --fence").Hinting(`use "islandline cap"`)
		}
		return nil
	}
	caps, err := parseCaps(o, region, changes)
	if err != nil {
		return err
	}
	if err := addRegionsCaps(o, caps, region.ID); err != nil {
		fmt.Fprintf(o.Stderr, "islandline: %s did not say which caps it has, so the draft may lack some.\nhint: give each with --cap\n", region.Name)
	}
	lift.StatesCaps = true
	for _, source := range slices.Sorted(maps.Keys(caps)) {
		if caps[source] != 0 {
			lift.Caps = append(lift.Caps, order.Cap{Source: source, Cap: caps[source]})
		}
	}
	return nil
}

// addRegionsCaps asks a region for its caps on the sources that have none yet.
func addRegionsCaps(o *office.Office, caps map[charter.RegionID]charter.Amount, region charter.RegionID) error {
	connected, err := o.Connect(region)
	if err != nil {
		return err
	}
	for _, source := range o.PeersOf(region) {
		if _, given := caps[source]; given {
			continue
		}
		ctx, cancel := context.WithTimeout(o.Ctx, office.DraftPatience)
		last, err := connected.LastCap(ctx, source)
		cancel()
		if err != nil {
			return err
		}
		caps[source] = last.Cap
	}
	return nil
}
