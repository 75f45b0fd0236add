package order

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

const (
	// MaxSigners bounds the signatures on one order.
	MaxSigners = charter.MaxQuorum
	// MaxBytes bounds an order's content.
	MaxBytes = 256 << 10
)

// A Signer is a key and its signature.
type Signer struct {
	Key       charter.Key
	Signature charter.Signature
}

// A Signed is a well-formed order with signatures, which Verify checks. Do not
// change its fields.
type Signed struct {
	Order
	Signers []Signer

	content []byte
	sole    [1]Signer // Most orders have one signer, who needs no allocation.
}

// Sign signs the order with each secret. It fails if the order is malformed.
func (o Order) Sign(secrets ...*charter.Secret) (*Signed, error) {
	signed, err := o.With()
	if err != nil {
		return nil, err
	}
	for _, secret := range secrets {
		signed.Countersign(secret)
	}
	return signed, nil
}

// With attaches signatures that were made elsewhere. It fails if the order is
// malformed, and does not check the signatures.
func (o Order) With(signers ...Signer) (*Signed, error) {
	if o.Body == nil {
		return nil, fmt.Errorf("%w: the order has no body", ErrMalformed)
	}
	if err := cmp.Or(o.checkDeadline(), o.checkSeen()); err != nil {
		return nil, err
	}
	signed, err := parseUnsigned(o.Content())
	if err != nil {
		return nil, err
	}
	signed.Signers = append(signed.Signers, signers...)
	return signed, nil
}

// Countersign adds a signature, unless that key has signed already.
func (s *Signed) Countersign(secret *charter.Secret) {
	recent.noteSigned(&s.Order)
	if !s.signedBy(secret.Key()) {
		s.Signers = append(s.Signers, Signer{secret.Key(), secret.Sign(s.content)})
	}
}

func (s *Signed) signedBy(key charter.Key) bool {
	return slices.ContainsFunc(s.Signers, func(signer Signer) bool { return signer.Key == key })
}

// Keys returns the signers' keys.
func (s *Signed) Keys() []charter.Key {
	keys := make([]charter.Key, len(s.Signers))
	for i, signer := range s.Signers {
		keys[i] = signer.Key
	}
	return keys
}

// Content returns the bytes that were signed.
func (s *Signed) Content() []byte { return s.content }

// Same reports whether two signed orders are one order.
func (s *Signed) Same(other *Signed) bool {
	return s.Account == other.Account && s.SameButForAccount(other)
}

// SameButForAccount is Same for the orders of a travel purse and of one that has replaced it.
func (s *Signed) SameButForAccount(other *Signed) bool {
	ours := s.substance()
	theirs := other.substance()
	return s.Body.Kind() == other.Body.Kind() && // The byte itself also says who relays.
		s.NotAfter == other.NotAfter &&
		s.Network == other.Network && s.Region == other.Region && s.ID == other.ID &&
		bytes.Equal(ours[kindAt+1:], theirs[kindAt+1:])
}

// OutlastsPurse reports whether an order's effect stands once its travel purse is replaced, so that the next
// purse must not carry it out again. That is so of those that move money, or ask for it back.
func OutlastsPurse(body Body) bool {
	switch body.(type) {
	case Pay, PayMany, PayRun, Refund, LoadPurse, SendHome, Cancel:
		return true
	}
	return false
}

// Fingerprint is a hash that two orders share exactly when they are the Same.
func (s *Signed) Fingerprint() [sha256.Size]byte {
	substance := slices.Clone(s.substance())
	substance[kindAt] = byte(s.Body.Kind())
	clear(substance[eraAt : eraAt+2])
	return sha256.Sum256(substance)
}

// substance returns the content without its generation, what it has seen, or a refund's time.
func (s *Signed) substance() []byte {
	end := len(s.content)
	if s.Generation != 0 {
		end -= 4
	}
	if isDatedRefund(s.Body) {
		end -= 8
	}
	if !s.Seen.IsZero() {
		return slices.Concat(s.content[:kindAt], s.content[kindAt+seenBytes:end])
	}
	return s.content[:end]
}

// Bytes returns the signed order's encoding.
func (s *Signed) Bytes() []byte { return s.Append(make([]byte, 0, s.Size())) }

// Size returns a close upper bound on the length of the encoding.
func (s *Signed) Size() int { return 4 + len(s.content) + 96*len(s.Signers) }

// Append appends the encoding, which delimits itself: a batch of orders is
// their encodings one after another.
func (s *Signed) Append(to []byte) []byte {
	to = append(wire.AppendBytes(to, s.content), byte(len(s.Signers)))
	for i := range s.Signers {
		to = append(append(to, s.Signers[i].Key[:]...), s.Signers[i].Signature[:]...)
	}
	return to
}

// Parse reads one signed order. The result keeps a reference to data.
func Parse(data []byte) (*Signed, error) {
	signed, rest, err := Next(data)
	if err == nil && len(rest) > 0 {
		return nil, fmt.Errorf("%w: %d bytes after the order", ErrMalformed, len(rest))
	}
	return signed, err
}

// Next reads the first signed order of a batch. If only that order's content
// is bad, rest is where the next begins; if the framing is bad, rest is empty.
func Next(batch []byte) (signed *Signed, rest []byte, err error) {
	r := wire.NewReader(batch)
	content := r.Bytes(MaxBytes)
	count := int(r.Byte())
	signers := r.Take(count * 96)
	if r.Err() != nil {
		return nil, nil, r.Err()
	}
	if count > MaxSigners {
		return nil, r.Rest(), fmt.Errorf("%w: an order has at most %d signatures", ErrMalformed, MaxSigners)
	}
	if signed, err = parseUnsigned(content); err != nil {
		return nil, r.Rest(), err
	}
	for pair := range slices.Chunk(signers, 96) {
		signed.Signers = append(signed.Signers, Signer{charter.Key(pair), charter.Signature(pair[32:])})
	}
	return signed, r.Rest(), nil
}

func parseUnsigned(content []byte) (*Signed, error) {
	if len(content) > MaxBytes {
		return nil, fmt.Errorf("%w: an order has at most %d bytes", ErrMalformed, MaxBytes)
	}
	parsed, err := ParseContent(content)
	if err != nil {
		return nil, err
	}
	signed := &Signed{Order: parsed, content: content}
	signed.Signers = signed.sole[:0]
	return signed, nil
}
