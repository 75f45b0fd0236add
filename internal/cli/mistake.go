package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// A payer asks for a mistaken payment back by paying its payee the least amount, with a memo that names it. So a request
// travels as any payment does, and needs no rule in the ledger. The pages' lib/mistakes.js writes and reads the same memos.
const (
	requestWords = "Paid by mistake. Please return "
	returnWords  = "Returned as asked: "
	// claimLife is how old a payment may be when it is asked back, and how long the request then stands.
	claimLife = charter.Time(90 * 24 * time.Hour / time.Millisecond)
)

type mistakeCommand struct {
	Ask    askBackCommand      `cmd:"" help:"Ask its payee to return a payment. The request is a payment of the least amount."`
	List   listRequestsCommand `cmd:"" help:"List the payments that you have been asked to return."`
	Return giveBackCommand     `cmd:"" help:"Return one."`
}

// nameOfPayment is the same on both its sides.
func (s *session) nameOfPayment(line client.Line) string {
	reference := line.Order.String()
	if line.Export != nil {
		reference = line.Export.String()
	}
	return fmt.Sprintf("%s. Ref %s", s.money(max(line.Amount, -line.Amount)), reference)
}

// linesSince gives each line of a recent period to visit, newest first.
func (s *session) linesSince(member *actor, period charter.Time, visit func(client.Line)) error {
	now, err := member.Time(s.patience())
	query := client.HistoryQuery{NewestFirst: true, Limit: client.MaxPage, From: max(now.Time-period, 0)}
	for page := (client.HistoryPage{More: true}); err == nil && page.More; {
		page, err = member.History(s.patience(), member.account, query)
		for _, line := range page.Lines {
			query.Before, query.History = line.Seq, line.History
			visit(line)
		}
	}
	return err
}

type askBackCommand struct {
	Line  client.Cursor `arg:"" help:"The payment's number in your history."`
	Spend spendFlags    `embed:""`
}

func (c askBackCommand) Run(s *session, payer *actor) error {
	var payment client.Line
	var later []client.Line
	err := s.linesSince(payer, claimLife, func(line client.Line) {
		if line.Cursor() == c.Line {
			payment = line
		} else if line.Seq > c.Line.Seq {
			later = append(later, line)
		}
	})
	if err != nil {
		return err
	}
	if err := s.checkCanBeAskedBack(payer, payment, c.Line); err != nil {
		return err
	}
	name := s.nameOfPayment(payment)
	later = slices.DeleteFunc(later, func(line client.Line) bool { return line.Counterparty != payment.Counterparty })
	if isReturned(payment, returnWords+name, later) {
		return usagef("that payment has been returned. Nothing was sent.")
	}
	if slices.ContainsFunc(later, func(line client.Line) bool { return line.Memo == requestWords+name && line.Amount < 0 }) && c.Spend.Order.ID == nil {
		return usagef("that payment has been asked back already. Nothing was sent.")
	}
	payee, err := s.charter.ParseAddress(payment.Counterparty)
	if err != nil {
		return err
	}
	return s.spend(payer, c.Spend, order.Pay{To: payee, Amount: 1, Memo: requestWords + name},
		"Asked %s to return %s, by a payment of %s. Only they can return it.", payment.Counterparty, s.money(-payment.Amount), s.money(1))
}

// isReturned needs a refund with the memo of a return, and enough of them, since anyone can write a memo. A return is
// of what earlier refunds left, and their lines need not say what they refund. So each counts unless it names another payment.
func isReturned(payment client.Line, memo string, later []client.Line) bool {
	left, claimed := -payment.Amount, false
	for _, line := range later {
		ofAnother := line.Refunds != 0 && line.Refunds != payment.Seq || line.Memo != memo && strings.HasPrefix(line.Memo, returnWords)
		if line.Kind == client.KindRefundReceived && !ofAnother {
			left, claimed = left-line.Amount, claimed || line.Memo == memo
		}
	}
	return claimed && left <= 0
}

func (s *session) checkCanBeAskedBack(payer *actor, payment client.Line, at client.Cursor) error {
	none := usagef("line %s of the history is not a payment that was made in the last 90 days", at).hinting(`"islandline history" numbers the lines`)
	if payment.Kind == client.KindPaid {
		return nil
	} else if payment.Kind != client.KindExported {
		return none
	}
	switch export, err := payer.Export(s.patience(), payer.account, *payment.Export); {
	case err != nil:
		return err
	case export.Purpose != "payment":
		return none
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
}

// openRequests returns those that have not been met, newest first.
func (s *session) openRequests(payee *actor) ([]returnRequest, error) {
	var requests []returnRequest
	asked := map[[2]string]charter.Time{}
	refunded := map[uint64]charter.Amount{}
	cameBack := map[client.ExportID]bool{}
	sentTo := map[string][]client.Line{}
	err := s.linesSince(payee, 2*claimLife, func(line client.Line) {
		switch line.Kind {
		case client.KindReturned:
			cameBack[*line.Export] = true
		case client.KindRefundSent:
			refunded[line.Refunds] -= line.Amount
		case client.KindExported:
			if !cameBack[*line.Export] {
				sentTo[line.Counterparty] = append(sentTo[line.Counterparty], line)
			}
		case client.KindReceived, client.KindImported:
			request := [2]string{line.Counterparty, requestWords + s.nameOfPayment(line)}
			if asked[request] != 0 {
				requests = append(requests, returnRequest{Payment: line, Asked: asked[request]})
			}
			delete(asked, request)
			if strings.HasPrefix(line.Memo, requestWords) {
				asked[[2]string{line.Counterparty, line.Memo}] = line.Time
			}
		}
	})
	if err != nil {
		return nil, err
	}
	for i := range requests {
		payment := requests[i].Payment
		abroad, err := s.returnedAbroad(payee, payment, sentTo[payment.Counterparty])
		if err != nil {
			return nil, err
		}
		requests[i].Left = payment.Amount - refunded[payment.Seq] - abroad
	}
	return slices.DeleteFunc(requests, func(request returnRequest) bool { return request.Left <= 0 }), nil
}

// returnedAbroad sums those exports to a payment's payer that give it back. An export's line does not say what it refunds.
func (s *session) returnedAbroad(payee *actor, payment client.Line, sent []client.Line) (sum charter.Amount, err error) {
	for _, line := range sent {
		if line.Seq < payment.Seq {
			continue
		}
		export, err := payee.Export(s.patience(), payee.account, *line.Export)
		if err != nil {
			return 0, err
		}
		if export.Refunds == payment.Seq || line.Memo == returnWords+s.nameOfPayment(payment) {
			sum -= line.Amount
		}
	}
	return sum, nil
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
		p.line("%s\t%s\t%s\t%s\t%15s\t%s\t%s", paid.Cursor(), when(paid.Time), paid.Counterparty, oneLine(paid.Name), s.charter.Currency.Number(request.Left), when(request.Asked), oneLine(paid.Memo))
	}
	return s.report(open, "%s", &p)
}

type giveBackCommand struct {
	Line  client.Cursor `arg:"" help:"As the list gives it."`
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
	return s.spend(payee, c.Spend, order.Refund{Posting: payment.Seq, Amount: left, Memo: returnWords + s.nameOfPayment(payment)},
		"Returned %s to %s.", s.money(left), payment.Counterparty)
}
