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

// BenchmarkBacklog has drawn numbers, ids' hashes, and memos on half, as a flood does.
func BenchmarkBacklog(b *testing.B) {
	network, random := chartertest.New("leaves", 2), rand.New(rand.NewPCG(1, 2))
	source := certificatetest.NewSource(network, 1, 2, certificate.Exports)
	drawn := func() charter.AccountID { return charter.FirstDrawn + charter.AccountID(random.IntN(1<<29)) }
	var raws [][]byte
	for range 16 {
		for range certificate.MaxRecords {
			source.Export(certificate.Export{
				Payer: drawn(), Payee: drawn(), Amount: 1 + charter.Amount(2500*random.ExpFloat64()), Made: 1_800_000_000_000,
				IDHash: random.Uint32(), Memo: strings.Repeat("m", random.IntN(2)*(9+random.IntN(20))),
			})
		}
		raws = append(raws, source.Slice(source.Size()-certificate.MaxRecords, source.Size()))
	}
	var slice certificate.Slice
	for i := 0; b.Loop(); i++ {
		if err := certificate.Reopen(raws[i%len(raws)], &slice); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*certificate.MaxRecords), "ns/cert")
}
