package cli

import (
	"cmp"
	"regexp"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// A paidOrder is the payments of one earlier order, keyed by sameRow.
type paidOrder map[order.Share]client.Line

// compare returns the newest payment of each line of the file that has one. A row is standing, and no repeat,
// if it was in the payroll of another period: no memo that names a period is the same, and at least as many name a new one as are the same.
func (p payroll) compare(earlier []paidOrder) (repeated, standing map[int]client.Line) {
	repeated, standing = map[int]client.Line{}, map[int]client.Line{}
	for _, paid := range slices.Backward(earlier) {
		same := map[int]client.Line{}
		dropped := map[charter.AccountID][]string{}
		samePeriod := false
		for row, line := range paid {
			withoutPeriod := sameRow(order.Share{To: row.To, Amount: row.Amount, Memo: periodMark.ReplaceAllString(line.Memo, "")})
			if at := cmp.Or(p.lineOf[row], p.lineOf[withoutPeriod]); at != 0 {
				same[at] = line
				samePeriod = samePeriod || periodWords.MatchString(row.Memo) || periodMark.MatchString(line.Memo)
			} else {
				dropped[row.To] = append(dropped[row.To], row.Memo)
			}
		}
		if len(same) == 0 {
			continue
		}
		into := repeated
		if !samePeriod && p.countRedated(paid, dropped) >= len(same) {
			into = standing
		}
		for at, line := range same {
			into[at] = line
		}
	}
	return repeated, standing
}

// periodWords matches a memo's period, as sameRow writes it: "march", "week 12" or "2031 5". A bare number may be an invoice's.
var periodWords = regexp.MustCompile(`\b(` +
	`(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|nov(ember)?|dec(ember)?)( 20\d\d)?|` +
	`(week|wk|w|fortnight|month|quarter|q|period) ?\d\d?( 20\d\d)?|20\d\d (w\d\d?|(1[0-2]|\d)( \d\d?)?)|(\d\d? )?\d\d? 20\d\d)\b`)

// countRedated counts the payees for whom a row has taken the place of one whose memo differs only in its date.
func (p payroll) countRedated(paid paidOrder, dropped map[charter.AccountID][]string) int {
	payees := map[charter.AccountID]bool{}
	for row := range p.lineOf {
		if _, same := paid[row]; same {
			continue
		}
		for _, memo := range dropped[row.To] {
			if memo != row.Memo && periodWords.ReplaceAllString(memo, "|") == periodWords.ReplaceAllString(row.Memo, "|") {
				payees[row.To] = true
			}
		}
	}
	return len(payees)
}
