package cli

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

type refundCommand struct {
	Line   client.Cursor `arg:"" help:"The payment's number in your history."`
	Amount string        `arg:"" optional:"" help:"Default: all of it."`
	Memo   string        `short:"m" help:"A note that both sides see."`
	Spend  spendFlags    `embed:""`
}

func (c refundCommand) Run(s *session, member *actor) error {
	payee, err := s.firstGiver(member, c.Spend.Order.ID)
	if err != nil {
		return err
	}
	query := client.HistoryQuery{Before: c.Line.Seq + 1, History: c.Line.History, NewestFirst: true, Limit: 1}
	found, err := member.History(s.patience(), payee.account, query)
	if err != nil {
		return err
	}
	if len(found.Lines) == 0 || found.Lines[0].Seq != c.Line.Seq || found.Lines[0].Amount <= 0 {
		return usagef("line %s of the history is not a payment received", c.Line).hinting(`"islandline history" numbers the lines`)
	}
	payment := found.Lines[0]
	refund := order.Refund{Posting: c.Line.Seq, Amount: payment.Amount, Memo: c.Memo}
	if c.Amount != "" {
		if refund.Amount, err = s.parseAmount(c.Amount); err != nil {
			return err
		}
	}
	if refund.Received, err = s.dateForRefund(member, &payment); err != nil {
		return err
	}
	if refund.Level() < charter.Level3 { // A new purse would refund its own line of that number.
		member = payee
	}
	return s.spend(member, c.Spend, refund, "Refunded %s to %s.", s.money(refund.Amount), s.otherParty(payment))
}

// dateForRefund returns a payment's time if the region is of a level to check it, and otherwise zero.
func (s *session) dateForRefund(payee *actor, payment *client.Line) (charter.Time, error) {
	status, err := payee.Status(s.patience())
	if err != nil || status.Level < charter.Level3 {
		return 0, err
	}
	return payment.Time, nil
}

// firstGiver returns the actor for the account that has paid under an id, in whose history a retry's line is numbered.
// That is the given one, unless it is a purse and one that it has replaced did so.
func (s *session) firstGiver(by *actor, id *order.ID) (*actor, error) {
	if id == nil {
		return by, nil
	}
	if account, err := by.Account(s.patience(), by.account); err != nil || account.Home == "" {
		return by, err
	}
	decided, err := by.Order(s.patience(), by.account, *id)
	if client.CodeOf(err) == client.CodeNotFound {
		return by, s.checkSamePurse(by, *id)
	} else if decided.Refusal != "" {
		return by, nil
	} else if err != nil {
		return nil, err
	}
	replaced, _, err := s.replacedPurses(by)
	if err != nil {
		return nil, err
	}
	for _, purse := range append([]charter.AccountID{by.account}, replaced...) {
		query := client.HistoryQuery{From: decided.Time, Until: decided.Time + 1, Limit: client.MaxPage}
		page, err := by.History(s.patience(), purse, query)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(page.Lines, func(line client.Line) bool { return line.Order == *id && line.Amount <= 0 }) {
			giver := *by
			giver.account = purse
			return &giver, nil
		}
	}
	return nil, unknownf("an order was applied under that id at %s, and no history that this key may read shows whom it paid. Nothing new was sent.", when(decided.Time)).
		hinting("if the purse has been replaced, ask with a key that the old one had")
}

// checkSamePurse refuses an undecided id that was meant for a purse which has since been replaced. Its line's number is another payment's now.
// The outbox shows that on the machine that first sent it, and elsewhere only the id's date can.
func (s *session) checkSamePurse(by *actor, id order.ID) error {
	replaced, more, err := s.replacedPurses(by)
	if err != nil || len(replaced) == 0 && !more {
		return err
	}
	first, err := by.History(s.patience(), by.account, client.HistoryQuery{Limit: 1})
	if err != nil {
		return err
	}
	box := s.readOutbox()
	savedForAnother := slices.ContainsFunc(slices.Concat(box.abandoned, box.sending), func(saved *order.Signed) bool {
		return saved.ID == id && saved.Region == by.region.ID && saved.Account != by.account
	})
	if savedForAnother || id.Date() != 0 && len(first.Lines) > 0 && charter.Time(id.Date()) < first.Lines[0].Time/1000 {
		return usagef("that id is of a refund from a purse that has since been replaced, and the new purse numbers its lines afresh. No refund was made under it, and nothing was sent.").
			hinting(`"islandline balance" names the old purse, and "islandline history --account" its payer. Pay the money back with "islandline pay"`)
	}
	return nil
}
