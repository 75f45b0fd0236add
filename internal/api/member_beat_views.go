package api

import (
	"context"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// view is for calls that read the books, and share one barrier. If that fails, only the feeds wait for another.
func (m *batcher) view(ctx context.Context, calls []*call) {
	err := m.server.catchUp(ctx)
	if err != nil {
		calls = slices.DeleteFunc(calls, func(c *call) bool {
			if c.feed == nil {
				m.refuse(c, err)
			}
			return c.feed == nil
		})
	}
	if err != nil && len(calls) > 0 {
		err = m.server.awaitCatchUp(ctx)
	}
	if err != nil {
		m.refuseAll(calls, err)
		return
	}
	m.viewEach(ctx, calls)
}

// viewEach has each call read in its own caller's turn, since that may take a disk. Those
// that have had theirs do not wait for the rest.
func (m *batcher) viewEach(ctx context.Context, calls []*call) {
	jobs := make([]schedule.Job, len(calls))
	for i, c := range calls {
		jobs[i] = c.job(schedule.Read)
	}
	var mu sync.Mutex
	var done []*call
	m.server.cores.DoEach(ctx, jobs, func(i int, turn *schedule.Turn, err error) {
		c := calls[i]
		c.lent = turn
		if c.err = errBusy; err == nil && c.client.Flow() != httpd.Gone {
			c.err = m.server.survive(func() error { return m.viewOne(c) })
		}
		c.lent = nil
		mu.Lock()
		defer mu.Unlock()
		done = append(done, c)
	}, func() {
		mu.Lock()
		defer mu.Unlock()
		if len(done) > 0 {
			m.start(done, m.settle)
		}
		done = nil
	})
}

func (m *batcher) viewOne(c *call) error {
	if c.feed != nil {
		return c.feed.open(c)
	}
	content, err := c.route.view(c, c.address)
	if err == nil {
		c.body, err = m.server.encode(c, c.route.route, content)
	}
	return err
}

// settle answers reads, once they are seconded.
func (m *batcher) settle(ctx context.Context, calls []*call) {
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
func (m *batcher) beginStream(h *head, c *call) {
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
