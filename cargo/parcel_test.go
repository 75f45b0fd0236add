package cargo

import (
	"bytes"
	"crypto/ecdh"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

var islands = chartertest.New("cargo", 3)

// trickle returns a slice of exports from region 1 to 2, made a few seconds apart.
func trickle(count uint64, memo string) []byte {
	random := rand.New(rand.NewPCG(1, count))
	source := certificatetest.NewSource(islands, 1, 2, certificate.Exports)
	made := charter.Time(1_800_000_000_000)
	for range count {
		made += charter.Time(random.ExpFloat64() * 2400)
		source.Export(certificate.Export{
			Payer: charter.AccountID(1 + random.IntN(45_000)), Payee: charter.AccountID(1 + random.IntN(300_000)),
			Amount: charter.Amount(1 + random.ExpFloat64()*2000), Made: made, Memo: memo,
		})
	}
	return source.Slice(0, count)
}

func sealed(slice []byte) []byte {
	return must(Seal(islands.Charter, 4, islands.Regions[1].Nodes[4], slice))
}

func secretsOf(region charter.RegionID, node charter.NodeID) []*ecdh.PrivateKey {
	return islands.Regions[region].Nodes[node].CargoSecrets()
}

func TestEachNodeOfTheDestinationOpensAParcelAndNoOtherDoes(t *testing.T) {
	slice := trickle(50, "")
	parcel := must(Parse(sealed(slice))).Parcel
	if err := parcel.Verify(islands.Charter); err != nil {
		t.Fatal(err)
	}
	for node := charter.NodeID(1); node <= charter.RegionSize; node++ {
		if opened, err := parcel.Open(secretsOf(2, node)); err != nil || !bytes.Equal(opened, slice) {
			t.Errorf("node %d of the destination: %v", node, err)
		}
		for _, region := range []charter.RegionID{1, 3} {
			if _, err := parcel.Open(secretsOf(region, node)); !errors.Is(err, ErrNotRecipient) {
				t.Errorf("node %d of region %d: %v", node, region, err)
			}
		}
	}
}

func TestAParcelStillOpensAfterItsKeyIsRotated(t *testing.T) {
	keys := islands.NodeKeys("rotating")
	keys.Cargo = slices.Clone(islands.Regions[2].Nodes[1].Cargo)
	keys.Rotate()
	if _, err := must(Parse(sealed(trickle(1, "")))).Parcel.Open(keys.CargoSecrets()); err != nil {
		t.Fatal(err)
	}
}

func TestAMemoDoesNotShowInAParcel(t *testing.T) {
	const memo = "eleven crates of herring"
	if slice := trickle(1, memo); !bytes.Contains(slice, []byte(memo)) || bytes.Contains(sealed(slice), []byte("herring")) {
		t.Fatal("the memo should be in the slice, and hidden in the parcel")
	}
}

func TestEveryFlippedBitIsCaughtEvenWithTheChecksumsRepaired(t *testing.T) {
	frame := sealed(trickle(2, ""))
	for bit := range 8 * len(frame) {
		flipped := slices.Clone(frame)
		flipped[bit/8] ^= 1 << (bit % 8)
		if _, err := Parse(flipped); err == nil {
			t.Fatalf("bit %d passed the checksums", bit)
		}
		if bit/8 < headBytes {
			continue
		}
		if piece, err := Parse(finishFrame(flipped, version, kindParcel)); err == nil && piece.Parcel.Verify(islands.Charter) == nil {
			t.Fatalf("bit %d passed the signature", bit)
		}
	}
}

// A relay that called it forged would strand cargo which its source believes is held.
func TestAParcelStillVerifiesAfterItsSealerIsReplaced(t *testing.T) {
	parcel := must(Parse(sealed(trickle(1, "")))).Parcel
	entry := *islands.Charter.Region(1)
	entry.Nodes = slices.DeleteFunc(slices.Clone(entry.Nodes), func(n charter.Node) bool { return n.ID == parcel.Signer })
	entry.Nodes = append(entry.Nodes, islands.NodeKeys("successor").Public(6))
	replacement := islands.Sign(islands.Charter.Next(charter.Amendment{Region: &entry}).Draft())
	if err := parcel.Verify(must(islands.Charter.Amend(replacement))); err != nil {
		t.Fatal(err)
	}
}

func TestARegionCannotSealInAnothersName(t *testing.T) {
	parcel := must(Parse(sealed(trickle(1, "")))).Parcel
	parcel.signature = islands.Regions[3].Nodes[4].Checkpoint[0].Sign(parcel.signedBytes())
	if err := parcel.Verify(islands.Charter); !errors.Is(err, ErrForged) {
		t.Fatal(err)
	}
}

// misSealed is what a node of the source could make with its own key.
func misSealed(first, end uint64, message []byte) *Parcel {
	span := Span{certificate.Stream{Source: 1, Destination: 2}, certificate.Interval{First: first, End: end}}
	return must(Parse(must(seal(islands.Charter, 4, islands.Regions[1].Nodes[4], span, certificate.Interval{}, message)))).Parcel
}

func TestALabelMustDescribeItsContents(t *testing.T) {
	if _, err := misSealed(0, 9, compress(trickle(5, ""))).Open(secretsOf(2, 1)); !errors.Is(err, ErrForged) {
		t.Fatal(err)
	}
}

func TestADecompressionBombIsRefusedWithoutSwelling(t *testing.T) {
	largest := encoder().EncodeAll(make([]byte, certificate.MaxSliceBytes), nil)
	for name, bomb := range map[string][]byte{
		"one frame":   encoder().EncodeAll(make([]byte, 256<<20), nil),
		"many frames": bytes.Repeat(largest, 1000),
	} {
		parcel := misSealed(0, 1, append([]byte{zstandard}, bomb...))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := parcel.Open(secretsOf(2, 1))
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, ErrForged) || used > 16<<20 {
			t.Errorf("%s: %v, using %d bytes", name, err, used)
		}
	}
}

func TestAFullParcelCostsUnderSixteenBytesACertificate(t *testing.T) {
	for _, memo := range []string{"", "harbour dues, second quarter"} {
		slice := trickle(certificate.MaxRecords, memo)
		if frame := sealed(slice); len(frame) > 16*certificate.MaxRecords {
			t.Errorf("with memo %q, a slice of %d bytes made a frame of %d", memo, len(slice), len(frame))
		}
	}
}

func BenchmarkSeal(b *testing.B) {
	slice := trickle(certificate.MaxRecords, "")
	for b.Loop() {
		sealed(slice)
	}
	b.ReportMetric(float64(len(slice))/certificate.MaxRecords, "slice-B/record")
	b.ReportMetric(float64(len(sealed(slice)))/certificate.MaxRecords, "frame-B/record")
	b.ReportMetric(float64(len(sealed(trickle(1, "")))), "B/lone-parcel")
}

func BenchmarkVerifyAndOpen(b *testing.B) {
	frame, secrets := sealed(trickle(certificate.MaxRecords, "")), secretsOf(2, 5)
	for b.Loop() {
		parcel := must(Parse(frame)).Parcel
		must(parcel.Open(must(secrets, parcel.Verify(islands.Charter))))
	}
}

func TestALabelNamesCancelsFromLevel3AndNobodyCanTakeThemOff(t *testing.T) {
	slice, cancels := trickle(3, ""), certificate.Interval{First: 7, End: 9}
	parcel := must(Parse(must(SealBehind(cancels, islands.Charter, 4, islands.Regions[1].Nodes[4], Contents{Slice: slice})))).Parcel
	if err := parcel.Verify(islands.Charter); err != nil || parcel.Cancels != cancels || !bytes.Equal(must(parcel.Open(secretsOf(2, 1))), slice) {
		t.Fatalf("it names %v (%v)", parcel.Cancels, err)
	}
	for _, parcel.Cancels = range []certificate.Interval{{}, {First: 7, End: 8}, {First: 8, End: 9}} {
		if altered := must(Parse(parcel.frame())).Parcel; altered.Verify(islands.Charter) == nil {
			t.Errorf("it verifies with %v", altered.Cancels)
		}
	}
	unswitched := *islands.Charter
	unswitched.Level = charter.Level2
	if frame := must(SealBehind(cancels, &unswitched, 4, islands.Regions[1].Nodes[4], Contents{Slice: slice})); frame[len(magic)] != version {
		t.Errorf("at level 2, the frame has version %d", frame[len(magic)])
	}
}

// FuzzOpen gets past the checksums and, as a source's node could, the sealing.
func FuzzOpen(f *testing.F) {
	slice, secrets := trickle(3, "memo memo memo memo memo memo memo memo"), secretsOf(2, 1)
	f.Add(sealed(slice)[headBytes:])
	f.Add(encoder().EncodeAll(slice, []byte{zstandard}))
	f.Add(append([]byte{asItIs}, slice...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parcel, err := parseParcel(data, false); err == nil {
			if !bytes.Equal(parcel.frame()[headBytes:], data) {
				t.Fatal("a parcel has two encodings")
			}
			parcel.Verify(islands.Charter)
			parcel.Open(secrets)
		}
		if opened, err := expand(data); err == nil && len(opened) > max(len(data), certificate.MaxSliceBytes) {
			t.Fatalf("%d bytes expanded to %d", len(data), len(opened))
		}
	})
}
