package door

import "time"

const (
	sampleEvery = 10 * time.Millisecond
	longestCharge = 2 * time.Millisecond
)

var X = struct{ Idle, Least, Slack, Spare, Promptly, Standing, Overdue, Retry, Tell, Busy, Unk, Guess, S1, S2 int }{300, 2, 100, 3, 50, 1, 15, 1, 0, 0, 1, 1, 50, 50}

type pace struct {
	cores  time.Duration
	credit time.Duration
	used, sampledAt time.Duration
	lookedAt, lost time.Duration
}

func (p *pace) allows() bool { return p.credit > 0 }
func (p *pace) slack() time.Duration { return time.Duration(X.Slack)*time.Millisecond*p.cores }
func (p *pace) allowsSpare() bool { return p.credit > p.slack()/2 }

func (p *pace) earn(used func() time.Duration, now time.Duration) {
	gap := now-p.lookedAt
	p.lookedAt = now
	if gap > sampleEvery { p.lost += gap }
	if now-p.sampledAt < sampleEvery {
		return
	}
	all, before := (now-p.sampledAt)*p.cores, p.used
	p.used, p.sampledAt = used(), now
	idle := all - (p.used - before)
	if p.lost < 100*time.Millisecond && idle > 0 { idle = max(0, idle-p.lost*p.cores) }
	p.lost = 0
	p.credit = min(p.credit+idle/100*time.Duration(X.Idle)+all/100*time.Duration(X.Least), p.slack())
}

func (p *pace) spend(took time.Duration) {
	p.credit = max(p.credit-min(took, longestCharge), -p.slack())
}
