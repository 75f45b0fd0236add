package roll

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
)

const benchRows = 300_000

func BenchmarkReadRoll(b *testing.B) {
	network := chartertest.New("roll", 1).Charter
	file := []byte("number,name,balance,phone,address\r\n")
	for i := range benchRows {
		file = fmt.Appendf(file, "M-%06d,%s%d,%d.%02d,+447%09d,\"%d Quay Road, Skerry\"\r\n", i, []string{"Åse Sørlie", "Bo Tait"}[i%2], i, i*7919%3000, i%97, i, i%90)
	}
	for b.Loop() {
		if _, err := Read(file, network, network.Region(1)); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkReadPayroll(b *testing.B) {
	network := chartertest.New("roll", 1).Charter
	file := []byte("address,amount,memo\r\n")
	for i := range benchRows {
		file = fmt.Appendf(file, "%s,%d.%02d,Dividend 2031\r\n", network.FormatAddress(charter.Address{Region: 1, Account: charter.AccountID(i + 1)}), 1+i*7919%3000, i%97)
	}
	for b.Loop() {
		if _, err := payroll.Read(b.Context(), payroll.File{Content: file}, "dividend", network, network.ParseAddress); err != nil {
			b.Fatal(err)
		}
	}
}
