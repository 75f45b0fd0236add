package api

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/order"
)

// ordersAtOnce is as many as go in one proposal.
const ordersAtOnce = 256

// A batcher answers the routes that phones and tills use: scans, lone orders, balances and feeds. It is an
// [httpd.Batcher], and takes them a beat at a time. A beat's calls are in company: they share a goroutine,
// a deadline, a check of passes, a submission, a barrier and a second. One that would make the
// others wait leaves, and goes through the same steps alone. See journal/beat-of-requests.md.
type batcher struct {
	server *memberAPI
	node   Node
	routes []*memberRoute
	feeder *feeder
	// spawn is httpd's Go.
	spawn func(func())

	// These have been taken in this beat.
	reads, orders []*call
}

// A memberRoute takes an order if it has parse, opens a feed if it has a room, and answers
// from the books if it has view. Otherwise it is the scan.
type memberRoute struct {
	route
	maxBody int64
	parse   func([]byte) (*order.Signed, error)
	room    *feedRoom
	view    func(ctx context.Context, address string) (any, error)

	// Its path is prefix, or else has an address between that and suffix.
	method, prefix, suffix string
	hasAddress             bool
}

func (r *memberRoute) isScan() bool { return r.parse == nil && r.room == nil && r.view == nil }

func newBatcher(s *memberAPI) *batcher {
	m := &batcher{server: s, node: s.node, spawn: func(task func()) { s.http.Go(task) }}
	m.feeder = newFeeder(s, m.spawn)
	return m
}

func (m *batcher) add(r memberRoute, parameters ...*huma.Param) {
	method, path, _ := strings.Cut(r.pattern, " ")
	r.method = method
	r.prefix, r.suffix, r.hasAddress = strings.Cut(path, "{address}")
	m.routes = append(m.routes, &r)
	m.server.describe(r.route, parameters...)
	m.server.mux.HandleFunc(r.pattern, func(w http.ResponseWriter, request *http.Request) { m.relay(&r, w, request) })
}

// relay is the way in for a request that came to the Handler. It spells the path as Take expects it.
func (m *batcher) relay(route *memberRoute, w http.ResponseWriter, r *http.Request) {
	ctx, body := r.Context(), []byte(nil)
	if route.parse != nil {
		var err error
		if body, err = m.server.readBody(w, r, route.maxBody); err != nil {
			m.server.writeProblem(w, err)
			return
		}
		var release func()
		ctx, release = m.server.holding(ctx, body)
		defer release()
	}
	plain := r.WithContext(ctx)
	plain.Method = route.method
	plain.URL = &url.URL{Opaque: route.prefix + url.PathEscape(r.PathValue("address")) + route.suffix, RawQuery: r.URL.RawQuery}
	if !m.server.http.Batch(w, plain, body) {
		m.server.writeProblem(w, errFailed)
	}
}

// Take only sorts and copies, since every connection waits for it.
func (m *batcher) Take(r *httpd.Request, from httpd.Call) bool {
	return m.take(r.Method, r.Target, r, r.Body, from)
}

type header interface {
	Header(name string) []byte
	Headers(name string) [][]byte
}

func (m *batcher) take(method string, target []byte, r header, body []byte, from httpd.Call) bool {
	path, query, _ := bytes.Cut(target, []byte("?"))
	route, address := m.match(method, path)
	if route == nil {
		return false
	}
	c := &call{
		client: from, route: route, address: address, query: string(query),
		authorization: string(r.Header("Authorization")), fromPage: len(r.Headers("Origin")) > 0,
	}
	for _, generation := range r.Headers(client.GenerationHeader) {
		c.generations = append(c.generations, string(generation))
	}
	c.caller = caller{host: from.Host(), class: schedule.Read, inCompany: true}
	if route.parse == nil {
		c.lastEvent = string(r.Header("Last-Event-Id"))
		m.reads = append(m.reads, c)
		return true
	}
	if c.body = body; len(c.body) <= smallBody { // A larger one is relay's, which waits for the answer.
		c.body = bytes.Clone(c.body)
	}
	m.orders = append(m.orders, c)
	return true
}

func (m *batcher) match(method string, path []byte) (_ *memberRoute, address string) {
	for _, r := range m.routes {
		middle, hasPrefix := bytes.CutPrefix(path, []byte(r.prefix))
		middle, hasSuffix := bytes.CutSuffix(middle, []byte(r.suffix))
		if method != r.method || !hasPrefix || !hasSuffix || r.hasAddress != (len(middle) > 0) || bytes.IndexByte(middle, '/') >= 0 {
			continue
		}
		if address, err := url.PathUnescape(string(middle)); err == nil {
			return r, address
		}
	}
	return nil, ""
}

// Flush sends the beat's calls on their way, in companies small enough for one turn at a core.
func (m *batcher) Flush() {
	for some := range slices.Chunk(m.orders, ordersAtOnce) {
		m.start(some, m.decide)
	}
	for some := range slices.Chunk(m.reads, passesAtOnce) {
		m.start(some, m.read)
	}
	m.reads, m.orders = nil, nil
}

// A step takes calls further. It must answer each, or hand it on.
type step func(ctx context.Context, calls []*call)

// start runs a step on a goroutine of its own, within the time that its calls have left.
func (m *batcher) start(calls []*call, next step) {
	m.spawn(func() {
		parent := context.Background()
		if len(calls) == 1 {
			parent = calls[0].client.Context() // Nobody else cares if its client goes.
		}
		ctx, cancel := context.WithDeadline(parent, deadlineOf(calls))
		defer cancel()
		for _, c := range calls {
			c.Context = ctx
		}
		if m.server.survive(func() error { next(ctx, slices.Clone(calls)); return nil }) != nil {
			m.refuseAll(calls, errFailed)
		}
	})
}

// leave has a call go on alone, where it may wait for whatever it needs.
func (m *batcher) leave(c *call, next func(*call)) {
	c.inCompany = false
	m.start([]*call{c}, func(context.Context, []*call) {
		defer leaveCore(c)
		next(c)
	})
}
