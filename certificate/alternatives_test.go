package certificate_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"

	"kestrelsound.coop/islandline/certificate"
)

// These benchmarks measure the designs that the package does not use.

func BenchmarkAlternativeEncodings(b *testing.B) {
	source := payments(1 << 20)
	packed := source.Slice(300_001, 300_001+certificate.MaxRecords)
	exports := verified(b, packed).Exports()
	var fixed, rows []byte
	var columns [4][]byte
	made := exports[0].Made
	for _, e := range exports {
		fixed = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(fixed, uint32(e.Payer)), uint32(e.Payee))
		fixed = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(fixed, uint64(e.Amount)), uint64(e.Made))
		rows = e.AppendLeaf(rows)
		for i, number := range []uint64{uint64(e.Payer), uint64(e.Payee), uint64(e.Amount), uint64(e.Made-made) / 1000} {
			columns[i] = binary.AppendUvarint(columns[i], number)
		}
		made = e.Made
	}
	front := source.Slice(300_001, 300_002) // about the size of a header and a proof
	encoder, _ := zstd.NewWriter(nil)
	for name, raw := range map[string][]byte{
		"fixed rows":     slices.Concat(front, fixed),
		"varint rows":    slices.Concat(front, rows),
		"varint columns": slices.Concat(front, slices.Concat(columns[:]...)),
		"packed columns": packed,
	} {
		b.Run(name, func(b *testing.B) {
			var small []byte
			for b.Loop() {
				small = encoder.EncodeAll(raw, small[:0])
			}
			b.ReportMetric(float64(len(raw))/certificate.MaxRecords, "B/record")
			b.ReportMetric(float64(len(small))/certificate.MaxRecords, "zstd-B/record")
		})
	}
}

func BenchmarkAlternativeCompactRange(b *testing.B) {
	source, factory := payments(certificate.MaxRecords), compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}
	b.ReportAllocs()
	for b.Loop() {
		hashes := factory.NewEmptyRange(0)
		source.Leaves(0, source.Size(), func(leaf []byte) bool {
			return hashes.Append(rfc6962.DefaultHasher.HashLeaf(leaf), nil) == nil
		})
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/certificate.MaxRecords, "ns/record")
}

func BenchmarkAlternativeSignatureEach(b *testing.B) {
	secret, message := network.Secret("node"), everyExport[0].AppendLeaf(nil)
	signature := secret.Sign(message)
	for b.Loop() {
		for range 3 {
			secret.Key().Verify(message, signature[:])
		}
	}
}

func BenchmarkAlternativeFlatIntervals(b *testing.B) {
	order := rand.New(rand.NewPCG(1, 1)).Perm(400_000)
	for b.Loop() {
		var set []certificate.Interval
		for _, index := range order {
			in := span(uint64(index), uint64(index)+1)
			at := sort.Search(len(set), func(i int) bool { return set[i].End >= in.First })
			stop := at
			for ; stop < len(set) && set[stop].First <= in.End; stop++ {
				in = span(min(in.First, set[stop].First), max(in.End, set[stop].End))
			}
			set = slices.Replace(set, at, stop, in)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(order)), "ns/index")
}
