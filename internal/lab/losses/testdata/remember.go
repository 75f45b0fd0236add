package charter

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync/atomic"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// A memory holds recent results of a pure function, by the SHA-256 of its arguments.
type memory[Result any] []atomic.Pointer[remembered[Result]]

type remembered[Result any] struct {
	arguments [sha256.Size]byte
	result    Result
}

func (m memory[Result]) recall(compute func() Result, arguments ...[]byte) Result {
	hash := sha256.New()
	for _, argument := range arguments {
		hash.Write(binary.AppendUvarint(nil, uint64(len(argument))))
		hash.Write(argument)
	}
	sum := [sha256.Size]byte(hash.Sum(nil))
	slot := &m[binary.BigEndian.Uint32(sum[:])%uint32(len(m))]
	known := slot.Load()
	if known == nil || known.arguments != sum {
		known = &remembered[Result]{sum, compute()}
		slot.Store(known)
	}
	return known.result
}

var (
	verdictMemory   = make(memory[bool], 1<<17)
	signatureMemory = make(memory[[]byte], 1<<17)
	charterMemory   = make(memory[amending], 1<<11)
	foundingMemory  = make(memory[amending], 1<<8)
	readingMemory   = make(memory[reading], 1<<11)
)

// An amending keeps the charter that was amended alive, so that no other can get its address.
type amending struct {
	from, to *Charter
	err      error
}

func (c *Charter) Amend(document []byte) (*Charter, error) {
	known := charterMemory.recall(func() amending {
		to, err := c.amendAfresh(document)
		return amending{c, to, err}
	}, fmt.Appendf(nil, "%p", c), document)
	return known.to, known.err
}

func verifyOnce(key, message, signature []byte, rules *voi.Options) bool {
	return verdictMemory.recall(func() bool { return voi.VerifyWithOptions(key, message, signature, rules) }, key, message, signature)
}

func signOnce(private voi.PrivateKey, message []byte) []byte {
	return signatureMemory.recall(func() []byte { return voi.Sign(private, message) }, private, message)
}

// Read lets every ledger begin from one charter, whose amendments are then remembered.
func Read(document []byte) (*Charter, error) {
	known := foundingMemory.recall(func() amending {
		founded, err := readAfresh(document)
		return amending{to: founded, err: err}
	}, document)
	return known.to, known.err
}

type reading struct {
	amendment Amendment
	err       error
}

func ReadAmendment(document []byte) (Amendment, error) {
	known := readingMemory.recall(func() reading {
		amendment, err := readAmendmentAfresh(document)
		return reading{amendment, err}
	}, document)
	return known.amendment, known.err
}
