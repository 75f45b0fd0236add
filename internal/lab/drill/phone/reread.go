package phone

import (
	"context"

	"kestrelsound.coop/islandline/client"
)

// These are the reads that a page makes beside its feed.

func (w *watch) noteSummary(account *client.Account) {
	w.summarySeq.Store(account.Seq)
	w.pending.Store(account.PendingCount > 0)
}

// noteChange may be told of an older line after a newer, by another feed.
func (w *watch) noteChange(seq uint64) {
	for was := w.changedAt.Load(); was < seq && !w.changedAt.CompareAndSwap(was, seq); {
		was = w.changedAt.Load()
	}
}

// isStale reports whether an export is under way, or a line has come that was not plain.
func (w *watch) isStale() bool { return w.pending.Load() || w.summarySeq.Load() < w.changedAt.Load() }

func (w *watch) keepFresh(ctx context.Context) {
	defer w.refreshing.Store(false)
	for w.following.Load() && w.isStale() {
		var account client.Account
		if w.read(ctx, Summary, blanks{}, &account) == nil { // If not, the witness has heard.
			w.noteSummary(&account)
		}
		if !sleep(ctx, refreshEvery) {
			return
		}
	}
}

// fillGaps reads what the feed has skipped, a page at a time.
func (w *watch) fillGaps(ctx context.Context) {
	defer w.filling.Store(false)
	for {
		gap, found := w.lines.gap()
		if !found {
			return
		}
		request := *Older
		request.Limit = int(min(gap.Last-gap.After, uint64(Older.Limit)))
		before := client.Cursor{Seq: gap.After + uint64(request.Limit) + 1, History: w.lines.cursor().History}
		var page client.HistoryPage
		if w.read(ctx, &request, blanks{cursor: before}, &page) != nil || len(page.Lines) == 0 {
			sleep(ctx, refreshEvery)
			return
		}
		w.lines.fill(page.Lines)
	}
}

// dayLines are taken to be a till's day so far. A drill makes its past in minutes, so all of its
// lines bear today's date, and after 100 million payments the tills would read ten million.
const dayLines = 300

// loadToday reads back from a line to midnight, as till/day.js does.
func (w *watch) loadToday(ctx context.Context, oldest client.Cursor) {
	for newest := oldest.Seq; oldest.Seq > 1 && newest-oldest.Seq < dayLines && ctx.Err() == nil; {
		var page client.HistoryPage
		if w.read(ctx, Older, blanks{cursor: oldest}, &page) != nil || len(page.Lines) == 0 {
			sleep(ctx, refreshEvery/2)
			continue
		}
		oldest = page.Lines[len(page.Lines)-1].Cursor()
	}
}
