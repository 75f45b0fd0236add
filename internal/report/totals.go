package report

import (
	"encoding/json"
	"errors"
	"io"

	"kestrelsound.coop/islandline/charter"
)

// TotalsFile holds a region's [Totals], for the network's report.
const TotalsFile = "totals.json"

const totalsFormat = "islandline totals 1"

// mostTotalsBytes is ten times what a region of a network of 250 writes.
const mostTotalsBytes = 1 << 20

// Totals are a region's report in sum. They name no member, so they may travel by any road. Nobody signs them.
type Totals struct {
	Format      string
	Network     charter.NetworkID
	Region      charter.RegionID
	From, Until charter.Time
	// Sound means that the audit held, and that no correction was outstanding.
	Sound bool

	Flows                     Flows
	Treasury, Members, Purses charter.Amount // the closing balances
	Issued, Corrected, Loss   charter.Amount // of all time
	Trade                     []Trade
}

// Totals sums the balances from the accounts, and not from the flows, so that the trial balance compares the two.
func (r *Report) Totals() Totals {
	t := Totals{
		Format: totalsFormat, Network: r.Charter.Network, Region: r.Audit.Region, From: r.From, Until: r.Until,
		Sound: len(r.Audit.Findings) == 0 && !r.Fenced && len(r.Unreconciled) == 0,
		Flows: r.Region, Issued: r.Issued, Corrected: r.Corrected, Loss: r.Loss, Trade: r.Trade,
	}
	for _, a := range r.Accounts {
		switch {
		case a.ID == charter.Treasury:
			t.Treasury += a.Closing
		case a.Home.Region != 0:
			t.Purses += a.Closing
		default:
			t.Members += a.Closing
		}
	}
	return t
}

// Balances returns what all the region's accounts held.
func (t Totals) Balances() charter.Amount { return t.Treasury + t.Members + t.Purses }

// byHand returns what the trustees have booked, as a correction or a loss, with no export behind it.
func (t Totals) byHand() charter.Amount {
	sum := t.Corrected + t.Loss
	for _, trade := range t.Trade {
		sum -= trade.Amended
	}
	return sum
}

// unbalanced returns by how much the trial balance's debits exceed its credits.
func (t Totals) unbalanced() charter.Amount {
	sum := t.Issued + t.byHand() - t.Loss - t.Balances()
	for _, trade := range t.Trade {
		sum += trade.Closing()
	}
	return sum
}

func (t Totals) write(w io.Writer) error { return json.NewEncoder(w).Encode(t) }

// ErrNotTotals is for a file of any other kind.
var ErrNotTotals = errors.New("it is not the " + TotalsFile + " of a region's report")

// ReadTotals reads a [TotalsFile].
func ReadTotals(text []byte) (t Totals, err error) {
	if len(text) > mostTotalsBytes || json.Unmarshal(text, &t) != nil || t.Format != totalsFormat {
		return t, ErrNotTotals
	}
	if t.unbalanced() != 0 || t.Flows.Closing() != t.Balances() {
		return t, errors.New("its figures do not add up, so it has been changed")
	}
	return t, nil
}

// trialBalance takes the ledger's side: what accounts hold is owed to them, and so is a credit.
func (r *Report) trialBalance(t Totals) table {
	var rows [][]any
	var debits, credits charter.Amount
	add := func(account string, debit charter.Amount) {
		rows = append(rows, []any{account, max(debit, 0), max(-debit, 0)})
		debits, credits = debits+max(debit, 0), credits+max(-debit, 0)
	}
	add("Issued here", t.Issued)
	for _, trade := range t.Trade {
		if trade.Closing() != 0 {
			add("Net position with "+r.regionName(trade.Peer), trade.Closing())
		}
	}
	add("Booked by hand", t.byHand())
	add("Booked as lost", -t.Loss)
	add("Treasury", -t.Treasury)
	add("Members", -t.Members)
	add("Visitors' purses", -t.Purses)
	return table{
		File: "trial-balance", Title: "Trial balance", Columns: []string{"account", "debit", "credit"},
		Note: "Debits are where the region's money came from, and credits are where it is.",
	}.with(append(rows, []any{"Total", debits, credits}))
}
