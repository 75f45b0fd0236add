package payrolls

import (
	"context"
	"errors"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
	"kestrelsound.coop/islandline/order"
)

var errKilled = errors.New("the command was killed")

// books answer as a node does. Anything may happen before each read.
type books struct {
	*command
	account charter.AccountID
}

func (b books) Account(context.Context) (client.Account, error) {
	err := b.pause()
	return client.Account{Balance: b.here.Balance(b.account)}, err
}

func (b books) Run(_ context.Context, name, from string) (client.RunPage, error) {
	if err := b.pause(); err != nil {
		return client.RunPage{}, err
	}
	account, _ := b.here.View.Account(b.account)
	page, err := payroll.ReadRun(b.here.View, b.Charter, account, func(charter.AccountID) bool { return true }, name, from)
	page.Now = b.Now
	return page, err
}

// History cuts even a short one into pages.
func (b books) History(_ context.Context, q client.HistoryQuery) (page client.HistoryPage, err error) {
	err = b.pause()
	postings := b.here.Books.Postings(b.account)
	if q.NewestFirst {
		slices.Reverse(postings)
	}
	for _, p := range postings {
		if p.Time < q.From || q.Before != 0 && p.Seq >= q.Before {
			continue
		}
		if page.More = len(page.Lines) == min(q.Limit, 8+len(postings)/3); page.More {
			break
		}
		line := client.Line{Seq: p.Seq, Time: p.Time, Kind: p.Kind.String(), Amount: p.Amount, Order: p.Order, Memo: p.Memo}
		if p.Counterparty.Region != 0 {
			line.Counterparty = b.Charter.FormatAddress(p.Counterparty)
		}
		if p.Kind == ledger.Exported || p.Kind == ledger.Returned {
			line.Export = &client.ExportID{Source: b.here.ID, Destination: p.Counterparty.Region, Index: p.Index}
		}
		page.Lines = append(page.Lines, line)
	}
	return page, err
}

func (b books) Replaced(context.Context) (purses []payroll.Books, more bool, err error) {
	err = b.pause()
	for _, purse := range b.replaced {
		if purse.Account == b.account {
			break
		}
		purses = append(purses, books{b.command, purse.Account})
	}
	return purses, false, err
}

func (b books) Waiting(context.Context) ([]*order.Signed, error) {
	err := b.pause()
	return slices.DeleteFunc(b.undecided(), func(draft *order.Signed) (stale bool) {
		if run, is := draft.Body.(order.PayRun); is {
			stale, _ = b.here.View.CompareRun(charter.Treasury, run)
		}
		return stale
	}), err
}

func (b books) Payees(_ context.Context, accounts []charter.AccountID) ([]client.Payee, error) {
	return slices.Repeat([]client.Payee{{State: "open"}}, len(accounts)), b.pause()
}

// undecided returns the proposed orders that have neither been answered nor expired.
func (w *world) undecided() (drafts []*order.Signed) {
	view, region := w.here.View, w.Charter.Region(w.here.ID)
	for _, proposal := range view.Proposals(region.Treasurers, w.Now) {
		all, _ := view.Proposed(proposal).Drafts(w.Charter.Network, region.ID)
		drafts = append(drafts, all...)
	}
	return slices.DeleteFunc(drafts, func(draft *order.Signed) bool {
		_, taken, _ := view.Answered(draft)
		return taken || w.Now > draft.NotAfter || draft.Era.EndedBefore(w.era()) || draft.Generation != region.Generation
	})
}
