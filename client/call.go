package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/bits"
	"math/rand/v2"
	"time"
)

const (
	defaultDeadline = 30 * time.Second
	// reviewEvery is how often a waiting call asks whether its node has gone quiet.
	reviewEvery = 20 * time.Millisecond
	// patience is how long a call waits on a node that answers others, in case
	// its own connection is dead. It doubles with each attempt.
	patience = 3 * time.Second
	// readPatience is shorter: a member's read is cheap and safe to repeat, and a
	// node whose readers are many may still answer payments at once.
	readPatience = 750 * time.Millisecond
	maxRunning   = 5
)

// A call is one request's attempts, from the first to the answer.
type call struct {
	*Client
	request *request

	replies  chan reply
	running  int
	waiting  nodeSet // nodes with an attempt running
	failed   nodeSet // nodes that have failed since all were last tried
	old      nodeSet // nodes that a restore has left behind
	failures int
	launched time.Time
	last     *Problem
	// doubt is set once any attempt may have been applied without our hearing.
	doubt bool
	// uncopied is a node's word that the order is in force, which says more than any other node's failure.
	uncopied *Problem
	// archived is an answer that named an archive out of reach.
	archived *Problem
}

type reply struct {
	from    *node
	body    []byte
	problem *Problem
}

// call sends a request until it has a definite answer or ctx ends. With a body,
// doubt says whether some other attempt may have been applied too.
func (c *Client) call(ctx context.Context, r *request) (body []byte, doubt bool, problem *Problem) {
	ctx, cancel := withDeadline(ctx)
	defer cancel()
	attempts := call{Client: c, request: r, replies: make(chan reply, maxRunning)}
	answer := attempts.run(ctx)
	if answer.problem != nil && answer.problem.Answer == Busy && attempts.old.isMostOfARegion() {
		answer.problem = NewProblem(CodeFenced, "the region has been restored from a backup, and only its old machines answer at its addresses")
	}
	if CodeOf(failure(answer.problem)) == CodeUnavailable && attempts.archived != nil {
		answer.problem = attempts.archived // That says more than a node that is down.
	}
	if answer.problem != nil && attempts.uncopied != nil {
		answer.problem = attempts.uncopied
	}
	doubt = attempts.doubt || r.changes && attempts.running > 0
	if answer.problem != nil && doubt {
		return nil, true, answer.problem.inDoubt()
	}
	return answer.body, doubt, answer.problem
}

func withDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, set := ctx.Deadline(); set {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, defaultDeadline)
}

func (c *call) run(ctx context.Context) reply {
	timer := time.NewTimer(c.advance(ctx))
	defer timer.Stop()
	for {
		select {
		case reply := <-c.replies:
			if c.settles(reply) {
				return c.hearOut(reply)
			}
			timer.Reset(c.pause())
		case <-timer.C:
			timer.Reset(c.advance(ctx))
		case <-ctx.Done():
			// The attempts end with ctx, and only they know whether they left.
			before := c.last
			for c.running > 0 {
				if reply := <-c.replies; c.settles(reply) {
					return reply
				}
			}
			return reply{problem: cmp.Or(before, c.last, unanswered(false, context.Cause(ctx)))}
		}
	}
}

// hearOut waits a little for slower attempts, when only they keep an answer in doubt, or they may know more.
func (c *call) hearOut(answer reply) reply {
	limit := time.Now().Add(patience)
	for c.running > 0 && c.mayBeBettered(answer) {
		select {
		case slower := <-c.replies:
			if c.settles(slower) && (answer.problem != nil || slower.problem == nil) {
				answer = slower
			}
		case <-time.After(time.Until(limit)):
			return answer
		}
	}
	return answer
}

func (c *call) mayBeBettered(answer reply) bool {
	if answer.problem == nil {
		return c.request.saysLittle != nil && c.request.saysLittle(answer.body)
	}
	return c.request.changes && !c.doubt && answer.problem.Answer != Refused
}

// advance starts an attempt if one is due, and says when to look again.
func (c *call) advance(ctx context.Context) time.Duration {
	want := choice{among: c.allowed &^ c.failed, request: c.request, force: c.once}
	if ctx.Err() != nil {
		return time.Hour
	}
	if c.running > 0 {
		overdue := c.silence() > c.patience()<<(c.running-1)
		if c.once || c.running == maxRunning || !overdue && (c.request.long || !c.nodes.allQuiet(c.waiting)) {
			return c.review()
		}
		want.among, want.repeat = c.allowed&^c.waiting, !overdue
		if want.among == 0 && overdue {
			want.among = c.allowed
		}
	}
	node := c.nodes.choose(want)
	switch {
	case node != nil:
		c.running, c.waiting, c.launched = c.running+1, c.waiting|node.alone(), time.Now()
		go func() { c.replies <- c.attempt(ctx, node, want) }()
		return outpacedAfter + time.Millisecond
	case c.running == 0:
		c.failed, c.failures, c.last = 0, c.failures+1, errHeldBack
		return backOff(c.failures)
	}
	return c.review()
}

// silence is how long the call has waited with no sign of its answer.
func (c *call) silence() time.Duration {
	if c.request.long {
		return min(time.Since(c.launched), time.Since(c.nodes.lastTraffic(c.waiting, c.running)))
	}
	return time.Since(c.launched)
}

func (c *call) patience() time.Duration {
	if c.request.isMembersRead() {
		return min(readPatience+2*c.nodes.roundTrip(), patience)
	}
	return patience
}

// review is the wait before a call looks at its nodes again. It lengthens, and after a
// second steeply: a gateway with thousands of calls waiting out an outage would
// otherwise spend all its time waking them, and never see the outage end.
func (c *call) review() time.Duration {
	waited := time.Since(c.launched)
	if waited > time.Second {
		return min(waited/2, patience)
	}
	return max(waited/8, reviewEvery)
}

var errHeldBack = &Problem{Answer: Busy, Code: CodeBusy, Detail: "every node already has as much as it can take"}

func (c *call) attempt(ctx context.Context, n *node, chosen choice) reply {
	start := time.Now()
	status, header, body, left, err := n.wires.exchange(c.prepare(ctx, n, c.request, bytes.NewReader(c.request.body)))
	problem := c.judge(c.request, status, body, left, err)
	if c.restored != nil && c.request.concernsMoney() && header[GenerationHeader] == nil && (problem == nil || Declined(problem)) {
		problem = leftBehind(c.request.changes && problem == nil)
	}
	if c.mayBeLeftBehind(problem) {
		c.handAmendments(ctx, n)
	}
	ofNode := problem
	if problem == nil && c.request.path == batchesPath {
		ofNode = unavailableForAll(body, c.request.orders)
	}
	c.ended(ctx, n, chosen, start, ofNode)
	return reply{n, body, problem}
}

// settles takes in a reply, and reports whether it ends the call.
func (c *call) settles(r reply) bool {
	c.running, c.waiting = c.running-1, c.waiting&^r.from.alone()
	if r.problem == nil {
		return true
	}
	c.last, c.failures, c.failed = r.problem, c.failures+1, c.failed|r.from.alone()
	c.doubt = c.doubt || r.problem.Answer == Unknown
	allFailed := c.failed == c.allowed
	if allFailed {
		c.failed = 0
	}
	if r.problem.LeftBehind {
		c.old |= r.from.alone()
	}
	if r.problem.Archived {
		c.archived = r.problem
	}
	if r.problem.Code == CodeNotCopied {
		c.uncopied = r.problem
	}
	// Waiting does not cure a certificate from the wrong authority, or soon bring a backup follower back.
	_, distrusted := errors.AsType[*tls.CertificateVerificationError](r.problem)
	return c.once || allFailed && (distrusted || c.uncopied != nil || c.old.isMostOfARegion()) || notWorthRepeating(r.problem)
}

// pause is the wait after a failure. A broken node is left at once, but a busy
// one is a sign that the others are busy too.
func (c *call) pause() time.Duration {
	switch {
	case c.running > 0:
		return c.review()
	case c.last.Code == CodeOverBudget:
		return c.last.wait()
	case c.last.Code == CodeBusy || c.last.Code == CodeDiskFull:
		return backOff(c.failures)
	case c.failures < bits.OnesCount32(uint32(c.allowed)):
		return 0
	}
	return backOff(min(c.failures/3, 4))
}

// backOff grows from about 10 ms to about a second, with jitter.
func backOff(failures int) time.Duration {
	ceiling := 10 * time.Millisecond << min(failures, 7)
	return ceiling/4 + rand.N(ceiling*3/4)
}

// sleep reports false if ctx ended first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
