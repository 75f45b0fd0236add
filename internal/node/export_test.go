package node

import "context"

func (n *Node) CompareDigests(ctx context.Context) { n.compareDigests(ctx) }

func (n *Node) CallsForSignatures() int64 { return n.asking.Load() }
