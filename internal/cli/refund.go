package cli

import (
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
	query := client.HistoryQuery{Before: c.Line.Seq + 1, History: c.Line.History, NewestFirst: true, Limit: 1}
	found, err := member.History(s.patience(), member.account, query)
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
	return s.spend(member, c.Spend, refund, "Refunded %s to %s.", s.money(refund.Amount), payment.Counterparty)
}
