package collection

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/plain"
	"kestrelsound.coop/islandline/order"
)

// A State says how a row stands.
type State string

// The states. Only the first two are sent.
const (
	Due         State = "due"
	Missed      State = "missed" // due, but the payer could not meet the last try
	Collected   State = "collected"
	Nothing     State = "nothing"   // its amount is zero
	Forgotten   State = "forgotten" // its period is older than the collections that its mandate keeps
	NoMandate   State = State(client.CodeNoMandate)
	OverMandate State = State(client.CodeOverMandate)
	WrongPeriod State = State(client.CodeWrongPeriod)
)

// IsDue reports whether a row's mandate allows it.
func (s State) IsDue() bool { return s == Due || s == Missed }

// IsSettled reports whether the payee has all that the row asks. A period that was collected in a smaller sum cannot be topped up.
func (r *Row) IsSettled() bool { return r.Taken == r.Amount }

// A Reader reads a page of the payee's mandates.
type Reader func(context.Context, client.MandateQuery) (client.MandatePage, error)

// Spellings returns the names under which a payee may hold the mandates that she calls by one, which has passed [order.MandateName].
func Spellings(ctx context.Context, read Reader, typed string) ([]string, error) {
	listed, err := read(ctx, client.MandateQuery{})
	name, _ := order.MandateName(typed)
	names := []string{name}
	// The list is of the first few names, so the likeliest spellings are tried even if it lacks them.
	likeliest := []string{strings.ToLower(strings.Join(strings.Fields(typed), " ")), plain.Words(name), norm.NFD.String(name)}
	for _, other := range append(likeliest, listed.Names...) {
		if plain.Words(other) == plain.Words(name) && !slices.Contains(names, other) {
			names = append(names, other)
		}
	}
	return names, err
}

// Assess gives each row its state. It tells progress how many rows it has done.
func (f *File) Assess(ctx context.Context, read Reader, progress func(done int)) error {
	names, err := Spellings(ctx, read, f.typed)
	if err != nil {
		return err
	}
	payers := slices.Sorted(maps.Keys(f.rowOf))
	twins := map[*Row]*client.Mandate{}
	for _, name := range names[1:] {
		err := f.visit(ctx, read, name, payers, func(int) {}, func(row *Row, m *client.Mandate) {
			if m != nil {
				twins[row] = ruling(m, twins[row])
			}
		})
		if err != nil {
			return err
		}
	}
	return f.visit(ctx, read, names[0], payers, progress, func(row *Row, m *client.Mandate) { f.assess(row, ruling(m, twins[row])) })
}

// ruling chooses between a payer's mandates of one name in two spellings. They count as one, with the terms that she gave last.
func ruling(a, b *client.Mandate) *client.Mandate {
	switch {
	case a == nil || b == nil:
		return cmp.Or(a, b)
	case len(a.Taken) > 0:
		return a
	case len(b.Taken) > 0, a.Ended && !b.Ended, a.Ended == b.Ended && a.Given < b.Given:
		return b
	}
	return a
}

// visit passes each payer's row to take, with her mandate of one spelling, or nil.
func (f *File) visit(ctx context.Context, read Reader, name string, payers []charter.AccountID, progress func(done int), take func(*Row, *client.Mandate)) error {
	for done := 0; done < len(payers); progress(done) {
		page, err := read(ctx, client.MandateQuery{Name: name, Period: f.Period, From: f.Rows[f.rowOf[payers[done]]].From})
		if err != nil {
			return err
		}
		f.Present = f.Period.Every.At(page.Now)
		held := make(map[string]*client.Mandate, len(page.Mandates))
		for i := range page.Mandates {
			held[page.Mandates[i].Payer] = &page.Mandates[i]
		}
		covered := len(payers)
		if next, err := f.network.ParseAddress(page.Next); err == nil {
			covered, _ = slices.BinarySearch(payers, next.Account)
		}
		if covered <= done {
			return fmt.Errorf("the list of mandates does not advance at %s", page.Next)
		}
		for ; done < covered; done++ {
			row := &f.Rows[f.rowOf[payers[done]]]
			take(row, held[row.From])
		}
	}
	return nil
}

var whyMissed = map[client.Code]string{
	"insufficient_funds": "the balance was too small",
	"over_daily_limit":   "it was over the payer's daily limit",
	"account_frozen":     "the account was frozen",
	"account_closed":     "the account is closed",
}

// WhyMissed words the refusal of a collection that its payer could not meet.
func WhyMissed(missed *client.Collection) string { return whyMissed[missed.Refusal] }

func (f *File) assess(row *Row, m *client.Mandate) {
	*row = Row{Line: row.Line, From: row.From, Amount: row.Amount, account: row.account, State: Due}
	if m != nil {
		row.Name, row.mandate = m.PayerName, m.Name
	}
	switch money := f.network.Currency.Format; {
	case m != nil && len(m.Taken) > 0:
		row.State, row.Taken, row.Order = Collected, m.Taken[0].Amount, m.Taken[0].Order
		if !row.IsSettled() {
			row.Detail = money(row.Taken) + " was collected, and a period is collected only once"
		}
	case row.Amount == 0:
		row.State = Nothing
	case m == nil:
		row.State, row.Detail = NoMandate, fmt.Sprintf("no mandate for %q was given", f.Name)
	case f.Period.End() <= m.Forgotten:
		row.State, row.Detail = Forgotten, "the mandate no longer keeps that period: the account's history says whether it was collected"
	case m.Ended:
		row.State, row.Detail = NoMandate, "the mandate has ended"
	case m.Every != f.Period.Every:
		row.State, row.Detail = WrongPeriod, fmt.Sprintf("the mandate is by the %s", m.Every)
	case row.Amount > m.Cap:
		row.State, row.Detail = OverMandate, "the mandate allows "+money(m.Cap)
	case m.Missed != nil && m.Missed.Period == f.Period:
		row.State, row.Detail = Missed, WhyMissed(m.Missed)
	}
}

// Obstacle says why no row can be collected now, if that is so.
func (f *File) Obstacle() error {
	if f.Present != f.Period {
		return fmt.Errorf("it is now %s, in UTC, and %s can be collected only while it lasts", f.Present, f.Period)
	}
	return nil
}

// A Tally counts rows, and sums them.
type Tally struct {
	Rows int            `json:"rows"`
	Sum  charter.Amount `json:"sum"`
}

// Add counts one more row.
func (t *Tally) Add(amount charter.Amount) {
	*t = Tally{t.Rows + 1, min(t.Sum+amount, charter.MaxAmount)}
}

// Tallies returns the rows that are due, those that have been collected, and those that their mandates do not allow.
func (f *File) Tallies() (due, collected, barred Tally) {
	for _, row := range f.Rows {
		switch {
		case row.State.IsDue():
			due.Add(row.Amount)
		case row.State == Collected:
			collected.Add(row.Taken)
		case row.State != Nothing && row.State != Forgotten:
			barred.Add(row.Amount)
		}
	}
	return due, collected, barred
}

// partRows keeps a part to a few milliseconds of the ledger's time, since payments wait while it is applied.
const partRows = order.MaxList / 2

// Parts returns the orders that collect the rows which are due. They may be sent in any order, under any ids, and any number of times.
func (f *File) Parts() (parts []order.Collect) {
	charges := map[string][]order.Charge{}
	for _, payer := range slices.Sorted(maps.Keys(f.rowOf)) { // as the ledger keeps them
		if row := &f.Rows[f.rowOf[payer]]; row.State.IsDue() {
			charges[row.mandate] = append(charges[row.mandate], order.Charge{From: payer, Amount: row.Amount})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(charges)) {
		for rows := range slices.Chunk(charges[name], partRows) {
			parts = append(parts, order.Collect{Name: name, Period: f.Period, Rows: rows})
		}
	}
	return parts
}
