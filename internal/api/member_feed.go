package api

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/limit/fair"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/store"
)

const (
	// feedPage is how many lines a feed that is behind reads from the store at once.
	feedPage = 256
	// feedRest spaces a feed's writes, so that a merchant paid thousands of
	// times a second is sent pages and not single lines.
	feedRest = 10 * time.Millisecond
	// An account's later feeds rest for longer, and all but its first few wait as readers do.
	// Otherwise a member who paid himself would have the cores telling 256 feeds about it.
	urgentFeeds = 8
	longestRest = client.Heartbeat * 3 / 4
)

// A feed sends one account's lines as its watch is given them. The two routes differ in
// what they do about lines that the watch has left out. /feed reads those from the store,
// and all else waits. /live only says that it skips them, so that a sale never waits.
//
// It has no goroutine. Whoever has claimed it may use it, until he lets it go: see feeder.
type feed struct {
	server  *memberAPI
	feeder  *feeder
	client  httpd.Call
	who     asker
	account charter.AccountID
	skips   bool
	// standby is set for a till's second or third feed, which matters only if the first one's node fails.
	standby bool
	// quiet is set if it leaves out a heartbeat when it has written since the last was due. That is what spoke says.
	quiet bool
	spoke atomic.Bool
	// toldAt is the step of the heartbeats in which it last sent lines, other than its opening ones, or zero.
	toldAt atomic.Int64
	// fromNewest is set if the client named no line, not even line 0. A screen then begins with a screenful.
	fromNewest bool
	// home is whose purse the account is, if it is one.
	home               charter.Address
	isPurse, isStopped bool

	watch  *store.Watch
	slot   slot // of its heartbeats
	room   *feedRoom
	permit *fair.Permit[charter.AccountID]
	// homePermit is a purse's part of what its home region may hold.
	homePermit *fair.Permit[charter.RegionID]

	// sent is the last line that has been sent or skipped, and newest the last that is known to exist.
	sent   client.Cursor
	newest uint64
	// next is the piece that has been read, and is yet to be sent.
	next *piece
	// restsUntil, by the time since started, is when it may next send lines.
	restsUntil time.Duration

	claimed, woken, owesBeat atomic.Bool
}

// isDue is asked once a beat, and reports whether to wake the feed. Imports wait for that.
func (f *feed) isDue(ending bool) bool {
	spoke := f.spoke.Swap(false)
	return ending || !f.quiet || !spoke || f.watch.HasNews()
}

func (f *feed) rest() time.Duration {
	return min(feedRest*time.Duration(1+f.permit.Earlier/2), longestRest)
}

func (f *feed) class() schedule.Class {
	if f.permit.Earlier < urgentFeeds {
		return schedule.Sale
	}
	return schedule.Read
}

func (f *feed) lasts() bool {
	s := f.server
	if s.node.Disputed() {
		return false
	}
	return !f.watch.Ended() && s.closing.Err() == nil && s.heartbeats.inTouch() && s.checkTime(f.who.pass) == nil
}

// hasLines reports whether gather would read anything.
func (f *feed) hasLines() bool { return f.sent.Seq < f.newest || f.watch.HasNews() }

// keepsCompany reports whether the feed may share a turn: it is urgent, and has no backlog to read.
func (f *feed) keepsCompany() bool { return f.class() == schedule.Sale && f.sent.Seq >= f.newest }

// gather makes the next piece. In company it reads only a page of news that needs no books.
func (f *feed) gather() (err error) {
	who := &f.who
	if f.next == nil {
		f.next = newPiece()
	}
	if f.sent.Seq < f.newest {
		who.class = schedule.Read
		return f.readBacklog(who, f.next)
	}
	if err := f.server.beginRead(who); err != nil {
		return err
	}
	who.class = f.class()
	return f.server.work(who, func() error {
		suits := func(news store.News) bool {
			return !who.inCompany || len(news.Postings) <= feedPage && !f.needsBooks(news)
		}
		if !f.watch.TakeIf(suits, func(news store.News) { err = f.glossNews(f.next, news) }) {
			return errWouldWait
		}
		return err
	})
}

func (f *feed) needsBooks(news store.News) bool {
	return news.Overflowed || news.OwnPurse || slices.ContainsFunc(news.Postings, func(p ledger.Posting) bool { return needsBooks(&p, f.home) })
}

// glossNews adds the news, and opens the books only if some of it needs them.
func (f *feed) glossNews(next *piece, news store.News) error {
	if f.needsBooks(news) {
		return f.server.node.ViewAccount(f.account, func(view *store.View) error {
			offCore(&f.who, view)
			f.addNews(next, news, f.server.glosser(view, f.account).gloss)
			return nil
		})
	}
	currency, here := f.server.node.Charter().Currency, f.server.node.Region()
	f.addNews(next, news, func(p *ledger.Posting) gloss { return plainGloss(currency, here, p) })
	return nil
}

func (f *feed) addNews(next *piece, news store.News, glossOf func(*ledger.Posting) gloss) {
	f.newest = max(f.newest, news.Last)
	onlyImports := !news.Overflowed
	for i := range news.Postings {
		posting := &news.Postings[i]
		f.skipTo(next, posting.Seq-1, onlyImports)
		f.add(next, posting, glossOf(posting))
		onlyImports = true
	}
	f.skipTo(next, f.newest, onlyImports)
}

// add leaves out a posting that has been sent, or that must wait for earlier ones.
func (f *feed) add(next *piece, posting *ledger.Posting, g gloss) {
	if posting.Seq == f.sent.Seq+1 {
		f.sent.Seq++
		node := f.server.node
		next.addLine(node.Charter(), node.Names(), node.Region(), f.sent.History, posting, g)
	}
}

func (f *feed) skipTo(next *piece, last uint64, onlyImports bool) {
	if f.skips && f.sent.Seq < last {
		next.addEvent("skip", client.Skip{After: f.sent.Seq, Last: last, OnlyImports: onlyImports})
		f.sent.Seq = last
	}
}

// readBacklog adds a page from the store.
func (f *feed) readBacklog(ctx context.Context, next *piece) error {
	s := f.server
	return s.peekAccount(ctx, f.account, s.mayFollow, func(view *store.View, _ ledger.Account) error {
		f.addPage(next, view, feedPage)
		return checkCursor(view, f.sent)
	})
}

func (f *feed) addPage(next *piece, view *store.View, limit int) {
	f.newest = view.Postings(f.account)
	postings := view.After(f.account, f.sent.Seq, limit)
	books := f.server.glosser(view, f.account)
	for i := range postings {
		f.add(next, &postings[i], books.gloss(&postings[i]))
	}
}

// addScreenful lets a screen go live though the archive is out of reach. If all its lines lie there, a skip says that there are some.
func (f *feed) addScreenful(next *piece, view *store.View) {
	f.newest = view.Postings(f.account)
	postings, _ := view.InReach(f.account, f.newest, client.Screenful)
	f.sent.Seq = f.newest - min(f.newest, uint64(max(len(postings), 1)))
	if len(postings) == 0 {
		f.skipTo(next, f.newest, false)
	}
	books := f.server.glosser(view, f.account)
	for i := range postings {
		f.add(next, &postings[i], books.gloss(&postings[i]))
	}
}

// close gives back all that the feed holds.
func (f *feed) close() {
	if f.permit != nil {
		f.room.accounts.Leave(f.permit)
	}
	if f.homePermit != nil {
		f.room.homes.Leave(f.homePermit)
	}
	if f.watch != nil {
		f.watch.Close()
	}
}
