package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

func TestAHeadingInAnUnknownUnitIsRefused(t *testing.T) {
	if knownbug.StillFails(t, "some-headings-in-other-units-are-read-as-sums", `(?s)"Total in lakhs" pays 1200.*"Amount \(10000s\)" pays 1200`) {
		return
	}
	s := &session{options: options{Dir: t.TempDir()}, stderr: io.Discard, ctx: t.Context(), charter: chartertest.New("payroll", 1).Charter}
	payee, path := s.charter.FormatAddress(charter.Address{Region: 1, Account: 2}), filepath.Join(s.Dir, "wages.csv")
	for _, heading := range []string{"Total in lakhs", "Amount (10000s)"} {
		if err := os.WriteFile(path, []byte("Account,"+heading+"\n"+payee+",12\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if wages, err := s.readPayroll(path, ""); err == nil {
			t.Errorf("%q pays %d", heading, wages.Total)
		}
	}
}
