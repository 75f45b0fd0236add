package cli

import (
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/returns"
	"kestrelsound.coop/islandline/internal/payback"
	"kestrelsound.coop/islandline/order"
)

type mistakeCommand struct {
	Ask    askBackCommand      `cmd:"" help:"Ask its payee to return a payment. The request is a payment of the least amount."`
	List   listRequestsCommand `cmd:"" help:"List the payments that you have been asked to return."`
	Return giveBackCommand     `cmd:"" help:"Return one."`
}

type askBackCommand struct {
	Line  client.Cursor `arg:"" help:"The payment's number in your history."`
	Spend spendFlags    `embed:""`
}

func (c askBackCommand) Run(s *session, payer *keyring.Actor) error {
	s.returns.Retried = c.Spend.Order.ID
	payments, _, err := s.returns.PaymentsSince(payer, returns.ClaimLife)
	if err != nil {
		return err
	}
	at := slices.IndexFunc(payments, func(payment *payback.Payment) bool { return payment.Cursor() == c.Line && payment.Amount < 0 })
	if at < 0 {
		return s.returns.NotFound(failure.Usagef("line %s of the history is not a payment that was made in the last 90 days", c.Line).Hinting(`"islandline history" numbers the lines`))
	}
	payment := payments[at]
	if err := s.returns.CheckHasArrived(payer, payment.Line); err != nil {
		return err
	}
	if payment.Left <= 0 {
		return failure.Usagef("that payment has been returned. Nothing was sent.")
	}
	if len(payment.Asked) > 0 && c.Spend.Order.ID == nil {
		return failure.Usagef("that payment has been asked back already. Nothing was sent.")
	}
	payee, err := s.Charter.ParseAddress(payment.Party)
	if err != nil {
		return err
	}
	return s.spend(payer, c.Spend, order.Pay{To: payee, Amount: payback.LeastAmount, Memo: payback.Request.Memo(s.Charter.Currency, payment.Named)},
		"Asked %s to return %s, by a payment of %s. Only they can return it.", payment.Party, s.Money(payment.Left), s.Money(payback.LeastAmount))
}

type listRequestsCommand struct{}

func (listRequestsCommand) Run(s *session, payee *keyring.Actor) error {
	open, err := s.returns.OpenRequests(payee)
	if err != nil {
		return err
	}
	if s.returns.OutOfReach {
		fmt.Fprintln(s.Stderr, "Requests for older payments are left out, since the archive is out of reach.")
	}
	if len(open) == 0 && !s.returns.OutOfReach {
		return s.report([]returns.Request{}, "Nobody has asked for a payment back.")
	}
	var p describe.Page
	p.Line("line\tpaid\tby\t\t%15s\tasked\tmemo", "to return")
	for _, request := range open {
		paid := request.Payment
		p.Line("%s\t%s\t%s\t%s\t%15s\t%s\t%s", paid.Cursor(), describe.When(paid.Time), request.Received.Party, describe.OneLine(paid.Name), s.Charter.Currency.Number(request.Left), describe.When(request.Asked), describe.OneLine(paid.Memo))
		if len(request.Repayments) > 0 {
			fmt.Fprintf(s.Stderr, "Line %s: %s\n", paid.Cursor(), request.Warning(s.Charter.Currency, request.Repayments))
		}
	}
	return s.report(open, "%s", &p)
}

type giveBackCommand struct {
	Line  client.Cursor `arg:"" help:"As the list gives it."`
	Named receivedFlag  `embed:""`
	Spend spendFlags    `embed:""`
}

func (c giveBackCommand) Run(s *session, payee *keyring.Actor) error {
	s.returns.Retried = c.Spend.Order.ID
	open, err := s.returns.OpenRequests(payee)
	if err != nil {
		return err
	}
	at := slices.IndexFunc(open, func(request returns.Request) bool { return request.Payment.Cursor() == c.Line })
	if at < 0 {
		return s.returns.NotFound(failure.Usagef("nobody has asked for line %s back, or it has been returned. This command sent nothing.", c.Line).Hinting(`"islandline refund" returns any payment`))
	}
	payment, left := open[at].Payment, open[at].Left
	if err := s.returns.CheckNotRepaid(payee, open[at]); err != nil {
		return err
	}
	if err := c.Named.check(s, payee, c.Spend.Order.ID, payment); err != nil {
		return err
	}
	refund := order.Refund{Posting: payment.Seq, Amount: left, Memo: payback.Return.MemoOfPart(s.Charter.Currency, open[at].Received.Named, left)}
	if refund.Received, err = s.dateForRefund(payee, &payment); err != nil {
		return err
	}
	return s.spend(payee, c.Spend, refund, "Returned %s to %s.", s.Money(left), open[at].Received.Party)
}
