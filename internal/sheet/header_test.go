package sheet

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnUnknownHeaderOverTwoColumnsOfNumbersIsRefused(t *testing.T) {
	table := Amounts(wholeName.MatchString)
	for file, amount := range map[string]string{
		"Account,Hours,Total\n%s,37.5,562.50":           "",
		"Wages\nAccount;Staff no;Net\n%s;1041;1.562,50": "",
		"Konto;Timer;Amount\n%s;40;562 KSD":             "",
		"Konto;Beløp;Tekst\n%s;562,50;Uke 5":            "562,50",
		"Account;Net;Reference\n%s;562,50;1041":         "562,50",
		"Konto;Sum;Nr\n%s;562,50;1041":                  "562,50",
		"Wages\n%s;562,50;1041":                         "562,50",
	} {
		_, rows, err := table.Parse(fmt.Appendf(nil, file, "skerry-2-2qby"))
		if amount == "" && !strings.Contains(fmt.Sprint(err), "may be the amount") || amount != "" && (err != nil || rows[0].Cells[1] != amount) {
			t.Errorf("%q gives %v, %v", file, rows, err)
		}
	}
}
