package node

import (
	"errors"
	"fmt"
)

// ErrOpenAgain is what Close returns for a node that has stopped only to make room for a copy of the ledger.
var ErrOpenAgain = errors.New("the node must be opened again, to make room for a copy of the ledger")

// superseded stops a node whose store, as it was at an index, may be given up.
type superseded struct{ index uint64 }

func (s superseded) Error() string {
	return fmt.Sprintf("a copy of the ledger does not fit beside this node's stale one, and three others hold all of that, up to entry %d", s.index)
}

func (h repairHost) GiveUpStore(index uint64) { h.node.runner.Fail(superseded{index}) }

// giveUpStore follows the closing of the store.
func (n *Node) giveUpStore(proof superseded) error {
	if n.Store.Applied().Index != proof.index || n.Disputed() {
		return ErrOpenAgain // The proof is out of date.
	}
	n.log.Warn("giving up the stale hot state, and starting again", "why", proof)
	if err := n.config.Dir().Supersede(); err != nil {
		return err
	}
	return ErrOpenAgain
}
