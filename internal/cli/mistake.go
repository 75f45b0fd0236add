package cli

import (
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/mistake"
	"kestrelsound.coop/islandline/order"
)

// claimLife is how old a payment may be when it is asked back, and how long the request then stands.
const claimLife = charter.Time(90 * 24 * time.Hour / time.Millisecond)

type mistakeCommand struct {
	Ask    askBackCommand      `cmd:"" help:"Ask its payee to return a payment. The request is a payment of the least amount."`
	List   listRequestsCommand `cmd:"" help:"List the payments that you have been asked to return."`
	Return giveBackCommand     `cmd:"" help:"Return one."`
}

// paymentsSince returns the payments of a recent period, oldest first, and the region's time.
func (s *session) paymentsSince(member *actor, period charter.Time) ([]*mistake.Payment, charter.Time, error) {
	var lines []client.Line
	now, err := member.Time(s.patience())
	query := client.HistoryQuery{Limit: client.MaxPage, From: max(now.Time-period, 0)}
	for page := (client.HistoryPage{More: true}); err == nil && page.More; {
		page, err = member.History(s.patience(), member.account, query)
		for _, line := range page.Lines {
			if line.Purpose == "" && slices.Contains([]string{client.KindPaid, client.KindReceived, client.KindImported}, line.Kind) {
				return nil, 0, usagef("a node of an earlier release answered, which does not say what a line means. Nothing was sent.").hinting("try again once the region's nodes are upgraded")
			}
			query.After, query.History = line.Seq, line.History
			lines = append(lines, line)
		}
	}
	return mistake.Payments(lines), now.Time, err
}

type askBackCommand struct {
	Line  client.Cursor `arg:"" help:"The payment's number in your history."`
	Spend spendFlags    `embed:""`
}

func (c askBackCommand) Run(s *session, payer *actor) error {
	payments, _, err := s.paymentsSince(payer, claimLife)
	if err != nil {
		return err
	}
	at := slices.IndexFunc(payments, func(payment *mistake.Payment) bool { return payment.Cursor() == c.Line && payment.Amount < 0 })
	if at < 0 {
		return usagef("line %s of the history is not a payment that was made in the last 90 days", c.Line).hinting(`"islandline history" numbers the lines`)
	}
	payment := payments[at]
	if err := s.checkHasArrived(payer, payment.Line); err != nil {
		return err
	}
	if payment.Left <= 0 {
		return usagef("that payment has been returned. Nothing was sent.")
	}
	if len(payment.Asked) > 0 && c.Spend.Order.ID == nil {
		return usagef("that payment has been asked back already. Nothing was sent.")
	}
	payee, err := s.charter.ParseAddress(payment.Party)
	if err != nil {
		return err
	}
	return s.spend(payer, c.Spend, order.Pay{To: payee, Amount: mistake.LeastAmount, Memo: mistake.Request.Memo(s.charter.Currency, payment.Named)},
		"Asked %s to return %s, by a payment of %s. Only they can return it.", payment.Party, s.money(payment.Left), s.money(mistake.LeastAmount))
}

func (s *session) checkHasArrived(payer *actor, payment *client.Line) error {
	if payment.Export == nil {
		return nil
	}
	switch export, err := payer.Export(s.patience(), payer.account, *payment.Export); {
	case err != nil:
		return err
	case export.State == "refunded":
		return usagef("that payment has come back. Nothing was sent.")
	case export.State != "imported":
		return usagef("that payment is still on its way. Nothing was sent.").hinting(`"islandline cancel %s" asks its region to refuse it. If it arrives first, ask then`, export.ID)
	}
	return nil
}

// A returnRequest is one that the account's history bears out.
type returnRequest struct {
	Payment client.Line    `json:"payment"`
	Asked   charter.Time   `json:"asked"`
	Left    charter.Amount `json:"left"`
	// PaidSince is what this account has paid that may have repaid it by hand.
	PaidSince  charter.Amount `json:"paid_since"`
	repayments []*mistake.Payment
	payment    *mistake.Payment
}

// warning names the newest of some payments that may have repaid it.
func (r returnRequest) warning(s *session, repayments []*mistake.Payment) string {
	last := repayments[len(repayments)-1]
	words := fmt.Sprintf("you have paid %s %s since that payment", last.Party, s.money(last.Left))
	if last.Party != r.payment.Party {
		words += ", and that account may be the payer's too"
	}
	if len(repayments) > 1 {
		words += fmt.Sprintf(" (the last of %d such payments)", len(repayments))
	}
	return words + ". If that was this money, returning it pays them twice."
}

// openRequests returns those that have not been met, newest first.
func (s *session) openRequests(payee *actor) ([]returnRequest, error) {
	var requests []returnRequest
	payments, now, err := s.paymentsSince(payee, 2*claimLife)
	for _, payment := range slices.Backward(payments) {
		at := slices.IndexFunc(payment.Asked, func(asked charter.Time) bool { return asked-payment.Time <= claimLife && now-asked < claimLife })
		if at >= 0 && payment.Amount > 0 && payment.Left > 0 {
			request := returnRequest{Payment: *payment.Line, Asked: payment.Asked[at], Left: payment.Left, repayments: payment.Repayments(payments, nil), payment: payment}
			for _, repayment := range request.repayments {
				request.PaidSince += repayment.Left
			}
			requests = append(requests, request)
		}
	}
	return requests, err
}

type listRequestsCommand struct{}

func (listRequestsCommand) Run(s *session, payee *actor) error {
	open, err := s.openRequests(payee)
	if err != nil {
		return err
	}
	if len(open) == 0 {
		return s.report([]returnRequest{}, "Nobody has asked for a payment back.")
	}
	var p page
	p.line("line\tpaid\tby\t\t%15s\tasked\tmemo", "to return")
	for _, request := range open {
		paid := request.Payment
		p.line("%s\t%s\t%s\t%s\t%15s\t%s\t%s", paid.Cursor(), when(paid.Time), request.payment.Party, oneLine(paid.Name), s.charter.Currency.Number(request.Left), when(request.Asked), oneLine(paid.Memo))
		if len(request.repayments) > 0 {
			fmt.Fprintf(s.stderr, "Line %s: %s\n", paid.Cursor(), request.warning(s, request.repayments))
		}
	}
	return s.report(open, "%s", &p)
}

type giveBackCommand struct {
	Line  client.Cursor `arg:"" help:"As the list gives it."`
	Named receivedFlag  `embed:""`
	Spend spendFlags    `embed:""`
}

func (c giveBackCommand) Run(s *session, payee *actor) error {
	open, err := s.openRequests(payee)
	if err != nil {
		return err
	}
	at := slices.IndexFunc(open, func(request returnRequest) bool { return request.Payment.Cursor() == c.Line })
	if at < 0 {
		return usagef("nobody has asked for line %s back, or it has been returned. This command sent nothing.", c.Line).hinting(`"islandline refund" returns any payment`)
	}
	payment, left := open[at].Payment, open[at].Left
	if err := s.checkNotRepaid(payee, open[at]); err != nil {
		return err
	}
	if err := c.Named.check(s, payee, c.Spend.Order.ID, payment); err != nil {
		return err
	}
	refund := order.Refund{Posting: payment.Seq, Amount: left, Memo: mistake.Return.MemoOfPart(s.charter.Currency, open[at].payment.Named, left)}
	if refund.Received, err = s.dateForRefund(payee, &payment); err != nil {
		return err
	}
	return s.spend(payee, c.Spend, refund, "Returned %s to %s.", s.money(left), open[at].payment.Party)
}

func (s *session) checkNotRepaid(payee *actor, request returnRequest) error {
	refund := fmt.Sprintf("islandline refund %s %s", request.Payment.Cursor(), s.charter.Currency.Number(request.Left))
	repayments := request.repayments
	if len(repayments) == 0 {
		elsewhere, err := s.paymentsElsewhere(payee)
		if err != nil {
			return failf("your other accounts may have repaid it, and one cannot be read: %s. Nothing was sent.", cause(err)).hinting("if you have not repaid it, run %q", refund)
		}
		repayments = request.payment.Repayments(nil, elsewhere)
	}
	if len(repayments) == 0 {
		return nil
	}
	return usagef("%s Nothing was sent.", request.warning(s, repayments)).hinting("if it was for something else, run %q", refund)
}

// paymentsElsewhere returns the recent payments of a member's other accounts: her home, and her purses.
func (s *session) paymentsElsewhere(member *actor) (payments []*mistake.Payment, err error) {
	accounts, err := s.accountsOf(member)
	for _, other := range accounts {
		if err == nil && other != member {
			var more []*mistake.Payment
			more, _, err = s.paymentsSince(other, 2*claimLife)
			payments = append(payments, more...)
		}
	}
	return payments, err
}
