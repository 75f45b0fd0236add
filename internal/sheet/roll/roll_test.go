package roll

import (
	"fmt"
	"slices"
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

func TestAnOverdrawnMemberIsNoFaultAndGetsNothing(t *testing.T) {
	for cell, owed := range map[string]charter.Amount{
		"-3.00": 3_00, "−3": 3_00, "3.00-": 3_00, "(3.00)": 3_00, "3.00 DR": 3_00, "KSD -3.00": 3_00, `"-1,203.50"`: 1203_50, "-0.00": 0,
	} {
		if member := lastRow(t, "phone", "1003,Cai,"+cell+","); member.fault != nil || member.balance != 0 || member.owed != owed {
			t.Errorf("%s gives %d, owes %d, and has the fault %v", cell, member.balance, member.owed, member.fault)
		}
	}
	for _, cell := range []string{"-", "--3", "(-3)", "3-4", "2031-05-01", "-3,50"} {
		if member := lastRow(t, "phone", "1003,Cai,"+cell); member.fault == nil {
			t.Errorf("%s gives %d, and owes %d", cell, member.balance, member.owed)
		}
	}
}

func TestTheAccountingFormatsDashIsNotCalledADebt(t *testing.T) {
	if member := lastRow(t, "phone", "1003,Cai, -   ,"); !strings.Contains(fmt.Sprint(member.fault), "write 0") {
		t.Errorf("it gives %+v", member)
	}
}

func TestADittoMarkSwallowsNoMember(t *testing.T) {
	if fault := lastRow(t, "address", "1003,Cai,9.00,\"\n1004,Dag,1.00,\"").fault; !strings.Contains(fmt.Sprint(fault), "ditto") {
		t.Errorf("the fault is %v", fault)
	}
}

func TestALettersSecretGivesItsKeyOnlyWithItsAccount(t *testing.T) {
	network := chartertest.New("roll", 1)
	account := charter.Address{Region: 1, Account: 7}
	press := NewPress(network.Regions[1].Treasurer, network.Charter.Network, 1)
	secret, key := press.Secret(account, 0, 1)
	typed := strings.NewReplacer("0", "O", "1", "l", "-", " ").Replace(strings.ToUpper(secret))
	if got, err := ParseSecret(account, typed); err != nil || got.Key() != key.Key() {
		t.Errorf("%q gives %v, %v", typed, got, err)
	}
	if _, err := ParseSecret(charter.Address{Region: 1, Account: 8}, secret); err == nil {
		t.Error("it passes for another account's")
	}
	replacement, _ := press.Secret(account, 0, 2)
	restored, _ := press.Secret(account, 1, 1)
	anothers, _ := NewPress(network.Regions[1].Registrars[0], network.Charter.Network, 1).Secret(account, 0, 1)
	if slices.Contains([]string{replacement, restored, anothers}, secret) {
		t.Error("another letter has the same secret")
	}
}

func TestARowIsReadRightlyOrRefusedAsPeopleSaveIt(t *testing.T) {
	for file, want := range map[string]string{
		"number,name,address,balance\n1,Ann,1,250.00":                       "may be one amount",
		"number,name,address,balance\n1,Ann,KSD 1,250.00":                   "may be one amount",
		"number,name,address,balance\n1,Ann,kr 1,250.00":                    "may be one amount",
		"number,name,address,balance\n1,Ann,NOK 1,250.00":                   "may be one amount",
		"number,name,address,balance\n1,Ann,$1,250.00":                      "may be one amount",
		"number,name,address,balance\n1,Ann,Box 12,250.00":                  `1 "" 25000 0`,
		"number,name,address,balance\n1,Ann,APT. 4,250.00":                  `1 "" 25000 0`,
		"number,name,address,balance\n1,Ann,Vik 12,50":                      `1 "" 5000 0`,
		"number,name,address,balance\n1,Ann,B12,250.00":                     `1 "" 25000 0`,
		"number,name,address number,balance\n1,Ann,1,250.00":                `1 "" 25000 0`,
		"number,name,phone,balance\n1,Ann,5551234,50":                       `1 "5551234" 5000 0`,
		"number;name;balance\n1;Ann;1 250,-":                                "is not an amount",
		"number;name;balance\n1;Ann;300.–":                                  "is not an amount",
		"number;name;balance\n1;Ann;300 KSD-":                               `1 "" 0 30000`,
		"number;name;balance\n41.0;Ann;3":                                   "gained decimals",
		"number;name;balance;phone\n41.1;Ann;3.0;7700900123.0":              `41.1 "7700900123" 300 0`,
		"number;name;balance;phone\n٤١;سلمى;-٣٠٫٥٠;٠٧٧٠٠٩٠٠١٢٣":             `٤١ "07700900123" 0 3050`,
		"number,name,balance,phone\n1,Ann,\u202a3\u202c,\u202d555123\u202c": `1 "555123" 300 0`,
	} {
		member := read(t, file).rows[0]
		got := fmt.Sprintf("%s %q %d %d", member.number, member.phone, member.balance, member.owed)
		if member.fault != nil {
			got = member.fault.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%+q gives %s", file, got)
		}
	}
}
