package schedule

import "time"

// A Class says what a job is for.
type Class uint8

// The classes, from the most urgent. Handshakes come after what they lead to, so an
// overloaded node finishes the payments that it has begun before it spends anything
// on others.
const (
	Payment    Class = iota // a member's order, and the reads that it needs
	Sale                    // news for a till
	Handshake               // a new connection's key exchange and signature
	Read                    // any other read
	Batch                   // many orders at once, or a costly one
	Import                  // cargo from another region
	Background              // audits, and the like
	// Classes is their number.
	Classes
)

func (c Class) String() string {
	return [...]string{"payment", "sale", "handshake", "read", "batch", "import", "background"}[c]
}

// lengthy reports whether the class has jobs of several milliseconds.
func (c Class) lengthy() bool { return c >= Read }

const (
	// longestCharge is the most that one turn counts for. Whoever held a turn while the
	// process was stalled must not pay for the stall.
	longestCharge = 10 * time.Millisecond
	// A queue that has not once been empty for this long is overload, and not a burst.
	// Waiting no longer helps then, so its jobs have only a fraction of their patience.
	standingQueue    = time.Second
	overloadFraction = 20
	// meanTurns is about how many turns a class's usual length is the mean of.
	meanTurns = 8
	// mostOvertakes is about how many officers may ask at one moment.
	mostOvertakes = 8
)

// A Sender is whoever a job is charged to. Time is shared among groups, and then among
// a group's members, so a group gains nothing by inventing members. Both must be
// comparable, and may be nil.
type Sender struct{ Group, Member any }

// A Job is some work that wants a turn.
type Job struct {
	Class  Class
	Sender Sender
	// Size is the room that it takes during its turn. Zero means one.
	Size int
	// Patience is how long it is worth keeping. Zero means for ever.
	Patience time.Duration
	// MayBorrow lets a lengthy job have an idle core beyond its half. It holds no room there:
	// a short job that comes meanwhile begins at once, and the kernel divides the core.
	MayBorrow bool
	// Ahead puts it at the head of its class, unless its group has another job. Such jobs get every other turn at most, beyond the first few.
	Ahead bool
	// Waited is how long it has waited elsewhere already. That counts only in the Totals.
	Waited time.Duration
	// Owner is the caller's, to find its way back from a job.
	Owner any

	flow           *flow
	waiting        bool
	borrows        bool
	arrived, began time.Duration
	charged        time.Duration // in advance
}

// A Scheduler gives turns to jobs, as many at once as it has room for. Every time that it
// is told must come from one steady clock.
type Scheduler struct {
	// free is the room that no job holds, and lengthyFree what lengthy jobs may still take.
	free, lengthyFree int
	// strictFree is what would be left of the half if no job were of those that may borrow.
	strictFree int
	// lent is the part of the free room that jobs have borrowed.
	lent    int
	classes [Classes]class
	// clock is the virtual time at which a class begins to wait.
	clock    time.Duration
	arrivals uint64
}

type class struct {
	flow
	// waitingSince is when its queue was last empty.
	waitingSince time.Duration
	// usual is a running mean of a turn's length. It is charged when a turn begins and
	// corrected when it ends, or one sender would get every turn until its first ended.
	usual time.Duration
	// overtakes counts the jobs that have gone ahead, less one for each that has had its turn in order.
	overtakes int
	totals    Totals
}

// Totals count what has become of a class's jobs.
type Totals struct {
	Done, Shed uint64
	// Waited and Spent are of the jobs that were done.
	Waited, Spent time.Duration
}

// New returns a Scheduler with so much room.
func New(room int) *Scheduler { return &Scheduler{free: room, lengthyFree: room, strictFree: room} }

// ForCores returns a Scheduler with a turn for each core, and at least two. A turn is never
// cut short, so reads and all that come after them together get only half.
func ForCores(cores int) *Scheduler {
	half := max(cores/2, 1)
	return &Scheduler{free: max(cores, 2), lengthyFree: half, strictFree: half}
}

// Add queues a job, whose size must not exceed the room.
func (s *Scheduler) Add(job *Job, now time.Duration) {
	c := &s.classes[job.Class]
	if c.waiting == 0 {
		c.waitingSince = now
		c.used = later(c.used, s.clock)
	}
	s.arrivals++
	job.Size = max(job.Size, 1)
	job.arrived = now
	job.waiting = true
	group := c.child(job.Sender.Group)
	job.flow = group.child(job.Sender.Member)
	job.flow.add(job, s.arrivals)
	if job.Ahead && group.waiting+group.holding == 1 && c.overtakes < mostOvertakes {
		c.overtakes++
		group.overtake()
	}
}

// Next takes a job off the queue, or returns nil if none may go yet. Unless the job is
// shed, its turn has begun, and Done must follow.
func (s *Scheduler) Next(now time.Duration) (job *Job, shed bool) {
	c := s.nextClass()
	if c == nil {
		return nil, false
	}
	job = c.first()
	if c.hasWaitedTooLong(job, now) {
		s.Withdraw(job)
		return job, true
	}
	if job.Size > s.free {
		return nil, false // Nothing overtakes it for being smaller, or it could wait for ever.
	}
	job.borrows = job.Class.lengthy() && s.lengthyFree <= 0
	s.hold(job, +1)
	s.clock = later(s.clock, c.used)
	job.waiting = false
	job.began = now
	job.charged = job.cost(c.usual)
	job.flow.begin(job)
	if !job.Ahead || c.waiting == 0 {
		c.overtakes = max(c.overtakes-1, 0)
	}
	c.used += job.charged << job.Class
	return job, false
}

// nextClass returns the waiting class that would be furthest behind its share after one
// more turn. A class that has only just begun to wait thus passes all that are below it.
func (s *Scheduler) nextClass() (next *class) {
	var soonest time.Duration
	for i := range Classes {
		c := &s.classes[i]
		if c.waiting == 0 || i.lengthy() && !s.hasRoomForLengthy(c.first()) {
			continue
		}
		ends := c.used + c.first().cost(c.usual)<<i
		if next == nil || ends-soonest < 0 {
			next = c
			soonest = ends
		}
	}
	return next
}

// hasRoomForLengthy lends a core to any job whose place a borrower has taken. Those
// that may not borrow still never have more than half between them.
func (s *Scheduler) hasRoomForLengthy(job *Job) bool {
	return (job.MayBorrow || s.strictFree > 0) && (s.lengthyFree > 0 || job.Size <= s.free-s.lent)
}

func (c *class) hasWaitedTooLong(job *Job, now time.Duration) bool {
	patience := job.Patience
	if now-c.waitingSince > standingQueue {
		patience /= overloadFraction
	}
	return job.Patience > 0 && now-job.arrived > patience
}

// Done ends a job's turn.
func (s *Scheduler) Done(job *Job, now time.Duration) {
	c := &s.classes[job.Class]
	took := min(now-job.began, longestCharge)
	// Until there are enough turns for a running mean it is a plain one. Starting
	// from zero, it would undercharge a fresh node's first dozen turns.
	c.usual += (took - c.usual) / time.Duration(min(c.totals.Done+1, meanTurns))
	c.used += (job.cost(took) - job.charged) << job.Class
	job.flow.end(job.charged, job.cost(took))
	s.hold(job, -1)
	c.totals.Done++
	c.totals.Waited += job.Waited + job.began - job.arrived
	c.totals.Spent += now - job.began
}

// Withdraw sheds a job. It reports false if the job has left the queue already.
func (s *Scheduler) Withdraw(job *Job) bool {
	if !job.waiting {
		return false
	}
	job.waiting = false
	job.flow.remove(job)
	s.classes[job.Class].totals.Shed++
	return true
}

// Totals returns a class's figures since the Scheduler was made.
func (s *Scheduler) Totals(of Class) Totals { return s.classes[of].totals }

func (s *Scheduler) hold(job *Job, sign int) {
	if job.Class.lengthy() && !job.MayBorrow {
		s.strictFree -= sign * job.Size
	}
	if job.borrows {
		s.lent += sign * job.Size
		return
	}
	s.free -= sign * job.Size
	if job.Class.lengthy() {
		s.lengthyFree -= sign * job.Size
	}
}

// cost is never zero, so that turns go round even if the clock cannot time them.
func (j *Job) cost(lasting time.Duration) time.Duration {
	return time.Duration(j.Size) * max(lasting, time.Microsecond)
}
