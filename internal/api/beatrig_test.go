package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/api"
	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/limit/fair"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// A phone is an httpd.Call that notes what it is sent.
type phone struct {
	mu     sync.Mutex
	status int
	text   []byte
	// linesAt has the time of each piece that held lines.
	linesAt []time.Time
	pieces  int
	flow    httpd.Flow
	wake    func()
	ended   bool
	// isOld is set if its connection has used up its claims to urgency.
	isOld bool
	host  fair.Host
}

func (p *phone) Host() fair.Host        { return p.host }
func (*phone) Context() context.Context { return context.Background() }
func (p *phone) ClaimUrgency() bool     { return !p.isOld }
func (*phone) ExpectMore()              {}
func (*phone) ExpectNoMore()            {}
func (*phone) Refund()                  {}
func (p *phone) Flow() httpd.Flow       { return p.Send(nil) }
func (p *phone) End()                   { p.locked(func() { p.ended = true }) }

func (p *phone) Answer(status int, _, body []byte) {
	p.locked(func() { p.status, p.text = status, bytes.Clone(body) })
}

func (p *phone) Stream(_, first []byte, wake func()) httpd.Flow {
	p.locked(func() { p.wake = wake })
	defer p.locked(func() { p.status = http.StatusOK })
	return p.Send(first)
}

func (p *phone) Send(data []byte) (flow httpd.Flow) {
	p.locked(func() {
		if flow = p.flow; len(data) > 0 {
			p.text, p.pieces = append(p.text, data...), p.pieces+1
		}
		if bytes.Contains(data, []byte("id: ")) {
			p.linesAt = append(p.linesAt, time.Now())
		}
	})
	return flow
}

func (p *phone) locked(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
}

func (p *phone) is(condition func() bool) (holds bool) {
	p.locked(func() { holds = condition() })
	return holds
}

func (p *phone) isAnswered() bool { return p.is(func() bool { return p.status != 0 }) }
func (p *phone) hasEnded() bool   { return p.is(func() bool { return p.ended }) }

func (p *phone) shows(text string) bool {
	return p.is(func() bool { return bytes.Contains(p.text, []byte(text)) })
}

// code is empty unless it was refused.
func (p *phone) code() client.Code {
	var problem client.Problem
	p.locked(func() { json.Unmarshal(p.text, &problem) })
	return problem.Code
}

// wasPutOff is true of an answer that an unfit node may give to anything.
func (p *phone) wasPutOff() bool {
	code := p.code()
	return code == client.CodeBusy || code == client.CodeUnavailable || code == client.CodeUnknown
}

func (p *phone) setFlow(flow httpd.Flow) {
	var wake func()
	p.locked(func() { p.flow, wake = flow, p.wake })
	wake()
}

// A spiedNode counts the calls that wait for the region or a disk, and can keep them waiting.
type spiedNode struct {
	api.Node
	submissions, lone, barriers, views atomic.Int64
	gate                               atomic.Pointer[chan struct{}]
	broken                             atomic.Bool
}

// shut keeps such calls waiting until open, but for a beat's submission.
func (n *spiedNode) shut() (open func()) {
	gate := make(chan struct{})
	n.gate.Store(&gate)
	return sync.OnceFunc(func() { close(gate) })
}

func (n *spiedNode) pass(count *atomic.Int64) {
	count.Add(1)
	if gate := n.gate.Load(); gate != nil {
		<-*gate
	}
}

func (n *spiedNode) reset() {
	for _, count := range []*atomic.Int64{&n.submissions, &n.lone, &n.barriers, &n.views} {
		count.Store(0)
	}
}

func (n *spiedNode) SubmitEach(ctx context.Context, orders []*order.Signed, deliver ingress.Delivery) {
	n.submissions.Add(1)
	n.Node.SubmitEach(ctx, orders, deliver)
}

func (n *spiedNode) Submit(ctx context.Context, orders ...*order.Signed) []replica.Answer {
	n.pass(&n.lone)
	return n.Node.Submit(ctx, orders...)
}

func (n *spiedNode) CatchUp(ctx context.Context) error {
	n.pass(&n.barriers)
	return n.Node.CatchUp(ctx)
}

func (n *spiedNode) ViewAccount(account charter.AccountID, read func(*store.View) error) error {
	n.pass(&n.views)
	return n.Node.ViewAccount(account, read)
}

func (n *spiedNode) FindPayee(account charter.AccountID, asker charter.Key) (replica.Payee, error) {
	if n.broken.Load() {
		panic("a bug")
	}
	return n.Node.FindPayee(account, asker)
}

// spyOnFirst puts a spy beneath the first node's server. No client may use that server from then on.
func (r *region) spyOnFirst() *spiedNode {
	spy := &spiedNode{Node: r.Nodes[1]}
	r.beneath = func(api.Node) api.Node { return spy }
	r.stops[1]()
	r.serve(1)
	return spy
}

// beat has requests come together at the first node.
func (r *region) beat(offers ...api.Offer) (phones []*phone) {
	r.t.Helper()
	for i := range offers {
		phones = append(phones, new(phone))
		offers[i].From = phones[i]
	}
	if taken := r.servers[1].Beat(offers...); taken != len(offers) {
		r.t.Fatalf("%d of %d requests were taken", taken, len(offers))
	}
	return phones
}

// await reports whether all were answered, and none put off.
func (r *region) await(phones ...*phone) (taken bool) {
	r.t.Helper()
	taken = true
	for _, p := range phones {
		nodetest.Eventually(r.t, "an answer", func(context.Context) bool { return p.isAnswered() })
		taken = taken && !p.wasPutOff()
	}
	return taken
}

func (r *region) scanOffer(payee charter.AccountID, pass string) api.Offer {
	return api.Offer{Line: "GET /v1/payees/" + r.address(payee) + "?recent=true&pass=" + pass}
}

func (r *region) orderOffer(payer charter.AccountID, body order.Body, pass string) api.Offer {
	return api.Offer{Line: "POST /v1/orders?pass=" + pass, Body: r.Sign(payer, body, r.Member(payer)).Bytes()}
}

func (r *region) feedOffer(account charter.AccountID, kind, pass string) api.Offer {
	return api.Offer{Line: "GET /v1/accounts/" + r.address(account) + "/" + kind + "?pass=" + pass}
}
