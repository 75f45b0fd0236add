package charter

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
)

// NodeKeys are one node's secrets, newest first. There are several of a kind,
// because the charter says when a new key takes over, and old cargo may still arrive.
type NodeKeys struct {
	Checkpoint []*Secret `json:"checkpoint"`
	TLS        []*Secret `json:"tls"`
	// Cargo secrets lend their seeds to X25519, and never sign.
	Cargo []*Secret `json:"cargo"`
}

// NewNodeKeys returns fresh secrets for a node.
func NewNodeKeys() *NodeKeys {
	keys := new(NodeKeys)
	keys.Rotate()
	return keys
}

// Rotate adds a fresh secret of each kind, unused until an amendment names it.
func (k *NodeKeys) Rotate() {
	k.Checkpoint = append([]*Secret{NewSecret()}, k.Checkpoint...)
	k.TLS = append([]*Secret{NewSecret()}, k.TLS...)
	k.Cargo = append([]*Secret{NewSecret()}, k.Cargo...)
}

// Public returns the charter's entry for the newest secrets, without addresses.
func (k *NodeKeys) Public(id NodeID) Node {
	return Node{
		ID:            id,
		CheckpointKey: k.Checkpoint[0].Key(),
		TLSKey:        k.TLS[0].Key(),
		CargoKey:      Key(k.CargoSecrets()[0].PublicKey().Bytes()),
	}
}

// CheckpointSecret returns the secret of a checkpoint key, or nil.
func (k *NodeKeys) CheckpointSecret(key Key) *Secret { return secretOf(k.Checkpoint, key) }

// TLSSecret returns the secret of a TLS key, or nil.
func (k *NodeKeys) TLSSecret(key Key) *Secret { return secretOf(k.TLS, key) }

// CargoSecrets returns every key that cargo for this node may be sealed to.
func (k *NodeKeys) CargoSecrets() []*ecdh.PrivateKey {
	secrets := make([]*ecdh.PrivateKey, len(k.Cargo))
	for i, secret := range k.Cargo {
		// Any 32 bytes are an X25519 key.
		secrets[i], _ = ecdh.X25519().NewPrivateKey(secret.private[:32])
	}
	return secrets
}

func secretOf(secrets []*Secret, key Key) *Secret {
	for _, secret := range secrets {
		if secret.Key() == key {
			return secret
		}
	}
	return nil
}

// maxCertificateBytes is several times a node's. A connection keeps the other end's, parsed into up to seventy times its size.
const maxCertificateBytes = 1 << 10

// MutualTLS returns a configuration for either end of a connection between
// nodes. Trust rests on keys alone, so no clock can make it lapse. Each
// handshake asks own for the secret to show, and accept about the other end.
func MutualTLS(own func() *Secret, accept func(Key) error) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // VerifyConnection takes the place of authorities and dates.
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return selfSigned(own())
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return selfSigned(own())
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			key, err := PeerKey(state)
			if err != nil {
				return err
			}
			if chain := state.PeerCertificates; len(chain) > 1 || len(chain[0].Raw) > maxCertificateBytes {
				return errors.New("the peer showed more than a key")
			}
			return accept(key)
		},
	}
}

// PeerKey returns the key that the other end of a connection holds.
func PeerKey(state tls.ConnectionState) (Key, error) {
	if len(state.PeerCertificates) > 0 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			return Key(key), nil
		}
	}
	return Key{}, errors.New("the peer showed no Ed25519 key")
}

// NodeWithTLSKey returns the present node that holds a TLS key, or two nils.
func (c *Charter) NodeWithTLSKey(key Key) (*Region, *Node) {
	for i := range c.Regions {
		if node := find(c.Regions[i].Nodes, func(node *Node) bool { return node.TLSKey == key }); node != nil {
			return &c.Regions[i], node
		}
	}
	return nil, nil
}

func selfSigned(secret *Secret) (*tls.Certificate, error) {
	if secret == nil {
		return nil, errors.New("this node lacks the secret of its TLS key in the charter")
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	private := secret.Private()
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	if err != nil {
		return nil, fmt.Errorf("wrapping the TLS key: %w", err)
	}
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: private}, nil
}
