package certificate_test

import (
	"bytes"
	"testing"

	"kestrelsound.coop/islandline/certificate"
)

// Each fuzzer demands no panic, and that whatever is read would have been
// written the same way.

func FuzzSlice(f *testing.F) {
	f.Add(exportSource().Slice(1, 7))
	f.Add(switchedSource().Slice(8, 15))
	f.Add(controlSource().Slice(0, 7))
	f.Add(payments(200).Slice(60, 130))
	f.Fuzz(func(t *testing.T, raw []byte) {
		raw = certificate.Reroot(raw)
		var slice certificate.Slice
		if certificate.Reopen(raw, &slice) != nil {
			return
		}
		records := slice.Records()
		if again, err := slice.Cut(records); err != nil || !bytes.Equal(again, raw) {
			t.Fatalf("written again as %x (%v)", again, err)
		}
		var part certificate.Slice
		half, _ := slice.Cut(span(records.First+records.Len()/2, records.End))
		if err := certificate.Reopen(half, &part); err != nil {
			t.Fatal(err)
		}
		if size, forked := slice.ForksFrom(&part); forked {
			t.Fatalf("it differs from its own part at %d", size)
		}
	})
}

func FuzzLeaf(f *testing.F) {
	for _, export := range everyExport {
		f.Add(export.AppendLeaf(nil))
	}
	for _, record := range everyControl {
		f.Add(record.AppendLeaf(nil))
	}
	f.Fuzz(func(t *testing.T, leaf []byte) {
		if export, err := certificate.ParseExport(leaf); err == nil && !bytes.Equal(export.AppendLeaf(nil), leaf) {
			t.Errorf("%+v has two encodings", export)
		}
		if record, err := certificate.ParseControl(leaf); err == nil && !bytes.Equal(record.AppendLeaf(nil), leaf) {
			t.Errorf("%+v has two encodings", record)
		}
	})
}

func FuzzNotice(f *testing.F) {
	f.Add(sealed(sampleStatement()))
	f.Fuzz(func(t *testing.T, raw []byte) {
		certificate.OpenNotice(network.Charter, raw)
		opened, err := certificate.ReopenNotice(raw)
		if err != nil {
			return
		}
		if body, _ := opened.(*certificate.Statement).AppendBinary(nil); !bytes.HasPrefix(raw, body) {
			t.Errorf("written again as %x", body)
		}
	})
}
