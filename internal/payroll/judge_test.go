package payroll

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/order"
)

const aDay = 24 * 3600 * 1000

var (
	testNetwork = chartertest.New("payroll", 2).Charter
	staff       = []string{"ann", "bo", "cy", "di", "eve", "flo"}
)

func newBooks() *books {
	return &books{network: testNetwork, lines: []client.Line{{Kind: client.KindIssued}}, used: map[order.ID]bool{}, beforeRead: func() {}}
}

// read takes a file such as "ann,1,Wages;bo,2,Wages --period May".
func (b *books) read(t rapid.TB, file string) *Payroll {
	file, period, _ := strings.Cut(file, " --period ")
	wages, err := Read([]byte(strings.ReplaceAll(file, ";", "\n")), period, b.network, func(name string) (charter.Address, error) {
		if at := slices.Index(staff, name); at >= 0 {
			return charter.Address{Region: 1, Account: charter.AccountID(1 + at)}, nil
		}
		return b.network.ParseAddress(name)
	})
	if err != nil {
		t.Fatalf("%s: %v", file, err)
	}
	return wages
}

func (b *books) run(t rapid.TB, file string, answer Answer) (rows []Row, paid []client.Line) {
	wages := b.read(t, file)
	plan, err := wages.Plan(context.Background(), b, Payer{Address: charter.Address{Region: 1}, Similar: answer})
	if err != nil {
		t.Fatal(err)
	}
	before := len(b.lines)
	for _, part := range plan.Parts {
		b.carryOut(part)
	}
	return wages.Rows, b.lines[before:]
}

// A sequel is a file that is run after another, and the states of its rows.
type sequel struct{ first, second, states string }

// check also demands that each answer pays just the rows that it should.
func (s sequel) check(t *testing.T, later charter.Time) {
	t.Helper()
	due, similar := strings.Count(s.states, "due"), strings.Count(s.states, "similar")
	payments := map[Answer]int{"": due, SkipSimilar: due, PaySimilar: due + similar}
	if similar > 0 {
		payments[""] = 0
	}
	for answer, want := range payments {
		b := newBooks()
		b.run(t, s.first, "")
		b.now = later
		rows, paid := b.run(t, s.second, answer)
		var states []string
		for _, row := range rows {
			states = append(states, string(row.State))
		}
		if len(paid) != want || answer == "" && strings.Join(states, " ") != s.states {
			t.Errorf("%+v: with the answer %q the rows are %v, and %d are paid", s, answer, states, len(paid))
		}
	}
}

func checkSequels(t *testing.T, sequels []sequel) {
	t.Helper()
	for _, s := range sequels {
		s.check(t, 0)
		s.check(t, 89*aDay)
	}
}

func TestAPeriodsWagesAreNotPaidAgainAtAnotherAmount(t *testing.T) {
	const may = "ann,10,Wages May;bo,20,Wages [late];cy,30,Nets"
	checkSequels(t, []sequel{
		{may, "ann,11,wages: May;bo,21,Wages [late];cy,31,Nets", "similar similar similar"},
		{may, "ann,10,Wages May;ann,11,Wages May", "paid due"},
		{may, "ann,11,Wages June", "due"},
	})
	sequel{may, "ann,11,Wages May", "due"}.check(t, 365*aDay)
}

func TestAnUndatedRowIsNotPaidAgainAtAnotherAmount(t *testing.T) {
	checkSequels(t, []sequel{
		{"ann,1,Wages;bo,2,Wages", "ann,3,Wages;bo,2,Wages", "similar paid"},
		{"ann,1,Wages;bo,2", "ann,3,Wages;bo,4", "similar similar"},
		{"ann,1", "ann,3", "similar"},
		{"ann,1,Rent --period 2031-05", "ann,3,Rent", "similar"},
		{"ann,1,Wages", "ann,2,Wages short", "due"},
		{"ann,1,Week 1;bo,2,Hire", "ann,1,Week 2;bo,4,Hire", "due due"},
	})
}

func TestAnEditedPayrollIsARepeatAndAnotherPeriodsIsNot(t *testing.T) {
	const march = "ann,70,march;bo,80,march;bo,5,nets"
	checkSequels(t, []sequel{
		{march, march, "paid paid paid"},
		{march, "bo,5,nets", "paid"},
		{march, "ann,70,march;cy,1,x;di,1,x", "paid due due"},
		{march, "ann,71,march;bo,81,march;bo,5,nets", "similar similar paid"},
		{march, "ann,70,march wages;bo,80,march;bo,5,nets", "similar paid paid"},
		{march, "ann,70,march wages;bo,80,march wages;bo,5,nets", "similar similar paid"},
		{march, "ann,70,april;bo,85,april;bo,5,nets", "due due due"},
		{march, march + ";ann,70,april", "paid paid paid due"},
	})
}

func TestOnlyAPeriodThatChangesThroughoutMakesAnotherPayroll(t *testing.T) {
	for _, c := range []struct{ before, after, unchanged, states string }{
		{"Wages of week 1", "Wages of week 2", "Nets", "due due"},
		{"Wages December 2031", "Wages January 2032", "Nets", "due due"},
		{"Wages 2031-05", "Wages 2031-06", "Nets", "due due"},
		{"Wages 31/05/2031", "Wages 30/06/2031", "Nets", "due due"},
		{"Wages 2031-05", "Wages 2031/5", "Nets", "paid paid"},
		{"Invoice 1041", "Invoice 1042", "Nets", "similar paid"},
		{"Invoice 41/2031", "Invoice 42/2031", "Nets", "similar paid"},
		{"40 hours", "42 hours", "Nets", "similar paid"},
		{"May 20 hours", "May 21 hours", "Nets", "similar paid"},
		{"Wages May", "Wages May paid in June", "Nets", "similar paid"},
		{"February wages", "March wages", "March wages", "similar paid"},
		{"Week 1", "Week 2", "Rent for May", "similar paid"},
		{"Invoice of 7 May", "Invoice of 8 May", "Nets", "similar similar"},
		{"Week 1", "Week 2", "Nets;cy,1,Nets", "similar similar similar"},
	} {
		sequel{"ann,1.00," + c.before + ";bo,1," + c.unchanged, "ann,1.00," + c.after + ";bo,1," + c.unchanged, c.states}.check(t, 0)
	}
	checkSequels(t, []sequel{
		{"ann,1,Rope May;bo,2,Hire", "cy,3,Tar June;bo,2,Hire", "due similar"},
		{"bo,2,Hire --period April", "ann,1,March wages;bo,2,Hire", "due similar"},
	})
}

func TestAStandingRowThatWasPaidByItselfIsNotLeftOutOfLaterWeeks(t *testing.T) {
	b := newBooks()
	for _, step := range []struct {
		file   string
		answer Answer
		last   State
		paid   int
	}{
		{"ann,1,Week 3", "", Due, 1},
		{"ann,1,Week 3;bo,2,Nets", "", Due, 1},
		{"ann,1,Week 3;bo,2,Nets", PaySimilar, Paid, 0},
		{"ann,1,Week 4;bo,2,Nets", "", Similar, 0},
		{"ann,1,Week 4;bo,2,Nets", PaySimilar, Due, 2},
		{"ann,1,Week 4;bo,2,Nets", PaySimilar, Paid, 0},
	} {
		if rows, paid := b.run(t, step.file, step.answer); rows[len(rows)-1].State != step.last || len(paid) != step.paid {
			t.Fatalf("%+v: the last row is %s, and %d are paid", step, rows[len(rows)-1].State, len(paid))
		}
	}
	sequel{"ann,1,Wages May;bo,2,Nets", "ann,1,Week 23;bo,2,Nets", "similar similar"}.check(t, 0)
}

func TestOnePeriodInCommonDoesNotMakeAStandingRowPaid(t *testing.T) {
	checkSequels(t, []sequel{
		{"ann,1,April;bo,2,Nets", "ann,1,May;cy,3,Overtime April;bo,2,Nets", "similar due similar"},
		{"ann,1,April;cy,3,Advance May;bo,2,Nets", "ann,1,May;bo,2,Nets", "similar similar"},
		{"ann,1,May;di,4,May;cy,3,Overtime April;bo,2,Nets", "ann,1,May;di,4,May;cy,5,Overtime May;bo,2,Nets", "paid paid similar paid"},
		{"ann,1,April for Jan;bo,2,Nets", "ann,1,May for Jan;bo,2,Nets", "similar similar"},
	})
}

func TestARowIsNotPaidAgainUnderACorrectedMemo(t *testing.T) {
	const bills = "ann,1,Invoice 7;bo,2,Nets"
	checkSequels(t, []sequel{
		{"ann,1,Wgaes;bo,2,Wages", "ann,1,Wages;bo,2,Wages", "similar paid"},
		{"ann,1,April;bo,2,May", "ann,1,May;bo,2,May", "similar paid"},
		{bills, "ann,1,Invoice 7;ann,1,Invoice 8;bo,2,Nets", "paid due paid"},
		{bills, "ann,3,Invoice 8;bo,2,Nets", "similar paid"},
		{bills, "ann,1,Invoice 8", "similar"},
		{bills, "ann,1,Invoice 8 --period second", "due"},
	})
}

func TestAFileIsNotPaidAgainWithEveryMemoCorrected(t *testing.T) {
	checkSequels(t, []sequel{
		{"ann,1,Wgaes;bo,2,Wgaes", "ann,1,Wages;bo,2,Wages", "similar similar"},
		{"ann,1,Wages;bo,2,Wages", "ann,1.00,40 hours;bo,2.00,40 hours", "similar similar"},
		{"ann,1,Wgaes;bo,2,Wgaes;cy,3,Wgaes", "ann,1,Wages;bo,4,Wages;cy,5,Wages;di,6,Wages", "similar similar similar due"},
		{"ann,1,Wages of week 7;bo,2,Nets", "ann,1,Invoice 12;bo,2,Invoice 13", "similar similar"},
		{"ann,1,Wages of week 7;bo,2,Nets", "ann,1,Lønn uke 7;bo,2,Gear", "similar similar"},
		{"ann,1,Wages of week 7;bo,2,Nets", "ann,1,Salary;bo,2,Gear", "similar similar"},
		{"ann,1,Wages Jan;bo,2,Hire", "ann,1,Wages January 2031;bo,2,Hire", "similar paid"},
		{"ann,1;bo,2", "ann,1,Wages;bo,2,Wages", "similar similar"},
		{"ann,1", "ann,1,Invoice 8", "similar"},
		{"ann,1,Wages", "ann,1,Wages [corrected]", "similar"},
		{"ann,1.00,8 Jan 2031", "ann,1.00,47856", "similar"},
	})
}

func checkMemos(t *testing.T, state string, memos [][2]string) {
	t.Helper()
	for _, pair := range memos {
		sequel{"ann,1.00," + pair[0], "ann,1.00," + pair[1], state}.check(t, 0)
	}
}

func TestTheSameSumsArePaidAgainOnlyForAnotherPeriod(t *testing.T) {
	checkMemos(t, "similar", [][2]string{
		{"Wgaes", "Wages"},
		{"Wages", "Wages May"},
		{"Wages", "Salary 2031-05"},
		{"Wages Jan", "Wages January 2031"},
		{"Wk 5", "2031-W05"},
		{"Wgaes --period late", "Wages --period late"},
		{"Wgaes --period 2031-05", "Wages"},
		{"Rent --period 2031-01", "Rent --period Jan"},
		{"Rent --period 7 May", "Rent --period 2031-05-07"},
		{"March rent", "March rent --period 2031-03"},
		{"Wgaes 07 May", "Wages May 7th"},
		{"Wages 7 May 2031", "Wages 2031-05-07"},
		{"Wages May", "Wages 7 May"},
		{"Wages 7 May", "Wages 7 May --period May"},
		{"May 20 hours", "May 21 hours"},
		{"13th month", "Thirteenth month"},
	})
	checkMemos(t, "due", [][2]string{
		{"Wages 7 May", "Wages 14 May"},
		{"Week ending May 7th", "Week ending May 14th"},
		{"Week 1 of May", "Week 2 of May"},
		{"Wgaes May", "Wages June"},
		{"Wages 2031-05-06", "Wages 2031-06-05"},
		{"Wages December", "13th month"},
		{"Rent", "Rent --period 2031-06"},
		{"Rent --period 2031-05", "Rent --period June"},
		{"Rent --period 2031-05", "June rent"},
		{"Rent --period May 2031", "Rent --period May 2032"},
		{"Rent --period 7 May", "Rent --period 14 May"},
		{"March wages", "March wages --period week 2"},
		{"Wages --period May", "Bonus --period May bonus"},
	})
	checkSequels(t, []sequel{
		{"ann,1,Wgaes", "ann,1,Wages;bo,2,Wages;bo,3,Nets", "similar due due"},
		{"ann,1,Wgaes May;ann,1,Wgaes June", "ann,1,Wages June;ann,1,Wages May", "similar similar"},
		{"ann,1,Wages April;bo,2,Wgaes May", "ann,1,Wages May;bo,2,Wages May", "similar similar"},
		{"ann,1,Wages of week 7;bo,2,Nets", "ann,1.00,40 hours;bo,2.00,13th month", "due due"},
	})
}

func TestAFileIsNotPaidAgainWithItsDatesInAnotherCountrysOrder(t *testing.T) {
	checkMemos(t, "similar", [][2]string{
		{"2031-01-08", "1/8/2031"},
		{"2031-12-31", "12/31/2031"},
		{"12/31/2031", "31.12.2031"},
		{"08/01/2031", "1/8/2031"},
		{"1/8/2031", "8-Jan-31"},
		{"2031-05", "5/1/2031"},
		{"May-31", "5/1/2031"},
	})
	checkMemos(t, "due", [][2]string{
		{"1/8/2031", "1/15/2031"},
		{"1/1/2031", "2/1/2031"},
		{"31/01/2031", "28/02/2031"},
		{"2031-01-08", "1/15/2031"},
		{"4/3/2031", "3/4/2031 --period week 14"},
	})
}

func TestASumThatAnotherPayrollHadByChanceIsPaid(t *testing.T) {
	const other = "ann,1,Rope;cy,2,Tar;di,3,Nets"
	checkSequels(t, []sequel{
		{other, "ann,1,Twine;bo,4,Oil;bo,5,Hooks", "similar due due"},
		{other, "ann,1,Twine;cy,2,Oil;bo,5,Hooks", "similar similar due"},
		{other, "ann,2,Twine;cy,1,Oil", "due due"},
	})
}

func TestARowThatWasPaidByHandIsNotPaidAgain(t *testing.T) {
	for file, want := range map[string]State{"ann,1": Paid, "ann,1,Wages": Similar, "ann,2": Due} {
		b := newBooks()
		b.carryOut(Part{ID: order.NewID(), Body: order.Pay{To: charter.Address{Region: 1, Account: 1}, Amount: 100}})
		if rows, _ := b.run(t, file, ""); rows[0].State != want {
			t.Errorf("%s is %s, and not %s", file, rows[0].State, want)
		}
	}
}

func TestAFileIsNotPaidAgainWithItsPeriodCorrected(t *testing.T) {
	if knownbug.StillFails(t, "a-payroll-whose-period-is-corrected-is-paid-again", `2 rows are paid again`) {
		return
	}
	b := newBooks()
	b.run(t, "ann,1,Wages April;bo,2,Hire", "")
	if _, paid := b.run(t, "ann,1,Wages May;bo,2,Hire", ""); len(paid) > 0 {
		t.Errorf("%d rows are paid again", len(paid))
	}
}

func TestAFileIsNotPaidAgainWithEverySumAndMemoCorrected(t *testing.T) {
	if knownbug.StillFails(t, "a-wholly-corrected-payroll-is-paid-again", `2 rows are paid again`) {
		return
	}
	b := newBooks()
	b.run(t, "ann,1,Wages;bo,2,Hire", "")
	if _, paid := b.run(t, "ann,3,Pay;bo,4,Boat", ""); len(paid) > 0 {
		t.Errorf("%d rows are paid again", len(paid))
	}
}

// A debt is one row, through its edits. The tens of its amount never change, and tell it from the others.
type debt struct {
	payee  string
	amount int
	memo   string
}

func fileOf(debts []debt) string {
	var rows []string
	for _, d := range debts {
		rows = append(rows, fmt.Sprintf("%s,%d.00,%s", d.payee, d.amount, d.memo))
	}
	return strings.Join(rows, ";")
}

// A clerk pays part of a file, edits it, and runs it again. She keeps its period, and one paid row keeps its amount or its memo.
func TestHoweverAFileIsEditedEachRowIsPaidOnce(t *testing.T) {
	words := rapid.SampledFrom([]string{"", "Wages", "Wgaes", "40 hours", "Invoice 108", "Nets [mended]", "Lønn"})
	spellings := rapid.SampledFrom([]string{"", "May", "may 2031", "2031-05", "7 May", "5/7/2031", "07.05.2031", "May-31", "week 19"})
	labels := rapid.SampledFrom([][2]string{{}, {" --period May", ""}, {" --period May", " --period 2031-05"}, {" --period late", " --period Late"}})
	rapid.Check(t, func(t *rapid.T) {
		memo := func() string { return words.Draw(t, "words") + " " + spellings.Draw(t, "period") }
		debts, label := make([]debt, rapid.IntRange(1, 8).Draw(t, "rows")), labels.Draw(t, "labels")
		for i := range debts {
			debts[i] = debt{rapid.SampledFrom(staff).Draw(t, "payee"), 10*i + 1, memo()}
		}
		b, times := newBooks(), make([]int, len(debts))
		run := func(file string, answer Answer) (isAsked bool) {
			rows, paid := b.run(t, file, answer)
			for _, line := range paid {
				times[-line.Amount/1000]++
			}
			return slices.ContainsFunc(rows, func(row Row) bool { return row.State == Similar })
		}
		run(fileOf(debts[:rapid.IntRange(1, len(debts)).Draw(t, "paid")])+label[0], "")

		var edited []debt
		for i, d := range debts {
			reworded := rapid.Bool().Draw(t, "reworded")
			if reworded {
				d.memo = memo()
			}
			if i > 0 || !reworded {
				d.amount += rapid.IntRange(0, 2).Draw(t, "raise")
			}
			if i == 0 || times[i] == 0 || rapid.Bool().Draw(t, "kept") {
				edited = append(edited, d)
			}
		}
		before := slices.Clone(times)
		if run(fileOf(rapid.Permutation(edited).Draw(t, "sorted"))+label[1], "") {
			if !slices.Equal(times, before) {
				t.Fatalf("rows were paid before she answered: %v", times)
			}
			run(fileOf(edited)+label[1], SkipSimilar)
			if owed := slices.DeleteFunc(slices.Clone(edited), func(d debt) bool { return times[d.amount/10] > 0 }); len(owed) > 0 {
				run(fileOf(owed)+label[1], PaySimilar)
				run(fileOf(owed)+label[1], PaySimilar)
			}
		}
		if slices.Min(times) != 1 || slices.Max(times) != 1 {
			t.Fatalf("the rows were paid %v times", times)
		}
		if _, paid := b.run(t, fileOf(edited)+" --period 2031-09", ""); len(paid) != len(edited) {
			t.Fatalf("in another month, %d of %d rows are paid", len(paid), len(edited))
		}
	})
}

func TestASinglePaymentIsARowToo(t *testing.T) {
	abroad, local := order.Pay{To: charter.Address{Region: 2, Account: 5}, Amount: 1}, order.Pay{To: charter.Address{Region: 1, Account: 5}, Amount: 1}
	many := order.PayMany{Shares: []order.Share{{To: 5, Amount: 1}}}
	if !ShareARow(abroad, abroad, 1) || !ShareARow(local, many, 1) || ShareARow(abroad, many, 1) {
		t.Error("orders share a row by something other than payee, amount and memo")
	}
}
