package cli

import (
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

type refundCommand struct {
	Line   uint64     `arg:"" help:"The payment's number in your history."`
	Amount string     `arg:"" optional:"" help:"Default: all of it."`
	Memo   string     `short:"m" help:"A note that both sides see."`
	Order  orderFlags `embed:""`
}

func (c refundCommand) Run(s *session) error {
	member, err := s.member()
	if err != nil {
		return err
	}
	found, err := member.History(s.patience(), member.account, client.HistoryQuery{After: max(c.Line, 1) - 1, Limit: 1})
	if err != nil {
		return err
	}
	if len(found.Lines) == 0 || found.Lines[0].Seq != c.Line || found.Lines[0].Amount <= 0 {
		return usagef("line %d of the history is not a payment received", c.Line).hinting(`"islandline history" numbers the lines`)
	}
	payment := found.Lines[0]
	refund := order.Refund{Posting: c.Line, Amount: payment.Amount, Memo: c.Memo}
	if c.Amount != "" {
		if refund.Amount, err = s.parseAmount(c.Amount); err != nil {
			return err
		}
	}
	return s.sendAndReport(member, c.Order, refund, "Refunded %s to %s.", s.money(refund.Amount), payment.Counterparty)
}
