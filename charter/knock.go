package charter

import (
	"crypto/ecdh"
	"crypto/sha256"
	"encoding/base32"
	"slices"
	"strings"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
)

// A knock is a word that only one key and one node can work out. In a TLS hello it tells a crowded node, at the cost of a
// lookup, that one of its staff is dialling. It travels in the clear and never changes, so it earns a place in a queue and no more.
//
//	"knock-" | the first 15 bytes of SHA-256("islandline knock v1\x00" | secret | key | cargo key), in lower-case base32
//
// The secret is X25519 of the key, as a Montgomery point, and the node's cargo key.

const (
	// KnockPrefix begins every knock, and KnockLength is the length of each.
	KnockPrefix = "knock-"
	KnockLength = len(KnockPrefix) + 24
	// ProgramKnock may be said by anyone. It means that no labelled hedge will follow the dial, as a wallet's would.
	ProgramKnock = "islandline-program"
)

// Knock returns the secret's knock at a node, or "" if the node's key is unsound.
func (s *Secret) Knock(at Node) string {
	own, _ := ecdh.X25519().NewPrivateKey(x25519.EdPrivateKeyToX25519(s.private)) // Any 32 bytes will do.
	return knock(own, at.CargoKey[:], s.Key(), at.CargoKey[:])
}

// Knocks returns a key's knocks at this node, one for each cargo key that a charter may show of it, newest first.
func (k *NodeKeys) Knocks(of Key) (knocks []string) {
	point, _ := x25519.EdPublicKeyToX25519(of[:])
	for _, own := range k.CargoSecrets() {
		if word := knock(own, point, of, own.PublicKey().Bytes()); word != "" {
			knocks = append(knocks, word)
		}
	}
	return knocks
}

func knock(own *ecdh.PrivateKey, other []byte, key Key, cargoKey []byte) string {
	public, err := ecdh.X25519().NewPublicKey(other)
	if err != nil {
		return ""
	}
	secret, err := own.ECDH(public)
	if err != nil {
		return ""
	}
	sum := sha256.Sum256(slices.Concat([]byte("islandline knock v1\x00"), secret, key[:], cargoKey))
	return KnockPrefix + strings.ToLower(base32.StdEncoding.EncodeToString(sum[:15]))
}

// Staff returns the keys that may knock at a region's nodes: its officers' and its follower's, and the trustees'.
func (c *Charter) Staff(region *Region) []Key {
	staff := slices.Concat(region.Operators, region.Treasurers, region.Registrars, c.Trustees.Keys)
	if region.Follower != (Key{}) {
		staff = append(staff, region.Follower)
	}
	return staff
}
