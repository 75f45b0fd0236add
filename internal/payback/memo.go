// Package payback writes and reads the memos by which a mistaken payment is asked back and returned.
//
// A payer asks by paying her payee the least amount, with a memo that names the payment. So a request travels as any
// payment does, and needs no rule in the ledger. Only the API reads these memos. The pages' lib/mistakes.js writes them too.
package payback

import (
	"fmt"
	"regexp"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// LeastAmount is what a request pays.
const LeastAmount = 1

// Words begin a memo.
type Words string

// The two memos.
const (
	Request Words = "Paid by mistake. Please return "
	Return  Words = "Returned as asked: "
)

// Memo returns the memo about a whole payment.
func (w Words) Memo(currency charter.Currency, about client.About) string {
	return w.MemoOfPart(currency, about, about.Amount)
}

// MemoOfPart returns the memo about some or all of a payment.
func (w Words) MemoOfPart(currency charter.Currency, about client.About, part charter.Amount) string {
	sum := currency.Format(about.Amount)
	if part < about.Amount {
		sum = currency.Number(part) + " of " + sum
	}
	return fmt.Sprintf("%s%s. Ref %s", w, sum, about.Payment)
}

var naming = regexp.MustCompile(`^(?:([\d.]+) of )?([\d.]+) \S+\. Ref ([\da-f-]+(?:/\d+)?)$`)

// Read returns the payment that a memo names, if it is just what is written here. Anyone can write one.
func (w Words) Read(currency charter.Currency, memo string) (client.About, bool) {
	rest, begins := strings.CutPrefix(memo, string(w))
	if !begins {
		return client.About{}, false
	}
	parts := naming.FindStringSubmatch(rest)
	if parts == nil {
		return client.About{}, false
	}
	amount, err := currency.Parse(parts[2])
	part := amount
	if err == nil && parts[1] != "" && w == Return { // A request is for all that is left.
		part, err = currency.Parse(parts[1])
	}
	about := client.About{Payment: parts[3], Amount: amount}
	return about, err == nil && w.MemoOfPart(currency, about, part) == memo
}

// MemoOn returns a line's memo as people should read it. A line that brings an export back has that export's memo,
// which would read as the other party's words.
func MemoOn(line client.Line) string {
	if line.Kind == client.KindReturned && (line.Purpose == client.PurposeReturn || line.Purpose == client.PurposeRequest) {
		return fmt.Sprintf("The %s did not arrive, and came back", line.Purpose)
	}
	return line.Memo
}

// Name returns what both sides call a payment. Later is how many later rows of its order paid the same payee the same sum.
func Name(exportOrOrder fmt.Stringer, later int) string {
	if later == 0 {
		return exportOrOrder.String()
	}
	return fmt.Sprintf("%s/%d", exportOrOrder, later)
}
