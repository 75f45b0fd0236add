package node

import (
	"context"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
)

// A browser trusts an API certificate until it lapses, whatever the charter says. So a
// certificate is short, and the authority, which may be weeks away, signs a node's renewals
// in advance. The node holds them only under seal to its peers. A peer gives out each
// in its time, and only to a node that is in the charter, so a stolen machine gets no more.

// CertificateLead is the longest that a certificate has left when it is given out.
const CertificateLead = 28 * 24 * time.Hour

// A renewalRequest has the asker's renewals as they were sealed to the node that it asks.
type renewalRequest struct {
	Sealed []byte `json:"sealed"`
	// Newcomers are peers that they have yet to be sealed to.
	Newcomers []charter.NodeID `json:"newcomers,omitempty"`
}

// A Renewal is a peer's word, which the asker must check.
type Renewal struct {
	// Certificate is the latest that is due, in DER.
	Certificate []byte `json:"certificate,omitempty"`
	// Sealed has all the renewals again, for each newcomer.
	Sealed map[charter.NodeID][]byte `json:"sealed,omitempty"`
}

func renewalContext(holder charter.NodeID) []byte {
	return fmt.Appendf(nil, "islandline renewals v1\n%d\n", holder)
}

// SealRenewals seals a node's certificates, in DER and oldest first, to one of its peers.
func SealRenewals(certificates []byte, holder charter.NodeID, peer charter.Node) ([]byte, error) {
	public, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(peer.CargoKey[:])
	if err != nil {
		return nil, fmt.Errorf("the cargo key of node %d: %w", peer.ID, err)
	}
	return hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), renewalContext(holder), certificates)
}

// Siblings returns the region's other nodes, by the newest charter that this one has heard of.
func (n *Node) Siblings() (siblings []charter.NodeID) {
	for _, peer := range n.peers.Newest().Region(n.region).Nodes {
		if peer.ID != n.id {
			siblings = append(siblings, peer.ID)
		}
	}
	return siblings
}

// AskRenewal has a peer open what was sealed to it. Any failure is an empty Renewal.
func (n *Node) AskRenewal(ctx context.Context, peer charter.NodeID, sealed []byte, newcomers []charter.NodeID) Renewal {
	return n.ask(ctx, consensus.NodeID(peer), appeal{Renew: &renewalRequest{sealed, newcomers}}).Renewal
}

// renew goes by the region's time, so that one fast clock gives nothing out early.
func (n *Node) renew(holder charter.NodeID, asked renewalRequest) (renewal Renewal) {
	region := n.peers.Newest().Region(n.region)
	if region.Node(holder) == nil {
		return Renewal{} // It may still vote, but has been replaced.
	}
	opened := n.openRenewals(holder, asked.Sealed)
	certificates, err := x509.ParseCertificates(opened)
	if err != nil || len(certificates) == 0 {
		return Renewal{}
	}
	for _, certificate := range certificates {
		if charter.TimeOf(certificate.NotAfter.Add(-CertificateLead)) <= n.Now() {
			renewal.Certificate = certificate.Raw
		}
	}
	renewal.Sealed = map[charter.NodeID][]byte{}
	for _, peer := range region.Nodes {
		if peer.ID == holder || !slices.Contains(asked.Newcomers, peer.ID) {
			continue
		}
		if sealed, err := SealRenewals(opened, holder, peer); err == nil {
			renewal.Sealed[peer.ID] = sealed
		}
	}
	return renewal
}

// openRenewals returns nil unless they are the holder's, and were sealed to this node.
func (n *Node) openRenewals(holder charter.NodeID, sealed []byte) []byte {
	for _, secret := range n.keys.CargoSecrets() {
		private, err := hpke.NewDHKEMPrivateKey(secret)
		if err != nil {
			continue
		}
		if opened, err := hpke.Open(private, hpke.HKDFSHA256(), hpke.AES256GCM(), renewalContext(holder), sealed); err == nil {
			return opened
		}
	}
	return nil
}
