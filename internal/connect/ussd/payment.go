package ussd

import (
	"cmp"
	"context"
	"errors"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// A payment is an offer that was accepted. It is on the disk before it is sent, and only a repeat of
// the callback that accepted it sends it again. Any later session calls it off, and learns how it
// ended, before it offers another. So a phone has at most one in doubt, and none is made by surprise.
type payment struct {
	offer
	Accepted  digest    `json:"accepted"`
	Signed    []byte    `json:"signed"`
	Outcome   string    `json:"outcome,omitempty"` // empty while it is in doubt
	Paid      bool      `json:"paid,omitempty"`
	Forgotten bool      `json:"forgotten,omitempty"` // by a restore, so it may have been paid
	Ended     time.Time `json:"ended,omitzero"`
	// OfferedAgain is set once she has been asked about a payment just like it. Her yes to that may never arrive.
	OfferedAgain bool `json:"offered_again,omitempty"`
}

const (
	// orderLife is the wallet's too.
	orderLife = 2 * time.Minute
	// longExpired is a deadline by which an order only uses up its id.
	longExpired = 1
	// recently is how long a caller whose signal dropped may take to dial again.
	recently = time.Hour
)

func (p *payment) inDoubt() bool  { return p != nil && p.Outcome == "" }
func (p *payment) isRecent() bool { return p != nil && isWithin(recently, p.Ended) }

func (p *payment) mayBePaid() bool { return p.inDoubt() || p.isRecent() && p.Forgotten }

func (c *call) lastOutcome() string {
	return cmp.Or(c.Last.Outcome, c.t("Not confirmed yet: {payment}. It may be paid.", c.Last.Words))
}

func (c *call) lastScreen() Screen {
	if c.Last.inDoubt() {
		return end(c.lastOutcome(), c.t("Dial again to see."))
	}
	return end(c.Last.Outcome)
}

func (c *call) answersOffer() bool { return c.Offer.standsAt(c.step(len(c.inputs) - 1)) }

// accept answers the input that follows an offer.
func (c *call) accept() (Screen, error) {
	const accepting = 5 // the PIN, the menu, the payee, the amount and the yes. Any more were typed at a page of the outcome.
	if c.Last != nil && c.Last.Accepted == c.step(min(len(c.inputs), accepting)) {
		return c.repeatYes()
	}
	shown, choice := c.Offer, len(c.inputs)-1
	if !c.answersOffer() {
		return end(c.t("That was not understood, so no new payment was made. Write an amount with a point, like {example}.", c.Charter.Currency.Number(1240))), nil
	}
	c.Offer = nil
	if c.inputs[choice] != shown.Yes {
		return end(c.t("Cancelled. No new payment was made.")), c.save()
	}
	c.Last = &payment{offer: *shown, Accepted: c.thisStep()}
	signed, err := c.sign(shown)
	if err != nil {
		err = c.turnedAway(err)
		return end(c.Last.Outcome), err
	}
	c.Last.Signed = signed.Bytes()
	if err := c.save(); err != nil {
		return "", err
	}
	return c.send(true), nil
}

// repeatYes sends the order again only while a first yes would be obeyed. A page that is turned must be of the same screen.
func (c *call) repeatYes() (Screen, error) {
	if !c.Last.inDoubt() || !c.isNewest() || c.turns > 0 {
		return c.lastScreen(), nil
	}
	switch err := c.checkLimit(); {
	case err == nil:
		return c.send(false), nil
	case errors.Is(err, c.noLimit()):
		if err := c.settleLast(); err != nil {
			return "", err
		}
	}
	return c.lastScreen(), nil
}

func (c *call) sign(shown *offer) (*order.Signed, error) {
	to, err := c.Charter.ParseAddress(shown.To)
	if err != nil {
		return nil, err
	}
	now, err := c.ledger.Time(c.ctx)
	if err != nil {
		return nil, err
	}
	if err := c.checkLimit(); err != nil {
		return nil, err
	}
	return order.Order{
		Network: c.Charter.Network, Region: c.own.Region, Generation: c.Charter.Region(c.own.Region).Generation, Account: c.own.Account,
		ID: shown.ID, NotAfter: now.Time + charter.Time(orderLife.Milliseconds()), Era: now.Era,
		Body: order.Pay{To: to, Amount: shown.Amount, Memo: shown.Memo},
	}.Sign(c.Secret)
}

// send says only what is on the disk or in the ledger, so a failure to save leaves the payment in doubt.
func (c *call) send(isFirst bool) Screen {
	if c.Last.inDoubt() {
		if err := c.submit(isFirst); err != nil {
			c.Log.Warn("a payment's outcome was not saved", "error", err)
		}
	}
	return c.lastScreen()
}

func (c *call) submit(isFirst bool) error {
	signed, err := order.Parse(c.Last.Signed)
	if err != nil {
		return err
	}
	receipt, err := c.ledger.Submit(c.ctx, signed)
	problem, isProblem := errors.AsType[*client.Problem](err)
	switch {
	case err == nil || receipt.Refusal != "":
		return c.record(receipt)
	case client.CodeOf(err) == client.CodeIDConflict:
		return c.readOutcome()
	case isProblem && problem.Corrected:
		return c.forgotten()
	case isProblem && !problem.LeavesDoubt(client.EarlierIf(!isFirst, client.SameID)):
		return c.turnedAway(err)
	}
	return nil
}

// turnedAway ends a payment that has surely not been made, so that no repeat of its callback makes it.
func (c *call) turnedAway(cause error) error {
	if told, ok := errors.AsType[mistake](cause); ok {
		return c.conclude(false, c.t("Not paid: {payment}.", c.Last.Words)+" "+string(told))
	}
	c.Log.Warn("the region did not take a payment", "account", c.Account, "error", cause)
	return c.conclude(false, c.t("Not paid: {payment}. Try later.", c.Last.Words))
}

// review brings the last payment up to date, before any screen can speak of it or leave it out.
func (c *call) review() error {
	if c.Last.inDoubt() && (c.Last.Session != c.dialled.ID || !c.isNewest()) {
		return c.settleLast()
	} else if c.Last == nil || !c.Last.Paid || !c.Last.isRecent() && c.Last.Session != c.dialled.ID {
		return nil
	}
	receipt, err := c.lastReceipt()
	if client.CodeOf(err) == client.CodeNotFound || receipt.Refusal != "" {
		return c.forgotten()
	} else if err != nil {
		return err
	}
	return c.followExport(receipt)
}

// lastReceipt is the zero Receipt if that is in an archive out of reach.
func (c *call) lastReceipt() (client.Receipt, error) {
	return unlessArchived(c.ctx, func(ctx context.Context) (client.Receipt, error) {
		return c.ledger.Order(ctx, c.own.Account, c.Last.ID)
	})
}

// followExport corrects the last payment if its money has come back from another region.
func (c *call) followExport(receipt client.Receipt) error {
	if receipt.Export == nil {
		return nil
	}
	sent, err := unlessArchived(c.ctx, func(ctx context.Context) (client.Export, error) {
		return c.ledger.Export(ctx, c.own.Account, *receipt.Export)
	})
	switch {
	case err != nil || sent.State != client.ExportRefunded:
		return err
	case sent.Reason == alreadyPaid:
		return c.conclude(false, c.t("Came back: {payment}. You had already paid it.", c.Last.Words))
	}
	return c.conclude(false, c.t("Came back unpaid: {payment}.", c.Last.Words))
}

// archivePatience lets each node say that it cannot reach the archive, and leaves most of a callback's time.
const archivePatience = 500 * time.Millisecond

// unlessArchived returns the zero Answer for what is in an archive out of reach. The ledger has not forgotten that.
func unlessArchived[Answer any](ctx context.Context, read func(context.Context) (Answer, error)) (none Answer, _ error) {
	brief, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	answer, err := read(brief)
	if err != nil && brief.Err() != nil && !isArchived(err) {
		answer, err = read(ctx)
	}
	if isArchived(err) {
		return none, nil
	}
	return answer, err
}

func isArchived(err error) bool {
	problem, ok := errors.AsType[*client.Problem](err)
	return ok && problem.Archived
}

// forgotten ends a payment of which a restored ledger knows nothing. Another region may have it all the same.
func (c *call) forgotten() error {
	c.Last.Forgotten = true
	return c.conclude(false, c.t("Ask the office if this was paid: {payment}.", c.Last.Words))
}

// settleLast ends the doubt about the last payment, if the region answers. It sends an expired order
// under the same id, and whichever of the two reaches the ledger first takes that id.
func (c *call) settleLast() error {
	signed, err := order.Parse(c.Last.Signed)
	if err != nil {
		return err
	}
	expired := signed.Order
	expired.NotAfter, expired.Era = longExpired, 0
	callOff, err := expired.Sign(c.Secret)
	if err != nil {
		return err
	}
	// An unreconciled region may decide neither for weeks, and the doubt would bar her local payments meanwhile.
	if _, err = c.ledger.Submit(c.ctx, callOff); client.CodeOf(err) == client.CodeBeforeRestore || client.CodeOf(err) == client.CodeUnreconciled {
		return c.forgotten()
	}
	return c.readOutcome()
}

func (c *call) readOutcome() error {
	receipt, err := c.ledger.Order(c.ctx, c.own.Account, c.Last.ID)
	if err != nil {
		return nil // It stays in doubt.
	}
	if err := c.record(receipt); err != nil {
		return err
	}
	return c.followExport(receipt)
}

// alreadyPaid is why either region refuses a sale that the member has paid from her other account.
const alreadyPaid = "already_paid"

func (c *call) reasonFor(refusal client.Code) string {
	reasons := map[client.Code]string{
		client.CodeInsufficientFunds: c.t("Balance too small"),
		client.CodeExpired:           c.t("It came too late"),
		"over_daily_limit":           c.t("Over your daily limit"),
		"account_frozen":             c.t("Your account is frozen"),
		"needs_limit":                c.t("Paying by phone needs a daily limit"),
		alreadyPaid:                  c.t("You had already paid it"),
	}
	return cmp.Or(reasons[refusal], c.t("Refused, {code}", string(refusal)))
}

func (c *call) record(receipt client.Receipt) error {
	switch {
	case receipt.Refusal != "":
		return c.conclude(false, c.t("Not paid: {payment}. {reason}.", c.Last.Words, c.reasonFor(receipt.Refusal)))
	case receipt.Export != nil:
		return c.conclude(true, c.t("Sent {payment}. It goes by link or boat.", c.Last.Words))
	}
	return c.conclude(true, c.t("Paid {payment}.", c.Last.Words))
}

func (c *call) conclude(paid bool, outcome string) error {
	before := *c.Last
	c.Last.Paid, c.Last.Outcome, c.Last.Ended = paid, outcome, time.Now()
	err := c.save()
	if err != nil {
		*c.Last = before
	}
	return err
}
