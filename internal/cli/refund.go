package cli

import (
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/order"
)

type refundCommand struct {
	Line   client.Cursor `arg:"" help:"The payment's number in your history."`
	Amount string        `arg:"" optional:"" help:"Default: all of it."`
	Memo   string        `short:"m" help:"A note that both sides see."`
	Named  receivedFlag  `embed:""`
	Spend  spendFlags    `embed:""`
}

// receivedFlag says which payment a line's number meant. A rollback gives the number to another payment, and so does a new purse.
type receivedFlag struct {
	Received charter.Time `placeholder:"MS" help:"The payment's time, as \"history --json\" gives it. A new refund needs it with --id."`
}

// check lets an id pass alone only if it has been decided, or is saved here with its line's time.
// Any other may be a retry from another machine, of a refund that never arrived.
func (f receivedFlag) check(s *session, by *keyring.Actor, id *order.ID, payment client.Line) error {
	if f.Received == payment.Time || f.Received == 0 && id == nil {
		return nil
	}
	if id != nil {
		if s.outbox.Read().Under(&order.Signed{Order: order.Order{Region: by.Region.ID, Account: by.AccountID, ID: *id}}) != nil {
			return nil
		}
		if isRetry, err := s.outbox.IsDecided(by, *id); isRetry || err != nil {
			return err
		}
	}
	found := fmt.Sprintf("line %s is %s from %s, at %s", payment.Cursor(), s.Money(payment.Amount), s.describe.OtherParty(payment), describe.When(payment.Time))
	if f.Received != 0 {
		return failure.Usagef("%s, which is not the time that --received gives. Nothing was sent.", found).
			Hinting(`a rollback or a new purse has numbered the lines afresh. Pay the money back with "islandline pay"`)
	}
	return failure.Usagef("no refund is known under that id, and a line's number can pass to another payment. Now %s. Nothing was sent.", found).
		Hinting("if that is the payment, add --received %d", payment.Time)
}

func (c refundCommand) Run(s *session, member *keyring.Actor) error {
	payee, err := s.firstGiver(member, c.Spend.Order.ID)
	if err != nil {
		return err
	}
	payment, err := s.paymentAt(payee, c.Line)
	if id := c.Spend.Order.ID; id != nil && client.CodeOf(err) == client.CodeStaleCursor {
		payment, err = s.paymentBeforeLoss(payee, c.Line.Seq, *id)
	}
	if err != nil {
		return err
	}
	if err := c.Named.check(s, member, c.Spend.Order.ID, payment); err != nil {
		return err
	}
	refund := order.Refund{Posting: c.Line.Seq, Amount: payment.Amount, Memo: c.Memo}
	if c.Amount != "" {
		if refund.Amount, err = s.ParseAmount(c.Amount); err != nil {
			return err
		}
	}
	if refund.Received, err = s.dateForRefund(member, &payment); err != nil {
		return err
	}
	if refund.Level() < charter.Level3 { // A new purse would refund its own line of that number.
		member = payee
	}
	return s.spend(member, c.Spend, refund, "Refunded %s to %s.", s.Money(refund.Amount), s.describe.OtherParty(payment))
}

func (s *session) paymentAt(payee *keyring.Actor, line client.Cursor) (client.Line, error) {
	query := client.HistoryQuery{Before: line.Seq + 1, History: line.History, NewestFirst: true, Limit: 1}
	found, err := payee.History(s.Patience(), payee.AccountID, query)
	if err != nil {
		return client.Line{}, err
	}
	if len(found.Lines) == 0 || found.Lines[0].Seq != line.Seq || found.Lines[0].Amount <= 0 {
		return client.Line{}, failure.Usagef("line %s of the history is not a payment received", line).Hinting(`"islandline history" numbers the lines`)
	}
	return found.Lines[0], nil
}

// paymentBeforeLoss is for a retry that numbers its line in a history which the region has left.
// Books that hold the refund hold its payment too, under the same number.
func (s *session) paymentBeforeLoss(payee *keyring.Actor, seq uint64, id order.ID) (client.Line, error) {
	isRetry, err := s.outbox.IsDecided(payee, id)
	if err != nil {
		return client.Line{}, err
	}
	if !isRetry {
		f := failure.Unknownf("%s has lost some of its history since it numbered that line, and knows no order under this id. This attempt changed nothing, but an earlier one may have been made.", payee.Region.Name)
		f.ID, f.Code = id.String(), client.CodeStaleCursor
		return client.Line{}, f.Hinting(`ask the payer whether it came. If not, take the line's present number from "islandline history"`)
	}
	account, err := payee.Account(s.Patience(), payee.AccountID)
	if err != nil {
		return client.Line{}, err
	}
	return s.paymentAt(payee, client.Cursor{Seq: seq, History: account.History})
}

// dateForRefund returns a payment's time if the region is of a level to check it, and otherwise zero.
func (s *session) dateForRefund(payee *keyring.Actor, payment *client.Line) (charter.Time, error) {
	status, err := payee.Status(s.Patience())
	if err != nil || status.Level < charter.Level3 {
		return 0, err
	}
	return payment.Time, nil
}

// firstGiver returns the actor for the account that has paid under an id, in whose history a retry's line is numbered.
// That is the given one, unless it is a purse and one that it has replaced did so.
func (s *session) firstGiver(by *keyring.Actor, id *order.ID) (*keyring.Actor, error) {
	if id == nil {
		return by, nil
	}
	if account, err := by.Account(s.Patience(), by.AccountID); err != nil || account.Home == "" {
		return by, err
	}
	decided, err := by.Order(s.Patience(), by.AccountID, *id)
	if client.CodeOf(err) == client.CodeNotFound || decided.Refusal != "" {
		return by, nil
	} else if err != nil {
		return nil, err
	}
	replaced, _, err := s.keys.ReplacedPurses(by)
	if err != nil {
		return nil, err
	}
	for _, purse := range append([]charter.AccountID{by.AccountID}, replaced...) {
		query := client.HistoryQuery{From: decided.Time, Until: decided.Time + 1, Limit: client.MaxPage}
		page, err := by.History(s.Patience(), purse, query)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(page.Lines, func(line client.Line) bool { return line.Order == *id && line.Amount <= 0 }) {
			giver := *by
			giver.AccountID = purse
			return &giver, nil
		}
	}
	return nil, failure.Unknownf("an order was applied under that id at %s, and no history that this key may read shows whom it paid. Nothing new was sent.", describe.When(decided.Time)).
		Hinting("if the purse has been replaced, ask with a key that the old one had")
}
