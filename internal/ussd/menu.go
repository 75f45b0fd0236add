package ussd

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/language"
)

func (c *call) menu(inputs []string) (Screen, error) {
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
	if err := c.settleLast(); err != nil {
		return "", err
	}
	if c.Last.inDoubt() || c.Last.isRecent() {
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
	case account.State == "closed":
		lines = append(lines, c.t("The account is closed."))
	case account.State != "open":
		lines = append(lines, c.t("The account is frozen."))
	case limit == nil:
		lines = append(lines, c.noLimit())
	case limit.Raise != nil:
		lines = append(lines, c.t("Your daily limit is being raised. If you did not ask, tell the office now."))
	default:
		lines = append(lines, c.t("Daily limit left {amount}", c.money(limit.Left)))
	}
	return end(lines...), nil
}

// lastPayments shows as many as fit, newest first.
func (c *call) lastPayments() (Screen, error) {
	page, err := c.ledger.History(c.ctx, c.own.Account, client.HistoryQuery{NewestFirst: true, Limit: 50})
	var rows []string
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
		row := c.t("{time} {amount} {who}", line.Time.UTC().Local().Format(layout), sum, cmp.Or(c.shownName(line.Name, line.Counterparty), line.Counterparty, line.Kind))
		if utf8.RuneCountInString(strings.Join(append(rows, row), "\n")) > screenful {
			break
		}
		rows = append(rows, row)
	}
	return end(cmp.Or(strings.Join(rows, "\n"), c.t("No recent payments."))), err
}

func (c *call) shownName(name, address string) string {
	if name != "" && strings.Contains(address, "-0-") {
		return c.t("Treasury")
	}
	return shortName(name)
}

// shortName keeps a stranger's name to part of one line, so that it cannot pass for the screen's own words or push them off.
func shortName(name string) string {
	const most = 20
	letters := []rune(strings.Join(strings.FieldsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) || r == ' ' }), " "))
	if len(letters) > most {
		return string(letters[:most-2]) + ".."
	}
	return string(letters)
}
