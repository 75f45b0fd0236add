package api

import (
	"cmp"
	"context"
	"math"
	"net/url"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/limit/fair"
	"kestrelsound.coop/islandline/internal/limit/schedule"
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

func (s *memberAPI) addFeedRoutes() {
	parameters := []*huma.Param{
		addressInPath(),
		{Name: "after", In: "query", Description: "The last seq already seen", Schema: &huma.Schema{Type: huma.TypeInteger}},
		{Name: "history", In: "query", Description: "That line's history", Schema: &huma.Schema{Type: huma.TypeString}},
	}
	s.batcher.add(memberRoute{room: s.programs, route: route{
		pattern: "GET /v1/accounts/{address}/feed", name: "feed", summary: "Follow history as it commits: an event for each line",
		access: member, reads: true, gives: eventsType,
	}}, parameters...)
	s.batcher.add(memberRoute{room: s.screens, route: route{
		pattern: "GET /v1/accounts/{address}/live", name: "live", summary: "Keep a screen up to date: the account, its newest lines, and each line as it commits",
		access: member, reads: true, gives: eventsType,
	}}, append(parameters, &huma.Param{
		Name: "standby", In: "query", Description: "Skip all imports, and beat seldom", Schema: &huma.Schema{Type: huma.TypeBoolean},
	}, &huma.Param{
		Name: "quiet", In: "query", Description: "Stay silent for up to two seconds, and not one", Schema: &huma.Schema{Type: huma.TypeBoolean},
	})...)
}

const eventsType = "text/event-stream"

// askForFeed reads what feed a call wants.
func (m *batcher) askForFeed(c *call) (err error) {
	f := &feed{server: m.server, feeder: m.feeder, client: c.client, room: c.route.room, skips: c.route.room == m.server.screens}
	query, _ := url.ParseQuery(c.query) // Package queryparam would take a name with no value for "true".
	f.standby = f.skips && query.Get("standby") == "true"
	f.quiet = f.skips && !f.standby && query.Get("quiet") == "true"
	after := query.Get("after")
	if f.sent.UnmarshalText([]byte(cmp.Or(c.lastEvent, cmp.Or(after, "0")+"@"+query.Get("history")))) != nil {
		return refuse(client.CodeMalformed, "after is the seq of a line")
	}
	f.fromNewest = c.lastEvent == "" && after == ""
	if f.account, err = m.server.localAccount(c.address); err != nil {
		return err
	}
	if f.standby && f.room.accounts.Held() >= standbyFeeds {
		return errBusy
	}
	f.who.caller = caller{pass: c.pass, host: c.host, class: schedule.Read, since: c.since}
	c.feed = f
	return nil
}

// open makes the one linearizable read that a feed needs. The node must have caught up.
func (f *feed) open(ctx context.Context) error {
	s := f.server
	return s.inView(ctx, s.entitled(ctx, f.account, s.mayFollow, f.begin), func(read func(*store.View) error) (err error) {
		f.watch, err = s.node.Watch(f.account, f.who.pass.Key, read)
		return err
	})
}

// awaitCatchUp is catchUp with a short wait, for one who has just tried it. A node is seldom behind for long, and to be
// sent to another would cost the client a handshake.
func (s *memberAPI) awaitCatchUp(ctx context.Context) error {
	for ctx.Err() == nil && s.closing.Err() == nil && s.heartbeats.inTouch() {
		if time.Sleep(feedRest); s.catchUp(ctx) == nil {
			return nil
		}
	}
	return errUnavailable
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
	f.isPurse, f.isStopped = account.Visitor(), account.Stopped()
	f.next = newPiece()
	if f.skips {
		f.next.addEvent("account", f.server.summary(view, account))
		if f.fromNewest {
			f.addScreenful(f.next, view)
			return nil
		}
		if count-f.sent.Seq > feedPage {
			f.skipTo(f.next, count-client.Screenful, false)
		}
	}
	f.addPage(f.next, view, feedPage)
	return nil
}

func (f *feed) takePermit() error {
	if f.watch.Earlier() >= keyFeeds {
		return errBusy
	}
	most := int64(accountFeeds)
	if f.isPurse {
		most = purseFeeds
		f.homePermit = f.room.homes.TryEnter(f.home.Region, math.MaxInt64, f.watch.End)
		if f.homePermit == nil {
			return errBusy
		}
	}
	if f.isStopped {
		most = frozenFeeds
	}
	f.permit = f.room.accounts.TryEnter(f.account, most, f.watch.End)
	if f.permit == nil {
		return errBusy
	}
	return nil
}
