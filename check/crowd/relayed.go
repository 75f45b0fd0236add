package crowd

import (
	"time"

	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// SignForATill signs a payment as relayed. It is sent as a till would send it, with no pass of the payer's.
func (v *Visit) SignForATill(by Member, pay order.Pay) *Sent {
	o := v.draft(by.Address, order.NewID(), in(time.Hour), pay)
	o.Relayed = true
	signed, err := o.Sign(by.Secret)
	rig.Must(err)
	s := v.enter(signed, record.Sound)
	s.entry.NoPass = true
	return s
}

// PayThroughATill hands a payment to a till, which sends it twice, once with a pass that it has seen, and also sends it
// for a larger sum. Its payer may get her signal back meanwhile, and send it herself.
func (v *Visit) PayThroughATill(payer Member, pay order.Pay) {
	handed := v.SignForATill(payer, pay)
	withPass := v.enter(handed.Signed, record.Sound)
	withPass.payer, withPass.entry.NoPass = payer.Secret, true
	raised := handed.Order
	raised.Body = order.Pay{To: pay.To, Amount: pay.Amount + 1, Memo: pay.Memo}
	altered, err := raised.With(handed.Signers...)
	rig.Must(err)

	copies := []*Sent{handed, withPass, v.enter(altered, record.Forged)}
	if v.IntN(2) == 0 {
		copies = append(copies, v.SignAs(payer.Address, handed.ID, handed.NotAfter, pay, payer.Secret))
	}
	rig.Each(copies, func(s *Sent) { v.Visit(v.Region).Send(s) })
}
