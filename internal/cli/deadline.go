package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// A deadline is a flag's moment, or else a period from now. Now is the region's
// time, since that is what judges the deadline, and this machine's clock may differ.
type deadline struct {
	moment
	period time.Duration
	never  bool
}

func (d *deadline) UnmarshalText(text []byte) error {
	if d.never = string(text) == "never"; d.never {
		return nil
	}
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
	if err := d.checkWith(flags); err != nil {
		return 0, err
	}
	return by.Deadline(s.patience(), d.period)
}

func (d deadline) checkWith(flags orderFlags) error {
	if d.period != 0 && flags.ID != nil {
		return usagef("a deadline of %v from now makes another order each time, so it cannot go with --id. Nothing was sent.", d.period).
			hinting(`give a date or a time instead; "islandline resend" repeats an order that got no answer`)
	}
	return nil
}

// withDeadline signs an order again with its deadline. One that the flags give waits for
// the region, since an order that guessed the era wrongly would be refused for good.
func (s *session) withDeadline(by *actor, flags orderFlags, unsent *order.Signed, box outbox) (*order.Signed, error) {
	if flags.expiresByDefault(unsent.Body) {
		return s.withDefaultDeadline(by, unsent, box)
	}
	if flags.NotAfter.period == 0 && flags.NotAfter.last() == 0 {
		return unsent, nil
	}
	now, err := by.Time(s.patience())
	if err != nil {
		return nil, s.explainUnsent(err, unsent, box.checkNoTwin(unsent) != nil, flags.ID != nil)
	}
	dated := unsent.Order
	dated.Era = now.Era
	dated.NotAfter = cmp.Or(flags.NotAfter.last(), now.Time+charter.Time(flags.NotAfter.period.Milliseconds()))
	signed, err := dated.Sign(by.key.Secret)
	if err != nil {
		return nil, usagef("%v", err)
	}
	return signed, nil
}

// draftPatience is how long a draft waits for each answer from its region.
const draftPatience = 2 * time.Second

// draftingTime returns the time by which to date this command's drafts. That is the
// region's if it answers promptly. A draft may also be made far from any network, and then has only the era of --era.
func (s *session) draftingTime(region charter.RegionID) client.Readiness {
	s.given.heed("era")
	if s.draftedAt.Time != 0 {
		return s.draftedAt
	}
	ctx, cancel := context.WithTimeout(s.ctx, draftPatience)
	defer cancel()
	connected, err := s.connect(region)
	if err == nil {
		s.draftedAt, err = connected.Time(ctx)
	}
	if err != nil {
		s.draftedAt = client.Readiness{Time: charter.TimeOf(time.Now()), Era: s.Era}
		fmt.Fprintf(s.stderr, "islandline: %s did not tell its time, so the draft goes by this machine's clock, which says %s.\n",
			s.regionName(region), when(s.draftedAt.Time))
	}
	if s.draftedAt.Era == 0 {
		fmt.Fprintf(s.stderr, "hint: if the time of %s has ever been put back, ask for its era before anyone signs, and draft with --era\n", s.regionName(region))
	}
	return s.draftedAt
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
