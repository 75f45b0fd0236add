package localnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
)

// Here a network plays its own secretary, trustees and operators, as the manual
// describes them. Regions may be amended side by side, but each by one caller.

// Amended returns the charter with every amendment that has been signed.
func (n *Network) Amended() *charter.Charter {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.papers.Current
}

// Rotate gives the node its next keys, which it holds from its next start.
func (n *Node) Rotate(tlsToo bool) error { return n.home.Rotate(tlsToo) }

// Amend has the trustees sign the next amendment, which names the region's nodes
// by their newest keys. No node knows of it before Submit.
func (r *Region) Amend(reason string) error {
	n := r.network
	n.mu.Lock()
	defer n.mu.Unlock()
	entry := *n.papers.Current.Region(r.ID)
	entry.Nodes = nil
	for _, node := range r.Nodes {
		card, err := node.home.Card()
		if err != nil {
			return err
		}
		entry.Nodes = append(entry.Nodes, card.Node)
	}
	return n.enact(charter.Amendment{Reason: reason, Region: &entry})
}

// Submit hands the region every amendment that it lacks.
func (r *Region) Submit(ctx context.Context) error {
	known, err := r.Client().Charter(ctx)
	if err != nil {
		return err
	}
	r.network.mu.Lock()
	lacked := r.network.papers.Amendments[known.Number:]
	r.network.mu.Unlock()
	for i, amendment := range lacked {
		if err := r.Client().PostNotice(ctx, amendment); err != nil {
			return fmt.Errorf("submitting amendment %d in %s: %w", known.Number+uint64(i)+1, r.Name, err)
		}
	}
	return nil
}

// Replace makes a newcomer with new keys, a new number and other ports, ready to
// start, and has it written into the charter. The plan must have had Spares. If the
// old process is running it goes on, until retire ends it and deletes its data.
func (n *Node) Replace() (retire func() error, err error) {
	region, network, config := n.Region, n.Region.network, n.home.Config
	old := &Node{home: n.home}
	config.Node = 1 + slices.MaxFunc(region.Nodes, func(a, b *Node) int { return int(a.ID) - int(b.ID) }).ID
	config.RunDir = runDir(network.Charter.Network, region.Name, config.Node)
	config.Public, n.spare = n.spare, config.Public
	h, err := home.Create(homeDir(network.Dir, region.Name, config.Node), config)
	if err != nil {
		return nil, err
	}
	// It has a disk, to copy or to damage, before it has written anything.
	if err := os.MkdirAll(h.DataDir(), 0o700); err != nil {
		return nil, err
	}
	old.process.Store(n.process.Swap(nil))
	n.ID, n.Home, n.Keys, n.home = config.Node, h.Dir, h.Keys, h
	retire = func() error { return errors.Join(old.Kill(), os.RemoveAll(old.DataDir())) }
	if err := errors.Join(region.Amend(fmt.Sprint("node ", old.home.Config.Node, " is replaced")), region.connect()); err != nil {
		return retire, err
	}
	authority, err := home.OpenAuthority(home.Safe{Dir: network.Dir})
	if err != nil {
		return retire, err
	}
	network.mu.Lock()
	defer network.mu.Unlock()
	return retire, errors.Join(join(h, network.papers, authority), passLineage(old.home, h, network.papers))
}

func passLineage(leaver, successor *home.Home, papers *home.Papers) error {
	from, err := leaver.Node(papers, nil)
	if err != nil {
		return err
	}
	pin, err := from.Pin()
	if err != nil {
		return err
	}
	to, err := successor.Node(papers, nil)
	if err != nil {
		return err
	}
	return to.Join(pin.ClusterID)
}
