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
)

func TestAPayrollIsReadOnlyIfItCanMeanOneThing(t *testing.T) {
	s := newSession(&office.Office{Options: office.Options{Dir: t.TempDir()}, Stderr: io.Discard, Ctx: t.Context(), Charter: chartertest.New("payroll", 1).Charter}, nil)
	payee := s.Charter.FormatAddress(charter.Address{Region: 1, Account: 2})
	const unreadable = -1
	for text, want := range map[string]charter.Amount{
		"@,1250.00\n":                    1250_00,
		"\uFEFF@, 12.5, May\r\n":         12_50,
		"@,12,2031-05 wages":             12_00,
		"@,12,":                          12_00,
		`@, 12, "250.00"`:                12_00,
		"@,1,wages\n@,1,bonus\n":         2_00,
		"@,1,250.00\n":                   unreadable,
		"@,1, 250\n":                     unreadable,
		"@,12,50\n":                      unreadable,
		"@,1,250.00 KSD\n":               unreadable,
		"@,1,250.00\u00a0KSD\n":          unreadable,
		"@,1250,50\u00a0KSD\n":           unreadable,
		"@,1,250.-\n":                    unreadable,
		"@,1,250/-\n":                    unreadable,
		"@,1,250.00;May\n":               unreadable,
		"@,1,\u00a0250\n":                unreadable,
		"@,1,25000\n":                    unreadable,
		"@,1\n#N/A,2,May\n":              unreadable,
		"@,1\r\n#REF!,#REF!\r\n":         unreadable,
		"@,1\n########,2\n":              unreadable,
		"#\r\n# May, 2031\r\n@,1\r\n":    1_00,
		"@,1,250.00,May\n":               unreadable,
		`@,"1,250.00"`:                   1250_00,
		"@,1.250\n":                      unreadable,
		"@,0\n":                          unreadable,
		"@;12\n":                         12_00,
		"@;1.250,50;May, June\r@;2;x\r":  1252_50,
		"@\t12,5\t\tMay\n":               12_50,
		",@,1,May,\n,,,,\n,@,2,,\n":      3_00,
		"@,100.00,40 hours\n":            100_00,
		"Wages of May 2031,,\n\n@,1\n":   1_00,
		"sep=;\nAdresse;Betrag\n@;1,5\n": unreadable,
		"Made,2031-05-01\nNote,AMOUNT,,Payee\n7,2,,@\n":    2_00,
		"Name,Address,Amount\nAnn,@,1.00\n":                1_00,
		"Address,Amount,Bonus\n@,1.00,2.00\n":              unreadable,
		"Address,Gross pay,Net pay\n@,2.00,1.00\n":         unreadable,
		"Address,Amount\n":                                 unreadable,
		"Address,Amount\nnobody,\n@,1\n":                   unreadable,
		"@x,5\n@,1\n":                                      unreadable,
		"@x\n@,1\n":                                        unreadable,
		"nobody,5\n@,1\n":                                  unreadable,
		",5 KSD\n@,1\n":                                    unreadable,
		"@,5\nAddress,Amount\n@,1\n":                       unreadable,
		"@,,40\n":                                          unreadable,
		"@,1\nTotal,1\n":                                   unreadable,
		"@,1,L\xf8n\n":                                     unreadable,
		"@,1,\"May\n@,2\n":                                 unreadable,
		"@,1,wages\n@,1.00,wages\n":                        unreadable,
		"Account;Gross pay;Net to employee\n@;500;420":     unreadable,
		"Account;Gross pay;Net, see note\n@;500;420":       unreadable,
		"Account;Net pay;Employee no.\n@;500;420":          unreadable,
		"Account;Wages, May 2031;Payment reference\n@;5;4": unreadable,
		"address,amount,name\n@,1,\"\n@,2,Bo\n@,3,\"\n":    unreadable,
		"address,amount,name\n@,1,\"\n@,2,\"\n":            unreadable,
		"address,\"Amount\n\",name\n@,1,\"Ann\n\"\n":       1_00,
		"Address,Amount (cents)\n@,500":                    unreadable,
		"Address,Amount (USD)\n@,500":                      unreadable,
		"Address,Amount in €\n@,500":                       unreadable,
		"Address,Amount (KSD '000)\n@,500":                 unreadable,
		"Wallet,Amount in cents\n@,500":                    unreadable,
		"Konto;Beløp (øre)\n@;500":                         unreadable,
		"Konto;Beløp (KSD)\n@;500":                         unreadable,
		"Address,Pay period\n@,5":                          unreadable,
		"Address,Pay date\n@,31.05":                        unreadable,
		"Account,Pay week\n@,12":                           unreadable,
		"Account,amount (usd)\n@,12":                       unreadable,
		"Account,Cents\n@,12":                              unreadable,
		"Account,Hours\n@,12":                              unreadable,
		"Account,Amount (000s)\n@,12":                      unreadable,
		"Account,Amount x1000\n@,12":                       unreadable,
		"Account,Amount in euros\n@,12":                    unreadable,
		"Account,Hourly rate\n@,12":                        unreadable,
		"Account,amount_usd\n@,12":                         unreadable,
		"Account,AmountCents\n@,12":                        unreadable,
		"Account,AmountUSD\n@,12":                          unreadable,
		"Account,Amount in eur\n@,12":                      unreadable,
		"Account,Amount (yen)\n@,12":                       unreadable,
		"Account,Amount in lakhs\n@,12":                    unreadable,
		"Account,Pay YTD\n@,12":                            unreadable,
		"Account,Pay grade\n@,12":                          unreadable,
		"Account,Pay week no\n@,12":                        unreadable,
		"Account,Hourly pay\n@,12":                         unreadable,
		"Account,PAY FOR ALL STAFF\n@,12":                  unreadable,
		"Account,TOP UP AMOUNT\n@,12":                      unreadable,
		"Account,Pay after tax\n@,12":                      unreadable,
		"Account,Invoice amount\n@,12":                     unreadable,
		"Account,Net pay (after deductions)\n@,12":         unreadable,
		"Account,Wages week 12\n@,12":                      unreadable,
		"Account,Pay this period\n@,12":                    unreadable,
		"Account,Salary per month\n@,12":                   unreadable,
		"Account,Betrag (netto)\n@,12":                     unreadable,
		"Account,Pay for all staff\n@,12":                  unreadable,
		"Account,NET PAY 2030\n@,12":                       unreadable,
		"address,memo,amount\n@,1,250.00":                  unreadable,
		"address,memo,amount\n@,KSD 1,250.00":              unreadable,
		"address,name,amount\n@,1250,50":                   unreadable,
		"address,memo,amount\n@,\"1\",250.00":              250_00,
		"address,memo,amount\n@,Week 1,250.00":             250_00,
		"address,memo,amount\n@,1041,250.00":               250_00,
		"address,employee number,amount\n@,1,250.00":       250_00,
		"# nobody is paid in June\n":                       unreadable,
	} {
		path := filepath.Join(s.Dir, "wages.csv")
		if err := os.WriteFile(path, []byte(strings.ReplaceAll(text, "@", payee)), 0o600); err != nil {
			t.Fatal(err)
		}
		wages, err := s.tables.ReadPayroll(path, "", "")
		var total charter.Amount = unreadable
		if err == nil {
			total = wages.Total
		}
		if total != want {
			t.Errorf("%q pays %d (%v), and should pay %d", text, total, err, want)
		}
	}
}
