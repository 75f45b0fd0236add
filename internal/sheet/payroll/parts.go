package payroll

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

const (
	// mostPartBytes leaves room in a proposal for a draft's other fields and its signature.
	mostPartBytes = order.MaxProposalBytes - 512
	// singleMark begins the run of a single payment. No name that has been folded does.
	singleMark = "#"
)

// Divide returns the orders that would pay the whole file, had its payer never paid a run.
func (p *Payroll) Divide(here charter.RegionID) []order.PayRun {
	return p.divide(slices.Clone(p.Rows), &past{}, here, order.MaxList)
}

// divide splits a payee's rows only if they fill an order, so that proposals can be approved in any turn.
// Within an order, the rows are as the file has them.
func (p *Payroll) divide(rows []Row, found *past, here charter.RegionID, mostRows int) (parts []order.PayRun) {
	slices.SortFunc(rows, func(a, b Row) int {
		return cmp.Or(cmp.Compare(a.to.Region, b.to.Region), cmp.Compare(a.to.Account, b.to.Account), a.Line-b.Line)
	})
	sums := map[charter.Address]charter.Amount{}
	maps.Copy(sums, found.sums)
	for len(rows) > 0 {
		next := rows[:fitting(rows, here, mostRows)]
		rows = rows[len(next):]
		slices.SortFunc(next, func(a, b Row) int { return a.Line - b.Line })
		part := order.PayRun{Run: cmp.Or(p.run, p.singleName(found.Follows)), Follows: found.Follows + uint64(len(parts))}
		for _, row := range next {
			part.Rows = append(part.Rows, order.RunRow{To: row.to, Before: sums[row.to], Amount: row.Amount, Memo: row.Memo})
			sums[row.to] += row.Amount
		}
		parts = append(parts, part)
	}
	return parts
}

// fitting returns how many of some rows go in the next order.
func fitting(rows []Row, here charter.RegionID, mostRows int) int {
	var bytes, abroad, wholePayees int
	for i, row := range rows {
		if i > 0 && row.to != rows[i-1].to {
			wholePayees = i
		}
		if row.to.Region != here {
			abroad++
		}
		bytes += order.RunRow{Memo: row.Memo}.Size()
		if i == mostRows || abroad > order.MaxList || bytes > mostPartBytes {
			return cmp.Or(wholePayees, i)
		}
	}
	return len(rows)
}

// singleName is the same for two officers who make one payment at once, though one may propose it.
func (p *Payroll) singleName(follows uint64) string {
	hash := sha256.Sum256(fmt.Append(nil, follows, p.Rows[0].payment))
	return fmt.Sprintf("%s%x", singleMark, hash[:8])
}
