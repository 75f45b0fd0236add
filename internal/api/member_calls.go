package api

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/order"
)

// errWouldWait is what a step returns, having changed nothing, where a caller in company would have
// to wait for a disk, a peer or a turn of its own. No client is ever told it.
var errWouldWait = errors.New("the request must go on alone")

// A call is a request to one of the batcher's routes. It is its own context.
type call struct {
	asker
	client httpd.Call
	route  *memberRoute

	address, query, authorization, lastEvent string
	generations                              []string
	fromPage                                 bool
	// body is an order's as it came, or that of a scan's answer.
	body []byte

	began    time.Time
	shown    *shownPass // of a read
	from     sender     // of an order
	signed   *order.Signed
	feed     *feed
	err      error // is held until it is seconded
	answered atomic.Bool
}

// deadlineOf gives calls their time when they first take a step.
func deadlineOf(calls []*call) time.Time {
	if calls[0].began.IsZero() {
		now := time.Now()
		for _, c := range calls {
			c.began = now
		}
	}
	return calls[0].began.Add(regionTimeout)
}

// begin is the first check of every call.
func (m *batcher) begin(c *call) error {
	c.since = m.node.Standing()
	return m.server.checkGeneration(c.generations...)
}

// survive turns a panic into an error, so that a request which meets a bug does not stop the node.
func (s *memberAPI) survive(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			s.log.Error("a request failed", "panic", cause, "stack", string(debug.Stack()))
			err = errFailed
		}
	}()
	return work()
}

// secondAll is second for several, which share one wait. It runs unseconded for each whose reads may not be sent.
func secondAll[T interface{ asked() *caller }](ctx context.Context, n Node, all []T, unseconded func(T)) {
	since := n.Standing()
	seconded := slices.ContainsFunc(all, func(one T) bool { return one.asked().hasRead }) && n.AwaitSecond(ctx, since)
	for _, one := range all {
		who := one.asked()
		if who.hasRead && (!seconded || who.since != since) {
			unseconded(one)
		}
		who.hasRead = false
	}
}

func (c *call) asked() *caller { return &c.caller }

// A head makes the headers of answers that are sent together, and share the fields of one moment.
type head struct {
	text   []byte
	common int // bytes of text
	set    fieldSetter
}

var heads = sync.Pool{New: func() any {
	h := new(head)
	h.set = func(name, value string) {
		h.text = append(append(append(append(h.text, name...), ": "...), value...), "\r\n"...)
	}
	return h
}}

// newHead must be followed by recycle.
func (m *batcher) newHead() *head {
	h := heads.Get().(*head)
	h.text = h.text[:0]
	m.server.commonFields(h.set)
	h.common = len(h.text)
	return h
}

func (h *head) recycle() { heads.Put(h) }

// of returns the header for a call, which lasts until the next.
func (h *head) of(c *call, own func(fieldSetter)) []byte {
	h.text = h.text[:h.common]
	if c.fromPage {
		crossOriginFields(h.set)
	}
	own(h.set)
	return h.text
}

func receiptFields(set fieldSetter) { set("Content-Type", jsonType) }

func readFields(set fieldSetter) {
	set("Content-Type", jsonType)
	set("Cache-Control", "no-store")
}

func feedFields(set fieldSetter) {
	set("Content-Type", eventsType)
	set("Cache-Control", "no-store")
}

func (c *call) answer(h *head, fields func(fieldSetter), body []byte) {
	if !c.answered.Swap(true) {
		c.client.Answer(http.StatusOK, h.of(c, fields), body)
	}
}

// refuse does nothing if the call has been answered.
func (m *batcher) refuse(c *call, err error) {
	if c.answered.Swap(true) {
		return
	}
	h, p := m.newHead(), m.server.problemOf(err)
	defer h.recycle()
	body, _ := json.Marshal(p) // The client's types always encode.
	c.client.Answer(p.Status, h.of(c, p.fields), append(body, '\n'))
}

func (m *batcher) refuseAll(calls []*call, err error) {
	for _, c := range calls {
		m.refuse(c, err)
	}
}
