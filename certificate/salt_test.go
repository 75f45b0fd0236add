package certificate_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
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

// referenceSalt takes a salt from the keystream of AES in counter mode.
func referenceSalt(source *certificatetest.Source, index uint64) []byte {
	secret := secretOf(source)
	keyed, _ := aes.NewCipher(secret[:])
	salt := make([]byte, aes.BlockSize)
	cipher.NewCTR(keyed, binary.BigEndian.AppendUint64(make([]byte, 8), index)).XORKeyStream(salt, salt)
	return salt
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
