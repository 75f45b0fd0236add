package ussd

import (
	"cmp"
	"fmt"
	"strings"
	"unicode/utf8"

	"kestrelsound.coop/islandline/client"
)

func (c *call) menu(inputs []string) (Screen, error) {
	if c.answersOffer() { // A yes is on the disk however the region fares, or the menu would go on telling of the payment before.
		return c.accept()
	}
	if err := c.review(); err != nil {
		return "", err
	}
	if len(inputs) == 0 {
		return c.front()
	}
	switch inputs[0] {
	case "1":
		return c.balance()
	case "2":
		return c.pay(inputs[1:])
	case "3":
		return c.lastPayments()
	case "4":
		return c.choosePIN(inputs[1:])
	}
	return end("There is no such choice."), nil
}

// front begins with how a recent payment ended, since its own last screen may never have arrived.
func (c *call) front() (Screen, error) {
	const choices = "1 Balance\n2 Pay\n3 Last payments\n4 Change PIN"
	if c.Last.isRecent() && c.Last.OfferedAgain {
		return ask("Last: The repeat was NOT paid. Before it: "+c.Last.outcome(), choices), nil
	} else if c.Last.inDoubt() || c.Last.isRecent() {
		return ask("Last: "+c.Last.outcome(), choices), nil
	}
	return ask(choices), nil
}

func (c *call) balance() (Screen, error) {
	account, err := c.ledger.Account(c.ctx, c.own.Account)
	if err != nil {
		return "", err
	}
	lines := []string{"Balance " + c.money(account.Balance), account.Address}
	switch limit := account.Limit; {
	case c.Last.mayBePaid():
		lines = append(lines, c.Last.outcome())
	case account.State != "open":
		lines = append(lines, "The account is "+account.State+".")
	case limit == nil:
		lines = append(lines, noLimit)
	case limit.Raise != nil:
		lines = append(lines, "Your daily limit is being raised. If you did not ask, tell the office now.")
	default:
		lines = append(lines, "Daily limit left "+c.money(limit.Left))
	}
	return end(lines...), nil
}

// lastPayments shows as many as fit, newest first.
func (c *call) lastPayments() (Screen, error) {
	page, err := c.ledger.History(c.ctx, c.own.Account, client.HistoryQuery{NewestFirst: true, Limit: 50, InReach: true})
	var rows []string
	if c.Last.mayBePaid() {
		rows = append(rows, c.Last.outcome())
	}
	for _, line := range page.Lines {
		if line.Amount == 0 {
			continue
		}
		sum := c.Charter.Currency.Number(line.Amount)
		if line.Amount > 0 {
			sum = "+" + sum
		}
		row := fmt.Sprint(line.Time.UTC().Local().Format("2 Jan 15:04"), " ", sum, " ", describe(line))
		if utf8.RuneCountInString(plainly(strings.Join(append(rows, row), "\n"))) > screenful {
			break
		}
		rows = append(rows, row)
	}
	if noted := append(rows, "Older payments cannot be shown now."); page.OutOfReach && utf8.RuneCountInString(plainly(strings.Join(noted, "\n"))) <= screenful {
		rows = noted
	}
	return end(cmp.Or(strings.Join(rows, "\n"), "No recent payments.")), err
}

// describe names a line's other party, and says what it is unless it is a plain payment.
func describe(line client.Line) string {
	who := cmp.Or(shortName(line.Name), line.Counterparty, line.Kind)
	switch {
	case line.Kind == client.KindReturned:
		return "came back"
	case line.Kind == client.KindCorrected, line.Purpose == client.PurposeAdjustment:
		return "correction"
	case line.Purpose == client.PurposeLoad, line.Purpose == client.PurposeHomecoming, line.Purpose == client.PurposeOwn:
		return "your travel purse"
	case line.Purpose == client.PurposeRequest:
		return who + " asks money back"
	case line.IsRefund():
		return "refund: " + who
	}
	return who
}
