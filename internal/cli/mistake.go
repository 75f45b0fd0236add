package cli

import (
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
	// PaidSince may have repaid it by hand.
	PaidSince charter.Amount `json:"paid_since"`
	party     string
	named     client.About
}

// openRequests returns those that have not been met, newest first.
func (s *session) openRequests(payee *actor) ([]returnRequest, error) {
	var requests []returnRequest
	payments, now, err := s.paymentsSince(payee, 2*claimLife)
	for _, payment := range slices.Backward(payments) {
		at := slices.IndexFunc(payment.Asked, func(asked charter.Time) bool { return asked-payment.Time <= claimLife && now-asked < claimLife })
		if at >= 0 && payment.Amount > 0 && payment.Left > 0 {
			requests = append(requests, returnRequest{*payment.Line, payment.Asked[at], payment.Left, payment.PaidSince(payments), payment.Party, payment.Named})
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
	p.line("line\tpaid\tby\t\t%15s\t%15s\tasked\tmemo", "to return", "paid them since")
	for _, request := range open {
		paid := request.Payment
		p.line("%s\t%s\t%s\t%s\t%15s\t%15s\t%s\t%s", paid.Cursor(), when(paid.Time), request.party, oneLine(paid.Name),
			s.charter.Currency.Number(request.Left), s.charter.Currency.Number(request.PaidSince), when(request.Asked), oneLine(paid.Memo))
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
	if since := open[at].PaidSince; since > 0 {
		return usagef("you have paid %s %s since that payment. If that was this money, returning it pays them twice. Nothing was sent.", open[at].party, s.money(since)).
			hinting(`if it was for something else, run "islandline refund %s %s"`, c.Line, s.charter.Currency.Number(left))
	}
	if err := c.Named.check(s, payee, c.Spend.Order.ID, payment); err != nil {
		return err
	}
	refund := order.Refund{Posting: payment.Seq, Amount: left, Memo: mistake.Return.MemoOfPart(s.charter.Currency, open[at].named, left)}
	if refund.Received, err = s.dateForRefund(payee, &payment); err != nil {
		return err
	}
	return s.spend(payee, c.Spend, refund, "Returned %s to %s.", s.money(left), open[at].party)
}
