package api

import (
	"context"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// sharedTurn is the sender of the work that a company does in one turn. Its callers have each paid for a handshake.
type sharedTurn struct{}

// read answers a beat's scans, and opens its feeds.
func (m *members) read(ctx context.Context, calls []*call) {
	calls = slices.DeleteFunc(calls, func(c *call) bool { return !m.keepsCompany(c) })
	var scans, feeds []*call
	err := m.inSharedTurn(ctx, calls, func() {
		m.openPasses(calls)
		for _, c := range calls {
			switch c.err = m.look(c); {
			case c.err == errWouldWait:
				m.leave(c, m.readAlone)
			case c.feed != nil:
				feeds = append(feeds, c)
			default:
				scans = append(scans, c)
			}
		}
	})
	switch {
	case err != nil:
		m.refuseAll(calls, errBusy)
	case len(scans) == 0 && len(feeds) > 0:
		m.openFeeds(ctx, feeds)
	case len(feeds) > 0:
		m.start(feeds, m.openFeeds)
		fallthrough
	default:
		m.settle(ctx, scans)
	}
}

// keepsCompany answers a call or sends it on alone, unless it may stay. Only a connection's first
// claims may go ahead of handshakes, or one stranger could ask all day and leave those a fifth of the cores.
func (m *members) keepsCompany(c *call) bool {
	err := m.begin(c)
	if err == nil {
		c.shown, err = m.server.readPass(orPassIn(c.query, c.authorization), c.route.access)
	}
	switch {
	case err != nil:
		m.refuse(c, err)
		return false
	case c.needsSharedTurn() && !c.client.ClaimUrgency():
		m.leave(c, m.readAlone)
		return false
	case c.route.room == nil:
		c.class = schedule.Payment
	}
	return true
}

func (c *call) needsSharedTurn() bool { return c.route.room == nil || c.shown.isUnopened() }

func (m *members) inSharedTurn(ctx context.Context, calls []*call, work func()) error {
	if !slices.ContainsFunc(calls, (*call).needsSharedTurn) {
		work()
		return nil
	}
	return m.server.cores.Do(ctx, schedule.Job{Class: schedule.Payment, Sender: schedule.Sender{Group: sharedTurn{}}}, work)
}

func (m *members) openPasses(calls []*call) {
	unopened := make([]*shownPass, 0, passesAtOnce)
	for _, c := range calls {
		if c.shown.isUnopened() {
			unopened = append(unopened, c.shown)
		}
	}
	m.server.passes.openAll(unopened)
}

func (m *members) readAlone(c *call) {
	c.keepsCore = true
	if c.err = m.server.openInTurn(c, c.shown); c.err == nil {
		c.err = m.look(c)
	}
	leaveCore(c)
	if c.feed != nil {
		m.openFeeds(c.Context, []*call{c})
	} else {
		m.settle(c.Context, []*call{c})
	}
}

// look judges a call's pass, which has been opened. It then does all of a scan, and finds what feed is wanted.
func (m *members) look(c *call) (err error) {
	if c.pass, err = m.server.judgePass(c.shown, c.route.access); err != nil {
		return err
	}
	if c.route.room == nil {
		return m.scan(c)
	}
	return m.askForFeed(c)
}

// openFeeds shares one barrier. Each feed then reads in its own caller's turn, since that may
// take a disk, and those that have had theirs do not wait for the rest.
func (m *members) openFeeds(ctx context.Context, calls []*call) {
	if err := m.server.awaitCatchUp(ctx); err != nil {
		m.refuseAll(calls, err)
		return
	}
	jobs := make([]schedule.Job, len(calls))
	for i, c := range calls {
		jobs[i], c.inCompany = c.job(schedule.Read), true
	}
	var mu sync.Mutex
	var opened []*call
	m.server.cores.DoEach(ctx, jobs, func(i int, err error) {
		c := calls[i]
		if c.err = errBusy; err == nil && c.client.Flow() != httpd.Gone {
			c.err = m.server.survive(func() error { return c.feed.open(c) })
		}
		mu.Lock()
		defer mu.Unlock()
		opened = append(opened, c)
	}, func() {
		mu.Lock()
		defer mu.Unlock()
		if len(opened) > 0 {
			m.start(opened, m.settle)
		}
		opened = nil
	})
}

// settle answers reads, once they are seconded.
func (m *members) settle(ctx context.Context, calls []*call) {
	secondAll(ctx, m.node, calls, func(c *call) { c.err = errUnavailable })
	h := m.newHead()
	defer h.recycle()
	for _, c := range calls {
		if c.feed != nil {
			m.beginStream(h, c)
		} else if c.err == nil {
			c.answer(h, readFields, c.body)
		}
		if c.err != nil {
			m.refuse(c, c.err)
		}
	}
}

// beginStream closes the feed instead if the call has an error, or gets one.
func (m *members) beginStream(h *head, c *call) {
	f := c.feed
	if c.err == nil {
		m.server.heartbeats.confirm()
		c.err = f.takePermit()
	}
	if c.err != nil || c.answered.Swap(true) {
		f.close()
		return
	}
	f.start(h.of(c, feedFields))
}
