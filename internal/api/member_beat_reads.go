package api

import (
	"context"
	"slices"

	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// sharedTurn is the sender of the work that a company does in one turn.
type sharedTurn struct{}

// urgentTurn is for a connection's first scans and the pass of its feed.
var urgentTurn = schedule.Job{Class: schedule.Payment, Sender: schedule.Sender{Group: sharedTurn{}}}

// read answers a beat's reads, and opens its feeds. Those that may not go ahead of
// handshakes keep company only with their own sender's, and wait in his line.
func (m *batcher) read(ctx context.Context, calls []*call) {
	var others map[schedule.Sender][]*call
	calls = slices.DeleteFunc(calls, func(c *call) bool {
		if err := m.readPass(c); err != nil {
			m.refuse(c, err)
			return true
		}
		if !c.needsFirstTurn() || c.claimsUrgency() {
			return false
		}
		if others == nil {
			others = map[schedule.Sender][]*call{}
		}
		others[c.sender()] = append(others[c.sender()], c)
		return true
	})
	for sender, company := range others {
		m.start(company, func(ctx context.Context, calls []*call) {
			m.readInTurn(ctx, schedule.Job{Class: schedule.Read, Sender: sender}, calls)
		})
	}
	m.readInTurn(ctx, urgentTurn, calls)
}

func (m *batcher) readPass(c *call) (err error) {
	if err = m.begin(c); err == nil {
		c.shown, err = m.server.readPass(orPassIn(c.query, c.authorization), c.route.access)
	}
	return err
}

func (c *call) needsFirstTurn() bool { return c.route.isScan() || c.shown.isUnopened() }

// claimsUrgency succeeds only for a connection's first few, or one stranger
// could ask all day and leave handshakes a fifth of the cores.
func (c *call) claimsUrgency() bool {
	urgent := c.route.view == nil && c.client.ClaimUrgency()
	if urgent {
		c.class = schedule.Payment
	}
	return urgent
}

// sender names no key until its pass is known to be genuine.
func (c *call) sender() schedule.Sender {
	stranger := caller{host: c.host}
	if c.shown != nil && c.shown.genuine {
		stranger.pass = c.shown.Pass
	}
	return stranger.job(schedule.Read).Sender
}

// readInTurn checks passes and answers scans in one turn. The other calls then need the books.
func (m *batcher) readInTurn(ctx context.Context, job schedule.Job, calls []*call) {
	var settled, viewers []*call
	sort := func() {
		m.openPasses(calls)
		for _, c := range calls {
			switch c.err = m.look(c); {
			case c.err == errWouldWait:
				m.leave(c, m.scanAlone)
			case c.err == nil && !c.route.isScan():
				viewers = append(viewers, c)
			default:
				settled = append(settled, c)
			}
		}
	}
	if !slices.ContainsFunc(calls, (*call).needsFirstTurn) {
		sort()
	} else if m.server.cores.Do(ctx, job, sort) != nil {
		m.refuseAll(calls, errBusy)
	}
	switch {
	case len(settled) > 0 && len(viewers) > 0:
		m.start(viewers, m.view)
		m.settle(ctx, settled)
	case len(settled) > 0:
		m.settle(ctx, settled)
	case len(viewers) > 0:
		m.view(ctx, viewers)
	}
}

func (m *batcher) openPasses(calls []*call) {
	unopened := make([]*shownPass, 0, passesAtOnce)
	for _, c := range calls {
		if c.shown.isUnopened() {
			unopened = append(unopened, c.shown)
		}
	}
	m.server.passes.openAll(unopened)
}

func (m *batcher) scanAlone(c *call) {
	c.keepsCore = true
	c.err = m.scan(c)
	leaveCore(c)
	m.settle(c.Context, []*call{c})
}

// look judges a call's pass, which has been opened. It then does all of a scan, or finds what feed is wanted.
func (m *batcher) look(c *call) (err error) {
	c.pass, err = m.server.judgePass(c.shown, c.route.access)
	switch {
	case err != nil:
		return err
	case c.route.isScan():
		c.client.ExpectMore() // The tap follows, and would need a handshake anywhere else.
		return m.scan(c)
	case c.route.room != nil:
		return m.askForFeed(c)
	}
	return nil
}
