package flow

import "slices"

// TickMs is the length of a tick.
const TickMs = 50

// A Peer is what has been heard from a node, or measured of this one.
type Peer struct {
	Health
	Load Load
	Path Path
}

// A Node is one member of a Cluster. Its Peer is only to be read.
type Node struct {
	*Peer
	// Present is set if its periodic reports are arriving, and Active if it was
	// heard within a lease. The local node is always both.
	Present, Active bool
	// Serving is set if it takes members, and was heard within 150 ms. Only a leader hears every node so often.
	Serving bool
	// Trusted is set if its disk is known to be current.
	Trusted bool
	// CatchingUp is set if it has applied far less than the local node. It serves nobody, so it only seems quick.
	CatchingUp bool
	// Applied is the index of the last entry that it is known to have applied.
	Applied uint64
}

// Sound reports whether the node is present, trusted and not catching up.
func (n Node) Sound() bool { return n.Present && n.Trusted && !n.CatchingUp }

// Fit reports whether the node would make a good leader.
func (n Node) Fit() bool { return n.Sound() && !n.Unfit }

// A Cluster is the local node's current view of its region.
type Cluster interface {
	Self() Node
	// Nodes counts all that are known, the local one and learners included.
	Nodes() int
	Node(i int) Node
	// Voters counts those that vote. During joint consensus they are the incoming ones.
	Voters() int
	Voter(i int) Node
}

func isMajority(cluster Cluster, counts func(Node) bool) bool {
	return countVoters(cluster, counts) > cluster.Voters()/2
}

func countVoters(cluster Cluster, counts func(Node) bool) (count int) {
	for i := range cluster.Voters() {
		if counts(cluster.Voter(i)) {
			count++
		}
	}
	return count
}

// ofMajority returns the least value that a majority of the voters do not exceed, or
// zero if too few are present.
func ofMajority(cluster Cluster, value func(Node) int64) int64 {
	voters := cluster.Voters()
	values := make([]int64, 0, 8)
	for i := range voters {
		if n := cluster.Voter(i); n.Present {
			values = append(values, value(n))
		}
	}
	if len(values) <= voters/2 {
		return 0
	}
	slices.Sort(values)
	return values[voters/2]
}
