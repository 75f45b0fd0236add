// Package chartertest makes networks whose every secret follows from a seed,
// for tests, test vectors and the simulation.
package chartertest

import (
	"crypto/sha256"
	"fmt"

	"kestrelsound.coop/islandline/charter"
)

// A Network is a charter together with all of its secrets.
type Network struct {
	Charter  *charter.Charter
	Trustees []*charter.Secret // three, of whom two are a quorum
	Regions  map[charter.RegionID]*Region
	seed     string
}

// A Region holds one region's secrets.
type Region struct {
	Nodes      map[charter.NodeID]*charter.NodeKeys
	Registrars []*charter.Secret // two
	Treasurer  *charter.Secret
	Operator   *charter.Secret
}

// New returns a network of regions 1, 2, … named r1, r2, …, each with nodes 1
// to 5. The nodes have no addresses.
func New(seed string, regions int) *Network {
	n := &Network{seed: seed, Regions: map[charter.RegionID]*Region{}}
	id := sha256.Sum256([]byte(seed))
	n.Charter = &charter.Charter{
		Network:  charter.NetworkID(id[:16]),
		Name:     "Rehearsal",
		Currency: charter.Currency{Code: "KSD", Decimals: 2},
		Trustees: charter.Trustees{Quorum: 2},
		Level:    charter.NewestLevel,
	}
	for i := range 3 {
		trustee := n.Secret("trustee", i)
		n.Trustees = append(n.Trustees, trustee)
		n.Charter.Trustees.Keys = append(n.Charter.Trustees.Keys, trustee.Key())
	}
	for i := range regions {
		n.Charter.Regions = append(n.Charter.Regions, n.NewRegion(charter.RegionID(i+1)))
	}
	return n
}

// Secret returns the secret that belongs to a name, such as ("member", 7).
func (n *Network) Secret(name ...any) *charter.Secret {
	return charter.SecretFromSeed(sha256.Sum256(fmt.Appendln([]byte(n.seed+"/"), name...)))
}

// NodeKeys returns the node secrets that belong to a name.
func (n *Network) NodeKeys(name ...any) *charter.NodeKeys {
	return &charter.NodeKeys{
		Checkpoint: []*charter.Secret{n.Secret("checkpoint", name)},
		TLS:        []*charter.Secret{n.Secret("tls", name)},
		Cargo:      []*charter.Secret{n.Secret("cargo", name)},
	}
}

// NewRegion makes a region's secrets and returns its entry for a charter.
func (n *Network) NewRegion(id charter.RegionID) charter.Region {
	secrets := &Region{
		Nodes:      map[charter.NodeID]*charter.NodeKeys{},
		Registrars: []*charter.Secret{n.Secret("registrar", id, 0), n.Secret("registrar", id, 1)},
		Treasurer:  n.Secret("treasurer", id),
		Operator:   n.Secret("operator", id),
	}
	n.Regions[id] = secrets
	region := charter.Region{
		ID:         id,
		Name:       fmt.Sprintf("r%d", id),
		Registrars: []charter.Key{secrets.Registrars[0].Key(), secrets.Registrars[1].Key()},
		Treasurers: []charter.Key{secrets.Treasurer.Key()},
		Operators:  []charter.Key{secrets.Operator.Key()},
	}
	for node := charter.NodeID(1); node <= charter.RegionSize; node++ {
		secrets.Nodes[node] = n.NodeKeys(id, node)
		region.Nodes = append(region.Nodes, secrets.Nodes[node].Public(node))
	}
	return region
}

// Sign returns a draft charter or amendment, signed by a quorum of trustees.
func (n *Network) Sign(draft []byte) []byte {
	signed, err := charter.Sign(draft, n.Trustees[:2]...)
	if err != nil {
		panic(err)
	}
	return signed
}

// AtLevel1 makes the founding charter one that a program of level 1 could have written.
func (n *Network) AtLevel1() { n.Charter.Level, n.Charter.InflowCap = 0, 0 }

// SwitchAmendment returns the change that switches the network to the newest level, with every region's activation.
func (n *Network) SwitchAmendment() charter.Amendment {
	return n.SwitchAmendmentTo(charter.NewestLevel)
}

// SwitchAmendmentTo is SwitchAmendment for any level.
func (n *Network) SwitchAmendmentTo(level charter.Level) charter.Amendment {
	change := charter.Amendment{Level: level}
	for _, region := range n.Charter.Regions {
		node := region.Nodes[0].ID
		activation, err := n.Charter.SignActivation(region.ID, node, change.Level, n.Regions[region.ID].Nodes[node])
		if err != nil {
			panic(err)
		}
		change.Activations = append(change.Activations, activation)
	}
	return change
}
