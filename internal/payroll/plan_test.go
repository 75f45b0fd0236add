package payroll

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/knownbug"
	"kestrelsound.coop/islandline/order"
)

// books carry out any part under a new id. They call beforeRead as each read begins.
type books struct {
	network    *charter.Charter
	now        charter.Time
	lines      []client.Line
	used       map[order.ID]bool
	beforeRead func()
}

func (b *books) carryOut(part Part) {
	if b.used[part.ID] {
		return
	}
	b.used[part.ID] = true
	for _, row := range paymentsOf(part.Body, 1) {
		b.lines = append(b.lines, client.Line{Kind: client.KindPaid, Amount: -row.amount, Counterparty: b.network.FormatAddress(row.to), Order: part.ID, Memo: row.memo})
	}
}

func (b *books) History(_ context.Context, q client.HistoryQuery) (client.HistoryPage, error) {
	b.beforeRead()
	lines := slices.Clone(b.lines)
	if !q.NewestFirst {
		return client.HistoryPage{Lines: lines[:1]}, nil
	}
	slices.Reverse(lines)
	return client.HistoryPage{Lines: lines}, nil
}

func (b *books) Used(_ context.Context, ids []order.ID) (used []bool, _ error) {
	b.beforeRead()
	for _, id := range ids {
		used = append(used, b.used[id])
	}
	return used, nil
}

func (b *books) Payees(_ context.Context, accounts []charter.AccountID) ([]client.Payee, error) {
	b.beforeRead()
	return slices.Repeat([]client.Payee{{State: "open"}}, len(accounts)), nil
}

func (b *books) Account(context.Context) (client.Account, error) {
	return client.Account{Balance: charter.MaxAmount}, nil
}
func (b *books) Now(context.Context) (charter.Time, error)        { return b.now, nil }
func (b *books) Waiting(context.Context) ([]*order.Signed, error) { return nil, nil }
func (b *books) Pending(context.Context, *client.ExportID) (client.ExportPage, error) {
	return client.ExportPage{}, nil
}

func TestAnOrderInDoubtMayLandAtAnyMomentOfTheNextRun(t *testing.T) {
	network := chartertest.New("payroll", 2).Charter
	var rows []string
	for i := range order.MaxList + 5 {
		rows = append(rows, fmt.Sprintf("%s,0.01,wages\n", network.FormatAddress(charter.Address{Region: charter.RegionID(1 + i/(order.MaxList+3)), Account: charter.AccountID(1 + i)})))
	}
	plan := func(b *books) []Part {
		slices.Reverse(rows)
		wages, err := Read([]byte(strings.Join(rows, "")), "", network, network.ParseAddress)
		if err != nil {
			t.Fatal(err)
		}
		made, err := wages.Plan(t.Context(), b, Payer{Address: charter.Address{Region: 1}})
		if err != nil {
			t.Fatal(err)
		}
		return made.Parts
	}
	for lands := range 8 {
		b := &books{network: network, lines: []client.Line{{Kind: client.KindIssued}}, used: map[order.ID]bool{}, beforeRead: func() {}}
		first := plan(b)
		b.carryOut(first[0])
		b.used[first[2].ID] = true // It was refused.
		reads := 0
		b.beforeRead = func() {
			if reads++; reads == lands {
				b.carryOut(first[1])
			}
		}
		for _, part := range slices.Concat(plan(b), first) {
			b.carryOut(part)
		}
		if paid := len(b.lines) - 1; paid != len(rows) || len(plan(b)) != 0 {
			t.Errorf("if it lands before read %d, %d rows are paid %d times", lands, len(rows), paid)
		}
	}
}

func TestRowsAbroadAreInDoubtSoonAfterARestore(t *testing.T) {
	const day = 24 * 3600 * 1000
	founders := chartertest.New("payroll", 2)
	entry := *founders.Charter.Region(1)
	entry.Generation++
	network, err := founders.Charter.Preview(founders.Charter.Next(charter.Amendment{Region: &entry, Fence: 7}))
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		to         charter.RegionID
		generation uint32 // of the account's last export
		age        charter.Time
		inDoubt    bool
	}{
		"nothing sent since":   {2, 0, 90 * day, true},
		"sent a day ago":       {2, 1, day, true},
		"sent a month ago":     {2, 1, 30 * day, false},
		"a payroll that stays": {1, 0, day, false},
	} {
		wages, _ := Read([]byte(network.FormatAddress(charter.Address{Region: c.to, Account: 5})+",1"), "", network, network.ParseAddress)
		export := client.ExportID{Source: 1, Destination: 2, Index: certificate.Floor(c.generation)}
		b := &books{network: network, lines: []client.Line{{Seq: 1, Kind: client.KindExported, Export: &export}, {Seq: 2, Time: c.age}}, beforeRead: func() {}}
		if plan, err := wages.Plan(t.Context(), b, Payer{Address: charter.Address{Region: 1}}); err != nil || (plan.Doubt != "") != c.inDoubt {
			t.Errorf("%s: %q, %v", name, plan.Doubt, err)
		}
	}
}

func TestAnUndatedRowIsNotPaidAgainAtAnotherAmount(t *testing.T) {
	const day = 24 * 3600 * 1000
	network := chartertest.New("payroll", 2).Charter
	address := func(account charter.AccountID) string {
		return network.FormatAddress(charter.Address{Region: 1, Account: account})
	}
	spell := strings.NewReplacer("ann", address(1), "bo", address(2), ";", "\n").Replace
	for name, c := range map[string]struct {
		first, period, second string
		later                 charter.Time
		due                   int
	}{
		"one row corrected":            {"ann,1,Wages;bo,2,Wages", "", "ann,3,Wages;bo,2,Wages", 30 * day, 0},
		"every row corrected":          {"ann,1,Wages;bo,2", "", "ann,3,Wages;bo,4", 2 * day, 0},
		"the only row corrected":       {"ann,1,Wages", "", "ann,3,Wages", 0, 0},
		"corrected, with no period":    {"ann,1,Rent", "2031-05", "ann,3,Rent", 0, 0},
		"the difference":               {"ann,1,Wages", "", "ann,2,Wages short", 0, 1},
		"next week's, with none since": {"ann,1,Wages;bo,2", "", "ann,3,Wages;bo,4", 6 * day, 2},
		"named as another period's":    {"ann,1,Week 1;bo,2,Hire", "", "ann,1,Week 2;bo,4,Hire", 0, 2},
		"next year's, with none since": {"ann,1,Bonus December", "", "ann,3,Bonus December", 365 * day, 1},
	} {
		b := &books{network: network, lines: []client.Line{{Kind: client.KindIssued}}, used: map[order.ID]bool{}, beforeRead: func() {}}
		pay := func(rows, period string) int {
			wages, err := Read([]byte(spell(rows)), period, network, network.ParseAddress)
			if err != nil {
				t.Fatal(err)
			}
			plan, err := wages.Plan(t.Context(), b, Payer{Address: charter.Address{Region: 1}})
			if err != nil {
				t.Fatal(err)
			}
			for _, part := range plan.Parts {
				b.carryOut(part)
			}
			return plan.Payments
		}
		pay(c.first, c.period)
		b.now = c.later
		if due := pay(c.second, ""); due != c.due {
			t.Errorf("%s: %d rows are paid", name, due)
		}
	}
}

func TestTwoTreasurersMakeTheSameOrderHoweverEachSortedTheFile(t *testing.T) {
	network := chartertest.New("payroll", 2).Charter
	ann, bo := network.FormatAddress(charter.Address{Region: 1, Account: 1})+",1\n", network.FormatAddress(charter.Address{Region: 1, Account: 2})+",2\n"
	var parts []Part
	for _, content := range []string{ann + bo, bo + ann} {
		wages, _ := Read([]byte(content), "", network, network.ParseAddress)
		plan, err := wages.Plan(t.Context(), &books{network: network, lines: []client.Line{{}}, beforeRead: func() {}}, Payer{Address: charter.Address{Region: 1}})
		if err != nil {
			t.Fatal(err)
		}
		parts = append(parts, plan.Parts...)
	}
	if len(parts) != 2 || parts[0].ID != parts[1].ID || !reflect.DeepEqual(parts[0].Body, parts[1].Body) {
		t.Fatalf("the orders are %+v", parts)
	}
	if direct := DirectID(parts[0].DraftID()); direct != parts[0].ID {
		t.Errorf("its draft stands for %s, and not %s", direct, parts[0].ID)
	}
}

// paidAfter pays one file, and returns how many rows of the next are then paid.
func paidAfter(t *testing.T, first, second string) (payments int) {
	network := chartertest.New("payroll", 2).Charter
	address := func(account charter.AccountID) string {
		return network.FormatAddress(charter.Address{Region: 1, Account: account})
	}
	spell := strings.NewReplacer("ann", address(1), "bo", address(2), ";", "\n").Replace
	b := &books{network: network, lines: []client.Line{{Kind: client.KindIssued}}, used: map[order.ID]bool{}, beforeRead: func() {}}
	for _, rows := range []string{first, second} {
		wages, err := Read([]byte(spell(rows)), "", network, network.ParseAddress)
		if err != nil {
			t.Fatal(err)
		}
		plan, err := wages.Plan(t.Context(), b, Payer{Address: charter.Address{Region: 1}})
		if err != nil {
			t.Fatal(err)
		}
		for _, part := range plan.Parts {
			b.carryOut(part)
		}
		payments = plan.Payments
	}
	return payments
}

func TestARowIsNotPaidAgainUnderACorrectedMemo(t *testing.T) {
	for name, c := range map[string]struct {
		first, second string
		due           int
	}{
		"a word corrected":         {"ann,1,Wgaes;bo,2,Wages", "ann,1,Wages;bo,2,Wages", 0},
		"a month corrected":        {"ann,1,April;bo,2,May", "ann,1,May;bo,2,May", 0},
		"a row added beside it":    {"ann,1,Invoice 7;bo,2,Nets", "ann,1,Invoice 7;ann,1,Invoice 8;bo,2,Nets", 1},
		"another amount and memo":  {"ann,1,Invoice 7;bo,2,Nets", "ann,3,Invoice 8;bo,2,Nets", 1},
		"in a file of its own":     {"ann,1,Invoice 7;bo,2,Nets", "ann,1,Invoice 8", 1},
		"another period's payroll": {"ann,1,Week 1;bo,2,Hire", "ann,1,Week 2;bo,2,Hire", 2},
	} {
		if due := paidAfter(t, c.first, c.second); due != c.due {
			t.Errorf("%s: %d rows are paid", name, due)
		}
	}
}

func TestAFileIsNotPaidAgainWithEveryMemoCorrected(t *testing.T) {
	if knownbug.StillFails(t, "a-payroll-with-every-memo-corrected-is-paid-again", `2 rows are paid again`) {
		return
	}
	if due := paidAfter(t, "ann,1,Wgaes;bo,2,Wgaes", "ann,1,Wages;bo,2,Wages"); due != 0 {
		t.Errorf("%d rows are paid again", due)
	}
}
