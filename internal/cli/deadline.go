package cli

import (
	"context"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A deadline is a flag's moment, or else a period from now. Now is the region's
// time, since that is what judges the deadline, and this machine's clock may differ.
type deadline struct {
	moment
	period time.Duration
}

func (d *deadline) UnmarshalText(text []byte) error {
	period, err := time.ParseDuration(string(text))
	if err == nil && period > 0 {
		d.period = period
		return nil
	}
	if err := d.moment.UnmarshalText(text); err != nil {
		return fmt.Errorf("%w; or give a period from now, such as 10m or 48h", err)
	}
	return nil
}

// resolve returns the deadline's last millisecond, or zero if there is none.
func (d deadline) resolve(s *session, by *actor, flags orderFlags) (charter.Time, error) {
	if d.period == 0 {
		return d.last(), nil
	}
	if flags.ID != nil {
		return 0, usagef("a deadline of %v from now makes another order each time, so it cannot go with --id. Nothing was sent.", d.period).
			hinting(`give a date or a time instead; "islandline resend" repeats an order that got no answer`)
	}
	return by.Deadline(s.patience(), d.period)
}

// draftPatience is how long a draft waits for each answer from its region.
const draftPatience = 2 * time.Second

// draftingTime returns the time by which to date this command's drafts. That is the
// region's if it answers promptly. A draft may also be made far from any network.
func (s *session) draftingTime(region charter.RegionID) charter.Time {
	if s.draftedAt != 0 {
		return s.draftedAt
	}
	ctx, cancel := context.WithTimeout(s.ctx, draftPatience)
	defer cancel()
	connected, err := s.connect(region)
	if err == nil {
		s.draftedAt, err = connected.Deadline(ctx, 0)
	}
	if err != nil {
		s.draftedAt = charter.TimeOf(time.Now())
		fmt.Fprintf(s.stderr, "islandline: %s did not tell its time, so the draft goes by this machine's clock, which says %s.\n",
			s.regionName(region), when(s.draftedAt))
	}
	return s.draftedAt
}

// eraOf returns the era for an order with a deadline to name. If the region is slow to say, it is
// the first. That is nearly always right, and otherwise the order is refused as expired.
func (s *session) eraOf(by *actor) order.Era {
	ctx, cancel := context.WithTimeout(s.ctx, draftPatience)
	defer cancel()
	era, err := by.Era(ctx)
	if err != nil {
		return order.EraAfter(0)
	}
	return era
}

// withoutDeadlines returns what an order would be with none.
func withoutDeadlines(o order.Order) order.Order {
	o.NotAfter = 0
	o.Era = 0
	if pay, isPayment := o.Body.(order.Pay); isPayment {
		pay.DeliverBy = 0
		o.Body = pay
	}
	return o
}
