package roll

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

func read(t *testing.T, file string) *Roll {
	t.Helper()
	network := chartertest.New("roll", 1).Charter
	r, err := Read([]byte(file), network, network.Region(1))
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// Each word is a balance. A star marks those that must be held, and a bar is an empty line.
func TestARowThatSumsUpOthersIsHeldWhateverItIsCalled(t *testing.T) {
	for _, balances := range []string{
		"100 210 320.50 630.50*", "630.50* 100 210 320.50", "100 630.50* 210 320.50", "50 50 50 150*", "123.45 67.80 191.25*",
		"100 210 320.50 630.50* 75", "100 210 -30 320.50 600.50*", "100 210 -30 320.50 630.50*",
		"10.10 20.25 30.35* 7.15 8.20 15.35*", "10.10 20.25 30.35* 7.15 8.20 15.35* 45.70*", "30.35* 10.10 20.25 15.35* 7.15 8.20",
		"10.10 20.25 30.35* 7.15 8.20 45.70* 3", "99 4 | 10.10 20.25 3 33.35* | 17",
		"123.45 123.45* 10.10 20.25 30.35* 153.80*", "10.10 20.25 30.35* 7.15 7.15* 1.01 8.20 9.21*", "10.10 20.25 30.35* 7.15 7.15*",
		"123.45* 123.45 30.35* 10.10 20.25", "12.34 12.34* 67.80 67.80* 80.14*", "50 50 100* 10.10 20.25 30.35*", "10.10 20.25 30.35* 50 50 100*",
		"5 -30 -25* 10.10 20.25 30.35*", "100 250 400 750* 200 300 500*", "50 50 100* 50 100 150* 250*", "750* 100 250 400 500* 200 300",
		"100.10 210.27 320.50 630.88*", "630.86* 100.10 210.27 320.50", "10.10 20.25 30.36* 17.15 8.20 25.34* 3",
		"50 50 100 50 50 100", "50 50 50 50 50 50 150", strings.Repeat("50 50 100 ", 30), strings.Repeat("100 200 300 ", 30), "0.02 0.03 0.06",
		"50 50 100", "100 200 300", "50 50", "50 50 100 50 50 100 25", "50 50 50 150 20", "0 0 0 0", "0 0 70 70",
	} {
		file, line := "number,name,balance\n", 1
		var want, got []int
		for word := range strings.FieldsSeq(balances) {
			if line++; word != "|" {
				file += fmt.Sprintf("%d,Tilsamans %[1]d,%s", 100+line, strings.TrimSuffix(word, "*"))
			}
			if file += "\n"; strings.HasSuffix(word, "*") {
				want = append(want, line)
			}
		}
		for _, member := range read(t, file).rows {
			if member.fault != nil {
				got = append(got, member.line)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("of %s, the lines %v are held, want %v", balances, got, want)
		}
	}
}

func TestOnlyAPersonMakesAMemberOfARowThatLooksLikeTotals(t *testing.T) {
	for last, fault := range map[string]string{
		"4,Total savings,630.50,":       "line of totals",
		"4,Total savings,620.50,":       "line of totals",
		"4,Dag,630.50,owed":             "line of totals",
		"4,Dag,630.50,yes":              "no answer",
		"4,Dag,630.50,Member":           "<nil>",
		"4,Total Marine Ltd,900,member": "<nil>",
		"4,Total Marine Ltd,120.00,":    "<nil>",
		"4,Sumaya Totallah,2000,":       "<nil>",
	} {
		r := read(t, "number,name,balance,answer\n1,Ann,100\n2,Bo,210\n3,Cy,320.50\n"+last)
		if got := fmt.Sprint(r.rows[3].fault); !strings.Contains(got, fault) {
			t.Errorf("%q has the fault %s", last, got)
		}
	}
}

func TestOrdinaryRollsAreSeldomHeld(t *testing.T) {
	const files = 200
	random := rand.New(rand.NewPCG(1, 2))
	for kind, balance := range map[string]func() int{
		"cents":  func() int { return int(random.ExpFloat64() * 200_00) },
		"tens":   func() int { return int(random.ExpFloat64()*20) * 10_00 },
		"dues":   func() int { return max(1, random.IntN(20)-15) * 50_00 },
		"shares": func() int { return (1 + random.IntN(4)) * 50_00 },
	} {
		held := 0
		for range files {
			file := []byte("number,name,balance\n")
			for number := range 50 {
				amount := balance()
				file = fmt.Appendf(file, "%d,Member,%d.%02d\n", 1000+number, amount/100, amount%100)
			}
			if slices.ContainsFunc(read(t, string(file)).rows, func(member *row) bool { return member.fault != nil }) {
				held++
			}
		}
		if t.Logf("%s: %d of %d files have a row that is held", kind, held, files); held > files/20 {
			t.Fail()
		}
	}
}

func TestARoundTotalOfTwoMembersIsHeldInAnyLanguage(t *testing.T) {
	if knownbug.StillFails(t, "a-small-round-total-passes-for-a-member", "the total passes for a member") {
		return
	}
	if read(t, "number,name,balance\n1,Ann,100\n3,Bo,200\n31.12,I alt,300").rows[2].fault == nil {
		t.Error("the total passes for a member")
	}
}
