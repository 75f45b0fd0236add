package survey

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/store/archive"
)

// AmongVolumes reports whether some runs include a volume.
func AmongVolumes(runs []client.Volumes, volume uint64) bool {
	return slices.ContainsFunc(runs, func(run client.Volumes) bool { return run.First <= volume && volume <= run.Last })
}

// CopiesOf counts the copies of a closed volume that were read back and are in reach.
// Nodes may share an archive, so only the one with the most copies there adds those.
func CopiesOf(volume uint64, nodes []NodeAnswer) int {
	var own, archived int
	for _, node := range nodes {
		if AmongVolumes(node.ArchivedVolumes, volume) {
			archived = max(archived, node.copiesOf(volume))
		} else {
			own += node.copiesOf(volume)
		}
	}
	return own + archived
}

func (node NodeAnswer) copiesOf(volume uint64) int {
	switch {
	case volume > node.Volumes || AmongVolumes(node.LackedVolumes, volume) || AmongVolumes(node.UnreachableVolumes, volume):
		return 0
	case !AmongVolumes(node.ArchivedVolumes, volume):
		return 1
	}
	for _, run := range node.ShortVolumes {
		if run.First <= volume && volume <= run.Last {
			return run.Copies
		}
	}
	return archive.Copies
}

// IsArchived reports whether a volume has left any of some nodes for an archive.
func IsArchived(volume uint64, nodes []NodeAnswer) bool {
	return slices.ContainsFunc(nodes, func(node NodeAnswer) bool { return AmongVolumes(node.ArchivedVolumes, volume) })
}

// An Absence is of the volumes that have no copy which counts, by what they wait for.
type Absence struct {
	// Unread have a file in reach in an archive, Away may have one that is not, and Lacked have neither.
	Unread, Away, Lacked []uint64
}

// AbsenceOf judges the first so many volumes.
func AbsenceOf(volumes uint64, nodes []NodeAnswer) (absent Absence) {
	for volume := uint64(1); volume <= volumes; volume++ {
		hasFile := func(node NodeAnswer) bool {
			return AmongVolumes(node.ArchivedVolumes, volume) && !AmongVolumes(node.UnreachableVolumes, volume)
		}
		switch {
		case CopiesOf(volume, nodes) > 0:
		case slices.ContainsFunc(nodes, hasFile):
			absent.Unread = append(absent.Unread, volume)
		case IsArchived(volume, nodes):
			absent.Away = append(absent.Away, volume)
		default:
			absent.Lacked = append(absent.Lacked, volume)
		}
	}
	return absent
}

// fewReachTheArchive reports whether an archived volume hangs on a minority of the nodes, whose drives may go with them.
// An archive that no node reaches does not: it is kept apart from them all.
func fewReachTheArchive(nodes []NodeAnswer) bool {
	for _, node := range nodes {
		for _, run := range node.ArchivedVolumes {
			for volume := run.First; volume <= run.Last; volume++ {
				if node.copiesOf(volume) > 0 && readersOf(volume, nodes) <= charter.RegionSize/2 {
					return true
				}
			}
		}
	}
	return false
}

func readersOf(volume uint64, nodes []NodeAnswer) (readers int) {
	for _, node := range nodes {
		readers += min(node.copiesOf(volume), 1)
	}
	return readers
}
