package door

import "time"

const (
	// A handshake is under half of a payment, and the rest falls due when its member taps, some seconds later. So dials
	// that can wait take idleTimes as long as the cores stand idle, which leaves room for their taps whatever those cost.
	// With less, a stall of ten seconds takes over fifteen to clear.
	idleTimes = 2
	// They may have leastPercent of the cores besides, or work that never ends would shut programs out.
	leastPercent = 2
	// A spare dial is seldom wanted. It is charged so many times over, and so takes half of the spare time at most.
	spareCharge = idleTimes
	// slack is as much of each core's time as a pace saves up, or owes.
	slack = 100 * time.Millisecond
	// LookEvery is how often a server calls [Door.Look] while dials wait. A gap of sampleEvery is then time that the host withheld.
	LookEvery   = 4 * time.Millisecond
	sampleEvery = 10 * time.Millisecond
	// longestHandshake keeps a stall from counting as one.
	longestHandshake = 2 * time.Millisecond
)

// A pace says whether there is time for the dials that can wait. Fresh ones never ask it, but leave less idle time.
type pace struct {
	cores, credit time.Duration
	// handshake is what one has taken lately.
	handshake time.Duration
	// used is the processor time that the node had had at sampledAt, and withheld the time since then in which it did not run.
	used, sampledAt    time.Duration
	withheld, lookedAt time.Duration
}

func newPace(cores int) pace {
	return pace{cores: time.Duration(cores), credit: slack * time.Duration(cores), handshake: longestHandshake / 4}
}

func (p *pace) allowsLate() bool { return p.credit > 0 }

// allowsSpare leaves half of the slack for members.
func (p *pace) allowsSpare() bool { return p.credit > slack*p.cores/2 }

func (p *pace) earn(used func() time.Duration, now time.Duration) {
	if gap := now - p.lookedAt; gap > sampleEvery {
		p.withheld += gap
	}
	if p.lookedAt = now; now-p.sampledAt < sampleEvery {
		return
	}
	all, before := (now-p.sampledAt)*p.cores, p.used
	p.used, p.sampledAt = used(), now
	// The kernel counts a running thread's time only at its ticks, so one sample may be below zero for the next to make good.
	idle := all - (p.used - before)
	if p.withheld > 0 {
		idle, p.withheld = max(0, idle-p.withheld*p.cores), 0
	}
	p.add(idle*idleTimes + all/100*leastPercent)
}

func (p *pace) charge(handshakes time.Duration) { p.add(-handshakes * p.handshake) }

func (p *pace) add(credit time.Duration) {
	p.credit = min(max(p.credit+credit, -slack*p.cores), slack*p.cores)
}

func (p *pace) timeHandshake(took time.Duration) {
	p.handshake += (min(took, longestHandshake) - p.handshake) / 16
}
