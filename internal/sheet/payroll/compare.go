package payroll

import (
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/plain"
	"kestrelsound.coop/islandline/order"
)

var (
	// unseen and punctuation match what a spreadsheet or a typist changes unawares: Ann's and Ann’s, 0123 and 123, 2031-05 and 2031/5.
	unseen      = regexp.MustCompile(`\p{Cf}`)
	punctuation = regexp.MustCompile(`([\pP ]+|^)(0*(\d))?`)
)

// fold returns a memo or a run's name as it is compared. Runs are stored under what it returns, so it must never change.
func fold(text string) string {
	words := strings.ToLower(norm.NFC.String(strings.Join(strings.Fields(unseen.ReplaceAllString(text, "")), " ")))
	return strings.TrimSpace(punctuation.ReplaceAllString(words, " $3"))
}

// wordOfAName matches what is left of a name without its marks and spaces.
var wordOfAName = regexp.MustCompile(`[\pL\pM\pN]+`)

// areAlike reports whether two runs' folded names may have been typed alike but for marks, spaces and the keyboard, as "pay-out" and "payout" are.
// So may "week 1 12" and "week 11 2", which is why they stay two runs.
func areAlike(a, b string) bool {
	isNamed := func(run string) bool { return run != "" && !strings.HasPrefix(run, singleMark) }
	if !isNamed(a) || !isNamed(b) {
		return false
	}
	a, b = fold(plain.Text(a)), fold(plain.Text(b))
	return spells(a, b) || spells(b, a)
}

// spells allows for the zeros that folding takes from the front of a number: "2031 5" spells "203105".
func spells(name, other string) bool {
	rest := strings.Join(wordOfAName.FindAllString(other, -1), "")
	for _, word := range wordOfAName.FindAllString(name, -1) {
		if '1' <= word[0] && word[0] <= '9' {
			rest = strings.TrimLeft(rest, "0")
		}
		var found bool
		if rest, found = strings.CutPrefix(rest, word); !found {
			return false
		}
	}
	return rest == ""
}

// A payment is what two rows share if they are the same one.
type payment struct {
	to     charter.Address
	amount charter.Amount
	memo   string // folded
}

func paymentOf(row order.RunRow) payment { return payment{row.To, row.Amount, fold(row.Memo)} }

// ShareARow reports whether two of an account's orders have a payment in common.
func ShareARow(a, b order.Body, here charter.RegionID) bool {
	rows := map[payment]bool{}
	for _, row := range order.PaymentsOf(a, here) {
		rows[paymentOf(row)] = true
	}
	return slices.ContainsFunc(order.PaymentsOf(b, here), func(row order.RunRow) bool { return rows[paymentOf(row)] })
}

// WouldHold reports whether a payment outside any run, were it made, would hold a row of a run's order as similar.
func WouldHold(outside, run order.Body, here charter.RegionID) bool {
	if run.Kind() != order.KindPayRun || outside.Kind() == order.KindPayRun {
		return false
	}
	like := likenesses{}
	for _, row := range order.PaymentsOf(outside, here) {
		paid := new(earlier(row, 0, Sent, ""))
		if like.addByHand(paid); outside.Kind() == order.KindPayMany {
			like.add(paid, paid.byPayee())
		}
	}
	return slices.ContainsFunc(order.PaymentsOf(run, here), func(row order.RunRow) bool { return like.of(paymentOf(row)) != nil })
}
