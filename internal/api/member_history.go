package api

import (
	"cmp"
	"context"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
)

func (s *memberAPI) addHistoryRoutes() {
	serve(s.Server, s.reading("/v1/accounts/{address}/history", "history", "Read a page of history, in commit order"), s.getHistory)
	s.addFeedRoutes()
}

type historyQuery struct {
	AddressParam
	After       uint64       `query:"after" doc:"Only lines with a greater seq"`
	Before      uint64       `query:"before" doc:"Unless 0, only lines with a smaller seq"`
	History     string       `query:"history" doc:"That of the line which after or before came from"`
	From        charter.Time `query:"from" minimum:"0" doc:"Only lines at or after this time"`
	Until       charter.Time `query:"until" minimum:"0" doc:"Unless 0, only lines before this time"`
	NewestFirst bool         `query:"newest_first"`
	Limit       int          `query:"limit" minimum:"0" maximum:"1000" doc:"0 means 100"`
	InReach     bool         `query:"in_reach" doc:"Leave out a line in an archive that is out of reach, and all older ones. Otherwise such a page is refused"`
}

func (s *memberAPI) getHistory(ctx context.Context, q *historyQuery) (page client.HistoryPage, err error) {
	err = s.readAccount(ctx, q.Address, func(view *store.View, account ledger.Account) error {
		if err := checkCursor(view, client.Cursor{Seq: max(q.After, q.Before), History: q.History}); err != nil {
			return err
		}
		after, last := q.bounds(view, account.ID)
		count := min(last-after, uint64(cmp.Or(q.Limit, defaultPage)))
		page.More = count < last-after
		if q.NewestFirst {
			after = last - count
		}
		var postings []ledger.Posting
		if q.InReach {
			postings, page.OutOfReach = view.InReach(account.ID, after+count, int(count))
		} else {
			postings = view.After(account.ID, after, int(count))
		}
		page.Lines = s.lines(view, account.ID, postings)
		if at := slices.IndexFunc(postings, func(p ledger.Posting) bool { return p.Explained }); at >= 0 {
			page.Level4From = postings[at].Seq
		}
		if q.NewestFirst {
			slices.Reverse(page.Lines)
		}
		return nil
	})
	return page, err
}

// checkCursor turns away a number that counts in another history than the view's.
// Line 0 is the start of any.
func checkCursor(view *store.View, cursor client.Cursor) error {
	if cursor.Seq == 0 || cursor.History == view.HistoryName() {
		return nil
	}
	return refuse(client.CodeStaleCursor, "line %.60s is from before the region was restored or restarted, and may have been forgotten", cursor).
		hint("drop the lines that you hold, read them again, and send each seq with its line's history")
}

// bounds returns the lines asked for, as after < seq <= last. A date cuts the history in one
// place, after the last line dated before it, since time steps back only to undo a false jump.
// So each line is in just one of consecutive periods, and the running balances add up.
func (q *historyQuery) bounds(view *store.View, account charter.AccountID) (after, last uint64) {
	after, last = q.After, min(view.Postings(account), q.Before-1)
	if q.From != 0 {
		from := func() { after = max(after, view.LastBefore(account, q.From)) }
		if q.InReach {
			store.UnlessArchiveIsAway(from) // The page then ends where that search did.
		} else {
			from()
		}
	}
	if q.Until != 0 {
		last = min(last, view.LastBefore(account, q.Until))
	}
	return min(after, last), last
}

func (s *memberAPI) lines(view *store.View, account charter.AccountID, postings []ledger.Posting) []client.Line {
	history, books := view.HistoryName(), s.glosser(view, account)
	lines := make([]client.Line, len(postings))
	for i := range postings {
		lines[i] = lineOf(s.node.Charter(), s.node.Names(), s.node.Region(), history, &postings[i], books.gloss(&postings[i]))
	}
	return lines
}

func lineOf(network *charter.Charter, names *ledger.Names, here charter.RegionID, history string, p *ledger.Posting, g gloss) client.Line {
	line := client.Line{
		Seq: p.Seq, History: history, Time: p.Time, Kind: p.Kind.String(), Amount: p.Amount, Balance: p.Balance,
		Name: payerName(names, here, p), Order: p.Order, Memo: p.Memo, Refunds: g.refunds, Meaning: g.Meaning,
	}
	if p.Counterparty.Region != 0 {
		line.Counterparty = network.FormatAddress(p.Counterparty)
	}
	if export, crossed := exportOf(p, here); crossed {
		line.Export = new(export)
	}
	return line
}

// exportOf returns the export behind a posting, if its money crossed between regions.
func exportOf(p *ledger.Posting, here charter.RegionID) (export client.ExportID, crossed bool) {
	there := p.Counterparty.Region
	switch p.Kind {
	case ledger.Exported, ledger.Returned:
		return client.ExportID{Source: here, Destination: there, Index: p.Index}, true
	case ledger.Imported, ledger.MovedIn, ledger.RefundReceived:
		return client.ExportID{Source: there, Destination: here, Index: p.Index}, there != here
	}
	return client.ExportID{}, false
}
