package ussd

import (
	"cmp"
	"fmt"
	"strings"
	"unicode/utf8"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/language"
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
	case "5":
		return c.chooseLanguage(inputs[1:])
	}
	return end(c.t("There is no such choice.")), nil
}

// front begins with how a recent payment ended, since its own last screen may never have arrived.
func (c *call) front() (Screen, error) {
	choices := fmt.Sprintf("1 %s\n2 %s\n3 %s\n4 %s\n5 %s", c.t("Balance"), c.t("Pay"), c.t("Last payments"), c.t("Change PIN"), c.t("Language"))
	if c.Last.isRecent() && c.Last.OfferedAgain {
		return ask(c.t("Last: The repeat was NOT paid. Before it: {outcome}", c.lastOutcome()), choices), nil
	} else if c.Last.inDoubt() || c.Last.isRecent() {
		return ask(c.t("Last: {outcome}", c.lastOutcome()), choices), nil
	}
	return ask(choices), nil
}

func (c *call) balance() (Screen, error) {
	account, err := c.ledger.Account(c.ctx, c.own.Account)
	if err != nil {
		return "", err
	}
	lines := []string{c.t("Balance {amount}", c.money(account.Balance)), account.Address}
	switch limit := account.Limit; {
	case c.Last.mayBePaid():
		lines = append(lines, c.lastOutcome())
	case account.State == "closed":
		lines = append(lines, c.t("The account is closed."))
	case account.State != "open":
		lines = append(lines, c.t("The account is frozen."))
	case limit == nil:
		lines = append(lines, string(c.noLimit()))
	case limit.Raise != nil:
		lines = append(lines, c.t("Your daily limit is being raised. If you did not ask, tell the office now."))
	default:
		lines = append(lines, c.t("Daily limit left {amount}", c.money(limit.Left)))
	}
	return end(lines...), nil
}

// lastPayments shows as many as fit, newest first.
func (c *call) lastPayments() (Screen, error) {
	page, err := c.ledger.History(c.ctx, c.own.Account, client.HistoryQuery{NewestFirst: true, Limit: 50, InReach: true})
	var rows []string
	if c.Last.mayBePaid() {
		rows = append(rows, c.lastOutcome())
	}
	layout := "02/01 15:04"
	if c.languageOf(c.Language) == language.English {
		layout = "2 Jan 15:04"
	}
	for _, line := range page.Lines {
		if line.Amount == 0 {
			continue
		}
		sum := c.Charter.Currency.Number(line.Amount)
		if line.Amount > 0 {
			sum = "+" + sum
		}
		row := c.t("{time} {amount} {who}", line.Time.UTC().Local().Format(layout), sum, c.describe(line))
		if utf8.RuneCountInString(plainly(strings.Join(append(rows, row), "\n"))) > screenful {
			break
		}
		rows = append(rows, row)
	}
	if noted := append(rows, c.t("Older payments cannot be shown now.")); page.OutOfReach && utf8.RuneCountInString(plainly(strings.Join(noted, "\n"))) <= screenful {
		rows = noted
	}
	return end(cmp.Or(strings.Join(rows, "\n"), c.t("No recent payments."))), err
}

// describe names a line's other party, and says what it is unless it is a plain payment.
func (c *call) describe(line client.Line) string {
	who := cmp.Or(c.shownName(line.Name, line.Counterparty), line.Counterparty, line.Kind)
	switch {
	case line.Kind == client.KindReturned:
		return c.t("came back")
	case line.Kind == client.KindCorrected, line.Purpose == client.PurposeAdjustment:
		return c.t("correction")
	case line.Purpose == client.PurposeLoad, line.Purpose == client.PurposeHomecoming, line.Purpose == client.PurposeOwn:
		return c.t("your travel purse")
	case line.Purpose == client.PurposeRequest:
		return c.t("{who} asks money back", who)
	case line.IsRefund():
		return c.t("refund: {who}", who)
	}
	return who
}

// shownName translates only the treasury's, since a member's name is her own.
func (c *call) shownName(name, address string) string {
	if name != "" && strings.Contains(address, "-0-") {
		return c.t("Treasury")
	}
	return shortName(name)
}
