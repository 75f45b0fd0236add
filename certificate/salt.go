package certificate

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
)

// A record has few enough likely values to try them all against a hash, and every
// proof and statement shows hashes of other people's records. So each leaf is
// hashed behind a Salt that nobody can guess.
//
// A Secret gives all the salts of one generation of one stream. Only the source and
// the destination should know it. A slice of several records carries it in place of
// their salts, and a slice of one, which is what a member is given, carries only its Salt.
type (
	Secret [aes.BlockSize]byte
	Salt   [aes.BlockSize]byte
)

// saltsAtOnce is enough to keep a processor's AES units busy. One at a time, each
// salt would wait for its own rounds, and add a third to the cost of verifying.
const saltsAtOnce = 32

// A Salter works out the salts of one stream, fastest in order of index. It is not
// safe for concurrent use.
type Salter struct {
	cipher    cipher.Block
	keystream cipher.Stream // continues from held.End
	held      Interval
	salts     [saltsAtOnce * aes.BlockSize]byte
}

// NewSalter returns the salter of the stream that has a secret.
func NewSalter(secret Secret) *Salter {
	keyed, _ := aes.NewCipher(secret[:]) // Only a key of another length fails.
	return &Salter{cipher: keyed}
}

// Salt returns the salt of the record at an index. It is that index encrypted with
// the secret, so it says nothing of the secret or of any other salt.
func (s *Salter) Salt(index uint64) Salt { return *s.at(index) }

// at is Salt with no copy. It is valid until the next call.
func (s *Salter) at(index uint64) *Salt {
	if !s.held.Contains(index) {
		s.refill(index)
	}
	return (*Salt)(s.salts[(index-s.held.First)*aes.BlockSize:])
}

func (s *Salter) refill(first uint64) {
	if s.keystream == nil || first != s.held.End {
		counter := binary.BigEndian.AppendUint64(make([]byte, 8, aes.BlockSize), first)
		s.keystream = cipher.NewCTR(s.cipher, counter)
	}
	clear(s.salts[:])
	s.keystream.XORKeyStream(s.salts[:], s.salts[:])
	s.held = Interval{first, first + saltsAtOnce}
}

// A saltField is what a slice carries of its salts: the Salt of a lone record, or
// else the stream's Secret.
type saltField [aes.BlockSize]byte

// salts returns what gives the salt of each record of the slice.
func (f saltField) salts(records Interval) func(index uint64) *Salt {
	if records.Len() == 1 {
		return func(uint64) *Salt { return (*Salt)(&f) }
	}
	return NewSalter(Secret(f)).at
}

// fieldFor returns the field of a slice of some records.
func (s Secret) fieldFor(records Interval) saltField {
	if records.Len() == 1 {
		return saltField(NewSalter(s).Salt(records.First))
	}
	return saltField(s)
}
