package certificate_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

func TestPaymentsOfEveryWidthAndMemoLeadToTheRootOfTheirLeaves(t *testing.T) {
	network, random := chartertest.New("leaves", 2), rand.New(rand.NewPCG(1, 2))
	upTo := func(most uint64) uint64 { return most >> (random.IntN(2) * random.IntN(64)) }
	source := certificatetest.NewSource(network, 1, 2, certificate.Exports)
	for range 50 {
		first, exports := source.Size(), make([]certificate.Export, 1+random.IntN(200))
		for i := range exports {
			exports[i] = certificate.Export{
				Payer: charter.AccountID(upTo(math.MaxUint32)), Payee: charter.AccountID(upTo(math.MaxUint32)),
				Amount: charter.Amount(max(1, upTo(1<<(55+random.IntN(9))-1))), Made: charter.Time(1000 * upTo(math.MaxInt64/1000)),
				IDHash: uint32(upTo(math.MaxUint32)), Memo: strings.Repeat("m", random.IntN(2)*random.IntN(131)),
			}
		}
		source.Export(exports...)
		slice, err := certificate.Verify(network.Charter, source.Slice(first, source.Size()))
		if err != nil || !reflect.DeepEqual(slice.Exports(), exports) {
			t.Fatalf("the exports from %d: %v", first, err)
		}
	}
}
