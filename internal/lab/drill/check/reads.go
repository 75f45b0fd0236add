package check

import (
	"fmt"
	"math"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

const unbounded = math.MaxUint64

// A sight is a call that showed how long an account's history was, at some
// instant while it lasted: from least to most lines.
type sight struct {
	record.Call
	least, most uint64
	// balance is set if the call showed one, and then least equals most.
	balance *charter.Amount
	what    any
}

// posted returns how the account must end.
func (a *account) posted() (lines uint64, balance charter.Amount) {
	balance = a.opening.Balance + a.backlogSum
	for _, p := range a.postings {
		balance += p.amount
	}
	return a.opening.Lines + a.backlogCount + uint64(len(a.postings)), balance
}

// checkFinalReads holds every node's last word on the account to the model.
func (m *model) checkFinalReads(a *account) {
	lines, balance := a.posted()
	m.count(P1, len(a.postings))
	for _, read := range a.reads {
		if !read.Final || read.Seq == lines && read.Balance == balance {
			continue
		}
		broken := P2
		if read.Seq < lines {
			broken = P1
		} else if a.backlogCount > 0 {
			broken = P3
		}
		m.fail(broken, "the last %v, where its payments and imports make %d at line %d", read, balance, lines)
		m.suspectDisk(a.address, read.Call)
		a.endsWrongly = true
	}
}

// checkReads holds each balance to the line that it came with.
func (m *model) checkReads(a *account, h *history) (sights []sight) {
	for _, read := range a.reads {
		sights = append(sights, sight{Call: read.Call, least: read.Seq, most: read.Seq, balance: &read.Balance, what: read})
		if read.Balance < 0 {
			m.fail(P7, "overdrawn: %v", read)
		}
		if e := h.entries[h.upTo(read.Seq)]; e.seq == read.Seq && e.balance != read.Balance {
			m.fail(P5, "%v, against %v", read, e.line)
			m.suspectDisk(a.address, read.Call)
		}
		if !h.whole && !read.Final {
			if least, most := m.balanceBounds(a, h, read.Call); read.Balance < least || read.Balance > most {
				m.fail(P5, "%v, but the balance lay in [%d, %d]", read, least, most)
			}
		}
	}
	return sights
}

// placeSights demands that each call saw all that was acknowledged before it
// began and nothing sent after it ended, and passes on to the timeline what it
// shows about the steps that were in flight.
func (m *model) placeSights(a *account, h *history, sights []sight) {
	m.count(P5, len(sights))
	for _, s := range sights {
		least, most := m.possibleLines(h, s.Call)
		if !h.whole {
			least, most = m.narrowLines(a, h, s.Call, least, most)
		}
		if least = max(least, a.opening.Lines); s.most < least || s.least > most {
			m.fail(P5, "%v, but the history then had %s lines", s.what, span(least, most))
			m.suspectDisk(a.address, s.Call)
			continue
		}
		if seen := h.entries[h.upTo(s.least)].step; seen != nil {
			seen.seenBy(s.Done)
		}
		if next := h.upTo(s.most) + 1; next < len(h.entries) && h.entries[next].step != nil {
			h.entries[next].step.unseenAt(s.Sent)
		}
	}
}

func span(least, most uint64) string {
	if most == unbounded {
		return fmt.Sprintf("at least %d", least)
	}
	return fmt.Sprintf("from %d to %d", least, most)
}
