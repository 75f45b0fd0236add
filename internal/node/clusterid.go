package node

import (
	"errors"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/consensus/raftlog"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// Foreign reports whether an error refuses a log, a store or a backup as that of
// another network, region, node or cluster.
func Foreign(err error) bool {
	_, foreign := errors.AsType[*consensus.ForeignError](err)
	return foreign || errors.Is(err, store.ErrForeign)
}

// Owner is the name that a node writes in its log and its witness.
func (c Config) Owner() string {
	return fmt.Sprintf("%s-region-%d-node-%d", c.Charter.Network, c.Region, c.ID)
}

// Pin returns the node's note of its cluster id.
func (c Config) Pin() (consensus.Pin, error) { return c.disk().ReadPin() }

// Join gives a new node its region's cluster id. One that has another is left as it is.
func (c Config) Join(clusterID consensus.ClusterID) error {
	pin, err := c.Pin()
	if err != nil {
		return err
	}
	if pin.ClusterID != 0 {
		return pin.Check("the region named", clusterID)
	}
	unlock, err := c.lockStopped() // A running node would not notice, and would go on waiting.
	if err != nil {
		return err
	}
	defer unlock()
	return c.disk().WritePin(consensus.Pin{ClusterID: clusterID})
}

// founding returns this node's part in a cluster that begins from source, with the
// nodes that a charter names.
func (c Config) founding(source string, by *charter.Charter, share consensus.ClusterID, absent []charter.NodeID) (consensus.Founding, error) {
	if slices.Contains(absent, c.ID) {
		return consensus.Founding{}, fmt.Errorf("this is node %d, which is to be left out", c.ID)
	}
	if by.Region(c.Region).Node(c.ID) == nil && by.LastEntry(c.Region, c.ID) != nil {
		return consensus.Founding{}, fmt.Errorf("node %d has been replaced, so it cannot be a founder", c.ID)
	}
	if by.Region(c.Region).Spare(c.ID) != nil {
		return consensus.Founding{}, fmt.Errorf("machine %d is a spare, and can be a founder only once the trustees have named it as a node", c.ID)
	}
	var left []consensus.NodeID
	for _, id := range absent {
		left = append(left, consensus.NodeID(id))
	}
	source = fmt.Sprintf("%s, region %d, %s", by.Network, c.Region, source)
	return consensus.NewFounding(source, replica.MembersOf(by.Region(c.Region)), left, share)
}

// Rejoin takes an operator's word that a stopped node belongs to a cluster; zero
// means the one that it has. Data that is another's is first quarantined, whole, in
// the directory returned. The node then catches up like any empty one. Unless the
// data canBeSpared, it is left where it is, and the error is Foreign.
func Rejoin(config Config, clusterID consensus.ClusterID, canBeSpared bool) (aside string, err error) {
	disk := config.disk()
	pin, err := disk.ReadPin()
	if err != nil && clusterID == 0 {
		return "", err
	}
	if clusterID != 0 && clusterID != pin.ClusterID {
		pin = consensus.Pin{ClusterID: clusterID}
	}
	unlock, err := config.lockStopped()
	if err != nil {
		return "", err
	}
	defer unlock()
	err = config.checkData(&pin)
	if Foreign(err) && canBeSpared {
		aside, err = config.Dir().QuarantineForeign()
	}
	if err != nil {
		return "", err
	}
	return aside, disk.WritePin(pin)
}

// checkData returns an error unless DataDir could be opened under a pin, to
// which it may add a founder's share.
func (c Config) checkData(pin *consensus.Pin) error {
	books, err := c.openStoreUnder(*pin)
	if errors.Is(err, store.ErrCorrupt) {
		return nil // Open quarantines it.
	}
	if err != nil {
		return err
	}
	if err := c.recoverShare(pin, books); err != nil {
		return errors.Join(err, books.Close())
	}
	return errors.Join(checkClusterID(*pin, "the ledger", books), books.Close())
}

// recoverShare repairs a pin that has forgotten a founding. Until a founder's store is next
// flushed, which may take weeks, it names only its own share, and the log beside it speaks for it.
func (c Config) recoverShare(pin *consensus.Pin, books *store.Store) error {
	log, err := raftlog.Peek(c.fs(), c.Dir().Log())
	if err != nil || log.ClusterID == 0 || pin.Founding.Share != 0 || !consensus.BeginsEra(books.Applied().Index) {
		return err
	}
	named, err := consensus.ClusterIDOf(books.Applied().Consensus)
	if named != pin.ClusterID {
		pin.Founding.Share = named
	}
	return err
}

func checkClusterID(pin consensus.Pin, what string, books *store.Store) error {
	clusterID, err := consensus.ClusterIDOf(books.Applied().Consensus)
	if err != nil {
		return err
	}
	return pin.Check(what, clusterID)
}

// foreignPeerAlarm says why a node of the region is shut out.
func foreignPeerAlarm(own consensus.ClusterID, foreign consensus.ForeignPeer) Alarm {
	shutOut := func(code, why string) Alarm {
		return Alarm{code, fmt.Sprintf("node %d is shut out: %s", foreign.ID, why)}
	}
	switch {
	case own == 0 && foreign.Founding:
		return shutOut("restored_apart", "it was given another backup or other amendments, or names other founders")
	case own == 0:
		return shutOut("other_lineage", fmt.Sprintf("it is of lineage %v, and this node waits to begin a new one", foreign.ClusterID))
	case foreign.Founding:
		return shutOut("other_lineage", fmt.Sprintf("it waits to begin a new lineage, and this node is of lineage %v", own))
	}
	return shutOut("other_lineage", fmt.Sprintf("it is of lineage %v, and this node of lineage %v", foreign.ClusterID, own))
}
