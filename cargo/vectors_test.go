package cargo

import (
	"bytes"
	"crypto/ecdh"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"testing"
)

var update = flag.Bool("update", false, "write testdata/vectors.json afresh")

// Sealing is random, so a vector is something to open, not something to repeat.
type vector struct {
	Name         string `json:"name"`
	SigningKey   string `json:"signing_key"`
	X25519Secret string `json:"x25519_secret"`
	Frame        string `json:"frame"`
	Slice        string `json:"slice"`
}

func writeVectors(t *testing.T) {
	of := func(name string, slice, message []byte, count uint64) vector {
		return vector{
			name, islands.Charter.Region(1).Node(4).CheckpointKey.String(), hex.EncodeToString(secretsOf(2, 3)[0].Bytes()),
			hex.EncodeToString(misSealed(0, count, message).frame()), hex.EncodeToString(slice),
		}
	}
	lone, many := trickle(1, ""), trickle(20, "harbour dues")
	vectors := []vector{
		of("one export, as it is", lone, append([]byte{asItIs}, lone...), 1),
		of("twenty exports, compressed", many, encoder().EncodeAll(many, []byte{zstandard}), 20),
	}
	if err := os.WriteFile("testdata/vectors.json", append(must(json.MarshalIndent(vectors, "", "\t")), '\n'), 0o644); err != nil {
		t.Fatal(err)
	}
}

func TestPublishedParcelsStillOpen(t *testing.T) {
	if *update {
		writeVectors(t)
	}
	var vectors []vector
	if err := json.Unmarshal(must(os.ReadFile("testdata/vectors.json")), &vectors); err != nil || len(vectors) == 0 {
		t.Fatal(err)
	}
	for _, v := range vectors {
		parcel := must(Parse(must(hex.DecodeString(v.Frame)))).Parcel
		secret := must(ecdh.X25519().NewPrivateKey(must(hex.DecodeString(v.X25519Secret))))
		if err := parcel.Verify(islands.Charter); err != nil {
			t.Errorf("%s: %v", v.Name, err)
		}
		if slice, err := parcel.Open([]*ecdh.PrivateKey{secret}); err != nil || !bytes.Equal(slice, must(hex.DecodeString(v.Slice))) {
			t.Errorf("%s: %v", v.Name, err)
		}
	}
}
