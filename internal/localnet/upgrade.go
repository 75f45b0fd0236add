package localnet

import (
	"context"
	"errors"

	"kestrelsound.coop/islandline/charter"
)

// Switch has the trustees sign the amendment that switches the network to the newest
// level. Every region must be running, and have activated. No node knows of it before Submit.
func (n *Network) Switch(ctx context.Context) error {
	change := charter.Amendment{Reason: "the upgrade", Level: charter.NewestLevel, InflowCap: charter.MaxAmount}
	for _, region := range n.Regions {
		activation, err := region.Client().Activation(ctx)
		if err != nil {
			return err
		}
		change.Activations = append(change.Activations, activation)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.enact(change)
}

// enact needs n.mu.
func (n *Network) enact(change charter.Amendment) error {
	signed, err := charter.Sign(n.papers.Current.Next(change).Draft(), n.Trustees...)
	if err != nil {
		return err
	}
	return errors.Join(n.papers.Amend(signed), n.papers.Write(n.CharterFile()))
}
