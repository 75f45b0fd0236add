package consensus

import (
	"cmp"
	"errors"
	"slices"
)

// A Lane says how a proposal is scheduled.
type Lane uint8

const (
	// Urgent proposals join the next round.
	Urgent Lane = iota
	// Bulk proposals wait for room in a small window, so that an urgent one is
	// never behind many. Each should take a few milliseconds at most to apply.
	Bulk
)

// MaxProposalBytes is the size of the largest proposal.
const MaxProposalBytes = 4 << 20

var (
	// ErrBusy means that the request never left this node.
	ErrBusy = errors.New("busy: nothing happened")
	// ErrUnknown means that the proposal may have been applied, or may yet be.
	ErrUnknown = errors.New("no answer in time: the proposal may still be applied")
	// ErrResent comes with a result, and is no failure. The proposal was sent to a leader
	// more than once, so a later copy may be applied too, and have another result.
	ErrResent = errors.New("the proposal was applied, and may be applied again")
	// ErrTooLarge refuses a proposal over MaxProposalBytes.
	ErrTooLarge = errors.New("the proposal is too large")
)

const (
	// leaderlessTicks outlast an election. A caller that has waited longer for
	// one does better at another node.
	leaderlessTicks = 20
	// proposalOverheadBytes is roughly what a caller ties up by waiting.
	proposalOverheadBytes = 128
	// bulkInFlight batches of one node are with the leader at a time.
	bulkInFlight = 8
)

// A batch is sent again whenever there is a new leader, and otherwise after its
// lane's resendTicks, then twice that, and so on until giveUpTicks.
var (
	resendTicks = [...]int64{Urgent: 10, Bulk: 60}
	giveUpTicks = [...]int64{Urgent: 100, Bulk: 600}
)

type proposal struct {
	data []byte
	done func(result any, err error)
	at   int64
}

func (p proposal) cost() int { return len(p.data) + proposalOverheadBytes }

type batch struct {
	number     uint64
	data       []byte
	proposals  []proposal
	sentAt     int64
	resendAt   int64
	copies     int   // sent so far. Each enters the log at most once.
	stageBegan int64 // by the steady clock
}

// An outbox holds one lane's unanswered proposals.
type outbox struct {
	waiting []proposal // never sent
	sent    []*batch   // by number
	number  uint64
	serial  uint64 // of the last forward
	bytes   int
	movedAt int64 // the last tick at which there was a leader to send to
}

// Propose has data applied by every node, at least once unless it fails, and
// gives done the result of the first time here, with ErrResent unless that is the
// only time. Data must not change afterwards.
func (c *Core) Propose(data []byte, lane Lane, done func(result any, err error)) {
	box, p := &c.lanes[lane], proposal{data, done, c.now}
	switch {
	case len(data) > MaxProposalBytes:
		c.fail([]proposal{p}, ErrTooLarge)
	case c.restraint.Barred:
		c.fail([]proposal{p}, ErrBusy)
	case lane == Urgent && c.lagging(), box.bytes > 0 && box.bytes+p.cost() > c.tuning.QueueBytes:
		c.fail([]proposal{p}, ErrBusy)
	default:
		box.waiting, box.bytes = append(box.waiting, p), box.bytes+p.cost()
	}
}

// canAsk reports whether requests may go to a leader.
func (c *Core) canAsk() bool { return c.leader != 0 && c.self.trust == Clean }

func (c *Core) caughtUp() bool { return c.canAsk() && !c.behind() && !c.savingRoom }

// ready leaves out a successor with no vote yet: a region that loses two disks cannot count on it.
func (c *Core) ready() bool { return c.caughtUp() && !c.isLearner() && !c.restraint.Barred }

func (c *Core) sendProposals() {
	if !c.canAsk() {
		return
	}
	for lane := range Bulk + 1 {
		box := &c.lanes[lane]
		for len(box.waiting) > 0 && (lane == Urgent || len(box.sent) < bulkInFlight) {
			// The window counts bulk proposals, so each travels alone.
			n, size := 1, len(box.waiting[0].data)
			for lane == Urgent && n < len(box.waiting) && size+len(box.waiting[n].data) <= c.tuning.BatchBytes {
				n, size = n+1, size+len(box.waiting[n].data)
			}
			box.number++
			b := &batch{number: box.number, proposals: box.waiting[:n:n], sentAt: c.now, stageBegan: c.config.Steady()}
			b.data = encodeBatch(batchID{c.self.boot, b.number}, b.proposals, size)
			box.waiting, box.sent = box.waiting[n:], append(box.sent, b)
		}
		c.forwardDue(lane)
	}
}

func (c *Core) forwardDue(lane Lane) {
	for _, b := range c.lanes[lane].sent {
		if b.resendAt > c.now {
			continue
		}
		b.resendAt = c.now + max(resendTicks[lane], c.now-b.sentAt)
		b.copies++
		if c.leading != nil {
			c.enqueue(lane, b.data)
			continue
		}
		m := c.envelope(forwardMessage, c.leader)
		c.lanes[lane].serial++
		m.lane = lane
		m.batch = b.data
		m.serial = c.lanes[lane].serial
		c.send(m)
	}
}

// resend makes all that an earlier leader may have dropped due again.
func (c *Core) resend() {
	for lane := range c.lanes {
		for _, b := range c.lanes[lane].sent {
			b.resendAt = 0
		}
	}
	c.reads.resendAt = 0
}

func (c *Core) tickProposals() {
	for lane := range c.lanes {
		box := &c.lanes[lane]
		if c.canAsk() {
			box.movedAt = c.now
		}
		expired := takeWhile(&box.waiting, func(p proposal) bool {
			return c.now-max(p.at, box.movedAt) > leaderlessTicks || c.now-p.at > giveUpTicks[lane]
		})
		c.fail(box.release(expired), ErrBusy)
		for len(box.sent) > 0 && c.now-box.sent[0].sentAt > giveUpTicks[lane] {
			c.fail(box.take(box.sent[0].number).proposals, ErrUnknown)
		}
	}
}

func (o *outbox) find(number uint64) (place int, found bool) {
	return slices.BinarySearchFunc(o.sent, number, func(b *batch, n uint64) int { return cmp.Compare(b.number, n) })
}

// take removes a batch and returns it, or nil if it was answered.
func (o *outbox) take(number uint64) *batch {
	i, found := o.find(number)
	if !found {
		return nil
	}
	taken := o.sent[i]
	o.release(taken.proposals)
	if i == 0 {
		o.sent[0], o.sent = nil, o.sent[1:]
	} else {
		o.sent = slices.Delete(o.sent, i, i+1)
	}
	return taken
}

// answer gives each proposal its result.
func (b *batch) answer(results []any) {
	var caveat error
	if b.copies > 1 {
		caveat = ErrResent
	}
	for i, p := range b.proposals {
		p.done(results[i], caveat)
	}
}

// Failure returns the error that a proposal's done was given, unless it is ErrResent.
// It is for proposals whose second application can do no harm.
func Failure(err error) error {
	if err == ErrResent {
		return nil
	}
	return err
}

func (o *outbox) release(proposals []proposal) []proposal {
	for _, p := range proposals {
		o.bytes -= p.cost()
	}
	return proposals
}

func (c *Core) fail(proposals []proposal, err error) {
	if len(proposals) == 0 {
		return
	}
	c.answer(func() {
		for _, p := range proposals {
			p.done(nil, err)
		}
	})
}

// Abandon fails every unanswered proposal and barrier, for a node that is
// stopping, and returns the answers.
func (c *Core) Abandon() []func() {
	for lane := range c.lanes {
		box := &c.lanes[lane]
		c.fail(box.waiting, ErrBusy)
		for _, b := range box.sent {
			c.fail(b.proposals, ErrUnknown)
		}
		*box = outbox{number: box.number, serial: box.serial}
	}
	c.expireReads(c.now + 1)
	answers := c.effects.Answers
	c.effects.Answers = nil
	return answers
}
