package charter

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"golang.org/x/mod/sumdb/note"
)

// A NetworkID tells one network from another, so that nothing signed for a
// rehearsal is worth anything in earnest.
type NetworkID [16]byte

// NewNetworkID returns a random id.
func NewNetworkID() (id NetworkID) {
	rand.Read(id[:])
	return id
}

func (id NetworkID) String() string                   { return hex.EncodeToString(id[:]) }
func (id NetworkID) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, id[:]), nil }
func (id *NetworkID) UnmarshalText(text []byte) error { return DecodeHex(id[:], text, "a network id") }

// A Key is a public key, written in hexadecimal.
type Key [32]byte

func (k Key) String() string                   { return hex.EncodeToString(k[:]) }
func (k Key) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, k[:]), nil }
func (k *Key) UnmarshalText(text []byte) error { return DecodeHex(k[:], text, "a key") }

// A KeyHash names a revoked key in a quarter of the space. To have another of an account's keys
// taken for revoked, one must be able to change its keys anyway, and then make some 2⁶⁰ tries.
// Two keys of one's own with one hash take only 2³², so no account may list both.
type KeyHash uint64

// Hash returns the first eight bytes of the key's SHA-256.
func (k Key) Hash() KeyHash {
	sum := sha256.Sum256(k[:])
	return KeyHash(binary.BigEndian.Uint64(sum[:]))
}

// A Signature is an Ed25519 signature, written in hexadecimal.
type Signature [64]byte

func (s Signature) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, s[:]), nil }
func (s *Signature) UnmarshalText(text []byte) error { return DecodeHex(s[:], text, "a signature") }

// DecodeHex fills into from text, or says what it should have been.
func DecodeHex(into, text []byte, what string) error {
	if len(text) == 2*len(into) {
		if _, err := hex.Decode(into, text); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%s is %d hexadecimal digits", what, 2*len(into))
}

// SignatureRules are the rules for every Ed25519 signature in a network. The
// equation is cofactored, so that checking one signature and checking a batch
// always agree, and small-order keys, for which anyone can sign, are rejected.
var SignatureRules = &voi.Options{Verify: voi.VerifyOptionsDefault}

// Verify reports whether this key signed the message.
func (k Key) Verify(message, signature []byte) bool {
	return voi.VerifyWithOptions(k[:], message, signature, SignatureRules)
}

// A Secret is an Ed25519 private key, written as its seed in hexadecimal.
type Secret struct{ private voi.PrivateKey }

// NewSecret returns a random secret.
func NewSecret() *Secret {
	var seed [32]byte
	rand.Read(seed[:])
	return SecretFromSeed(seed)
}

// SecretFromSeed returns the secret that RFC 8032 derives from a seed.
func SecretFromSeed(seed [32]byte) *Secret { return &Secret{voi.NewKeyFromSeed(seed[:])} }

// Key returns the public half.
func (s *Secret) Key() Key { return Key(s.private[32:]) }

// Sign signs a message, which must begin with a label that no other format uses.
func (s *Secret) Sign(message []byte) Signature { return Signature(voi.Sign(s.private, message)) }

// Private returns the secret in the standard library's form.
func (s *Secret) Private() ed25519.PrivateKey { return ed25519.PrivateKey(s.private) }

// String keeps the secret out of logs.
func (s *Secret) String() string { return "the secret of " + s.Key().String() }

func (s *Secret) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s.private[:32]), nil }

func (s *Secret) UnmarshalText(text []byte) error {
	var seed [32]byte
	if err := DecodeHex(seed[:], text, "a secret"); err != nil {
		return err
	}
	*s = *SecretFromSeed(seed)
	return nil
}

// NoteVerifier returns the key as a verifier of signed notes under a name.
func (k Key) NoteVerifier(name string) note.Verifier { return noteKey{Key: k, name: name} }

// NoteSigner returns the secret as a signer of notes under a name.
func (s *Secret) NoteSigner(name string) note.Signer { return noteKey{s.Key(), name, s} }

type noteKey struct {
	Key
	name   string
	secret *Secret
}

func (k noteKey) Name() string { return k.name }

// KeyHash is the key id that c2sp.org/signed-note defines for Ed25519.
func (k noteKey) KeyHash() uint32 {
	hash := sha256.Sum256(append([]byte(k.name+"\n\x01"), k.Key[:]...))
	return binary.BigEndian.Uint32(hash[:])
}

func (k noteKey) Sign(message []byte) ([]byte, error) {
	signature := k.secret.Sign(message)
	return signature[:], nil
}
