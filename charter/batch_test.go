package charter_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"kestrelsound.coop/islandline/charter"
)

type claim struct {
	key                charter.Key
	message, signature []byte
}

func trueClaims(count int) (claims []claim) {
	for i := range count {
		seed := sha256.Sum256(fmt.Append(nil, i))
		secret, message := ed25519.NewKeyFromSeed(seed[:]), fmt.Appendf(nil, "%080d", i)
		claims = append(claims, claim{charter.Key(secret[32:]), message, ed25519.Sign(secret, message)})
	}
	return claims
}

func passTogether(claims ...claim) bool {
	batch := charter.NewSignatureBatch(len(claims))
	for i := range claims {
		batch.Add(&claims[i].key, claims[i].message, claims[i].signature)
	}
	return batch.AllGenuine()
}

func TestOneForgeryAnywhereFailsABatch(t *testing.T) {
	claims := trueClaims(131)
	for at := range claims {
		if !passTogether(claims[:at+1]...) {
			t.Fatalf("%d true claims failed", at+1)
		}
		claims[at].message[0]++
		if passTogether(claims...) || passTogether(claims[:at+1]...) {
			t.Fatalf("a forgery passed at place %d", at)
		}
		claims[at].message[0]--
	}
	short := claim{claims[1].key, claims[1].message, claims[1].signature[:63]}
	if passTogether() || passTogether(claims[0], short) {
		t.Error("an empty batch passed, or one with a short signature")
	}
}

func TestEveryBitOfAKeyAndASignatureCountsInABatch(t *testing.T) {
	claims := trueClaims(11)
	for bit := range 8 * len(charter.Signature{}) {
		changed := &claims[bit%len(claims)]
		for _, field := range [][]byte{changed.key[:], changed.signature} {
			field[bit/8%len(field)] ^= 1 << (bit % 8)
			if passTogether(claims...) {
				t.Fatalf("bit %d of %d bytes made no difference", bit, len(field))
			}
			field[bit/8%len(field)] ^= 1 << (bit % 8)
		}
	}
}

var groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

// plus adds to 32 little-endian bytes.
func plus(number []byte, more *big.Int) []byte {
	number = slices.Clone(number)
	slices.Reverse(number)
	slices.Reverse(new(big.Int).Add(new(big.Int).SetBytes(number), more).FillBytes(number))
	return number
}

// shifted adds to the second half of the signature.
func (c claim) shifted(by *big.Int) claim {
	c.signature = slices.Concat(c.signature[:32], plus(c.signature[32:], by))
	return c
}

func TestTwoForgeriesDoNotCancelEachOtherInABatch(t *testing.T) {
	genuine := trueClaims(64)
	for second := 1; second < len(genuine); second++ {
		claims := slices.Clone(genuine)
		claims[0], claims[second] = claims[0].shifted(big.NewInt(1)), claims[second].shifted(big.NewInt(-1))
		if passTogether(claims...) {
			t.Fatalf("the forgeries at places 0 and %d passed together", second)
		}
	}
}

// An oddPoint is a multiple of the base point, plus one of small order.
type oddPoint struct {
	factor  *scalar.Scalar
	encoded []byte
}

// oddPoints has every encoding of every point of small order, and some points of mixed order.
func oddPoints() (points []oddPoint) {
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	for _, factor := range []*scalar.Scalar{scalar.New(), scalar.NewFromUint64(7777)} {
		for _, small := range curve.EIGHT_TORSION {
			point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, factor)
			canonical, _ := point.Add(point, small).MarshalBinary()
			encodings := [][]byte{canonical}
			if canonical[0] < 19 && [30]byte(canonical[1:]) == [30]byte{} {
				encodings = append(encodings, plus(canonical, prime))
			}
			for _, encoded := range encodings {
				otherSign := append(encoded[:31:31], encoded[31]^0x80)
				points = append(points, oddPoint{factor, encoded}, oddPoint{factor, otherSign})
			}
		}
	}
	return points
}

func TestABatchJudgesOddSignaturesAsALoneCheckDoes(t *testing.T) {
	var odd []claim
	for _, key := range oddPoints() {
		for _, nonce := range oddPoints() {
			hash := sha512.Sum512(slices.Concat(nonce.encoded, key.encoded))
			s, _ := scalar.NewFromBytesModOrderWide(hash[:])
			encoded, _ := s.Add(s.Mul(s, key.factor), nonce.factor).MarshalBinary()
			signed := claim{key: charter.Key(key.encoded), signature: slices.Concat(nonce.encoded, encoded)}
			odd = append(odd, signed, signed.shifted(groupOrder))
		}
	}
	company := trueClaims(8)
	accepted := 0
	for i, c := range odd {
		alone := c.key.Verify(c.message, c.signature)
		if together := passTogether(slices.Insert(slices.Clone(company), i%9, c)...); together != alone {
			t.Fatalf("%x under %s: %t in a batch, and %t alone", c.signature, c.key, together, alone)
		}
		if alone {
			accepted++
		}
	}
	// Six points of small order come twice, as each other's negatives.
	if want := 8 * (8 + 8 + 6); accepted != want {
		t.Errorf("%d passed, but there are %d pairs of a mixed key and a canonical nonce", accepted, want)
	}
}

func BenchmarkSignatureBatch(b *testing.B) {
	for _, size := range []int{2, 3, 4, 8, 16, 128, 256} {
		claims := trueClaims(size)
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if !passTogether(claims...) {
					b.Fatal("true claims failed")
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*size), "µs/signature")
		})
	}
}
