package roll

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// A subtotal that is round, or of one member, proves nothing by itself. But if it were added to the next block, it would hide every
// later one. So the file is then read on in both ways, until a later sum says which is right.

const (
	// mostReadings bounds the work for a file of equal balances, where every row may be a subtotal. The plain one and the latest are kept.
	mostReadings = 8
	// mostSuspects is how many subtotals in a row may prove nothing.
	mostSuspects = 16
)

// A reading is one guess at which of the rows so far are subtotals.
type reading struct {
	all, section, paragraph block
	// suspects are taken for subtotals, though no sum has yet shown that they are.
	suspects []*row
	// odds are against their all being sums by chance.
	odds charter.Amount
}

// mayEndAt reports whether a row equals the section before it, or the whole of several.
func (r *reading) mayEndAt(member *row) bool {
	net := r.section.balances - r.section.owed
	return r.section.comesTo(member.balance) || member.owed > 0 && member.owed == -net || r.endsInGrandTotal(member)
}

func (r *reading) endsInGrandTotal(member *row) bool {
	return r.section.rows == 0 && len(r.suspects) > 1 && r.all.comesTo(member.balance)
}

// suspecting returns the reading in which a row that may end a section does.
func (r *reading) suspecting(member *row) reading {
	next := reading{all: r.all, suspects: append(slices.Clip(r.suspects), member), odds: r.odds}
	isNew := !slices.ContainsFunc(r.suspects, func(earlier *row) bool { return earlier.balance == member.balance })
	if r.endsInGrandTotal(member) && r.all.withMoney > len(r.suspects) {
		next.odds *= leastSteps
	} else if r.section.withMoney > 1 && isNew {
		next.odds *= max(member.balance/r.section.gcd-1, 1)
	}
	return next
}

// findSubtotals holds the rows that sum up those before them: all, or those since the last such row, or since an empty line.
func findSubtotals(rows []*row, totals map[*row]bool, hold func(*row)) {
	isApart := func(at int) bool {
		return at == 0 || at == len(rows) || max(rows[at].line-rows[at-1].line, rows[at-1].line-rows[at].line) > 1
	}
	readings, hasSubtotals := []reading{{odds: 1}}, false
	settle := func(right reading) {
		for _, suspect := range right.suspects {
			hold(suspect)
		}
		readings, hasSubtotals = append(readings[:0], reading{all: right.all, odds: 1}), true
	}
	for at, member := range rows {
		var forks []reading
		for i := 0; i < len(readings) && !member.answered(isMember); i++ {
			r := &readings[i]
			endsParagraph := isApart(at+1) && r.paragraph.withMoney >= leastRows
			isProved := r.all.isSummedBy(member) || r.section.isSummedBy(member) || endsParagraph && r.paragraph.isSummedBy(member)
			if !isProved && (!r.mayEndAt(member) || len(r.suspects) == mostSuspects) {
				continue
			}
			if forks = append(forks, r.suspecting(member)); isProved || forks[len(forks)-1].odds >= leastSteps {
				settle(forks[len(forks)-1])
				break
			}
		}
		if totals[member] {
			readings = append(readings[:0], reading{all: readings[0].all, odds: 1})
			continue
		}
		for i := range readings {
			r := &readings[i]
			if isApart(at) {
				r.paragraph = block{}
			}
			r.all.add(member)
			r.section.add(member)
			r.paragraph.add(member)
		}
		readings = append(readings, forks...)
		readings = slices.Delete(readings, 1, 1+max(len(readings)-mostReadings, 0))
	}
	// Where some blocks have a subtotal, so has the last.
	if last := slices.IndexFunc(readings, func(r reading) bool { return r.section.rows == 0 }); hasSubtotals && last >= 0 {
		settle(readings[last])
	}
}
