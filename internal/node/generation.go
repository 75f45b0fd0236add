package node

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// Generation returns the generation of the region that these books are in. It is the
// charter's, unless the trustees have restored the region on other machines. These
// then stay in the generation before that, however many amendments they hear of.
func (n *Node) Generation() uint32 {
	held, fence := n.Charter(), n.Fence()
	region := held.Region(n.Region())
	if region == nil {
		return 0
	}
	if !fence.Up || fence.Generation != 0 {
		return region.Generation
	}
	restores := slices.Collect(held.Restores(n.Region()))
	isNamed := slices.ContainsFunc(restores, func(restore charter.Amendment) bool { return restore.Fence == fence.Number })
	if len(restores) == 0 || !isNamed && n.beganFromBackup() { // A newer restore awaits its own amendment.
		return region.Generation
	}
	return restores[0].Region.Generation - 1
}

func (n *Node) beganFromBackup() bool {
	pin, err := n.config.Pin()
	return err == nil && pin.Founding.Restored
}
