package webhook

import (
	"context"
	"math/rand/v2"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// A follower is a forwarder's work on one account.
type follower struct {
	*Forwarder
	// These hide the Forwarder's, which are those of the present account.
	Account charter.AccountID
	Address string

	sent      sentLog
	announced bool
}

// catchUp makes what the shop has heard agree with the history, and returns the place of its last line.
func (f *follower) catchUp(ctx context.Context) (place client.Cursor, err error) {
	for more := true; more; {
		var page client.HistoryPage
		if place, page, err = f.resume(ctx); err != nil {
			return place, err
		}
		if !f.announced {
			f.Log.Info("forwarding", "account", f.Address, "after", place.Seq)
			f.announced = true
		}
		for _, line := range page.Lines {
			next, err := f.sent.add(eventOf(f.Address, line))
			if err != nil {
				return place, err
			}
			if err := f.finish(ctx, next); err != nil {
				return place, err
			}
			place = line.Cursor()
		}
		more = page.More
	}
	return place, nil
}

// resume takes back each line that the history no longer has. It returns the place of the newest
// that it has, and the lines that followed that in the same read, which are thus of the same history.
func (f *follower) resume(ctx context.Context) (place client.Cursor, page client.HistoryPage, _ error) {
	for {
		last, found, err := f.sent.last()
		if err != nil {
			return place, page, err
		}
		if page, err = f.pageAt(ctx, last); err != nil || !found {
			return place, page, err
		}
		if last.Event.Type != LineForgotten && f.beginsWith(page, last) {
			place, page.Lines = page.Lines[0].Cursor(), page.Lines[1:]
			return place, page, f.finish(ctx, last)
		}
		if err := f.takeBack(ctx, last); err != nil {
			return place, page, err
		}
	}
}

func (f *follower) beginsWith(page client.HistoryPage, e entry) bool {
	return len(page.Lines) > 0 && page.Lines[0].Digest(f.Address) == e.Event.Data.ID
}

// takeBack is carried through once it has begun, even if the line returns meanwhile, since the shop may have heard.
func (f *follower) takeBack(ctx context.Context, e entry) error {
	e.Event.Type, e.Delivered = LineForgotten, false
	if err := f.sent.put(e); err != nil {
		return err
	}
	if err := f.deliver(ctx, e); err != nil {
		return err
	}
	return f.sent.remove(e)
}

// pageLines cross a slow link in a second or two.
const pageLines = 100

// pageFrom reads the present history from the line that has a number, and returns its name too.
func (f *follower) pageFrom(ctx context.Context, seq uint64, limit int) (client.HistoryPage, string, error) {
	ctx, cancel := context.WithTimeout(ctx, longestPause)
	defer cancel()
	account, err := f.Ledger.Account(ctx, f.Account)
	if err != nil {
		return client.HistoryPage{}, "", err
	}
	page, err := f.Ledger.History(ctx, f.Account, client.HistoryQuery{After: seq - 1, History: account.History, Limit: limit})
	return page, account.History, err
}

func (f *follower) finish(ctx context.Context, e entry) error {
	if e.Delivered {
		return nil
	}
	if err := f.deliver(ctx, e); err != nil {
		return err
	}
	e.Delivered = true
	return f.sent.put(e)
}

// deliver never gives an event up, since a shop that missed one would keep a paid order waiting for ever.
func (f *follower) deliver(ctx context.Context, e entry) error {
	for wait := firstPause; ctx.Err() == nil; wait = min(2*wait, longestPause) {
		asked, err := f.Endpoint.post(ctx, e.id(), e.Event)
		if err == nil || err == ErrGone {
			return err
		}
		if ctx.Err() == nil {
			rest := asked + wait/2 + rand.N(wait/2)
			f.Log.Warn("a webhook will be sent again, and later ones wait for it", "id", e.id(), "line", e.Event.Data.Seq, "in", rest.Round(time.Millisecond), "error", err)
			pause(ctx, rest)
		}
	}
	return ctx.Err()
}

func pause(ctx context.Context, span time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(span):
	}
}
