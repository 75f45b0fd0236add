package flow

import (
	"cmp"
	"slices"
)

const (
	// PulseMs is how often a follower that waits for its leader takes a pulse.
	PulseMs = 10
	// LeaseTicks is how long a leader may be silent in a sound region: four heartbeats and a half.
	LeaseTicks = 9
	leaseMs    = LeaseTicks * TickMs
	// A slow answer is half forgotten after about halfLifeTicks.
	halfLifeTicks = 100
	// A region may begin FreeTerms terms in quick succession, and earns one back every
	// TermTicks. Each further term doubles every timeout, up to MaxDoublings times.
	FreeTerms, TermTicks, MaxDoublings = 6, 600, 6
)

// A Detector is a follower's failure detector. It has two timeouts.
//
// The leader's lease expires if it sends nothing for LeaseTicks. That is how an idle
// region finds out.
//
// A follower suspects a leader that leaves it unanswered for TimeoutMs. A leader that is
// frozen, mute, deaf or far away all look alike to that. The follower counts only while it
// waits for the leader, so an idle region pays nothing. It counts in pulses of its own, so
// one that was itself stopped blames nobody. Under load the log's own messages are the
// answers, and otherwise it sends probes. It goes on following until a majority suspect
// the leader, so a minority's suspicion costs nothing.
type Detector struct {
	Slowdown
	cluster       Cluster
	baseTimeoutMs int64
	// calmAt is the tick at which the terms begun so far will all have been earned back.
	calmAt int64

	// heard is the tick at which there last was a leader.
	heard       int64
	ignoreUntil int64 // tick

	// unanswered holds the time of each pulse that the leader has yet to echo.
	unanswered []int64
	// nextPulse is zero while this node is not waiting. The times are by the monotonic clock.
	nextPulse, nextProbe int64
	// Until helpUntil it waits for the leader because another follower does.
	helpUntil int64
	// probedAt is when it first probed the other followers in this wait, or zero.
	probedAt int64
	// peakMs is the longest wait since the leader last caught up.
	peakMs int64
	// longestMs is the longest wait from which it has lately caught up. It decays.
	longestMs float64
}

// NewDetector returns a Detector whose timeout is never below baseTimeoutMs.
func NewDetector(cluster Cluster, baseTimeoutMs int64) Detector {
	return Detector{cluster: cluster, baseTimeoutMs: baseTimeoutMs}
}

// TimeoutMs is how long the leader may take to answer. It is twice what answers have
// lately taken, and never less than an election would take, which is two round trips and
// two syncs. So a busy or distant region is slow to blame its leader. It also gains
// whatever the lease has gained from the Slowdown.
func (d *Detector) TimeoutMs(tick int64) int64 {
	timeoutMs := d.backedOff(max(d.baseTimeoutMs, 2*int64(d.longestMs), 4*usualDelayMs(d.cluster)), tick)
	return timeoutMs + d.Stretch(leaseMs) - leaseMs
}

// LeastTimeoutMs is what TimeoutMs would be if every answer came at once.
func (d *Detector) LeastTimeoutMs(tick int64) int64 { return d.backedOff(d.baseTimeoutMs, tick) }

// backedOff lengthens a timeout while terms have been beginning too often. Whatever
// raises the false alarms, a run of elections therefore ends itself.
func (d *Detector) backedOff(ms, tick int64) int64 {
	recentTerms := (d.calmAt - tick + TermTicks - 1) / TermTicks
	return ms << max(0, recentTerms-FreeTerms)
}

// BeginTerm notes that a term has begun.
func (d *Detector) BeginTerm(tick int64) {
	d.ignoreUntil = 0
	d.calmAt = min(max(d.calmAt, tick)+TermTicks, tick+(FreeTerms+MaxDoublings)*TermTicks)
}

// RenewLease notes that the leader has been heard.
func (d *Detector) RenewLease(tick int64) { d.heard = tick }

// SilentTicks returns how long ago a leader was last heard.
func (d *Detector) SilentTicks(tick int64) int64 { return tick - d.heard }

// Tick is due at each tick in which there is a leader to follow.
func (d *Detector) Tick(tick int64) (leaseExpired bool) {
	d.longestMs *= 1 - 0.7/halfLifeTicks
	return d.SilentTicks(tick) >= d.Stretch(LeaseTicks)
}

// IgnoreLeader is for a leader that has been given up. For a moment, what comes from it
// is taken to have been sent before it failed, and should not renew its lease.
func (d *Detector) IgnoreLeader(tick int64) { d.ignoreUntil = tick + 2 }

// IgnoresLeader reports whether that moment still lasts.
func (d *Detector) IgnoresLeader(tick int64) bool { return tick < d.ignoreUntil }

// PulseDue reports whether it is time for Pulse.
func (d *Detector) PulseDue(now int64) bool { return now >= d.nextPulse }

// A Verdict is what a pulse found.
type Verdict struct {
	// Idle means that nobody waits for the leader, which ends any suspicion.
	// Otherwise the next pulse is due in PulseMs.
	Idle bool
	// TimedOut means that the leader is to be suspected.
	TimedOut bool
	// Probe means that it is to be asked for an answer. If this node is waiting, so are the other
	// followers. One that is only helping leaves them alone, or they would keep each other waiting for ever.
	Probe bool
}

// Pulse counts one step of a wait. Waiting says that this node has requests with the leader.
func (d *Detector) Pulse(now, tick int64, waiting bool) Verdict {
	if !waiting && now >= d.helpUntil {
		d.EndWait()
		return Verdict{Idle: true}
	}
	d.nextPulse = now + PulseMs
	timeoutMs := d.TimeoutMs(tick)
	verdict := Verdict{TimedOut: d.waitedMs() >= timeoutMs, Probe: d.waitedMs() >= timeoutMs/3 && now >= d.nextProbe}
	if verdict.Probe {
		d.nextProbe = now + timeoutMs/3
		if waiting {
			d.probedAt = cmp.Or(d.probedAt, now)
		}
	}
	d.unanswered = append(d.unanswered, now)
	return verdict
}

func (d *Detector) waitedMs() int64 { return int64(len(d.unanswered)) * PulseMs }

// EndWait forgets the pulses that have not been answered.
func (d *Detector) EndWait() {
	d.unanswered = nil
	d.nextPulse = 0
	d.peakMs = 0
	d.probedAt = 0
}

// Help has this node watch the leader for a while, because another follower has probed it.
// One with no clients of its own would otherwise never join a majority that suspects.
func (d *Detector) Help(now, tick int64) { d.helpUntil = now + d.TimeoutMs(tick) }

// ProbeUnanswered reports whether nothing has come by a path since this wait's first probe.
func (d *Detector) ProbeUnanswered(path *Path) bool { return path.arrived < d.probedAt }

// HearEcho takes the news that the leader has heard what this node sent at a time.
// It reports whether what remains of the wait is within the timeout.
func (d *Detector) HearEcho(echo, tick int64) (inTime bool) {
	d.peakMs = max(d.peakMs, d.waitedMs())
	d.unanswered = dropUpTo(d.unanswered, echo)
	// A deaf leader's next heartbeat echoes the last that it heard. That is no recovery.
	if d.waitedMs() <= d.peakMs/2 {
		d.longestMs = max(d.longestMs, float64(d.peakMs-PulseMs))
		d.peakMs = 0
		d.probedAt = 0
	}
	return d.waitedMs() < d.TimeoutMs(tick)
}

// MajoritySuspects reports whether most voters have lately said that they suspect the leader.
func (d *Detector) MajoritySuspects() bool {
	return isMajority(d.cluster, func(n Node) bool { return n.SuspectsLeader && n.Active })
}

// dropUpTo returns items without the leading ones that do not exceed a limit.
func dropUpTo[T cmp.Ordered](items []T, limit T) []T {
	if n := slices.IndexFunc(items, func(item T) bool { return item > limit }); n >= 0 {
		return items[n:]
	}
	return items[len(items):]
}
