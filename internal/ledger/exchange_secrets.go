package ledger

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/certificate"
)

// Each stream salts its leaves from a secret, and the ledger has no randomness to
// make one. So the log brings it Entropy, which it mixes into a pool. A stream's first
// record in a generation draws its secret from the pool as it then stands, and the
// books keep that secret for ever, since old roots are made from it.

// Entropy is random bytes that only the region's own nodes have seen.
type Entropy [sha256.Size]byte

func (e *Entropy) code(c *coder) { c.fixed(e[:]) }

// ErrNoEntropy rejects an order or a slice that comes before any entropy. Every
// record of a stream follows from one of those, so none is written without a secret.
var ErrNoEntropy = errors.New("the ledger has no entropy yet for its streams' secrets")

// AddEntropy mixes random bytes into the pool. It never weakens the pool, and it
// changes no secret that has been drawn.
func (l *Ledger) AddEntropy(entropy Entropy) {
	l.exchange.pool = l.derive(entropy[:])
	l.put(secretTable, key(0), &l.exchange.pool)
}

// HasEntropy reports whether any has been added.
func (l *Ledger) HasEntropy() bool { return l.exchange.pool != Entropy{} }

func (l *Ledger) derive(from []byte) Entropy {
	mac := hmac.New(sha256.New, l.exchange.pool[:])
	mac.Write(from)
	return Entropy(mac.Sum(nil))
}

// IDSalt returns a secret with which the books may hash ids. It changes with the pool,
// so they must keep it.
func (l *Ledger) IDSalt() Entropy { return l.derive([]byte("ids")) }

// salter returns the salter of one of this region's streams, in its present generation.
func (l *Ledger) salter(to *peer, kind certificate.Kind) *certificate.Salter {
	if to.salters[kind] != nil {
		return to.salters[kind]
	}
	stream := l.view.stream(to.Region, kind)
	if to.sizes[kind] == to.floor() {
		l.drawSecret(stream.secretKey(to.Generation))
	}
	to.salters[kind] = stream.salter(to.floor())
	return to.salters[kind]
}

func (l *Ledger) drawSecret(name []byte) {
	if !l.HasEntropy() {
		broken("a stream begins before any entropy")
	}
	drawn := l.derive(name)
	l.books.Put(secretTable, name, drawn[:len(certificate.Secret{})])
}

func (o outbound) secretKey(generation uint32) []byte {
	return streamKey(o.destination, o.kind, uint64(generation))
}

// Secret implements [certificate.Storage].
func (o outbound) Secret(generation uint32) (certificate.Secret, error) {
	secret := o.Get(secretTable, o.secretKey(generation))
	if len(secret) != len(certificate.Secret{}) {
		return certificate.Secret{}, fmt.Errorf("the stream to region %d has no secret for generation %d", o.destination, generation)
	}
	return certificate.Secret(secret), nil
}

// Secret returns the secret that salts one of this region's streams in a generation.
// A stream has none until its first record.
func (v View) Secret(stream certificate.Stream, generation uint32) (certificate.Secret, bool) {
	secret, err := v.stream(stream.Destination, stream.Kind).Secret(generation)
	return secret, err == nil
}

// salter returns the salter of the generation that an index lies in.
func (o outbound) salter(index uint64) *certificate.Salter {
	secret, err := o.Secret(certificate.GenerationOf(index))
	if err != nil {
		broken("%v", err)
	}
	return certificate.NewSalter(secret)
}
