package node

import (
	"context"
	"time"

	"kestrelsound.coop/islandline/order"
)

func (n *Node) CompareDigests(ctx context.Context) { n.compareDigests(ctx) }

func (n *Node) CallsForSignatures() int64 { return n.asking.Load() }

// Besiege has the node vet the orders of this one's payer, as after a flood of copies.
func (n *Node) Besiege(signed *order.Signed) {
	n.admission.mu.Lock()
	defer n.admission.mu.Unlock()
	n.admission.besieged[payerOf(signed)] = time.Hour
	n.admission.sieges.Store(int64(len(n.admission.besieged)))
}
