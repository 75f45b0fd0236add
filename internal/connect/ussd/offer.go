package ussd

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/sale"
	"kestrelsound.coop/islandline/order"
)

// An offer is a payment that a caller has been shown. Nothing else can be paid, so an
// amount typed as 12*1 is not taken for 12 and a yes, and a session's end cannot be played alone.
type offer struct {
	Session digest         `json:"session"`
	Step    digest         `json:"step"`
	Made    time.Time      `json:"made"`
	Yes     string         `json:"yes"` // the input that accepts it
	ID      order.ID       `json:"id"`
	To      string         `json:"to"`
	Amount  charter.Amount `json:"amount"`
	Memo    string         `json:"memo,omitempty"`
	Words   string         `json:"words"` // the amount and the payee
	// Unsure is set if it repeats a payment that a restore forgot.
	Unsure bool `json:"unsure,omitempty"`
}

// offerLife outlasts any operator's session.
const offerLife = 5 * time.Minute

func (o *offer) standsAt(step digest) bool {
	return o != nil && o.Step == step && isWithin(offerLife, o.Made)
}

func (c *call) question(o *offer) Screen {
	again, cancel := o.Yes+" "+c.t("Pay it again"), "2 "+c.t("Cancel")
	if o.Unsure {
		return ask(c.t("You MAY HAVE PAID {payment}.", o.Words), again, cancel)
	} else if o.Yes != "1" {
		return ask(c.t("You have JUST PAID {payment}.", o.Words), again, cancel)
	}
	return ask(c.t("Pay {payment}?", o.Words), "1 "+c.t("Pay"), cancel)
}

func (c *call) noLimit() mistake {
	return mistake(c.t("Paying by phone needs a daily limit. Ask at the office."))
}

// A mistake is for the caller to read, and ends the session before anything has been sent.
type mistake string

func (m mistake) Error() string { return string(m) }

func (c *call) pay(inputs []string) (Screen, error) {
	switch len(inputs) {
	case 0:
		return ask(c.t("Enter the account's number or address, or the till's code")), nil
	case 1:
		return ask(c.t("Enter the amount in {currency}", c.Charter.Currency.Code)), nil
	case 2:
		screen, err := c.makeOffer(inputs[0], inputs[1])
		if told, ok := errors.AsType[mistake](err); ok {
			return end(string(told)), nil
		}
		return screen, err
	}
	return c.accept()
}

func (c *call) makeOffer(payee, sum string) (Screen, error) {
	if c.Offer.standsAt(c.thisStep()) {
		return c.question(c.Offer), nil
	} else if c.Last.inDoubt() {
		return end(c.t("Last: {outcome}", c.lastOutcome()), c.t("No new payment was made.")), nil
	}
	amount, err := c.Charter.Currency.Parse(sum)
	if err != nil || amount == 0 {
		return "", mistake(c.t("That is not an amount. Write it like {example}. Nothing was paid.", c.Charter.Currency.Number(1240)))
	}
	if err := c.checkLimit(); err != nil {
		return "", err
	}
	next := &offer{Session: c.step(0), Step: c.thisStep(), Made: time.Now(), Yes: "1", Amount: amount}
	if err := c.address(next, payee); err != nil {
		return "", err
	}
	if c.dialled.Spent || !c.isNewest() {
		return "", c.alreadyAnswered()
	}
	// Another key, so that a thumb that knows the way does not pay twice.
	if repeats, err := c.repeatsLast(next); err != nil {
		return "", err
	} else if repeats {
		next.Yes, next.Unsure, c.Last.OfferedAgain = "9", c.Last.Forgotten, true
	}
	c.Offer, c.dialled.Spent = next, true
	return c.question(next), c.save()
}

// repeatsLast reports whether an offer is like a recent payment that the payee may still have, in whole or in part.
func (c *call) repeatsLast(next *offer) (bool, error) {
	last := c.Last
	if !last.isRecent() || last.To != next.To || last.Amount != next.Amount {
		return false, nil
	} else if !last.Paid {
		return last.Forgotten, nil
	}
	receipt, err := c.lastReceipt()
	if err != nil || receipt.Time == 0 { // One in the archive may stand whole.
		return true, err
	}
	refunded, err := c.refundsOf(receipt)
	return refunded < last.Amount, err
}

// checkLimit comes before each sending too, since below level 3 the ledger lets any key spend all of an account that has no limit.
func (c *call) checkLimit() error {
	account, err := c.ledger.Account(c.ctx, c.own.Account)
	if err == nil && account.Limit == nil {
		return c.noLimit()
	}
	return err
}

// address fills in an offer's payee and id from what the caller typed.
func (c *call) address(next *offer, typed string) error {
	var to charter.Address
	number, notNumber := strconv.ParseUint(strings.TrimSpace(typed), 10, 32)
	code, err := sale.ParseCode(c.Charter, typed, next.Amount)
	isSale := err == nil
	switch {
	case notNumber == nil:
		to, err = charter.Address{Region: c.own.Region, Account: charter.AccountID(number)}, nil
	case isSale:
		to, next.Memo = code.To, code.Memo("")
	case errors.Is(err, sale.ErrMismatch):
		return mistake(c.t("The code and the amount do not match. Nothing was paid."))
	default:
		to, err = c.Charter.ParseAddress(strings.Join(strings.Fields(typed), "-"))
	}
	if err != nil {
		return mistake(c.t("That is no account's number or address. Nothing was paid."))
	}
	next.To = c.Charter.FormatAddress(to)
	name, err := c.nameOf(to)
	if err != nil {
		return err
	}
	next.Words = c.t("{amount} to {payee}", c.money(next.Amount), strings.TrimSpace(name+" "+next.To))
	switch {
	case name == "" && notNumber == nil: // A bare number has no check characters.
		return mistake(c.t("That number's name cannot be shown, so enter the whole address. Nothing was paid."))
	case isSale:
		next.ID, err = c.saleID(code)
	default:
		next.ID, err = c.sessionID()
	}
	return err
}

// nameOf returns "" for a payee whose name this region cannot or will not tell.
func (c *call) nameOf(to charter.Address) (string, error) {
	if to == c.own {
		return "", mistake(c.t("That is your own account. Nothing was paid."))
	} else if to.Region != c.own.Region {
		return "", nil
	}
	payee, err := c.ledger.Payee(c.ctx, to.Account)
	if client.CodeOf(err) == client.CodeNotFound || payee.State == "closed" {
		return "", mistake(c.t("There is no such open account. Nothing was paid."))
	}
	return c.shownName(payee.Name, payee.Address), err
}

// sessionID is the same whenever this session is played, so the ledger knows a replay that the gateway has forgotten.
func (c *call) sessionID() (order.ID, error) {
	id, _ := order.ParseID(string(c.thisStep()))
	_, err := c.ledger.Order(c.ctx, c.own.Account, id)
	if client.CodeOf(err) == client.CodeNotFound {
		return id, nil
	} else if err != nil {
		return id, err
	}
	return id, c.alreadyAnswered()
}

// saleID is the id that the member's wallet would use, so the sale is paid once between them.
func (c *call) saleID(code sale.Sale) (order.ID, error) {
	for n := 0; ; n++ {
		id := code.ID(c.Charter, c.own, n)
		receipt, err := c.ledger.Order(c.ctx, c.own.Account, id)
		switch {
		case client.CodeOf(err) == client.CodeNotFound:
			return id, nil
		case err != nil:
			return id, err
		case receipt.Refusal == "":
			return id, c.usedCode(receipt, code.Amount)
		}
	}
}

// usedCode says what has become of a sale's payment. An account has only one, even if its money came back.
func (c *call) usedCode(receipt client.Receipt, price charter.Amount) error {
	if receipt.Export != nil {
		switch sent, err := c.ledger.Export(c.ctx, c.own.Account, *receipt.Export); {
		case err != nil:
			return err
		case sent.State == client.ExportRefunded && sent.Reason != alreadyPaid:
			return mistake(c.t("Your payment of that code came back, so the shop does not have it. Ask for a new code. Nothing was paid now."))
		case sent.State == client.ExportPending, sent.State == client.ExportCancelling:
			return mistake(c.t("You have already sent the money for that code. It is not known to have arrived. It was not sent again."))
		}
	}
	if refunded, err := c.refundsOf(receipt); err != nil {
		return err
	} else if refunded >= price {
		return mistake(c.t("The shop has refunded your payment of that code. Ask for a new code. Nothing was paid now."))
	}
	return mistake(c.t("You have already paid that code. It was not paid again."))
}

func (c *call) refundsOf(receipt client.Receipt) (sum charter.Amount, err error) {
	payment := receipt.ID.String()
	if receipt.Export != nil {
		payment = receipt.Export.String()
	}
	query := client.HistoryQuery{From: receipt.Time, Limit: client.MaxPage}
	for {
		page, err := c.ledger.History(c.ctx, c.own.Account, query)
		for _, line := range page.Lines {
			if line.GivesBack() && line.About.Payment == payment {
				sum += line.Amount
			}
			query.After, query.History = line.Seq, line.History
		}
		if err != nil || !page.More {
			return sum, err
		}
	}
}
