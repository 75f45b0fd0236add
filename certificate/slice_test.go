package certificate_test

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
)

func TestEveryKindOfRecordArrivesAsItLeft(t *testing.T) {
	exports := verified(t, exportSource().Slice(0, uint64(len(everyExport)))).Exports()
	if !reflect.DeepEqual(exports, everyExport) {
		t.Errorf("got %+v", exports)
	}
	for _, export := range everyExport {
		if parsed, err := certificate.ParseExport(export.AppendLeaf(nil)); err != nil || !reflect.DeepEqual(parsed, export) {
			t.Errorf("%+v became %+v (%v)", export, parsed, err)
		}
	}
	controls := verified(t, controlSource().Slice(0, uint64(len(everyControl)))).Controls()
	if !reflect.DeepEqual(controls, everyControl) {
		t.Errorf("got %+v", controls)
	}
}

func TestNumbersOfAnyWidthSurviveTheColumns(t *testing.T) {
	export := rapid.Custom(func(t *rapid.T) certificate.Export {
		return certificate.Export{
			Payer:  charter.AccountID(rapid.Uint32().Draw(t, "payer")),
			Payee:  charter.AccountID(rapid.Uint32().Draw(t, "payee")),
			Amount: charter.Amount(rapid.Int64Min(1).Draw(t, "amount")),
			Made:   1000 * charter.Time(rapid.Int64Range(0, 1<<53).Draw(t, "made")),
			IDHash: rapid.OneOf(rapid.Just(uint32(0)), rapid.Uint32()).Draw(t, "id hash"),
			Memo:   rapid.SampledFrom([]string{"", "", "", "rent"}).Draw(t, "memo"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		exports := rapid.SliceOfN(export, rapid.IntRange(1, 200).Draw(t, "least"), -1).Draw(t, "exports")
		source := certificatetest.NewSource(network, 1, 2, certificate.Exports)
		source.Export(exports...)
		slice, err := certificate.Verify(network.Charter, source.Slice(0, source.Size()))
		if err != nil || !reflect.DeepEqual(slice.Exports(), exports) {
			t.Fatalf("the exports changed (%v)", err)
		}
	})
}

func TestNoDamagedSliceVerifies(t *testing.T) {
	var verifier certificate.Verifier
	var slice certificate.Slice
	for _, raw := range [][]byte{exportSource().Slice(1, 6), switchedSource().Slice(9, 14), controlSource().Slice(0, 7), payments(300).Slice(101, 171), payments(1).Slice(0, 1)} {
		if err := verifier.Slice(network.Charter, raw, &slice); err != nil {
			t.Fatal(err)
		}
		damage(raw, func(damaged []byte) {
			if verifier.Slice(network.Charter, damaged, &slice) == nil {
				t.Fatalf("accepted %x", damaged)
			}
			if !slice.Records().Empty() || len(slice.Exports())+len(slice.Controls()) > 0 {
				t.Fatalf("refused %x, and kept its records", damaged)
			}
		})
	}
}

func TestCuttingASliceGivesWhatTheSourceWouldHaveCut(t *testing.T) {
	for _, source := range []*certificatetest.Source{payments(75), switchedSource(), controlSource()} {
		checkpoint, last := source.Checkpoint(source.Size()), source.Size()-1
		whole := verified(t, source.SliceUnder(checkpoint, 1, last))
		for first := uint64(1); first < last; first++ {
			for end := first + 1; end <= last; end++ {
				if part, err := whole.Cut(span(first, end)); err != nil || !bytes.Equal(part, source.SliceUnder(checkpoint, first, end)) {
					t.Fatalf("cutting %v gave other bytes (%v)", span(first, end), err)
				}
			}
		}
		for _, outside := range []certificate.Interval{span(0, 2), span(2, last+1), span(3, 3)} {
			if _, err := whole.Cut(outside); err == nil {
				t.Errorf("cut %v from %v", outside, whole.Records())
			}
		}
	}
}

func TestASliceClosesWhenItIsFull(t *testing.T) {
	wordy := certificatetest.NewSource(network, 1, 2, certificate.Exports)
	for range 2000 {
		wordy.Export(certificate.Export{Amount: 1, Memo: strings.Repeat("m", certificate.MaxMemo)})
	}
	for _, source := range []*certificatetest.Source{payments(5000), wordy} {
		raw, end, err := certificate.CutSlice(source, source.Checkpoint(source.Size()), span(3, source.Size()))
		if err != nil || end == source.Size() || verified(t, raw).Records() != span(3, end) {
			t.Errorf("reached %d of %d (%v)", end, source.Size(), err)
		}
	}
}

func TestEvenASignedSliceMustHoldSoundRecords(t *testing.T) {
	judged := certificate.Head{Size: 10}
	unsound := map[string]interface{ AppendLeaf([]byte) []byte }{
		"an export of nothing":  &certificate.Export{},
		"a negative export":     &certificate.Export{Amount: -1},
		"a long memo":           &certificate.Export{Amount: 1, Memo: strings.Repeat("m", certificate.MaxMemo+1)},
		"an unknown purpose":    &certificate.Export{Amount: 1, Purpose: 99},
		"an empty outcome":      certificate.Outcome{Judged: judged},
		"an empty run":          certificate.Outcome{Judged: judged, Runs: []certificate.Run{{First: 1}}},
		"overlapping runs":      certificate.Outcome{Judged: judged, Runs: []certificate.Run{{Count: 9}, {First: 7, Count: 1, Verdict: 1}}},
		"a run past its root":   certificate.Outcome{Judged: judged, Runs: []certificate.Run{{First: 5, Count: 6}}},
		"an unknown verdict":    certificate.Outcome{Judged: judged, Runs: []certificate.Run{{Count: 1, Verdict: 99}}},
		"a cancel of less than": certificate.CancelRequest{Amount: -1},
	}
	for name, record := range unsound {
		kind := certificate.Exports
		if _, control := record.(certificate.Control); control {
			kind = certificate.Controls
		}
		source := certificatetest.NewSource(network, 1, 2, kind)
		source.Append(record.AppendLeaf(nil))
		if _, err := certificate.Verify(network.Charter, source.Slice(0, 1)); !errors.Is(err, certificate.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOnlyASliceWithAnIDsHashNeedsLevel4(t *testing.T) {
	source, old := switchedSource(), uint64(len(everyExport))
	if raw := source.Slice(0, old); raw[1] != 5 || verified(t, raw).Level() != charter.Level1 {
		t.Errorf("exports from before the switch have version %d", raw[1])
	}
	if raw := source.Slice(0, old+1); raw[1] != 6 || verified(t, raw).Level() != charter.Level4 {
		t.Errorf("exports from across the switch have version %d", raw[1])
	}
	for _, export := range verified(t, source.Slice(old, source.Size())).Exports() {
		if parsed, err := certificate.ParseExport(export.AppendLeaf(nil)); err != nil || parsed.IDHash == 0 || !reflect.DeepEqual(parsed, export) {
			t.Errorf("%+v became %+v (%v)", export, parsed, err)
		}
	}
}

func TestOnlyACancelRequestThatNeedsTheSliceNeedsLevel4(t *testing.T) {
	source := askingAgain()
	if raw := source.Slice(0, 1); raw[1] != 5 || verified(t, raw).Level() != charter.Level1 {
		t.Errorf("a plain request has version %d", raw[1])
	}
	raw := source.Slice(0, 2)
	if slice := verified(t, raw); raw[1] != 7 || slice.Level() != charter.Level4 || !slice.Controls()[1].(certificate.CancelRequest).NeedsSlice {
		t.Errorf("%+v have version %d", slice.Controls(), raw[1])
	}
	raw[1] = 5
	if _, err := certificate.Verify(network.Charter, raw); err == nil {
		t.Error("it verifies as version 5 too")
	}
}

func TestANewerFormatIsNamedAsSuch(t *testing.T) {
	newest := reporting()
	newest.Control(certificate.RevocationReport{Home: 7, Order: []byte("any bytes"), Heard: 300})
	raw := newest.Slice(3, 5)
	raw[1]++
	if _, err := certificate.Verify(network.Charter, raw); !errors.Is(err, certificate.ErrNewerFormat) {
		t.Error(err)
	}
}

func TestReopeningSkipsTheSignaturesButNotTheProof(t *testing.T) {
	source := payments(9)
	unsigned := certificate.SignedCheckpoint{Checkpoint: source.Checkpoint(9).Checkpoint}
	var slice certificate.Slice
	if err := certificate.Reopen(source.SliceUnder(unsigned, 2, 5), &slice); err != nil || slice.Records() != span(2, 5) {
		t.Errorf("got %v (%v)", slice.Records(), err)
	}
	unsigned.Root[0]++
	if err := certificate.Reopen(source.SliceUnder(unsigned, 2, 5), &slice); !errors.Is(err, certificate.ErrBadProof) {
		t.Error(err)
	}
}

func TestVerifyingAllocatesNothingForARecord(t *testing.T) {
	source := orderedPayments(certificate.MaxRecords)
	for range 100 {
		source.Export(everyExport[1])
	}
	raw := source.Slice(100, source.Size())
	var verifier certificate.Verifier
	var slice certificate.Slice
	if allocations := testing.AllocsPerRun(10, func() { verifier.Slice(network.Charter, raw, &slice) }); allocations > 10 {
		t.Errorf("%v allocations for a slice", allocations)
	}
}

func BenchmarkSlice(b *testing.B) {
	source := orderedPayments(1 << 20)
	checkpoint := source.Checkpoint(source.Size())
	for name, count := range map[string]uint64{"full": certificate.MaxRecords, "lone": 1} {
		raw := source.SliceUnder(checkpoint, 300_001, 300_001+count)
		var verifier certificate.Verifier
		var slice certificate.Slice
		for step, run := range map[string]func(){
			"cut":            func() { source.SliceUnder(checkpoint, 300_001, 300_001+count) },
			"verify":         func() { verifier.Slice(network.Charter, raw, &slice) },
			"verify unknown": func() { new(certificate.Verifier).Slice(network.Charter, raw, &slice) },
		} {
			b.Run(name+"/"+step, func(b *testing.B) {
				for b.Loop() {
					run()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(count), "ns/record")
				b.ReportMetric(float64(len(raw))/float64(count), "B/record")
			})
		}
	}
}
