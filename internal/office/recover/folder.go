package recover

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/order"
)

// A Folder holds no key, and nothing that a node believes without a signature:
//
//	charter              the office's, or a home's if that is newer
//	node-1.json          what that machine has done
//	REGION/6.card, .crt  of a machine whose home is new
//	new-nodes-6-7        the amendments that name those
//	reopen-FENCE-g1      the amendment that restarts the region, and the order that lifts its fence
//	corrections-1        a round's draft, renamed once it has had its answer or is void
//	rulings-ID.json      the --waive and like flags with which that was drafted
//	holm.confirmation    only if one was brought by hand; it shows members' payments
type Folder string

func (f Folder) Path(format string, args ...any) string {
	return filepath.Join(string(f), fmt.Sprintf(format, args...))
}

// Glob is safe whatever the folder is called.
func (f Folder) Glob(pattern string) (paths []string) {
	names, _ := durable.Local.List(string(f))
	slices.Sort(names)
	for _, name := range names {
		if matches, _ := filepath.Match(pattern, name); matches {
			paths = append(paths, f.Path("%s", name))
		}
	}
	return paths
}

// A MachineNote is of a new home that waits to be named, or else of a restore.
type MachineNote struct {
	Node     charter.NodeID `json:"node"`
	Replaces charter.NodeID `json:"replaces,omitempty"`

	// Backup is where the backup ended, as [backups.Opener.End] gives it.
	Backup   consensus.Cursor   `json:"backup,omitzero"`
	From     consensus.Place    `json:"from,omitzero"`
	Founding consensus.Founding `json:"founding,omitzero"`
	// Epoch is the region's in the charter that the machine held. The backup may know of later swaps.
	Epoch uint32 `json:"epoch,omitempty"`
}

func (n MachineNote) Restored() bool { return n.Founding.Restored }

func (f Folder) WriteNote(note MachineNote) error {
	text, err := json.Marshal(note)
	if err != nil {
		return err
	}
	return durable.WriteFile(f.Path("node-%d.json", note.Node), text, 0o644)
}

// MachineNotes are all that a folder holds.
type MachineNotes map[charter.NodeID]MachineNote

// Notes leaves out any that is damaged, so that its machine is asked for again.
func (f Folder) Notes() MachineNotes {
	notes := MachineNotes{}
	for _, path := range f.Glob("node-*.json") {
		var note MachineNote
		if text, err := durable.ReadFile(path); err == nil && json.Unmarshal(text, &note) == nil {
			notes[note.Node] = note
		}
	}
	return notes
}

// Founds reports whether the machine was restored as one of the nodes that a region now has. Those may include
// spares, by swaps that only the backup holds, unless the charter has changed the nodes since the restore.
func (n MachineNote) Founds(region *charter.Region) bool {
	serves := region.Node
	if n.Epoch == region.Epoch {
		serves = region.Machine
	}
	return n.Restored() && !slices.ContainsFunc(n.Founding.Founders, func(id consensus.NodeID) bool { return serves(charter.NodeID(id)) == nil })
}

func (n MachineNote) LeavesOut(id charter.NodeID) bool {
	return slices.Contains(n.Founding.Absent, consensus.NodeID(id))
}

// IsOf reports whether the machine was restored from a backup, without just some nodes.
func (n MachineNote) IsOf(backupEnd consensus.Cursor, without []charter.NodeID) bool {
	same := n.Backup == backupEnd
	if n.Backup == (consensus.Cursor{}) { // The note is of release 0.2.0.
		same = n.From.ClusterID == backupEnd.ClusterID && n.From.Term == backupEnd.Term && n.From.Index == backupEnd.Index
	}
	return same &&
		!slices.ContainsFunc(without, func(id charter.NodeID) bool { return !n.LeavesOut(id) }) &&
		!slices.ContainsFunc(n.Founding.Absent, func(id consensus.NodeID) bool { return !slices.Contains(without, charter.NodeID(id)) })
}

// Lacks reports whether a backup may hold entries that the machine was restored without. One of a later term may, though it is shorter.
func (n MachineNote) Lacks(backupEnd consensus.Cursor) bool {
	return backupEnd.ClusterID != n.From.ClusterID || backupEnd.Term > n.From.Term || backupEnd.Index > n.From.Index
}

// LeaveOut goes by most of the restored machines, since one that died may have left a note of an earlier plan.
func (notes MachineNotes) LeaveOut(id charter.NodeID) bool {
	var lead int
	for _, note := range notes {
		if note.LeavesOut(id) {
			lead++
		} else if note.Restored() {
			lead--
		}
	}
	return lead > 0
}

// Serving returns the machines that served last. Once one is restored its backup says which, and until then the charter does.
func (notes MachineNotes) Serving(region *charter.Region) (serving []charter.NodeID) {
	machines := slices.Concat(region.Nodes, region.Spares)
	votes := map[consensus.NodeID]int{}
	for _, machine := range machines {
		if note := notes[machine.ID]; note.Founds(region) {
			for _, id := range note.Founding.Founders {
				votes[id]++
			}
		}
	}
	slices.SortStableFunc(machines, func(a, b charter.Node) int { return votes[consensus.NodeID(b.ID)] - votes[consensus.NodeID(a.ID)] })
	for _, machine := range machines[:len(region.Nodes)] {
		serving = append(serving, machine.ID)
	}
	return serving
}

// Founders returns the notes of the machines that are to begin the region again.
func (notes MachineNotes) Founders(region *charter.Region) (founders []MachineNote) {
	for _, id := range notes.Serving(region) {
		if notes[id].Founds(region) && !notes.LeaveOut(id) {
			founders = append(founders, notes[id])
		}
	}
	return founders
}

// An order does not say which rulings shaped it, so the folder notes them under its id.
func (f Folder) RulingsPath(draft *order.Signed) string {
	return f.Path("rulings-%s.json", draft.ID)
}

func (f Folder) RulingsOf(draft *order.Signed) (rulings []string) {
	if text, err := durable.ReadFile(f.RulingsPath(draft)); err == nil {
		_ = json.Unmarshal(text, &rulings) // A damaged note proves no ruling.
	}
	return rulings
}

func (f Folder) BookedRulings() (rulings []string) {
	for _, path := range f.Glob("corrections-*.booked") {
		text, _ := home.ReadDocument(path)
		if booked, err := office.DecodeOrder(text); err == nil {
			rulings = append(rulings, f.RulingsOf(booked)...)
		}
	}
	return rulings
}
