// Package returns finds the payments that a member may ask to have back, or has been asked to return.
package returns

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/payback"
	"kestrelsound.coop/islandline/order"
)

// A Finder searches a member's accounts for payments and requests to return them.
type Finder struct {
	*office.Office
	keys *keyring.Keyring

	// Retried, if set, is the id of an order that may have been carried out. Its account is then read as it was before that.
	Retried *order.ID
	// IsRetry says that the order has been found.
	IsRetry bool
	// OutOfReach says that some older lines were left out, since they are in an archive that is away.
	OutOfReach bool
}

// NewFinder reads nothing yet.
func NewFinder(o *office.Office, keys *keyring.Keyring) *Finder {
	return &Finder{Office: o, keys: keys}
}

// ClaimLife is how old a payment may be when it is asked back, and how long the request then stands.
const ClaimLife = charter.Time(90 * 24 * time.Hour / time.Millisecond)

// PaymentsSince returns the payments of a recent period that are in reach, oldest first, and the region's time.
func (f *Finder) PaymentsSince(member *keyring.Actor, period charter.Time) ([]*payback.Payment, charter.Time, error) {
	now, err := member.Time(f.Patience())
	if err != nil {
		return nil, 0, err
	}
	lines, err := f.lines(member, client.HistoryQuery{From: max(now.Time-period, 0), InReach: true})
	if at := slices.IndexFunc(lines, func(line client.Line) bool { return f.Retried != nil && line.Order == *f.Retried && line.Amount < 0 }); at >= 0 {
		lines, f.IsRetry = lines[:at], true
	}
	return payback.Payments(lines), now.Time, err
}

// lines returns all that a query selects, oldest first.
func (f *Finder) lines(member *keyring.Actor, query client.HistoryQuery) (lines []client.Line, err error) {
	query.NewestFirst, query.Limit = true, client.MaxPage
	for page := (client.HistoryPage{More: true}); err == nil && page.More && !page.OutOfReach; {
		page, err = member.History(f.Patience(), member.AccountID, query)
		for _, line := range page.Lines {
			if line.Purpose == "" && slices.Contains([]string{client.KindPaid, client.KindReceived, client.KindImported}, line.Kind) {
				return nil, failure.Usagef("a node of an earlier release answered, which does not say what a line means. Nothing was sent.").Hinting("try again once the region's nodes are upgraded")
			}
			query.Before, query.History = line.Seq, line.History
			lines = append(lines, line)
		}
		f.OutOfReach = f.OutOfReach || page.OutOfReach
	}
	slices.Reverse(lines)
	return lines, err
}

// NotFound returns the error for a payment that was not among those read.
func (f *Finder) NotFound(otherwise error) error {
	if !f.OutOfReach {
		return otherwise
	}
	busy := failure.Newf("that is not among the newer lines, and the older ones are in an archive that is out of reach. Nothing was sent.")
	busy.Answer, busy.Exit = client.Busy, failure.Busy
	return busy
}

func (f *Finder) CheckHasArrived(payer *keyring.Actor, payment *client.Line) error {
	if payment.Export == nil {
		return nil
	}
	switch export, err := payer.Export(f.Patience(), payer.AccountID, *payment.Export); {
	case err != nil:
		return err
	case export.State == "refunded":
		return failure.Usagef("that payment has come back. Nothing was sent.")
	case export.State != "imported":
		return failure.Usagef("that payment is still on its way. Nothing was sent.").Hinting(`"islandline cancel %s" asks its region to refuse it. If it arrives first, ask then`, export.ID)
	}
	return nil
}

// A Request is one that the account's history bears out.
type Request struct {
	Payment client.Line    `json:"payment"`
	Asked   charter.Time   `json:"asked"`
	Left    charter.Amount `json:"left"`
	// PaidSince is what this account has paid that may have repaid it by hand.
	PaidSince  charter.Amount     `json:"paid_since"`
	Repayments []*payback.Payment `json:"-"`
	Received   *payback.Payment   `json:"-"`

	own []*payback.Payment // the account's
}

// Warning names the newest of some payments that may have repaid it.
func (r Request) Warning(currency charter.Currency, repayments []*payback.Payment) string {
	last := repayments[len(repayments)-1]
	words := fmt.Sprintf("you have paid %s %s since that payment", last.Party, currency.Format(last.Left))
	if last.Party != r.Received.Party {
		words += ", and that account may be the payer's too"
	}
	if len(repayments) > 1 {
		words += fmt.Sprintf(" (the last of %d such payments)", len(repayments))
	}
	return words + ". If that was this money, returning it pays them twice."
}

// OpenRequests returns those that have not been met, newest first.
func (f *Finder) OpenRequests(payee *keyring.Actor) ([]Request, error) {
	var requests []Request
	payments, now, err := f.PaymentsSince(payee, 2*ClaimLife)
	for _, payment := range slices.Backward(payments) {
		at := slices.IndexFunc(payment.Asked, func(asked charter.Time) bool { return asked-payment.Time <= ClaimLife && now-asked < ClaimLife })
		if at >= 0 && payment.Amount > 0 && payment.Left > 0 {
			request := Request{Payment: *payment.Line, Asked: payment.Asked[at], Left: payment.Left, Repayments: payment.Repayments(payments, nil, nil), Received: payment, own: payments}
			for _, repayment := range request.Repayments {
				request.PaidSince += repayment.Left
			}
			requests = append(requests, request)
		}
	}
	return requests, err
}

func (f *Finder) CheckNotRepaid(payee *keyring.Actor, request Request) error {
	refund := func(amount charter.Amount) string {
		return fmt.Sprintf("islandline refund %s %s", request.Payment.Cursor(), f.Charter.Currency.Number(amount))
	}
	if f.IsRetry {
		return nil
	}
	repayments, err := f.repayments(payee, request)
	if err != nil && len(request.Repayments) == 0 {
		return failure.Newf("your other accounts may have repaid it, and one cannot be read: %s. Nothing was sent.", failure.Cause(err)).Hinting("if you have not repaid it, run %q", refund(request.Left))
	} else if err != nil {
		repayments = request.Repayments
	}
	if len(repayments) == 0 {
		return nil
	}
	rest := request.Left
	for _, repayment := range repayments {
		rest -= repayment.Left
	}
	hint := fmt.Sprintf("if it was for something else, run %q", refund(request.Left))
	if rest > 0 && err == nil {
		hint = fmt.Sprintf("to return the rest, run %q; %s", refund(rest), hint)
	}
	return failure.Usagef("%s Nothing was sent.", request.Warning(f.Charter.Currency, repayments)).Hinting("%s", hint)
}

// repayments searches all a member's accounts: her home, her purses, and those that they have replaced.
func (f *Finder) repayments(member *keyring.Actor, request Request) ([]*payback.Payment, error) {
	accounts, err := f.keys.AccountsOf(member)
	if err == nil {
		accounts, err = f.withReplaced(accounts)
	}
	homes := payback.Homes{}
	if err == nil {
		err = f.askHomes(homes, member, request.Received, request.own)
	}
	var elsewhere []*payback.Payment
	for _, other := range accounts {
		if err == nil && other != member {
			var lines []client.Line
			if lines, err = f.lines(other, client.HistoryQuery{From: request.Received.Time}); err == nil {
				more := payback.Payments(lines)
				elsewhere, err = append(elsewhere, more...), f.askHomes(homes, other, request.Received, more)
			}
		}
	}
	return request.Received.Repayments(request.own, elsewhere, homes), err
}

// mostHomesAsked is few, since a node tells a member only so many names at once.
const mostHomesAsked = 8

// askHomes asks an account's region which of a payment's payer, and the account's latest payees, are visitors there.
func (f *Finder) askHomes(homes payback.Homes, account *keyring.Actor, received *payback.Payment, payments []*payback.Payment) error {
	parties := []string{received.Party}
	for _, payment := range slices.Backward(payments) {
		if payment.Amount < 0 && payment.Time >= received.Time && payment.MayRepayElsewhere(received) {
			parties = append(parties, payment.Party)
		}
	}
	asked := 0
	for _, party := range parties {
		address, err := f.Charter.ParseAddress(party)
		if _, known := homes[party]; known || err != nil || address.Region != account.Region.ID {
			continue
		}
		payee, err := account.Payee(f.Patience(), address.Account)
		if err != nil {
			return err
		}
		if homes[party] = payback.RegionOf(cmp.Or(payee.Visitor, party)); payee.NameWithheld {
			homes[party] = ""
		}
		if asked++; asked == mostHomesAsked {
			break
		}
	}
	return nil
}

func (f *Finder) withReplaced(accounts []*keyring.Actor) ([]*keyring.Actor, error) {
	all := slices.Clone(accounts)
	for _, account := range accounts {
		replaced, _, err := f.keys.ReplacedPurses(account)
		if err != nil {
			return nil, err
		}
		for _, id := range replaced {
			earlier := *account
			earlier.AccountID = id
			all = append(all, &earlier)
		}
	}
	return all, nil
}
