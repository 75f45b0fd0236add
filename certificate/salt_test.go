package certificate_test

import (
	"bytes"
	"crypto/aes"
	"encoding/binary"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
)

func secretOf(source *certificatetest.Source) certificate.Secret {
	secret, _ := source.Secret(0)
	return secret
}

// referenceSalt encrypts one index, as the package comment says.
func referenceSalt(source *certificatetest.Source, index uint64) []byte {
	secret := secretOf(source)
	keyed, _ := aes.NewCipher(secret[:])
	salt := binary.BigEndian.AppendUint64(make([]byte, 8), index)
	keyed.Encrypt(salt, salt)
	return salt
}

func TestSaltsCanBeAskedForInAnyOrder(t *testing.T) {
	source := payments(0)
	salter := certificate.NewSalter(secretOf(source))
	for _, index := range []uint64{0, 31, 32, 33, 5, 37, 36, 1<<32 - 1, 1 << 32, certificate.Floor(3), 1 << 62, 0} {
		if salt := salter.Salt(index); !bytes.Equal(salt[:], referenceSalt(source, index)) {
			t.Errorf("the salt of %d is %x", index, salt)
		}
	}
}

func TestALoneRecordCarriesItsOwnSaltAndNoOther(t *testing.T) {
	for _, source := range []*certificatetest.Source{payments(40), controlSource()} {
		secret := secretOf(source)
		whole := verified(t, source.Slice(0, source.Size()))
		for index := range source.Size() {
			fromWhole, _ := whole.Cut(span(index, index+1))
			fromLone, _ := verified(t, fromWhole).Cut(span(index, index+1))
			for _, lone := range [][]byte{source.Slice(index, index+1), fromWhole, fromLone} {
				verified(t, lone)
				if bytes.Contains(lone, secret[:]) {
					t.Fatalf("record %d of %v carries the stream's secret", index, source.Stream)
				}
				for other := range source.Size() {
					if bytes.Contains(lone, referenceSalt(source, other)) != (other == index) {
						t.Fatalf("record %d of %v is wrong about the salt of %d", index, source.Stream, other)
					}
				}
			}
		}
	}
}

// How many records a slice holds is known only once it is full.
func TestASliceThatIsFullAfterOneRecordIsALoneOne(t *testing.T) {
	source := certificatetest.NewSource(network, 1, 2, certificate.Controls)
	source.Control(everyControl[0])
	source.Append([]byte(strings.Repeat("x", 256<<10)))
	raw, end, err := certificate.CutSlice(source, source.Checkpoint(2), span(0, 2))
	if err != nil || end != 1 || !bytes.Equal(raw, source.Slice(0, 1)) {
		t.Errorf("reached %d (%v)", end, err)
	}
}
