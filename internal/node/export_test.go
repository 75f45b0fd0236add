package node

import "context"

func (n *Node) CompareDigests(ctx context.Context) { n.compareDigests(ctx) }
