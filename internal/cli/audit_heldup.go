package cli

import (
	"fmt"
)

// heldUp says that payments to a region cannot settle for want of one of its volumes. No statement shows that.
type heldUp struct {
	Region string `json:"region"`
	Detail string `json:"detail"`
	// Certain is set if the region has tried to settle them. Otherwise the node that answered may only be catching up.
	Certain bool `json:"certain"`
}

// findHeldUp holds the statements to what the regions' nodes have said of their volumes.
func (r *auditResult) findHeldUp() (found []heldUp) {
	for _, status := range r.statuses {
		before := len(found)
		for _, alarm := range status.Alarms {
			if alarm.Code == "history_needed" {
				found = append(found, heldUp{status.Region, alarm.Detail, true})
			}
		}
		if len(found) == before && len(status.LackedVolumes)+len(status.UnreachableVolumes) > 0 && r.awaitsOldSlices(status.Region) {
			found = append(found, heldUp{Region: status.Region, Detail: fmt.Sprintf(
				"payments to it are stranded or wait under a cap, and node %d cannot read every volume: any that lie in one which no node has will stay pending", status.Node)})
		}
	}
	return found
}

// awaitsOldSlices reports whether a region has payments to decide that it may have archived long ago.
func (r *auditResult) awaitsOldSlices(name string) bool {
	destination := r.Charter.RegionNamed(name)
	for _, region := range r.Regions {
		if region.Missing || destination == nil {
			continue
		}
		for _, pair := range region.Statement.Pairs {
			if region.ID == destination.ID && pair.Waiting > 0 || pair.Peer == destination.ID && pair.Stranded != 0 {
				return true
			}
		}
	}
	return false
}
