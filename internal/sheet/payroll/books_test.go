package payroll_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
	"kestrelsound.coop/islandline/order"
)

const day charter.Time = 24 * 60 * 60 * 1000

// An office is a payer's [payroll.Books], read straight from a real ledger. Ann and Bo live in its region, and Cai abroad.
type office struct {
	*testing.T
	network *ledgertest.Network
	payer   ledgertest.Member
	members map[string]ledgertest.Member
	waiting []*order.Signed
	others  []payroll.OtherAccount
	home    string // of a purse
	// beforeRead is called as each read begins.
	beforeRead func()
}

func newOffice(t *testing.T, network *ledgertest.Network) *office {
	skerry, holm := network.Ledgers[0], network.Ledgers[1]
	return &office{
		T: t, network: network, payer: skerry.Member("firm", 100_000_00), beforeRead: func() {},
		members: map[string]ledgertest.Member{"ann": skerry.Member("ann", 0), "bo": skerry.Member("bo", 0), "cai": holm.Member("cai", 0)},
	}
}

func (o *office) Account(context.Context) (client.Account, error) {
	o.beforeRead()
	return client.Account{Balance: o.payer.Balance(), Home: o.home, Unreconciled: o.payer.Region.View.Withheld(o.network.Charter)}, nil
}

func (o *office) Run(_ context.Context, name, from string) (client.RunPage, error) {
	o.beforeRead()
	view := o.payer.Region.View
	account, _ := view.Account(o.payer.Account)
	page, err := payroll.ReadRun(view, o.network.Charter, account, func(charter.AccountID) bool { return true }, name, from)
	page.Now = o.network.Now
	return page, err
}

func (o *office) History(_ context.Context, q client.HistoryQuery) (page client.HistoryPage, _ error) {
	o.beforeRead()
	for _, p := range o.payer.Region.Books.Postings(o.payer.Account) {
		line := client.Line{Seq: p.Seq, Time: p.Time, Kind: p.Kind.String(), Amount: p.Amount, Order: p.Order, Memo: p.Memo}
		if p.Counterparty.Region != 0 {
			line.Counterparty = o.network.Charter.FormatAddress(p.Counterparty)
		}
		if p.Kind == ledger.Exported || p.Kind == ledger.Returned {
			line.Export = &client.ExportID{Source: o.payer.Region.ID, Destination: p.Counterparty.Region, Index: p.Index}
		}
		page.Lines = append(page.Lines, line)
	}
	if q.NewestFirst {
		slices.Reverse(page.Lines)
	}
	return page, nil
}

func (o *office) Replaced(context.Context) ([]payroll.Books, bool, error) { return nil, false, nil }

func (o *office) Waiting(context.Context) ([]*order.Signed, error) {
	o.beforeRead()
	return o.waiting, nil
}

func (o *office) Payees(_ context.Context, accounts []charter.AccountID) ([]client.Payee, error) {
	o.beforeRead()
	return slices.Repeat([]client.Payee{{State: "open"}}, len(accounts)), nil
}

// travel returns the office of the payer's new purse in Cai's region.
func (o *office) travel() *office {
	o.payer.Order(order.LoadPurse{Region: 2, Amount: 100_00})
	o.network.Settle()
	purse := *o
	purse.payer, purse.home = o.payer.In(o.network.Ledgers[1]), o.network.Charter.FormatAddress(o.payer.Address())
	purse.others, o.others = []payroll.OtherAccount{{Region: 1, Books: o}}, []payroll.OtherAccount{{Region: 2, Books: &purse}}
	return &purse
}

// try plans a file whose rows, such as "ann,10,Wages", have spaces between them.
func (o *office) try(run, rows string, from payroll.Payer) (*payroll.Payroll, payroll.Plan, error) {
	o.Helper()
	file := "address,amount,memo\n" + strings.ReplaceAll(rows, " ", "\n")
	wages, err := payroll.Read(o.Context(), payroll.File{Content: []byte(file)}, run, o.network.Charter, func(name string) (charter.Address, error) {
		if member, known := o.members[name]; known {
			return member.Address(), nil
		}
		return charter.Address{}, fmt.Errorf("%q is nobody", name)
	})
	if err != nil {
		o.Fatal(err)
	}
	from.Address, from.Others = o.payer.Address(), o.others
	plan, err := wages.Plan(o.Context(), o, from)
	return wages, plan, err
}

// plan fails unless the rows have some states, if any are given.
func (o *office) plan(run, rows string, answer payroll.Answer, want ...payroll.State) payroll.Plan {
	o.Helper()
	wages, plan, err := o.try(run, rows, payroll.Payer{Similar: answer})
	if err != nil {
		o.Fatal(err)
	}
	for i, state := range want {
		if wages.Rows[i].State != state {
			o.Fatalf("in the run %q, row %d of %q is %s, want %s", run, i+1, rows, wages.Rows[i].State, state)
		}
	}
	return plan
}

// send returns the first refusal.
func (o *office) send(parts ...order.PayRun) ledger.Refusal {
	for _, part := range parts {
		if refusal := o.payer.Order(part).Refusal; refusal != ledger.Accepted {
			return refusal
		}
	}
	return ledger.Accepted
}

func (o *office) pay(run, rows string, answer payroll.Answer, want ...payroll.State) {
	o.Helper()
	if refusal := o.send(o.plan(run, rows, answer, want...).Parts...); refusal != ledger.Accepted {
		o.Fatal(refusal)
	}
}

// hasPaid checks, in whole units, what Ann, Bo and Cai hold once all has settled. It audits the books too.
func (o *office) hasPaid(want ...charter.Amount) {
	o.Helper()
	o.network.Settle()
	for i, name := range []string{"ann", "bo", "cai"} {
		if got := o.members[name].Balance(); got != want[i]*100 {
			o.Errorf("%s has %d, want %d", name, got, want[i]*100)
		}
	}
	for _, region := range o.network.Ledgers {
		if report, _ := audit.Deep(o.Context(), o.network.Founding, region.Books); len(report.Findings) > 0 {
			o.Error(report.Findings)
		}
	}
}
