package cargo

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
)

func firstVersion(name string) []byte { return must(os.ReadFile("testdata/v1/" + name)) }

func TestWhatTheFirstVersionWroteIsRefusedAsOlder(t *testing.T) {
	for _, name := range []string{"certificate", "refusal"} {
		if _, err := certificate.Verify(islands.Charter, firstVersion(name)); !errors.Is(err, certificate.ErrOlderFormat) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := certificate.OpenNotice(islands.Charter, firstVersion("statement")); !errors.Is(err, certificate.ErrOlderFormat) {
		t.Errorf("statement: %v", err)
	}
	resealed := misSealed(0, 1, compress(firstVersion("certificate")))
	if _, err := resealed.Open(secretsOf(2, 1)); !errors.Is(err, ErrOlderFormat) {
		t.Errorf("a certificate in a new parcel: %v", err)
	}
	mixed := slices.Concat(firstVersion("notices.cargo"), first, firstVersion("exports.cargo"))
	frames, reader := readAll(t, bytes.NewReader(mixed))
	if skipped := reader.Skipped(); len(frames) != 1 || skipped.TooOld != 2 || skipped.Skipped() != 2 {
		t.Errorf("%d frames and %+v", len(frames), skipped)
	}
}

// Requests for top-ups and statements have gained fields since, so these could pass for damage or for forgeries.
func TestWhatTheSecondVersionWroteIsRefusedAsOlder(t *testing.T) {
	controls := must(os.ReadFile("testdata/v2/controls"))
	if _, err := certificate.Verify(islands.Charter, controls); !errors.Is(err, certificate.ErrOlderFormat) {
		t.Errorf("control records: %v", err)
	}
	statement := must(os.ReadFile("testdata/v2/statement"))
	if _, err := certificate.OpenNotice(islands.Charter, statement); !errors.Is(err, certificate.ErrOlderFormat) {
		t.Errorf("statement: %v", err)
	}
}
