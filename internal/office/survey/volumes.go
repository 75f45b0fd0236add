package survey

import (
	"slices"

	"kestrelsound.coop/islandline/client"
)

// AmongVolumes reports whether some runs include a volume.
func AmongVolumes(runs []client.Volumes, volume uint64) bool {
	return slices.ContainsFunc(runs, func(run client.Volumes) bool { return run.First <= volume && volume <= run.Last })
}

// CopiesOf counts the nodes that have a closed volume.
func CopiesOf(volume uint64, nodes []NodeAnswer) (copies int) {
	for _, node := range nodes {
		if volume <= node.Volumes && !AmongVolumes(node.LackedVolumes, volume) {
			copies++
		}
	}
	return copies
}
