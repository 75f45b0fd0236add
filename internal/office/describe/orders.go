// Package describe puts orders, times and sizes into words for a person, and makes a stranger's text safe to print.
package describe

import (
	"fmt"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/order"
)

// What a person signs is put into words here, from the bytes that they sign.
// Text that a drafter chose is quoted, so that it cannot pass for ours.

// A Describer names regions, accounts and amounts as the office's charter does.
type Describer struct {
	*office.Office
}

// NewDescriber reads nothing yet.
func NewDescriber(o *office.Office) *Describer {
	return &Describer{Office: o}
}

// Order says what an order does.
func (w *Describer) Order(o order.Order) string {
	region := w.RegionName(o.Region)
	local := func(account charter.AccountID) string {
		return w.Charter.FormatAddress(charter.Address{Region: o.Region, Account: account})
	}
	if draft := office.SoleDraft(o); draft != nil {
		return "A proposal, for a second officer: " + w.Order(draft.Order)
	}
	switch body := o.Body.(type) {
	case order.Pay:
		return fmt.Sprintf("%s pays %s to %s.", local(o.Account), w.Money(body.Amount), w.Charter.FormatAddress(body.To))
	case order.PayMany, order.PayRun:
		return fmt.Sprintf("%s pays a payroll of %s, in %s.", local(o.Account), w.Money(order.Commits(body)), Count(len(order.PaymentsOf(body, o.Region)), "row"))
	case order.Refund:
		return fmt.Sprintf("%s refunds %s of line %d.", local(o.Account), w.Money(body.Amount), body.Posting)
	case order.LoadPurse:
		return fmt.Sprintf("%s loads its purse in %s with %s.", local(o.Account), w.RegionName(body.Region), w.Money(body.Amount))
	case order.Standing:
		return fmt.Sprintf("%s tops its purse in %s up to %s when it falls below %s, by at most %s in all.",
			local(o.Account), w.RegionName(body.Region), w.Money(body.High), w.Money(body.Low), w.Money(body.Cap))
	case order.EndStanding:
		return fmt.Sprintf("%s ends its standing allowance in %s.", local(o.Account), w.RegionName(body.Region))
	case order.GiveMandate:
		return fmt.Sprintf("%s lets %s collect up to %s a %s, for %q.", local(o.Account), local(body.Payee), w.Money(body.Cap), body.Every, body.Name)
	case order.EndMandate:
		return fmt.Sprintf("%s ends its mandate to %s for %q.", local(o.Account), local(body.Payee), body.Name)
	case order.Collect:
		return fmt.Sprintf("%s collects %q, in %s.", local(o.Account), body.Memo(), Count(len(body.Rows), "row"))
	case order.SendHome:
		return fmt.Sprintf("%s sends home the purse in %s.", local(o.Account), w.RegionName(body.Region))
	case order.Cancel:
		return fmt.Sprintf("%s cancels its export number %d to %s.", local(o.Account), body.Index, w.RegionName(body.Destination))
	case order.AddKey:
		if body.ReadOnly {
			return fmt.Sprintf("%s adds the key %s, to read only.", local(o.Account), body.Key)
		}
		if body.Confined {
			return fmt.Sprintf("%s adds the key %s, only to pay under its daily limit.", local(o.Account), body.Key)
		}
		return fmt.Sprintf("%s adds the key %s.", local(o.Account), body.Key)
	case order.RevokeKey:
		return fmt.Sprintf("%s revokes the key %s.", local(o.Account), body.Key)
	case order.ConfineKey:
		return fmt.Sprintf("%s lets the key %s only pay, under a daily limit.", local(o.Account), body.Key)
	case order.SetLimit:
		return fmt.Sprintf("%s asks for %s.", local(o.Account), w.Daily(body.Daily))
	case order.GrantLimit:
		return fmt.Sprintf("Give %s %s.", local(body.Account), w.Daily(body.Daily))
	case order.Freeze:
		if body.Frozen {
			return fmt.Sprintf("Freeze %s.", local(body.Account))
		}
		return fmt.Sprintf("Thaw %s.", local(body.Account))
	case order.Close:
		return fmt.Sprintf("Close %s to payments, for good.", local(body.Account))
	case order.Open:
		return fmt.Sprintf("Open %s in %s: %s.", Count(len(body.Members), "account"), region,
			describeEach(body.Members, func(m order.Member) string { return fmt.Sprintf("%q with the key %s", m.Name, m.Key) }))
	case order.Invite:
		return fmt.Sprintf("Invite %q to %s, by the invitation %s.", body.Name, region, body.Invitation)
	case order.Withdraw:
		return fmt.Sprintf("Withdraw the invitation %s.", body.Invitation)
	case order.Enrol:
		return fmt.Sprintf("Use an invitation to open an account in %s, with the key %s.", region, body.Key)
	case order.FileCards:
		return fmt.Sprintf("File %s: %s.", Count(len(body.Cards), "card"),
			describeEach(body.Cards, func(c order.Card) string {
				return fmt.Sprintf("%s has number %q and phone %q", local(c.Account), c.Number, c.Phone)
			}))
	case order.Letters:
		return fmt.Sprintf("Give %s, in place of any earlier: %s.", Count(len(body.Letters), "letter"),
			describeEach(body.Letters, func(letter order.Letter) string { return local(letter.Account) }))
	case order.ClaimAccount:
		return fmt.Sprintf("Give %s, by its letter, to the key %s.", local(body.Account), body.Key)
	case order.Note:
		if body.Errand == order.Search {
			return fmt.Sprintf("Put on record a search for %q.", body.Text)
		}
		return fmt.Sprintf("Put on record the %s of %s: %q.", body.Errand, local(body.Account), body.Text)
	case order.Propose:
		return fmt.Sprintf("A proposal of %s, for a second officer: %q.", local(o.Account), body.Title)
	case order.Recover:
		return fmt.Sprintf("Replace every key of %s with %s.", local(body.Account), body.Key) + describeReplaces(body.Replaces)
	case order.SetBudget:
		return fmt.Sprintf("Allow %s %d times the standard budget.", local(body.Account), body.Times)
	case order.Suspend:
		return fmt.Sprintf("Ask that the officer's key %s be suspended in %s.", body.Officer, region)
	case order.Reinstate:
		return fmt.Sprintf("End suspension %d of the key %s in %s.\nIts hand-overs, invitations and letters count again, as below level 5 do its proposals, so sign only if no thief has had it.", body.Number, body.Officer, region)
	case order.Issue:
		return fmt.Sprintf("Issue number %d of %s: create %s in its treasury.", body.Number, region, w.Money(body.Amount))
	case order.Reconcile:
		return w.describeReconcile(o.Region, body)
	case order.SetCap:
		if body.Cap == 0 {
			return fmt.Sprintf("Lift the cap on what %s takes in from %s. That leaves %s.", region, w.RegionName(body.Source), w.describeNetworkCap()) + describeReplaces(body.Replaces)
		}
		return fmt.Sprintf("From now, %s takes in at most %s net from %s.", region, w.Money(body.Cap), w.RegionName(body.Source)) + describeReplaces(body.Replaces)
	}
	return fmt.Sprintf("An order of %s, of kind %s.", local(o.Account), o.Body.Kind())
}

func describeEach[Item any](items []Item, describe func(Item) string) string {
	described := make([]string, len(items))
	for i, item := range items {
		described[i] = describe(item)
	}
	return strings.Join(described, "; ")
}

// Draft adds the terms that every order has.
func (w *Describer) Draft(o order.Order) string {
	giver := w.Charter.FormatAddress(charter.Address{Region: o.Region, Account: o.Account})
	text := fmt.Sprintf("%s\nIt is order %s of %s, in generation %d, on network %s.\nIt is void after %s.",
		w.Order(o), o.ID, giver, o.Generation, o.Network, describeDeadline(o))
	if !o.Seen.IsZero() {
		text += fmt.Sprintf("\nIt is refused unless what it changes still has the version %s.", order.ID(o.Seen))
	}
	if o.Relayed {
		text += "\nIt is for another to send, who is not told the balance."
	}
	if _, replaceable := order.SubjectOf(o.Body); replaceable {
		text += fmt.Sprintf("\nThe next such order must name its digest, %s.", o.Digest())
	}
	return text
}

func describeDeadline(o order.Order) string {
	deadline := o.NotAfter.UTC().Format(time.RFC3339Nano)
	if o.Era != 0 {
		return fmt.Sprintf("%s, or the end of era %d", deadline, o.Era)
	}
	return deadline
}

func (w *Describer) Daily(daily charter.Amount) string {
	if daily == 0 {
		return "no daily limit"
	}
	return "a daily limit of " + w.Money(daily)
}

func describeReplaces(last order.ID) string {
	if last == (order.ID{}) {
		return "\nIt is refused unless it is the first such order."
	}
	return fmt.Sprintf("\nIt replaces the order with digest %s, and is refused unless that is the last such order.", last)
}

// OtherParty gives only the region for an export to account 0, since that also
// stands for a purse, whose number its region chooses.
func (w *Describer) OtherParty(line client.Line) string {
	party, export := line.Counterparty, line.Export
	if line.Corrects.Counterparty != "" { // The line's own is the treasury.
		party, export = line.Corrects.Counterparty, &line.Corrects.Export
	}
	address, err := w.Charter.ParseAddress(party)
	if err == nil && export != nil && export.Destination == address.Region && address.Account == charter.Treasury {
		return w.RegionName(address.Region)
	}
	return party
}
