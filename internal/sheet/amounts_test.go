package sheet

import (
	"strings"
	"testing"
)

func TestOnlyTheColumnThatAPersonNamesIsTakenForTheAmount(t *testing.T) {
	const payee, refused = "skerry-2-2qby", ""
	for _, story := range []struct{ file, heading, want string }{
		{"Account,Net YTD\n@,12", "", refused},
		{",Net YTD\n@,12", "", refused},
		{"Account,Net YTD\nMay\n@,12", "", refused},
		{"Net,Account\n12,@", "", refused},
		{"Account,Amount,Currency\n@,12,USD", "", refused},
		{"Wages of May\n@,12,Rope", "", "12|Rope"},
		{"Konto; AMOUNT ;Tekst\n@;12;Rope", "", "12|Rope"},

		{"Account,Net YTD\n@,12", "net  ytd", "12|"},
		{"Account,NET PAY 2030\n@,12", "Net pay 2030", "12|"},
		{"Lønn\nKonto;Beløp;Tekst\n@;12;Rope", "Beløp", "12|Rope"},
		{"Tekst;Beløp;Konto\nRope;12;@", "Beløp", "12|"},
		{"Account;Gross pay;Net pay;Note\n@;300;240;Rope", "Net pay", "240|Rope"},
		{"Account;Gross;Net\n@;300;240", "Gross", "300|"},
		{"Account;Amount;Net\n@;300;240", "Net", "240|"},
		{"Account,Gross,Tax,Net,Memo\n@,\"1,250.00\",10.00,1240.00,", "Net", "1240.00|"},
		{"Account,Gross,Tax,Net,Memo\n@,1,250.00,10.00,1240.00,", "Net", refused},
		{"Account,Gross,Tax,Net,Memo\n@,1,250.00,10.00,1240.00", "Net", refused},
		{"Account,Gross,Tax,Net,Memo\n@,1,250.00,10.00,1240.00\n@,20.00,1.00,19.00,Rope", "Net", refused},
		{"Account,Gross,Tax,Net,Boat,Memo\n@,1,250.00,10.00,1240.00,Tern\n@,2.00,1.00,1.00,Tern,\n@,4.00,1.00,3.00,Skua,", "Net", refused},
		{"Account,Hours,Gross,Net,Pension\n@,40,800.00,750.00,9.00", "Net", "750.00|"},
		{"Account,Hours,Gross,Net,Memo\n@,40,800.00,750.00,Rope", "Net", "750.00|Rope"},
		{"Account,Gross,Net,Memo\n@,800.00,750.00,2031.05", "Net", "750.00|2031.05"},
		{"Account;Net;Net\n@;300;240", "Net", refused},
		{"Account;Amount\n@;300", "Net", refused},
		{"@;300", "Net", refused},
	} {
		table := Amounts(isTheBakers)
		table.AmountHeading = story.heading
		_, rows, err := table.Parse([]byte(strings.ReplaceAll(story.file, "@", payee)))
		got := refused
		if err == nil {
			got = strings.TrimPrefix(strings.Join(rows[0].Cells, "|"), payee+"|")
		}
		if got != story.want {
			t.Errorf("with the heading %q, %q gives %q, want %q: %v", story.heading, story.file, got, story.want, err)
		}
	}
}
