package cli

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// repeatWindow is how much of an account's history, back from its newest line, is searched
// for a payroll's rows. It covers a yearly payment, and keeps the search from growing for ever.
const repeatWindow = 400 * 24 * time.Hour

var (
	// unseen and punctuation match what a spreadsheet or a typist changes unawares: Ann's and Ann’s, 0123 and 123, 2031-05 and 2031/5.
	unseen      = regexp.MustCompile(`\p{Cf}`)
	punctuation = regexp.MustCompile(`(^|[\pP ]+)(0*(\d))?`)
	// periodMark matches what withPeriod adds.
	periodMark = regexp.MustCompile(`\[[^[]*\]$`)
)

// withPeriod brackets the period, so that the row is still known if its file is run again without one.
func withPeriod(memo, period string) string {
	if period = strings.Trim(period, " []"); period != "" {
		memo += " [" + period + "]"
	}
	return strings.TrimSpace(memo)
}

// sameRow returns what two rows share if they are one payment.
func sameRow(share order.Share) order.Share {
	words := plainWords(unseen.ReplaceAllString(share.Memo, ""))
	share.Memo = strings.TrimSpace(punctuation.ReplaceAllString(words, " $3"))
	return share
}

// shareARow reports whether two orders are one account's payrolls, and have a payment in common.
func shareARow(a, b *order.Signed) bool {
	first, _ := a.Body.(order.PayMany)
	second, _ := b.Body.(order.PayMany)
	rows := map[order.Share]bool{}
	for _, share := range first.Shares {
		rows[sameRow(share)] = true
	}
	return filePrefix(a) == filePrefix(b) && slices.ContainsFunc(second.Shares, func(share order.Share) bool { return rows[sameRow(share)] })
}

// guardRepeat fails if any row may have been paid, and otherwise returns the flags to pay with.
// It asks the ledger, so it does not matter who paid, from which machine, or from which file.
func (s *session) guardRepeat(payer *actor, p payroll, flags orderFlags) (orderFlags, error) {
	unsent, err := flags.order(s, payer, p.PayMany).Sign(payer.key.Secret)
	if err != nil {
		return flags, usagef("%v", err)
	}
	twin := s.readOutbox().checkNoTwin(unsent)
	if twin != nil && s.readOutbox().under(unsent) == nil {
		return flags, twin
	}
	if flags.ID == nil {
		flags.unused, err = s.unusedID(payer, unsent.Order)
	}
	var earlier []paidOrder
	if err == nil {
		earlier, err = s.paidToPayees(payer, p, flags.ID)
	}
	if err != nil {
		return flags, s.explainUnsent(err, unsent, twin != nil, flags.ID != nil)
	}
	repeated, standing := p.compare(earlier)
	if len(repeated) > 0 {
		return flags, usagef("this account has already paid %d of the %s in %s:\n%sThis run paid nothing.",
			len(repeated), count(len(p.Shares), "row"), p.path, s.listPaid(repeated)).
			hinting("delete those rows; or if they are due again in a new month or week, name it with --period; or to pay them twice, add --again")
	}
	if len(standing) > 0 {
		fmt.Fprintf(s.stderr, "By its memos %s is a new payroll. These rows were in an earlier one too:\n%s", p.path, s.listPaid(standing))
	}
	return flags, nil
}

// unusedID returns the first undecided id of a series that follows from the rows. Two runs at once then
// either take one id, or the later finds the other's rows in the history. The series comes
// from a signature because payees see the id, and could otherwise test guesses at each other's pay.
func (s *session) unusedID(payer *actor, o order.Order) (order.ID, error) {
	seed := payer.key.Secret.Sign(append([]byte("islandline payroll id v1\n"), intention(o)...))
	for digest := sha256.Sum256(seed[:]); ; digest = sha256.Sum256(digest[:]) {
		id := order.ID(digest[:16])
		if _, err := payer.Order(s.patience(), payer.account, id); err != nil && failureOf(err).Code == client.CodeNotFound {
			return id, nil
		} else if err != nil {
			return id, err
		}
	}
}

// paidToPayees returns what the payroll's payees have been paid lately, newest first, or nothing if the order is only being retried.
func (s *session) paidToPayees(payer *actor, p payroll, retried *order.ID) (earlier []paidOrder, err error) {
	payees := map[charter.AccountID]bool{}
	for _, share := range p.Shares {
		payees[share.To] = true
	}
	query := client.HistoryQuery{NewestFirst: true, Limit: client.MaxPage}
	var newest charter.Time
	var last order.ID
	for {
		history, err := payer.History(s.patience(), payer.account, query)
		if err != nil {
			return nil, err
		}
		recent := false
		for _, line := range history.Lines {
			newest = cmp.Or(newest, line.Time)
			query.Before, query.History = line.Seq, line.History
			if newest-line.Time > charter.Time(repeatWindow.Milliseconds()) {
				continue
			}
			recent = true
			to, err := s.charter.ParseAddress(line.Counterparty)
			if line.Kind != client.KindPaid || err != nil || to.Region != payer.region.ID || !payees[to.Account] {
				continue
			}
			if retried != nil && line.Order == *retried {
				return nil, nil
			}
			if len(earlier) == 0 || line.Order != last {
				earlier, last = append(earlier, paidOrder{}), line.Order
			}
			earlier[len(earlier)-1][sameRow(order.Share{To: to.Account, Amount: -line.Amount, Memo: line.Memo})] = line
		}
		if !history.More || !recent {
			return earlier, nil
		}
	}
}

func (s *session) listPaid(paid map[int]client.Line) *page {
	const mostShown = 20
	var list page
	lines := slices.Sorted(maps.Keys(paid))
	for _, at := range lines[:min(len(lines), mostShown)] {
		line := paid[at]
		list.line("  line %d\t%s\t%s\tpaid %s\t%s", at, line.Counterparty, s.money(-line.Amount), when(line.Time), oneLine(line.Memo))
	}
	if len(lines) > mostShown {
		list.line("  and %d more, up to line %d", len(lines)-mostShown, lines[len(lines)-1])
	}
	return &list
}
