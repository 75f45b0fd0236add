package agreement

import "fmt"

// A NodeID is as in consensus.
type NodeID = uint64

// A State is where a replica stands. It serves only while Agreed.
type State string

const (
	// Agreed knows of no difference, or is one of a majority.
	Agreed State = ""
	// Undecided knows of a difference, and of no majority.
	Undecided State = "undecided"
	// Outvoted differs from a majority that agrees.
	Outvoted State = "outvoted"
	// Copying is to have its state replaced.
	Copying State = "copying"
	// Copied has had that done, and awaits a majority.
	Copied State = "copied"
)

// A Verdict is a replica's State, and the grounds for it. Any but the zero Verdict must outlast a restart.
type Verdict struct {
	State State `json:"state"`
	// Index is the entry at or after which a majority must agree with the replica.
	Index uint64 `json:"index"`
	// Others are the replicas that differ if Undecided, the majority if Outvoted, and the donors if Copying.
	Others []NodeID `json:"others,omitempty"`
	// MixedBuilds is set if a member has run another build at any time since the replica stopped.
	// To upgrade the rest afterwards does not show which state was right.
	MixedBuilds bool `json:"mixed_builds,omitempty"`
	// BySeal is set if a majority has signed another state, though the digests may agree. Only a copy ends that.
	BySeal bool `json:"by_seal,omitempty"`
}

// Stopped reports whether the replica may not answer, sign or lead.
func (v *Verdict) Stopped() bool { return v.State != Agreed }

// Waiting says what a stopped replica waits for, and why.
func (v *Verdict) Waiting(self NodeID) string {
	switch v.State {
	case Agreed:
		return ""
	case Copying:
		return fmt.Sprintf("for a copy of the ledger from nodes %v, since its own differs at entry %d", v.Others, v.Index)
	case Copied:
		return "for three nodes to agree with the ledger that it has copied"
	case Outvoted:
		why := "It takes their copy by itself only once all five are known to run one build, and not time after time"
		if v.MixedBuilds {
			why = "The nodes have run different builds, so those may be the wrong ones"
		}
		how := fmt.Sprintf("differs at entry %d from that of nodes %v, which agree", v.Index, v.Others)
		if v.BySeal {
			how = "is not what three other nodes signed in a volume's seal"
		}
		return fmt.Sprintf("for an operator: its ledger %s. %s. If they are right, run `islandline recopy %d`", how, why, self)
	}
	return fmt.Sprintf("for three nodes to agree: its ledger differs at entry %d from that of nodes %v, and no three are known to hold the same. "+
		"Start any node that is down. If all are up, find which is right, and run `islandline recopy NODE --from NODE`", v.Index, v.Others)
}
