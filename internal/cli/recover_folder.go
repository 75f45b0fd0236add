package cli

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// A recoveryFolder holds no key, and nothing that a node believes without a signature:
//
//	charter              the office's, or a home's if that is newer
//	node-1.json          what that machine has done
//	REGION/6.card, .crt  of a machine whose home is new
//	new-nodes-6-7        the amendments that name those
//	reopen-FENCE-g1      the amendment that restarts the region, and the order that lifts its fence
//	corrections-1        a round's draft, renamed once it has had its answer or is void
//	rulings-ID.json      the --waive and like flags with which that was drafted
//	holm.confirmation    only if one was brought by hand; it shows members' payments
type recoveryFolder string

func (f recoveryFolder) path(format string, args ...any) string {
	return filepath.Join(string(f), fmt.Sprintf(format, args...))
}

// glob is safe whatever the folder is called.
func (f recoveryFolder) glob(pattern string) (paths []string) {
	names, _ := durable.Local.List(string(f))
	slices.Sort(names)
	for _, name := range names {
		if matches, _ := filepath.Match(pattern, name); matches {
			paths = append(paths, f.path("%s", name))
		}
	}
	return paths
}

// A machineNote is of a new home that waits to be named, or else of a restore.
type machineNote struct {
	Node     charter.NodeID `json:"node"`
	Replaces charter.NodeID `json:"replaces,omitempty"`

	// Backup is where the backup ended, as backupKeyFlag.end gives it.
	Backup   consensus.Cursor   `json:"backup,omitzero"`
	From     consensus.Place    `json:"from,omitzero"`
	Founding consensus.Founding `json:"founding,omitzero"`
}

func (n machineNote) restored() bool { return n.Founding.Restored }

func (f recoveryFolder) writeNote(note machineNote) error {
	text, err := json.Marshal(note)
	if err != nil {
		return err
	}
	return durable.WriteFile(f.path("node-%d.json", note.Node), text, 0o644)
}

type machineNotes map[charter.NodeID]machineNote

// notes leaves out any that is damaged, so that its machine is asked for again.
func (f recoveryFolder) notes() machineNotes {
	notes := machineNotes{}
	for _, path := range f.glob("node-*.json") {
		var note machineNote
		if text, err := durable.ReadFile(path); err == nil && json.Unmarshal(text, &note) == nil {
			notes[note.Node] = note
		}
	}
	return notes
}

// founds reports whether the machine was restored as one of the nodes that a region now has.
func (n machineNote) founds(region *charter.Region) bool {
	return n.restored() && !slices.ContainsFunc(n.Founding.Founders, func(id consensus.NodeID) bool { return region.Node(charter.NodeID(id)) == nil })
}

func (n machineNote) leavesOut(id charter.NodeID) bool {
	return slices.Contains(n.Founding.Absent, consensus.NodeID(id))
}

// isOf reports whether the machine was restored from a backup, without just some nodes.
func (n machineNote) isOf(backupEnd consensus.Cursor, without []charter.NodeID) bool {
	same := n.Backup == backupEnd
	if n.Backup == (consensus.Cursor{}) { // The note is of release 0.2.0.
		same = n.From.ClusterID == backupEnd.ClusterID && n.From.Term == backupEnd.Term && n.From.Index == backupEnd.Index
	}
	return same &&
		!slices.ContainsFunc(without, func(id charter.NodeID) bool { return !n.leavesOut(id) }) &&
		!slices.ContainsFunc(n.Founding.Absent, func(id consensus.NodeID) bool { return !slices.Contains(without, charter.NodeID(id)) })
}

// lacks reports whether a backup may hold entries that the machine was restored without. One of a later term may, though it is shorter.
func (n machineNote) lacks(backupEnd consensus.Cursor) bool {
	return backupEnd.ClusterID != n.From.ClusterID || backupEnd.Term > n.From.Term || backupEnd.Index > n.From.Index
}

// leaveOut goes by most of the restored machines, since one that died may have left a note of an earlier plan.
func (notes machineNotes) leaveOut(id charter.NodeID) bool {
	var lead int
	for _, note := range notes {
		if note.leavesOut(id) {
			lead++
		} else if note.restored() {
			lead--
		}
	}
	return lead > 0
}

// founders returns the notes of the machines that are to begin the region again.
func (notes machineNotes) founders(region *charter.Region) (founders []machineNote) {
	for _, node := range region.Nodes {
		if notes[node.ID].founds(region) && !notes.leaveOut(node.ID) {
			founders = append(founders, notes[node.ID])
		}
	}
	return founders
}
