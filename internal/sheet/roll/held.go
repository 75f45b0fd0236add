package roll

import (
	"context"
	"errors"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/internal/plain"
)

// Where only a person can tell what a row is, it is a fault until the file's column "answer" says. So the answer lasts, and the
// second officer's copy must give it too.
const (
	isMember = "member" // though it looks like a line of totals
	isOwed   = "owed"   // though the treasury has paid her by hand, or her account was closed
)

func (r *row) addAnswers(cell string) {
	r.answers = strings.FieldsFunc(plain.Words(cell), func(c rune) bool { return c == ' ' || c == ',' })
	if slices.ContainsFunc(r.answers, func(word string) bool { return word != isMember && word != isOwed }) {
		r.blame("%.40q is no answer: write %q, %q or nothing", cell, isMember, isOwed)
	}
}

func (r *row) answered(word string) bool { return slices.Contains(r.answers, word) }

// A newNumberError is no fault in a row that has an account, since that is found by the number as it stands.
type newNumberError struct{ error }

// dropSettledDoubts lets a roll go on as it was brought in.
func (r *row) dropSettledDoubts() {
	if _, isOfNumber := errors.AsType[newNumberError](r.fault); r.account != nil && (isOfNumber || errors.Is(r.fault, errTotals) && !r.isDue()) {
		r.fault = nil
	}
}

// isDue reports whether the roll has yet to pay the row's balance. What one treasurer paid alone under the run's name only counts towards it.
func (r *row) isDue() bool {
	if r.account == nil {
		return r.balance != 0
	}
	return r.account.Paid < r.balance && (r.account.Paid == 0 || r.account.paidAlone)
}

// lookUpPayments finds whether an unfunded member has had her balance in some other way, or is about to. Few have had anything.
func (p *planner) lookUpPayments(ctx context.Context, books Books, member *row) (err error) {
	if account := member.account; account != nil && 0 < account.Paid && account.Paid < member.balance {
		if account.paidAlone, err = books.PaidAlone(ctx, account.ID); err != nil {
			return err
		}
	}
	if member.dropSettledDoubts(); member.fault != nil || !member.isDue() || member.answered(isOwed) {
		return nil
	}
	for _, account := range append(member.withdrawn, member.account) {
		if account != nil && account.proposedByHand && !account.Closed {
			member.blame(`a payment to %s outside the roll waits for approval. If that is her balance, decline it or write 0. If not, write %q beside it in a column headed "answer"`, p.address(account.ID), isOwed)
		}
		if account == nil || !account.HasHistory {
			continue
		}
		switch received, isWhole, err := books.FromTreasury(ctx, account.ID); {
		case err != nil:
			return err
		case received > account.Paid:
			member.blame(`the treasury has paid %s outside the roll. If that was her balance, write 0. If not, write what is left to pay, and %q beside it in a column headed "answer"`, p.address(account.ID), isOwed)
		case !isWhole:
			member.blame(`the treasury may have paid %s outside the roll, and her history is in an archive that is out of reach. If the balance is still to pay, write %q beside it in a column headed "answer"`, p.address(account.ID), isOwed)
		}
	}
	return nil
}
