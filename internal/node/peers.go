package node

import (
	"cmp"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus/transport"
)

// peers says who belongs to this region, and where they are.
type peers struct {
	replica *Replica
	via     map[string]string
	// heard is the charter as far as its amendments are known from outside the
	// log, which for a new or emptied node is further than its ledger knows.
	heard atomic.Pointer[charter.Charter]
	// voters is set once consensus runs. A replaced node votes until its
	// successor has caught up, though the charter has already dropped it.
	voters atomic.Pointer[func() []uint64]
	// shutOut is set while the node has not been ready for some time.
	shutOut atomic.Bool
}

func (p *peers) newest() *charter.Charter {
	heard, applied := p.heard.Load(), p.replica.Charter()
	if heard.Number > applied.Number {
		return heard
	}
	return applied
}

// learn takes whichever amendments are new and genuine.
func (p *peers) learn(amendments [][]byte) {
	for _, amendment := range amendments {
		if amended, err := p.newest().Amend(amendment); err == nil {
			p.heard.Store(amended)
		}
	}
}

// find returns the charter's last word on a node of this region.
func (p *peers) find(matches func(charter.Node) bool) (charter.Node, bool) {
	region := p.newest().Region(p.replica.region)
	known := slices.Clone(region.Nodes)
	if voters := p.voters.Load(); voters != nil {
		voting := (*voters)()
		for _, nodes := range slices.Backward(region.Past) {
			for _, node := range nodes {
				if slices.Contains(voting, uint64(node.ID)) && !slices.ContainsFunc(known, withID(node.ID)) {
					known = append(known, node)
				}
			}
		}
	}
	if i := slices.IndexFunc(known, matches); i >= 0 {
		return known[i], true
	}
	return charter.Node{}, false
}

func withID(id charter.NodeID) func(charter.Node) bool {
	return func(node charter.Node) bool { return node.ID == id }
}

func withKey(key charter.Key) func(charter.Node) bool {
	return func(node charter.Node) bool { return node.TLSKey == key }
}

// ownSecret returns the TLS secret that the charter names. But a node that is shut
// out may have missed the very amendment that names its next one, so it tries both.
func (p *peers) ownSecret() *charter.Secret {
	if p.shutOut.Load() && rand.N(2) == 0 {
		return p.replica.keys.TLS[0]
	}
	self, _ := p.find(withID(p.replica.id))
	return p.replica.keys.TLSSecret(self.TLSKey)
}

var errStranger = errors.New("that key is not the one in the charter")

func (p *peers) transport(listener net.Listener) transport.Config {
	return transport.Config{
		Listener: listener,
		Server: charter.MutualTLS(p.ownSecret, func(key charter.Key) error {
			if _, ok := p.find(withKey(key)); !ok {
				return errStranger
			}
			return nil
		}),
		Identify: p.identify,
		Locate:   p.locate,
	}
}

func (p *peers) identify(state tls.ConnectionState) (id uint64, ok bool) {
	key, err := charter.PeerKey(state)
	peer, ok := p.find(withKey(key))
	return uint64(peer.ID), ok && err == nil
}

func (p *peers) locate(id uint64) (address string, client *tls.Config, ok bool) {
	peer, ok := p.find(withID(charter.NodeID(id)))
	return cmp.Or(p.via[peer.Peer], peer.Peer), charter.MutualTLS(p.ownSecret, func(key charter.Key) error {
		if key != peer.TLSKey {
			return errStranger
		}
		return nil
	}), ok
}
