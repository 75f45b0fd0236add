package charter

import (
	"errors"
	"slices"
)

// SignSwap returns one node's signature of a swap, with its key of the epoch before.
func (c *Charter) SignSwap(swap Swap, node NodeID, keys *NodeKeys) (Signature, error) {
	before, err := c.beforeSwap(swap)
	if err != nil {
		return Signature{}, err
	}
	if entry := before.Node(node); entry != nil {
		if secret := keys.CheckpointSecret(entry.CheckpointKey); secret != nil {
			return secret.Sign(swap.Draft()), nil
		}
	}
	return Signature{}, errors.New("this node has no key of the epoch before that swap")
}

// CombineSwap returns the signed swap, or nil if fewer than three of the signatures are good.
func (c *Charter) CombineSwap(swap Swap, offered map[NodeID]Signature) []byte {
	before, err := c.beforeSwap(swap)
	if err != nil {
		return nil
	}
	text, good := swap.Draft(), signatures{}
	for _, node := range before.Nodes {
		if signature, found := offered[node.ID]; found && node.CheckpointKey.Verify(text, signature[:]) {
			good[node.CheckpointKey] = signature
		}
		if len(good) == Majority {
			return slices.Concat(text, good.encode())
		}
	}
	return nil
}

func (r *Region) signers() Trustees {
	signers := Trustees{Quorum: Majority}
	for _, node := range r.Nodes {
		signers.Keys = append(signers.Keys, node.CheckpointKey)
	}
	return signers
}
