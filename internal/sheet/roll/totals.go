package roll

import (
	"errors"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/plain"
)

// A line of totals may be called anything, so it is known by its sum. But small round sums add up by chance, as 50 and 50 do to 100.
// So a row is held if it is the sum of the whole file, or of a block whose sum is unlikely, or if its words or its number say so too.
// See journal/roll-holds.md.

const (
	// leastRows is the fewest whose sum says anything alone.
	leastRows = 3
	// leastSteps is the least sum that is unlikely, counted in the largest amount that divides all its parts.
	leastSteps = 20
	// leastRoundedSteps is the same for a sum that is a little off, counted in the width of its error. Those are many more.
	leastRoundedSteps = leastSteps * leastSteps
)

var errTotals = errors.New(`it seems to be a line of totals. Delete it, or if it is a member, write "` + isMember + `" beside it in a column headed "answer"`)

var (
	totalsLabel = regexp.MustCompile(`^\PL*(grand |sub-? ?)?totals?\PL*$`)
	totalsWord  = regexp.MustCompile(`\b((sub)?totals?|sum)\b`)
)

// A block is some rows that may have a line of totals.
type block struct {
	rows, withMoney     int
	balances, owed, gcd charter.Amount
}

func (b *block) add(member *row) {
	b.rows++
	b.balances, b.owed = b.balances+member.balance, b.owed+member.owed
	amount := member.balance + member.owed
	if amount != 0 {
		b.withMoney++
	}
	for amount != 0 {
		b.gcd, amount = amount, b.gcd%amount
	}
}

func (b block) comesTo(sum charter.Amount) bool {
	return sum > 0 && (sum == b.balances || sum == b.balances-b.owed)
}

// comesNear allows for books that keep fractions of the least unit, and round each row and the total apart.
func (b block) comesNear(sum charter.Amount) bool {
	slack := charter.Amount(math.Sqrt(float64(b.withMoney)))
	isNear := func(exact charter.Amount) bool { return max(sum-exact, exact-sum) <= slack }
	return b.withMoney > 1 && (isNear(b.balances) || isNear(b.balances-b.owed)) && sum/(2*slack+1) >= leastRoundedSteps
}

// isSummedBy reports whether a row is this block's line of totals, whatever the rest of the file has.
func (b block) isSummedBy(member *row) bool {
	if !b.comesTo(member.balance) {
		return b.comesNear(member.balance)
	}
	number := strings.TrimFunc(plain.Text(member.number), func(c rune) bool { return c < '0' || c > '9' })
	return member.says(totalsWord) || b.withMoney > 1 && (member.balance/b.gcd >= leastSteps || number == strconv.Itoa(b.rows))
}

func (r *row) says(pattern *regexp.Regexp) bool {
	return slices.ContainsFunc([]string{r.name, r.number}, func(cell string) bool {
		cell = strings.ToLower(cell)
		return (strings.Contains(cell, "total") || strings.Contains(cell, "sum")) && pattern.MatchString(cell)
	})
}

// findTotals holds each row that may be a line of totals, unless the file says that it is a member.
func (r *Roll) findTotals() {
	totals := map[*row]bool{}
	hold := func(member *row) {
		if !member.answered(isMember) {
			totals[member] = true
			member.blame("%w", errTotals)
		}
	}
	var largest charter.Amount
	for _, member := range r.rows {
		if largest = max(largest, member.balance); member.says(totalsLabel) {
			hold(member)
		}
	}
	findSubtotals(r.rows, totals, hold)
	upwards := slices.Clone(r.rows)
	slices.Reverse(upwards)
	findSubtotals(upwards, totals, hold)

	var all block
	members := slices.DeleteFunc(upwards, func(member *row) bool { return totals[member] })
	for _, member := range members {
		all.add(member)
	}
	for _, member := range members {
		others := block{rows: all.rows - 1, withMoney: all.withMoney - 1, balances: all.balances - member.balance, owed: all.owed, gcd: all.gcd}
		isOutOfDate := member.balance == largest && largest > 0 && others.withMoney > 1 && member.says(totalsWord)
		if others.isSummedBy(member) || others.comesTo(member.balance) && others.withMoney >= leastRows || isOutOfDate {
			hold(member)
		}
	}
}
