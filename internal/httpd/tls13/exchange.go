package tls13

import (
	"crypto/rand"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/cloudflare/circl/kem/mlkem/mlkem768"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/x25519"
)

// In X25519MLKEM768, ML-KEM comes first in both shares and in the secret.
const (
	clientShareBytes = mlkem768.PublicKeySize + x25519.Size
	serverShareBytes = mlkem768.CiphertextSize + x25519.Size
	agreedBytes      = mlkem768.SharedKeySize + x25519.Size
)

// An exchange is the server's side of one X25519MLKEM768.
type exchange struct {
	share  [serverShareBytes]byte
	agreed [agreedBytes]byte
}

// answer draws fresh keys. It fails on an ML-KEM key that is not reduced, and on a point of low order.
func (e *exchange) answer(clientShare *[clientShareBytes]byte) bool {
	defer settleVectors()
	var kem mlkem768.PublicKey
	if kem.Unpack(clientShare[:mlkem768.PublicKeySize]) != nil {
		return false
	}
	var private x25519.Key
	rand.Read(private[:])
	defer clear(private[:])
	theirs := (*x25519.Key)(clientShare[mlkem768.PublicKeySize:])
	if !x25519.Shared((*x25519.Key)(e.agreed[mlkem768.SharedKeySize:]), &private, theirs) {
		return false
	}
	// voi multiplies the base point from a table, in half of CIRCL's time.
	voi.ScalarBaseMult((*[x25519.Size]byte)(e.share[mlkem768.CiphertextSize:]), (*[x25519.Size]byte)(&private))
	kem.EncapsulateTo(e.share[:mlkem768.CiphertextSize], e.agreed[:mlkem768.SharedKeySize], nil)
	return true
}
