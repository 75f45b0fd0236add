package check

import (
	"time"

	"github.com/anishathalye/porcupine"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// Porcupine's search is exponential in the calls that overlap, and ten thousand
// overlap on market day. So it is told what every valid order must satisfy
// anyway: each posting's line, and how many reads saw the line before. That
// leaves it the balances and the clocks to judge. Its memory is quadratic, so a
// history goes to it in stretches; the timeline covers the joins.
const (
	stretchLines   = 256
	searchPatience = time.Minute
)

// A standing is an account's state in Porcupine's model.
type standing struct {
	seq     uint64
	balance charter.Amount
	reads   int
}

// A write moves an amount as a given line, after so many reads of the last.
type write struct {
	seq        uint64
	amount     charter.Amount
	afterReads int
}

func stepAccount(state, input, _ any) (bool, any) {
	s := state.(standing)
	if w, writes := input.(write); writes {
		if w.seq != s.seq+1 || w.afterReads != s.reads || s.balance+w.amount < 0 {
			return false, state
		}
		return true, standing{seq: w.seq, balance: s.balance + w.amount}
	}
	if read := input.(*sight); read.least != s.seq || read.balance != nil && *read.balance != s.balance {
		return false, state
	}
	s.reads++
	return true, s
}

// checkLinearizable asks Porcupine about an account with a whole history.
func (m *model) checkLinearizable(a *account, h *history, sights []sight) {
	reads := map[uint64][]*sight{}
	for i, s := range sights {
		if s.least == s.most {
			reads[s.least] = append(reads[s.least], &sights[i])
		}
	}
	state := standing{seq: a.opening.Lines, balance: a.opening.Balance}
	for last := uint64(len(h.entries) - 1); state.seq < last; {
		start, end := state, min(state.seq+stretchLines, last)
		calls := m.appendReads(nil, reads[start.seq])
		for _, e := range h.entries[start.seq+1 : end+1] {
			if e.step == nil {
				return // The line has no cause, which is already a breach.
			}
			input := write{seq: e.seq, amount: e.amount, afterReads: len(reads[e.seq-1])}
			calls = m.appendReads(append(calls, m.operation(input, e.step.sent, e.step.done)), reads[e.seq])
			state = standing{seq: e.seq, balance: state.balance + e.amount}
		}
		account := porcupine.Model{Init: func() any { return start }, Step: stepAccount}
		if result := porcupine.CheckOperationsTimeout(account, calls, searchPatience); result != porcupine.Ok {
			m.fail(P5, "Porcupine finds no order for the calls on lines %d to %d of %v: %v", start.seq, end, a.address, result)
			return
		}
	}
}

func (m *model) appendReads(calls []porcupine.Operation, reads []*sight) []porcupine.Operation {
	for _, read := range reads {
		calls = append(calls, m.operation(read, read.Sent, read.Done))
	}
	return calls
}

func (m *model) operation(input any, sent, done record.Time) porcupine.Operation {
	return porcupine.Operation{Input: input, Call: int64(sent), Return: int64(max(sent, done+m.Skew))}
}
