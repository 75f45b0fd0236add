package sim

import (
	"math/rand/v2"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// In a crowded run every proposal waits for a turn at one of its node's two cores, while
// strangers now and then ask a node for three times what it can do, in every class.
const (
	crowdedPercent = 10
	crowdHosts     = 3
	// Every turn is equally long, so a share of time is a share of turns.
	turnMs = 10
)

// mostOvertakings is how many turns may begin while a class's first job from a member or
// a courier waits: twice what its share among the classes, and then among the hosts, allows.
var mostOvertakings = map[schedule.Class]int{schedule.Payment: 2 * 2 * (crowdHosts + 1), schedule.Import: 2 * 64}

// cores are one boot's.
type cores struct {
	*schedule.Scheduler
	// waiting counts the jobs that are not strangers', and overtaken the turns since one of them had one.
	waiting, overtaken map[schedule.Class]int
}

// planCrowds draws apart from the rest, so that a run without crowds tells the story that it always did.
func (w *world) planCrowds(seed uint64) {
	w.crowded = rand.New(rand.NewPCG(seed, 1)).IntN(100) < crowdedPercent
	if w.crowded {
		w.often(3*second, func() { w.anyRegion().anyMember().besiege(w.now + w.between(0, 3*second)) })
	}
}

func (m *member) besiege(until int64) {
	m.later(turnMs, func(b *boot) {
		for _, class := range []schedule.Class{schedule.Payment, schedule.Sale, schedule.Handshake, schedule.Handshake, schedule.Read, schedule.Batch} {
			sender := schedule.Sender{Group: m.IntN(crowdHosts), Member: m.IntN(100)}
			m.queue(b, &schedule.Job{Class: class, Sender: sender, Patience: 2 * time.Second})
		}
		if m.now < until {
			m.besiege(until)
		}
	})
}

// inTurn does the work that a node does before it proposes, and then calls propose.
func (m *member) inTurn(b *boot, lane consensus.Lane, propose func()) {
	if !m.crowded {
		propose()
		return
	}
	job := &schedule.Job{Class: schedule.Payment, Owner: propose}
	if lane == consensus.Bulk {
		job.Class = schedule.Import
	}
	m.queue(b, job)
}

func (m *member) queue(b *boot, job *schedule.Job) {
	if b.cores == nil {
		b.cores = &cores{schedule.ForCores(2), map[schedule.Class]int{}, map[schedule.Class]int{}}
	}
	if job.Owner != nil {
		b.cores.waiting[job.Class]++
	}
	b.cores.Add(job, m.steady())
	m.dispatch(b)
}

func (m *member) steady() time.Duration { return time.Duration(m.now) * time.Millisecond }

func (m *member) dispatch(b *boot) {
	for {
		job, shed := b.cores.Next(m.steady())
		if job == nil {
			return
		}
		if shed {
			m.note("stranger shed")
			continue
		}
		m.judgeTurn(b.cores, job)
		m.later(turnMs, func(b *boot) {
			b.cores.Done(job, m.steady())
			m.dispatch(b)
			if job.Owner != nil {
				job.Owner.(func())()
			}
		})
	}
}

func (m *member) judgeTurn(c *cores, job *schedule.Job) {
	if job.Owner != nil {
		if c.overtaken[job.Class] > 0 {
			m.note("turn given in a crowd", job.Class)
		}
		c.waiting[job.Class]--
		c.overtaken[job.Class] = 0
		return
	}
	for _, class := range []schedule.Class{schedule.Payment, schedule.Import} {
		if c.waiting[class] > 0 {
			c.overtaken[class]++
		}
		if c.overtaken[class] > mostOvertakings[class] {
			m.fail("P6: on %v, strangers have had %d turns while a job of class %s waited", m, c.overtaken[class], class)
		}
	}
}
