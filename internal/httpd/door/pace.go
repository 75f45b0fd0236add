package door

import "time"

// The model and the drills chose these: see journal/idle-time.md.
const (
	// Handshakes may take percentOfIdle of the time that the cores stand idle. They are under half of a payment, and
	// the rest falls due when its member taps, some seconds later. So they leave room for that, whatever it costs.
	percentOfIdle = 330
	// They may always take leastPercent of the cores, or work that never ends would shut programs out.
	leastPercent = 10
	// A spare dial is seldom wanted, so its handshake counts spareWeight times.
	spareWeight = 2
	// The kernel counts a running thread's time at each of its ticks, so sampleEvery is a few of those.
	sampleEvery = 10 * time.Millisecond
	// slack is as much of each core's time as a pace saves up, or owes. It covers the gap between a server's looks.
	slack = 50 * time.Millisecond
	// longestCharge keeps a stall from counting as a handshake.
	longestCharge = 2 * time.Millisecond
)

// A pace says whether there is time for the dials that are not fresh. Fresh ones count against it, but never wait for it.
type pace struct {
	cores  time.Duration
	credit time.Duration
	// used is the processor time that the node had had at sampledAt.
	used, sampledAt time.Duration
	// isOnSpare is set if the last dial to have its turn was spare.
	isOnSpare bool
}

func (p *pace) allows() bool { return p.credit >= 0 }

func (p *pace) earn(used func() time.Duration, now time.Duration) {
	if now-p.sampledAt < sampleEvery {
		return
	}
	all, before := (now-p.sampledAt)*p.cores, p.used
	p.used, p.sampledAt = used(), now
	idle := all - (p.used - before)
	p.credit = min(p.credit+max(idle/100*percentOfIdle, all/100*leastPercent), slack*p.cores)
}

func (p *pace) spend(took time.Duration) {
	if took = min(took, longestCharge); p.isOnSpare {
		took *= spareWeight
	}
	p.credit = max(p.credit-took, -slack*p.cores)
}
