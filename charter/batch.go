package charter

import voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

// A SignatureBatch checks many signatures at about half of what each costs alone.
type SignatureBatch struct{ verifier *voi.BatchVerifier }

// NewSignatureBatch returns an empty batch with room for so many.
func NewSignatureBatch(room int) SignatureBatch {
	return SignatureBatch{voi.NewBatchVerifierWithCapacity(room).ForceNoPublicKeyExpansion()}
}

// Add includes the claim that a key signed a message.
func (b SignatureBatch) Add(key *Key, message, signature []byte) {
	b.verifier.AddWithOptions(key[:], message, signature, SignatureRules)
}

// AllGenuine reports whether there are some, and [Key.Verify] would accept every one.
func (b SignatureBatch) AllGenuine() bool { return b.verifier.VerifyBatchOnly(nil) }
