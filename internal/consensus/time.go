package consensus

import (
	"errors"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/clock"
)

// Package clock has the rule for the region's time. This file carries its stamps
// from leader to leader, and across restarts.

const (
	// An idle leader logs the time every idleStampMs. If every node then loses both
	// its power and its clock, the region forgets no more than that.
	idleStampMs = 10_000
	// strayMs is how far out the followers' idea of the time may be before the leader logs it.
	strayMs = 1000
	// roundingMs is what two steady clocks can gain on each other by counting whole
	// milliseconds. Passed back and forth with each message, it would add up.
	roundingMs = 2
)

// An agedStamp is a stamp, and a reading of our steady clock by which it had been made.
type agedStamp struct {
	clock.Stamp
	madeBy int64
}

// timekeeping is what a node knows of the region's time.
type timekeeping struct {
	// logged is the newest stamp in this node's log. If it comes to lead, it goes on from there.
	logged agedStamp
	// told is the newest that a leader has spoken of, at the tick toldAt. It is what
	// clients hear, since the log of a node that is catching up is in the past.
	told   agedStamp
	toldAt int64
	// borneOut is whether the clocks have agreed with the logged time since this process started,
	// and since a stamp last came so late that it set that time back.
	borneOut bool
	// restarted is the SetBacks of the last restart that this process made, or zero.
	restarted uint64
	// followed is whether the newest stamp from another node was made by the leader who sent it.
	// That leader has answered for any blackout before it, and this process has run ever since.
	followed bool
	// outage is the last that an entry of this node's log told of, and outageIndex that entry's.
	outage      int64
	outageIndex uint64
	// owedOutage is one whose entry was replaced by others with no stamp. The time
	// goes on from that entry's all the same, so the next stamp must tell of it again.
	owedOutage int64
}

// recallStamp finds the newest stamp when the node starts. How long ago that
// was made, only a peer that has kept running can tell. It looks further back
// for an outage, as far as entries may yet be replaced.
func (c *Core) recallStamp() error {
	c.time = timekeeping{logged: agedStamp{c.applying.at.stamp, c.config.Steady()}, toldAt: never}
	var found bool
	for index := c.last; index > c.applying.at.Index && (!found || index > c.commit); index-- {
		entries, err := c.storage.Log.Entries(index, index+1, math.MaxUint64)
		if err != nil {
			return fmt.Errorf("reading the time of entry %d: %w", index, err)
		}
		stamp, stamped := stampOf(entries[0])
		if stamped && !found {
			c.time.logged.Stamp = stamp
			found = true
		}
		if stamp.Outage > 0 {
			c.noteOutage(stamp.Outage, index)
			break
		}
	}
	return nil
}

// noteStamps takes the newest stamp from entries that have just been appended.
func (c *Core) noteStamps(entries []*pb.Entry) {
	if entries[0].GetIndex() <= c.time.outageIndex {
		c.time.owedOutage = c.time.outage
		c.time.outageIndex = 0
	}
	var newest clock.Stamp
	var found bool
	for _, entry := range entries {
		if stamp, stamped := stampOf(entry); stamped {
			c.noteOutage(stamp.Outage, entry.GetIndex())
			newest, found = stamp, true
			if c.role != raft.StateLeader { // A log that is mended from a peer's has no leader.
				c.time.followed = c.leader != raft.None && entry.GetTerm() == c.term
			}
		}
	}
	if found {
		c.noteStamp(newest, c.config.Steady())
	}
}

// noteOutage takes what a stamped entry says of an outage, which may be that there was none.
func (c *Core) noteOutage(outage int64, index uint64) {
	c.time.owedOutage = 0
	if outage > 0 {
		c.time.outage = outage
		c.time.outageIndex = index
	}
}

func (c *Core) noteStamp(stamp clock.Stamp, madeBy int64) {
	if stamp == c.time.logged.Stamp {
		madeBy = min(madeBy, c.time.logged.madeBy)
	}
	steady := c.config.Steady()
	was := c.time.logged.After(steady - c.time.logged.madeBy)
	now := stamp.After(steady - madeBy)
	c.time.logged = agedStamp{stamp, madeBy}
	if !c.time.borneOut || now.Lags(was) {
		c.time.borneOut = now.BorneOut(c.readings(steady))
	}
}

// hearStamp takes a peer's word for how old its newest stamp is. If that is not
// also ours, it says nothing of ours: the time between the two may have been
// counted already, as a jump.
func (c *Core) hearStamp(from NodeID, stamp clock.Stamp, age int64) {
	madeBy := c.config.Steady() - age + roundingMs
	if stamp == c.time.logged.Stamp {
		c.noteStamp(stamp, madeBy)
	}
	if from == c.leader {
		c.time.told = agedStamp{stamp, madeBy}
		c.time.toldAt = c.now
	}
}

// hearClock takes a reading of a peer's wall clock. A message that has waited, as through a pause of
// this process, makes that clock seem slow by up to its round trip. So such a message moves our last
// reading only as far as it proves, or entries would be dated before the pause.
func (c *Core) hearClock(p *peer, m *Message, steady int64) {
	earliest := m.clock - steady
	if late := m.timestamps.RoundTripMs(steady); m.toBoot == c.self.boot && late > strayMs {
		p.clock = min(max(p.clock, earliest), earliest+late)
		return
	}
	p.clock = earliest
}

// readings returns the voters' wall clocks as of a reading of our steady one.
func (c *Core) readings(steady int64) clock.Readings {
	voters := c.members.Voters
	clocks := make([]int64, 0, len(voters))
	for _, id := range voters {
		if reading, known := c.clockOf(c.peer(id), steady); known {
			clocks = append(clocks, reading)
		}
	}
	return clock.Readings{Clocks: clocks, Majority: len(voters)/2 + 1}
}

func (c *Core) clockOf(p *peer, steady int64) (reading int64, known bool) {
	if p == c.self {
		return c.config.Wall(), true
	}
	return steady + p.clock, c.heardWithin(p, presentTicks)
}

// nextStamp returns the stamp for an entry made at a reading of the steady clock.
func (c *Core) nextStamp(steady int64) clock.Stamp {
	readings := c.readings(steady)
	next := c.time.logged.Next(steady-c.time.logged.madeBy, readings)
	next.Outage = c.outageUntil(next)
	if c.owesRestart() && !next.BorneOut(readings) {
		return next.Restart()
	}
	return next
}

// owesRestart reports whether the logged time may leave out a blackout, for which this process has yet to make a restart.
func (c *Core) owesRestart() bool {
	made := c.time.restarted != 0 && c.time.restarted <= c.time.logged.SetBacks
	return !c.time.borneOut && !c.time.followed && !made && c.time.logged.Set && c.config.MayRestart != nil && c.config.MayRestart()
}

func (c *Core) outageUntil(next clock.Stamp) int64 {
	return max(c.time.owedOutage, c.time.logged.OutageUntil(next, c.time.borneOut))
}

// proposeStamped appends entries that bear a stamp made at that reading.
func (c *Core) proposeStamped(stamp clock.Stamp, steady int64, entries ...*pb.Entry) bool {
	restarts := stamp.Restarts > c.time.logged.Restarts
	accepted := c.propose(entries...)
	if accepted {
		if restarts {
			c.time.restarted = stamp.SetBacks
		}
		c.noteStamp(stamp, steady)
		c.time.told = c.time.logged
	}
	return accepted
}

// logTime makes the leader log the time if that is due, and no proposal has done so.
func (c *Core) logTime() {
	steady := c.config.Steady()
	age := steady - c.time.logged.madeBy
	next := c.nextStamp(steady)
	strayed := next.Date - c.time.logged.After(age).Date
	if age >= idleStampMs || max(strayed, -strayed) >= strayMs || next.Set != c.time.logged.Set || next.Restarts > c.time.logged.Restarts {
		c.proposeStamped(next, steady, proposalsEntry(Urgent, next, nil, 0))
	}
	c.time.told = c.time.logged
	c.time.toldAt = c.now
}

// Time returns the region's present time, as well as this node can tell.
func (c *Core) Time() clock.Stamp {
	steady := c.config.Steady()
	known := c.time.told
	if c.time.toldAt == never {
		known = c.time.logged
	}
	if c.now-c.time.toldAt <= presentTicks {
		// The leader has newer readings of the clocks than we have.
		return known.After(steady - known.madeBy)
	}
	readings := c.readings(steady)
	now := known.Next(steady-known.madeBy, readings)
	if c.time.toldAt == never && len(readings.Clocks) < readings.Majority {
		// Nobody has said how long this node was down, so its own clock is the best guess.
		now.Date = max(now.Date, c.config.Wall())
	}
	return now
}

// reckonedDate is the region's date by the steady clock alone, which leaves out any time that this node was down.
// It allows for what the region may have dated since its last stamp.
func (c *Core) reckonedDate() int64 {
	if c.time.toldAt == never {
		return c.time.logged.After(c.config.Steady() - c.time.logged.madeBy + idleStampMs).Date
	}
	return c.time.told.After(c.config.Steady() - c.time.told.madeBy).Date
}

// ConfirmTime takes an operator's word for the date, as clock.Stamp.Confirm does.
// Only the leader can. It returns the index of the entry that records it.
func (c *Core) ConfirmTime(date int64) (index uint64, err error) {
	c.drain()
	if c.leading == nil {
		return 0, errors.New("this node does not lead")
	}
	steady := c.config.Steady()
	confirmed, ok := c.nextStamp(steady).Confirm(date, c.readings(steady))
	if !ok {
		return 0, fmt.Errorf("no majority of the nodes' clocks is within %v of that time", clock.Tolerance*time.Millisecond)
	}
	confirmed.Outage = c.outageUntil(confirmed)
	if !c.proposeStamped(confirmed, steady, proposalsEntry(Urgent, confirmed, nil, 0)) {
		return 0, errors.New("this node is handing over the lead")
	}
	return c.last, nil
}

// wrongClocks returns how far ahead of a date each member's clock is that
// disagrees with it.
func (c *Core) wrongClocks(date int64) (wrong []WrongClock) {
	steady := c.config.Steady()
	for _, p := range c.peers {
		reading, known := c.clockOf(p, steady)
		if known && c.isMember(p.id) && !clock.Agree(reading, date) {
			wrong = append(wrong, WrongClock{ID: p.id, AheadMs: reading - date})
		}
	}
	return wrong
}
