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
