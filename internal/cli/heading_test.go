package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
)

func TestAHeadingInAnUnknownUnitIsRefused(t *testing.T) {
	s := newSession(&office.Office{Options: office.Options{Dir: t.TempDir()}, Stderr: io.Discard, Ctx: t.Context(), Charter: chartertest.New("payroll", 1).Charter}, nil)
	payee, path := s.Charter.FormatAddress(charter.Address{Region: 1, Account: 2}), filepath.Join(s.Dir, "wages.csv")
	for _, heading := range []string{"Total in lakhs", "Amount (10000s)", "Net YTD", "Payment in yen", "Payment ID"} {
		if err := os.WriteFile(path, []byte("Account,"+heading+"\n"+payee+",12\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if wages, err := s.tables.ReadPayroll(path, "", ""); err == nil {
			t.Errorf("%q pays %d", heading, wages.Total)
		} else if f := failure.Of(err); !strings.Contains(f.Message, heading) || !strings.Contains(f.Hint, "--amount-column") {
			t.Errorf("the refusal of %q is %+v", heading, f)
		}
	}
}
