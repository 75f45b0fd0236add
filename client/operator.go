package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
)

// Links is the body that pauses or resumes a region's links to other regions.
type Links struct {
	Paused bool               `json:"paused"`
	Peers  []charter.RegionID `json:"peers,omitempty" doc:"Only the links to these regions. Without it, all of them"`
}

// Clock is the body that sets a rehearsing node's clock wrong.
type Clock struct {
	Skew charter.Time `json:"skew" doc:"Milliseconds ahead of the machine's clock"`
}

// A Confirmation is an operator's word for the time.
type Confirmation struct {
	Time charter.Time `json:"time" doc:"The time now, by a clock that the operator trusts"`
}

// A Dismissal names a dead node that is being replaced.
type Dismissal struct {
	Node charter.NodeID `json:"node"`
}

// An Excusal names a dead node that the other four are to go on without.
type Excusal struct {
	Node charter.NodeID `json:"node"`
}

// A Vouching names the node whose disk is vouched for. Any other node declines it, in
// case the two have each other's addresses.
type Vouching struct {
	Node charter.NodeID `json:"node"`
	// MarkErased is needed by a node that has started without the mark that it kept before.
	MarkErased bool `json:"mark_erased,omitempty"`
}

// Statement returns the region's signed statement as of now. This call, and
// all that follow in this file, need an operator's key.
func (c *Client) Statement(ctx context.Context) ([]byte, error) {
	return c.fetch(ctx, post("/v1/statements", nil))
}

// Backup streams the region's state at one instant, while payments go on. It
// is also what the deep audit reads.
func (c *Client) Backup(ctx context.Context) (io.ReadCloser, error) {
	return c.download(ctx, get("/v1/backup"))
}

// BackupIncrement is Backup without the closed volumes and id files that the caller
// holds, which it names by their hashes.
func (c *Client) BackupIncrement(ctx context.Context, held [][sha256.Size]byte) (io.ReadCloser, error) {
	r := post("/v1/backup", nil)
	r.changes = false
	for _, hash := range held {
		r.body = append(r.body, hash[:]...)
	}
	return c.download(ctx, r)
}

// GiveVolume sends the file of a closed volume to the node that the Client is pinned to,
// which takes it only if it is that part of its own history.
func (c *Client) GiveVolume(ctx context.Context, number uint64, file io.Reader) error {
	answer, err := c.stream(ctx, post(fmt.Sprint("/v1/node/volumes/", number), nil), io.NopCloser(file))
	if err != nil {
		return err
	}
	return answer.Close()
}

// Vouch tells a node that its disk is the one it last wrote. A false word can
// lose payments, so the Client must be pinned to that node, and only the node that
// the charter lists at that position will take it.
func (c *Client) Vouch(ctx context.Context) error {
	listed := c.charter.Region(c.region).Nodes
	position := slices.IndexFunc(c.nodes.all, func(n *node) bool { return c.allowed == n.alone() })
	if position < 0 || position >= len(listed) {
		return NewProblem(CodeCannot, "name the one node whose disk is vouched for")
	}
	return c.VouchFor(ctx, listed[position].ID)
}

// VouchFor is Vouch through a Client that reaches only that node. It serves for one that the
// charter no longer lists, which votes until its successor has caught up.
func (c *Client) VouchFor(ctx context.Context, node charter.NodeID) error {
	return c.VouchWith(ctx, Vouching{Node: node})
}

// VouchWith is VouchFor with all that the operator has to say.
func (c *Client) VouchWith(ctx context.Context, word Vouching) error {
	_, err := c.fetch(ctx, postJSON("/v1/node/vouch", word))
	return err
}

// Dismiss tells the region's nodes that one which is being replaced has been down
// since before the newest voter first ran. A false word can lose payments. It succeeds
// if any node was waiting for that one.
func (c *Client) Dismiss(ctx context.Context, node charter.NodeID) error {
	return c.tellAny(ctx, postJSON("/v1/node/dismiss", Dismissal{node}))
}

// Excuse tells four restarted nodes to go on without the fifth. That loses nothing
// unless two of their disks are old copies. It succeeds if any node was waiting for that one.
func (c *Client) Excuse(ctx context.Context, node charter.NodeID) error {
	return c.tellAny(ctx, postJSON("/v1/node/excuse", Excusal{node}))
}

// tellAny tells every node that it can, and fails only if none agrees.
func (c *Client) tellAny(ctx context.Context, r *request) error {
	problems := c.Once().callEach(ctx, r)
	if slices.Contains(problems, nil) {
		return nil
	}
	refusal := slices.IndexFunc(problems, func(p *Problem) bool { return Declined(p) })
	return problems[max(refusal, 0)]
}

// HandOver makes the leader pass leadership to the best placed of the others.
// Through a pinned Client it does so only if that node leads.
func (c *Client) HandOver(ctx context.Context) error {
	if c.allowed.several() {
		leader, err := c.Leader(ctx)
		if err != nil {
			return err
		}
		c = c.Pin(leader)
	}
	_, err := c.fetch(ctx, post("/v1/node/handover", nil))
	return err
}

// ConfirmTime tells the region what the time is. If three of its nodes' clocks say
// the same, the region's time goes to theirs, even backwards, and its jumps until
// now are taken to be true. A false word can revive deadlines that had passed.
func (c *Client) ConfirmTime(ctx context.Context, now charter.Time) error {
	leader, err := c.Leader(ctx)
	if err != nil {
		return err
	}
	_, err = c.Pin(leader).fetch(ctx, postJSON("/v1/time", Confirmation{now}))
	return err
}

// Reopen lets a region go on that was off for longer than its charter's MaxOutage, and does
// nothing to any other. If it has been restored on other machines, both can then spend the same money.
// It needs an operator, or any officer if every operator is suspended.
func (c *Client) Reopen(ctx context.Context) error {
	_, err := c.fetch(ctx, postJSON("/v1/reopen", struct{}{}))
	return err
}

// SetLinks pauses or resumes the region's links to the peers named, or else all.
func (c *Client) SetLinks(ctx context.Context, paused bool, peers ...charter.RegionID) error {
	_, err := c.fetch(ctx, postJSON("/v1/links", Links{paused, peers}))
	return err
}

// SetClockSkew sets the clock of each node that the Client talks to wrong by so
// much. Only a node started for a rehearsal agrees.
func (c *Client) SetClockSkew(ctx context.Context, skew time.Duration) error {
	return c.tellEach(ctx, postJSON("/v1/node/clock", Clock{charter.Time(skew.Milliseconds())}))
}

// tellEach tells every node that it can, and fails if it missed one.
func (c *Client) tellEach(ctx context.Context, r *request) error {
	for _, problem := range c.callEach(ctx, r) {
		if problem != nil && c.allowed.several() {
			return problem.inDoubt() // The others may have obeyed.
		} else if problem != nil {
			return problem
		}
	}
	return nil
}

// callEach returns what came of a request at each node that the Client talks to.
func (c *Client) callEach(ctx context.Context, r *request) []*Problem {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var called []*Client
	for i, n := range c.nodes.all {
		if c.allowed&n.alone() != 0 {
			called = append(called, c.Pin(i))
		}
	}
	problems := make([]*Problem, len(called))
	var calls sync.WaitGroup
	for i, pinned := range called {
		calls.Go(func() { _, _, problems[i] = pinned.call(ctx, r) })
	}
	calls.Wait()
	return problems
}
