package cli

import (
	"regexp"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// A paidOrder is the payments of one earlier order, keyed by sameRow.
type paidOrder map[order.Share]client.Line

// compare returns the newest payment of each line of the file that has one. A row is standing, and no repeat,
// if it was in the payroll of another period: one in which at least as many payees' memos had another date as rows were the same.
func (p payroll) compare(earlier []paidOrder) (repeated, standing map[int]client.Line) {
	repeated, standing = map[int]client.Line{}, map[int]client.Line{}
	for _, paid := range slices.Backward(earlier) {
		same := map[int]client.Line{}
		dropped := map[charter.AccountID][]string{}
		for row, line := range paid {
			if at := p.lineOf[row]; at != 0 {
				same[at] = line
			} else {
				dropped[row.To] = append(dropped[row.To], row.Memo)
			}
		}
		if len(same) == 0 {
			continue
		}
		into := repeated
		if p.countRedated(paid, dropped) >= len(same) {
			into = standing
		}
		for at, line := range same {
			into[at] = line
		}
	}
	return repeated, standing
}

// dateWord matches what changes in a memo from one period to the next. Memos are in small letters here.
var dateWord = regexp.MustCompile(`\d+|\b(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|nov(ember)?|dec(ember)?)\b`)

// countRedated counts the payees for whom a row has taken the place of one whose memo differs only in its date.
func (p payroll) countRedated(paid paidOrder, dropped map[charter.AccountID][]string) int {
	payees := map[charter.AccountID]bool{}
	for row := range p.lineOf {
		if _, same := paid[row]; same {
			continue
		}
		for _, memo := range dropped[row.To] {
			if memo != row.Memo && dateWord.ReplaceAllString(memo, "0") == dateWord.ReplaceAllString(row.Memo, "0") {
				payees[row.To] = true
			}
		}
	}
	return len(payees)
}
