package sheet

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestAnUnknownHeaderOverTwoColumnsOfNumbersIsRefused(t *testing.T) {
	table := Amounts(wholeName.MatchString)
	for file, amount := range map[string]string{
		"Account,Hours,Total\n%s,37.5,562.50":             "",
		"Wages\nAccount;Staff no;Net\n%s;1041;1.562,50":   "",
		"Konto;Timer;Amount\n%s;40;562 KSD":               "",
		"Konto;Amount;Tekst\n%s;562,50;Uke 5":             "562,50",
		"Account;Amount;Reference\n%s;562,50;1041":        "562,50",
		"Account;Hours;Total\n%s;40;KSh 5,625":            "",
		"Account;Hours;Total\n%s;40;562 kr":               "",
		"Account;Hours;Total\n%s;40;kr 562,-":             "",
		"Account;Hours;Total\n%s;40;Rs. 562":              "",
		"Account;Hours;Total\n%s;40;US$562":               "",
		"Account;Hours;Total\n%s;40;562/=":                "",
		"Konto;Sum;Nr\n%s;562,50;1041":                    "",
		"Address,Gross,Net\n%s,300.00,240.00":             "",
		"Wallet;Gross pay;Net\n%s;300;240":                "",
		"Wallet;;Net\n%s;300;240":                         "",
		"Wallet;Gross;Net\n%s;300;240\n%[1]s;5\n%[1]s;6":  "",
		"Address;Gross pay;Net pay, see note\n%s;300;240": "",
		"%s;37,5;712,50":                                  "",
		"%s,37.5,\"1,712.50\"":                            "",
		"Address;Amount;Memo\n%s;562,50;31.05":            "562,50",
		"%s;562,50;1.5.31":                                "562,50",
		"%s;562,50;INV 1041":                              "562,50",
		"Wages\n%s;562,50;1041":                           "",
		"%s;40;600":                                       "",
		"%s;37,50;600":                                    "",
		"%s\t40\t600 KSD":                                 "",
		"%s;40;R 562":                                     "",
		"%s;40;R562\n%[1]s;0;sick":                        "",
		"Rekening;Ure;Totaal\n%s;40;R 562":                "",
		"Account;Hours;Total\n%s;40;562 dollars":          "",
		"%s;600;May 2031":                                 "600",
		"%s;600;00123":                                    "600",
		"%s;600;1041\n%[1]s;5;Rope\n%[1]s;6;Tar":          "600",
		"Address;Amount;Memo\n%s;600;1041":                "600",
	} {
		_, rows, err := table.Parse(fmt.Appendf(nil, file, "skerry-2-2qby"))
		_, isUnnamed := errors.AsType[UnnamedAmounts](err)
		if amount == "" && !isUnnamed && !strings.Contains(fmt.Sprint(err), "may be the amount") || amount != "" && (err != nil || rows[0].Cells[1] != amount) {
			t.Errorf("%q gives %v, %v", file, rows, err)
		}
	}
}

func TestARowThatBeginsWithANumberSignIsNotPassedOver(t *testing.T) {
	for file, isRefused := range map[string]bool{
		"Memo,Address,Amount\nPer,%s,100\n# 42 Ann,%[1]s,110": true,
		"Memo;Address;Amount\n# 42;\"%s\";110\nPer;%[1]s;100": true,
		"Memo,Address,Amount\n# May, 2031\nPer,%s,100":        false,
		"%s,100\n# %[1]s,110":                                 false,
	} {
		_, rows, err := Amounts(wholeName.MatchString).Parse(fmt.Appendf(nil, file, "skerry-2-2qby"))
		if strings.Contains(fmt.Sprint(err), "a row or a comment") != isRefused || !isRefused && len(rows) != 1 {
			t.Errorf("%q gives %v, %v", file, rows, err)
		}
	}
}
