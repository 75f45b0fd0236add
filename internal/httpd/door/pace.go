package door

import "time"

const (
	// A handshake is under half of a payment, and the rest falls due when its member taps, some seconds later. So a
	// node that gave handshakes more than sharePercent of its cores would meet a wave of orders that it could not bear.
	sharePercent = 45
	// slack is as much as a pace saves up, or owes. It lets a server that looks only ten times a second use its whole share.
	slack = 250 * time.Millisecond
	// longestCharge keeps a stall from counting as a handshake.
	longestCharge = 2 * time.Millisecond
)

// A pace says whether there is time for the dials that are not fresh. Fresh ones count against it, but never wait for it.
type pace struct {
	cores int
	// dueAt is when all handshakes so far will have been earned.
	dueAt time.Duration
}

func (p *pace) allows(now time.Duration) bool { return p.dueAt <= now }

func (p *pace) spend(took, now time.Duration) {
	earnedIn := min(took, longestCharge) * 100 / time.Duration(sharePercent*p.cores)
	p.dueAt = min(max(p.dueAt, now-slack)+earnedIn, now+slack)
}
