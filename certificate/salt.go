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

// A Salter works out the salts of one stream. It is not safe for concurrent use.
type Salter struct {
	cipher cipher.Block
	block  Salt // A local one would be allocated for each salt.
}

// NewSalter returns the salter of the stream that has a secret.
func NewSalter(secret Secret) *Salter {
	keyed, _ := aes.NewCipher(secret[:]) // Only a key of another length fails.
	return &Salter{cipher: keyed}
}

// Salt returns the salt of the record at an index. It is that index encrypted with
// the secret, so it says nothing of the secret or of any other salt.
func (s *Salter) Salt(index uint64) Salt {
	s.block = Salt{}
	binary.BigEndian.PutUint64(s.block[8:], index)
	s.cipher.Encrypt(s.block[:], s.block[:])
	return s.block
}

// A saltField is what a slice carries of its salts: the Salt of a lone record, or
// else the stream's Secret.
type saltField [aes.BlockSize]byte

// salts returns what gives the salt of each record of the slice.
func (f saltField) salts(records Interval) func(index uint64) Salt {
	if records.Len() == 1 {
		return func(uint64) Salt { return Salt(f) }
	}
	return NewSalter(Secret(f)).Salt
}

// fieldFor returns the field of a slice of some records.
func (s Secret) fieldFor(records Interval) saltField {
	if records.Len() == 1 {
		return saltField(NewSalter(s).Salt(records.First))
	}
	return saltField(s)
}
