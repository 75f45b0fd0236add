package report

import (
	"cmp"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
)

func closing(a *Account) charter.Amount { return a.Closing }
func owes(a *Account) charter.Amount    { return a.Owes }
func isDebtor(a *Account) bool          { return a.Owes > 0 || a.OwedBefore > 0 }

// ranked returns some accounts, those with the greatest value first, and the sum of their values.
func (r *Report) ranked(wanted func(*Account) bool, value func(*Account) charter.Amount) (accounts []*Account, sum charter.Amount) {
	for i := range r.Accounts {
		if a := &r.Accounts[i]; wanted(a) {
			accounts, sum = append(accounts, a), sum+value(a)
		}
	}
	slices.SortFunc(accounts, func(a, b *Account) int { return cmp.Or(cmp.Compare(value(b), value(a)), cmp.Compare(a.ID, b.ID)) })
	return accounts, sum
}

// listing gives a table a row for each account, which says whose it is before the table's own cells.
func (r *Report) listing(t table, accounts []*Account, cells func(*Account) []any) table {
	t.Count, t.Columns = len(accounts), append([]string{"address", "member_number", "name", "kind"}, t.Columns...)
	t.row = func(i int) []any {
		a := accounts[i]
		return append([]any{r.address(a.ID), text(a.Number), text(a.Name), r.kind(a)}, cells(a)...)
	}
	return t
}

func (r *Report) kind(a *Account) string {
	switch {
	case a.ID == charter.Treasury:
		return "treasury"
	case a.Home.Region != 0:
		return "purse of " + r.Charter.FormatAddress(a.Home)
	case a.Closed:
		return "closed"
	}
	return "member"
}

func (r *Report) balances() table {
	accounts, sum := r.ranked(func(*Account) bool { return true }, closing)
	return r.listing(table{
		File: "balances", Title: "Balances", Columns: []string{"opening", "closing"},
		Note: fmt.Sprintf("They come to %s. Members' purses on other islands are in those islands' reports.", r.money(sum)),
		Plot: r.histogram("Accounts by closing balance", accounts, closing),
	}, accounts, func(a *Account) []any { return []any{a.Opening, a.Closing} })
}

func (r *Report) dormant() table {
	accounts, sum := r.ranked(r.IsDormant, closing)
	return r.listing(table{
		File: "dormant", Title: "Dormant accounts", Columns: []string{"unused_since", "closing"},
		Note: fmt.Sprintf("Accounts that had given no order and sent nothing for %d days. They hold %s.", r.DormantDays, r.money(sum)),
		Plot: r.histogram("Dormant accounts by closing balance", accounts, closing),
	}, accounts, func(a *Account) []any { return []any{r.timestamp(a.Used), a.Closing} })
}

func (r *Report) debts() table {
	accounts, sum := r.ranked(isDebtor, owes)
	return r.listing(table{
		File: "debts", Title: "Debts", Columns: []string{"opening_debt", "closing_debt"},
		Note: fmt.Sprintf("What corrections have charged and accounts could not yet pay. It comes to %s.", r.money(sum)),
		Plot: r.histogram("Accounts by closing debt", accounts, owes),
	}, accounts, func(a *Account) []any { return []any{a.OwedBefore, a.Owes} })
}
