package api

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/limit/fair"
	"kestrelsound.coop/islandline/internal/store"
)

const (
	// Feeds of both kinds together leave phones a quarter of a node's connections. When the room for
	// a kind is taken, the account with most gives way, so it takes as many accounts to keep a till out.
	screenFeeds  = 10240
	programFeeds = 2048
	accountFeeds = 128
	// standbyFeeds is how many screens a node may have and still take a standby. Those end
	// with their passes, so within minutes they give way to feeds that are needed.
	standbyFeeds = screenFeeds / 2
	// keyFeeds keeps one device from taking all of its account's.
	keyFeeds = 32
	// frozenFeeds lets the holder of a frozen account watch for the thaw.
	frozenFeeds = 2
	// purseFeeds is enough for one traveller's devices, and keeps her from taking her region's share.
	purseFeeds = 8
)

// A feedRoom shares the feeds of one kind among accounts. Another region can open any number of
// purses for nothing, so those also share a quarter of it, by their home regions.
type feedRoom struct {
	accounts *fair.Limiter[charter.AccountID]
	homes    *fair.Limiter[charter.RegionID]
}

func newFeedRoom(feeds int64) *feedRoom {
	return &feedRoom{
		accounts: fair.New[charter.AccountID](feeds, accountFeeds),
		homes:    fair.New[charter.RegionID](feeds/4, feeds/4),
	}
}

func (r *feedRoom) evictions() uint64 { return r.accounts.Evictions() + r.homes.Evictions() }

func (s *Server) addFeedRoutes() {
	parameters := []*huma.Param{
		addressInPath(),
		{Name: "after", In: "query", Description: "The last seq already seen", Schema: &huma.Schema{Type: huma.TypeInteger}},
		{Name: "history", In: "query", Description: "That line's history", Schema: &huma.Schema{Type: huma.TypeString}},
	}
	s.handle(route{
		pattern: "GET /v1/accounts/{address}/feed", name: "feed", summary: "Follow history as it commits: an event for each line",
		access: member, reads: true, gives: eventsType,
	}, func(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
		return s.serveFeed(ctx, w, r, &feed{room: s.programs})
	}, parameters...)
	s.handle(route{
		pattern: "GET /v1/accounts/{address}/live", name: "live", summary: "Keep a screen up to date: the account, its newest lines, and each line as it commits",
		access: member, reads: true, gives: eventsType,
	}, func(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
		standby := queryOf(r, "standby") == "true"
		return s.serveFeed(ctx, w, r, &feed{room: s.screens, skips: true, standby: standby, quiet: !standby && queryOf(r, "quiet") == "true"})
	}, append(parameters, &huma.Param{
		Name: "standby", In: "query", Description: "Skip all imports, and beat seldom", Schema: &huma.Schema{Type: huma.TypeBoolean},
	}, &huma.Param{
		Name: "quiet", In: "query", Description: "Stay silent for up to two seconds, and not one", Schema: &huma.Schema{Type: huma.TypeBoolean},
	})...)
}

const eventsType = "text/event-stream"

func (s *Server) serveFeed(ctx context.Context, w http.ResponseWriter, r *http.Request, f *feed) (err error) {
	defer leaveCore(ctx)
	query := r.URL.Query()
	asked := cmp.Or(r.Header.Get("Last-Event-ID"), cmp.Or(query.Get("after"), "0")+"@"+query.Get("history"))
	if f.sent.UnmarshalText([]byte(asked)) != nil {
		return refuse(client.CodeMalformed, "after is the seq of a line")
	}
	f.fromNewest = r.Header.Get("Last-Event-ID") == "" && query.Get("after") == ""
	f.account, err = s.localAccount(r.PathValue("address"))
	if err != nil {
		return err
	}
	who := callerOf(ctx)
	f.server = s
	f.who = caller{pass: who.pass, host: who.host, class: who.class, since: who.since}
	if err := f.open(ctx); err != nil {
		return err
	}
	w.Header().Set("Content-Type", eventsType)
	w.Header().Set("Cache-Control", "no-store")
	httpd.Detach(w, r, f.follow)
	return nil
}

// open makes the one linearizable read that a feed needs. Unless it fails, the feed must be closed.
func (f *feed) open(ctx context.Context) error {
	s := f.server
	if f.standby && f.room.accounts.Held() >= standbyFeeds {
		return errBusy
	}
	if err := s.awaitCatchUp(ctx); err != nil {
		return err
	}
	defer leaveCore(ctx)
	var followed ledger.Account
	begin := s.entitled(ctx, f.account, s.mayFollow, func(view *store.View, account ledger.Account) error {
		followed = account
		return f.begin(view, account)
	})
	err := s.inView(ctx, begin, func(read func(*store.View) error) (err error) {
		f.watch, err = s.node.Watch(f.account, f.who.pass.Key, read)
		return err
	})
	if !s.second(ctx) {
		err = errUnavailable
	} else if err == nil {
		s.heartbeats.confirm()
	}
	if err == nil && f.standby {
		f.watch.IgnoreImports()
	}
	if err == nil {
		err = f.takePermit(followed)
	}
	if err != nil && f.watch != nil {
		f.close()
	}
	return err
}

// awaitCatchUp is catchUp with a short wait. A node is seldom behind for long, and to be
// sent to another would cost the client a handshake.
func (s *Server) awaitCatchUp(ctx context.Context) error {
	for {
		err := s.catchUp(ctx)
		if err == nil || ctx.Err() != nil || s.closing.Err() != nil || !s.heartbeats.inTouch() {
			return err
		}
		time.Sleep(feedRest)
	}
}

// begin checks the cursor, and makes the first piece.
func (f *feed) begin(view *store.View, account ledger.Account) error {
	if view.InDoubt(account) {
		return errBusy // A thief may hold more such purses than there are feeds.
	}
	if err := checkCursor(view, f.sent); err != nil {
		return err
	}
	count := view.Postings(account.ID)
	if f.sent.Seq > count {
		return refuse(client.CodeNotFound, "the history has only %d lines", count)
	}
	f.sent.History, f.home = view.HistoryName(), account.Home
	f.opening = newPiece()
	if f.skips {
		f.opening.addEvent("account", f.server.summary(view, account))
		screenful := count - min(count, client.Screenful)
		if f.fromNewest {
			f.sent.Seq = screenful
		} else if count-f.sent.Seq > feedPage {
			f.skipTo(f.opening, screenful, false)
		}
	}
	f.addPage(f.opening, view, feedPage)
	return nil
}

func (f *feed) takePermit(account ledger.Account) error {
	if f.watch.Earlier() >= keyFeeds {
		return errBusy
	}
	most := int64(accountFeeds)
	if account.Visitor() {
		most = purseFeeds
		f.homePermit = f.room.homes.TryEnter(account.Home.Region, math.MaxInt64, f.watch.End)
		if f.homePermit == nil {
			return errBusy
		}
	}
	if account.Stopped() {
		most = frozenFeeds
	}
	f.permit = f.room.accounts.TryEnter(account.ID, most, f.watch.End)
	if f.permit == nil {
		return errBusy
	}
	return nil
}
