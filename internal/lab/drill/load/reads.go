package load

import (
	"context"
	"fmt"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// ReadAccount reads a balance as its owner. The read is recorded if it is answered.
func (c *Crowd) ReadAccount(ctx context.Context, a record.Account) (record.AccountRead, error) {
	return c.readAccount(ctx, record.AccountRead{Account: a})
}

// ReadAccountVia is ReadAccount with one attempt at one node.
func (c *Crowd) ReadAccountVia(ctx context.Context, a record.Account, via record.Node) (record.AccountRead, error) {
	return c.readAccount(ctx, record.AccountRead{Account: a, Call: record.Call{Via: via}})
}

func (c *Crowd) readAccount(ctx context.Context, read record.AccountRead) (record.AccountRead, error) {
	read.Call = begin(read.Due, read.Via)
	got, err := through(c.Client(read.Account), read.Via).Account(ctx, read.Account.Account)
	if err != nil {
		return read, c.unread(read.Account, read.Call, err)
	}
	read.Done = record.Now()
	read.Balance, read.Seq, read.PendingAmount, read.PendingCount = got.Balance, got.Seq, got.PendingAmount, got.PendingCount
	c.recorder.AddAccountRead(read)
	return read, nil
}

// ReadPage reads the page of history that the request describes.
func (c *Crowd) ReadPage(ctx context.Context, page record.Page) (record.Page, error) {
	page.Call = begin(page.Due, page.Via)
	query := client.HistoryQuery{After: page.After, NewestFirst: page.NewestFirst, Limit: page.Limit}
	query.History = *c.regions[page.Account.Region].history.Load()
	got, err := through(c.Client(page.Account), page.Via).History(ctx, page.Account.Account, query)
	if err != nil {
		return page, c.unread(page.Account, page.Call, err)
	}
	page.Done, page.More, page.Lines = record.Now(), got.More, make([]record.Line, len(got.Lines))
	for i, line := range got.Lines {
		page.Lines[i] = c.lineOf(line)
	}
	c.recorder.AddPage(page)
	return page, nil
}

// ReadExport reads an export's state as its payer.
func (c *Crowd) ReadExport(ctx context.Context, payer record.Account, id record.ExportID) (record.ExportRead, error) {
	return c.readExport(ctx, payer, record.ExportRead{ID: id})
}

func (c *Crowd) readExport(ctx context.Context, payer record.Account, read record.ExportRead) (record.ExportRead, error) {
	read.Call = begin(0, read.Via)
	got, err := through(c.Client(payer), read.Via).Export(ctx, payer.Account, client.ExportID(read.ID))
	if err != nil && client.CodeOf(err) != client.CodeNotFound {
		return read, c.unread(payer, read.Call, err)
	}
	read.Done, read.State, read.Payee, read.Amount = record.Now(), states[got.State], c.accountOf(got.Payee), got.Amount
	c.recorder.AddExportRead(read)
	return read, nil
}

// unread records a read that was refused, which an owner's never may be. An
// expired pass is no refusal to a client that is allowed its second attempt.
func (c *Crowd) unread(a record.Account, call record.Call, err error) error {
	if client.Declined(err) && client.CodeOf(err) != client.CodePassExpired {
		call.Done = record.Now()
		c.codeOf(client.CodeOf(err), err)
		c.recorder.AddKnock(record.Knock{Call: call, Account: a, Owner: true})
	}
	return fmt.Errorf("reading account %d of region %d: %w", a.Account, a.Region, err)
}

// trespass tries to read an account with a neighbour's key.
func (c *Crowd) trespass(ctx context.Context, a record.Account, history bool) {
	knock, stranger := record.Knock{Call: begin(0, record.AnyNode), Account: a}, c.Client(c.neighbour(a))
	var err error
	if history {
		_, err = stranger.History(ctx, a.Account, client.HistoryQuery{})
	} else {
		_, err = stranger.Account(ctx, a.Account)
	}
	knock.Done = record.Now()
	knock.Served = err == nil
	if err == nil || client.Declined(err) {
		c.recorder.AddKnock(knock)
	}
}
