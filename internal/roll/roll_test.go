package roll

import (
	"fmt"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

// lastRow reads two sound members, who have 42.50 in all, and then one more line.
func lastRow(t *testing.T, lastColumn, line string) *row {
	t.Helper()
	network := chartertest.New("roll", 1).Charter
	file := "number,name,balance," + lastColumn + "\n1001,Åse,12.50,\n1002,Bo,30.00,\n" + line
	r, err := Read([]byte(file), network, network.Region(1))
	if err != nil {
		t.Fatal(err)
	}
	return r.rows[len(r.rows)-1]
}

func TestALineOfTotalsIsNoMember(t *testing.T) {
	for line, isTotals := range map[string]bool{
		"2 members,Total,42.50,":      true,
		"7,Sub-total:,30.00,":         true,
		"Total 2030,Skerry,42.00,":    true,
		"2,Tilsamans,42.50,":          true,
		"1003,Total Marine Ltd,9.00,": false,
		"1003,Cai,42.50,":             false,
		"2,Cai,9.00,":                 false,
	} {
		if fault := lastRow(t, "phone", line).fault; (fault != nil) != isTotals || isTotals && !strings.Contains(fault.Error(), "line of totals") {
			t.Errorf("%q has the fault %v", line, fault)
		}
	}
}

func TestAWholeBalanceMayStandBeforeAPhoneOrAStreet(t *testing.T) {
	for _, c := range []struct {
		column, cells string
		want          charter.Amount // or zero, if it is ambiguous
	}{
		{"phone", "30,01595 555123", 30_00},
		{"phone", "30,555123", 30_00},
		{"phone", "30,298 55 51 23", 30_00},
		{"address", "30,12a Quay Road", 30_00},
		{"phone", "12,50", 0},
		{"phone", "1,234.500", 0},
		{"address", "1,234", 0},
		{"address", "١,٢٣٤", 0},
		{"phone", "١٢,٥٠", 0},
		{"phone", "١٢٫٥٠,555123", 12_50},
		{"address", "12,50 KSD", 0},
		{"address,phone", "12,50 Quay Road", 0},
	} {
		member := lastRow(t, c.column, "1003,Cai,"+c.cells)
		if refused := strings.Contains(fmt.Sprint(member.fault), "may be one amount"); refused != (c.want == 0) || !refused && (member.fault != nil || member.balance != c.want) {
			t.Errorf("%q gives %d, with the fault %v", c.cells, member.balance, member.fault)
		}
	}
}

func TestNoRowIsPassedOverForANumberSign(t *testing.T) {
	for line, fault := range map[string]string{
		"# 1003,Cai,9.00,":                       "<nil>",
		"#1003,Cai,9.00,":                        "<nil>",
		"1003,Cai,9.00,\"Quay House\n#4 Shore\"": "<nil>",
		"1003,#N/A,9.00,":                        "spreadsheet's error",
		"#DIV/0!,Cai,9.00,":                      "spreadsheet's error",
		"# checked in 2031":                      "has no name",
	} {
		if member := lastRow(t, "address", line); member.line != 4 || !strings.Contains(fmt.Sprint(member.fault), fault) {
			t.Errorf("after %q the last row is line %d, with the fault %v", line, member.line, member.fault)
		}
	}
}
