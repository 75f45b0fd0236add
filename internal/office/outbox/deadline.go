package outbox

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/order"
)

// A Deadline is a flag's moment, or else a period from now. Now is the region's
// time, since that is what judges the deadline, and this machine's clock may differ.
type Deadline struct {
	office.Moment
	period time.Duration
	never  bool
}

func (d *Deadline) UnmarshalText(text []byte) error {
	if d.never = string(text) == "never"; d.never {
		return nil
	}
	period, err := time.ParseDuration(string(text))
	if err == nil && period > 0 {
		d.period = period
		return nil
	}
	if err := d.Moment.UnmarshalText(text); err != nil {
		return fmt.Errorf("%w; or give a period from now, such as 10m or 48h", err)
	}
	return nil
}

// Resolve returns the deadline's last millisecond, or zero if there is none.
func (d Deadline) Resolve(o *office.Office, by *keyring.Actor, flags Flags) (charter.Time, error) {
	if d.period == 0 {
		return d.Last(), nil
	}
	if err := d.checkWith(flags); err != nil {
		return 0, err
	}
	return by.Deadline(o.Patience(), d.period)
}

func (d Deadline) checkWith(flags Flags) error {
	if d.period != 0 && flags.ID != nil {
		return failure.Usagef("a deadline of %v from now makes another order each time, so it cannot go with --id. Nothing was sent.", d.period).
			Hinting(`give a date or a time instead; "islandline resend" repeats an order that got no answer`)
	}
	return nil
}

// withDeadline signs an order again with its deadline. One that the flags give waits for
// the region, since an order that guessed the era wrongly would be refused for good.
func (b *Outbox) withDeadline(by *keyring.Actor, flags Flags, unsent *order.Signed, box contents) (*order.Signed, error) {
	if flags.expiresByDefault(unsent.Body) {
		return b.withDefaultDeadline(by, unsent, box)
	}
	if flags.NotAfter.period == 0 && flags.NotAfter.Last() == 0 {
		return unsent, nil
	}
	now, err := by.Time(b.Patience())
	if err != nil {
		return nil, b.ExplainUnsent(err, unsent, box.CheckNoTwin(unsent) != nil, flags.ID != nil)
	}
	dated := unsent.Order
	dated.Era = now.Era
	dated.NotAfter = cmp.Or(flags.NotAfter.Last(), now.Time+charter.Time(flags.NotAfter.period.Milliseconds()))
	signed, err := dated.Sign(by.Key.Secret)
	if err != nil {
		return nil, failure.Usagef("%v", err)
	}
	return signed, nil
}

// DraftingTime returns the time by which to date this command's drafts. That is the
// region's if it answers promptly. A draft may also be made far from any network, and then has only the era of --era.
func (b *Outbox) DraftingTime(region charter.RegionID) client.Readiness {
	b.Given.Heed("era")
	if b.draftedAt.Time != 0 {
		return b.draftedAt
	}
	ctx, cancel := context.WithTimeout(b.Ctx, office.DraftPatience)
	defer cancel()
	connected, err := b.Connect(region)
	if err == nil {
		b.draftedAt, err = connected.Time(ctx)
	}
	if err != nil {
		b.draftedAt = client.Readiness{Time: charter.TimeOf(time.Now()), Era: b.Era}
		fmt.Fprintf(b.Stderr, "islandline: %s did not tell its time, so the draft goes by this machine's clock, which says %s.\n",
			b.RegionName(region), describe.When(b.draftedAt.Time))
	}
	if b.draftedAt.Era == 0 {
		fmt.Fprintf(b.Stderr, "hint: if the time of %s has ever been put back, ask for its era before anyone signs, and draft with --era\n", b.RegionName(region))
	}
	return b.draftedAt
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

// DraftAt gives the time for [Outbox.DraftingTime] to return, so that no region is asked.
func (b *Outbox) DraftAt(now client.Readiness) { b.draftedAt = now }
