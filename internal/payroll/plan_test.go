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
	"kestrelsound.coop/islandline/order"
)

// books carry out any part under a new id. They call beforeRead as each read begins.
type books struct {
	network    *charter.Charter
	now        charter.Time
	lines      []client.Line
	used       map[order.ID]bool
	purpose    string // of every export
	beforeRead func()
	replaced   []Books
	hidden     bool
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
func (b *books) Replaced(context.Context) ([]Books, bool, error)  { return b.replaced, b.hidden, nil }
func (b *books) Now(context.Context) (charter.Time, error)        { return b.now, nil }
func (b *books) Waiting(context.Context) ([]*order.Signed, error) { return nil, nil }
func (b *books) Pending(context.Context, *client.ExportID) (client.ExportPage, error) {
	return client.ExportPage{}, nil
}

func (b *books) Export(context.Context, client.ExportID) (client.Export, error) {
	return client.Export{Purpose: b.purpose}, nil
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

func restoredNetwork(t *testing.T) *charter.Charter {
	founders := chartertest.New("payroll", 2)
	entry := *founders.Charter.Region(1)
	entry.Generation++
	network, err := founders.Charter.Preview(founders.Charter.Next(charter.Amendment{Region: &entry, Fence: 7}))
	if err != nil {
		t.Fatal(err)
	}
	return network
}

// planAbroad plans one row for another region. The account has a line of each kind, to that payee and of that sum.
func planAbroad(t *testing.T, network *charter.Charter, purpose string, kinds ...string) (State, Plan) {
	payee := network.FormatAddress(charter.Address{Region: 2, Account: 5})
	b := &books{network: network, purpose: purpose, beforeRead: func() {}}
	for _, kind := range kinds {
		b.lines = append(b.lines, client.Line{Kind: kind, Counterparty: payee, Amount: -1_00, Export: &client.ExportID{Source: 1, Destination: 2}})
	}
	wages, _ := Read([]byte(payee+",1"), "", network, network.ParseAddress)
	plan, err := wages.Plan(t.Context(), b, Payer{Address: charter.Address{Region: 1}})
	if err != nil {
		t.Fatal(err)
	}
	return wages.Rows[0].State, plan
}

func TestARowThatCameBackIsInDoubtAfterARestore(t *testing.T) {
	if state, plan := planAbroad(t, restoredNetwork(t), "payment", client.KindExported, client.KindReturned); state != Returned || plan.Doubt == "" {
		t.Errorf("the row is %s, and the doubt is %q", state, plan.Doubt)
	}
}

func TestOnlyAPaymentAbroadPaysARow(t *testing.T) {
	for purpose, want := range map[string]State{"payment": Paid, "purse": Due, "grant": Due, "homecoming": Due, "refund": Due} {
		if state, _ := planAbroad(t, testNetwork, purpose, client.KindExported); state != want {
			t.Errorf("after a %s the row is %s", purpose, state)
		}
	}
}

func TestARetriedOrderHasTheRowsThatItFirstHad(t *testing.T) {
	b, id := newBooks(), order.NewID()
	plan := func(file string) Part {
		made, err := b.read(t, file).Plan(t.Context(), b, Payer{Address: charter.Address{Region: 1}, Retried: &id, Similar: SkipSimilar})
		if err != nil {
			t.Fatal(err)
		}
		return Part{ID: id, Body: made.Parts[0].Body}
	}
	b.run(t, "ann,1,Wages;bo,2,Wages", "")
	const grown = "ann,1,Wages;bo,3,Wages;di,5,Wages;cy,4,Wages"
	first := plan(grown)
	b.carryOut(first)
	if again := plan(grown); !reflect.DeepEqual(again, first) {
		t.Errorf("the order was %v, and its retry is %v", first, again)
	}
	if reflect.DeepEqual(plan(grown+";eve,6,Wages"), first) {
		t.Error("a file with another row would get the first one's receipt")
	}
}

func TestRowsAbroadAreInDoubtSoonAfterARestore(t *testing.T) {
	network := restoredNetwork(t)
	for name, c := range map[string]struct {
		to         charter.RegionID
		generation uint32 // of the account's last export
		age        charter.Time
		inDoubt    bool
	}{
		"nothing sent since":   {2, 0, 90 * aDay, true},
		"sent a day ago":       {2, 1, aDay, true},
		"sent a month ago":     {2, 1, 30 * aDay, false},
		"a payroll that stays": {1, 0, aDay, false},
	} {
		wages, _ := Read([]byte(network.FormatAddress(charter.Address{Region: c.to, Account: 5})+",1"), "", network, network.ParseAddress)
		export := client.ExportID{Source: 1, Destination: 2, Index: certificate.Floor(c.generation)}
		b := &books{network: network, lines: []client.Line{{Seq: 1, Kind: client.KindExported, Export: &export}, {Seq: 2, Time: c.age}}, beforeRead: func() {}}
		if plan, err := wages.Plan(t.Context(), b, Payer{Address: charter.Address{Region: 1}}); err != nil || (plan.Doubt != "") != c.inDoubt {
			t.Errorf("%s: %q, %v", name, plan.Doubt, err)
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
	if direct := parts[0].DraftID().AsPayroll(); direct != parts[0].ID {
		t.Errorf("its draft stands for %s, and not %s", direct, parts[0].ID)
	}
}

// An order of the last release's may be in doubt when this one runs the same file.
func TestAFilesIDsAreThoseThatTheReleaseOfLevel2GaveIt(t *testing.T) {
	network := chartertest.New("payroll", 2).Charter
	wages, _ := Read([]byte(network.FormatAddress(charter.Address{Region: 1, Account: 5})+",1,May"), "", network, network.ParseAddress)
	for want, payer := range map[string]Payer{
		"706179726f6c6cde674b6bda00000000": {Address: charter.Address{Region: 1}},
		"706179726f6c6c3b94044a2600000000": {Address: charter.Address{Region: 1, Account: 7}, Secret: []byte{3}},
	} {
		plan, err := wages.Plan(t.Context(), &books{network: network, lines: []client.Line{{Time: 9, Amount: 4}}, beforeRead: func() {}}, payer)
		if err != nil {
			t.Fatal(err)
		}
		if got := plan.Parts[0].ID.String(); got != want {
			t.Errorf("the id is %s, want %s", got, want)
		}
	}
}
