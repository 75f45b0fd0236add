// Package ussd lets a plain phone see its balance and pay, through a mobile operator's USSD callbacks.
//
// The gateway holds one key for each phone, and is to the ledger just another of the member's devices.
// It spends only from an account with a daily limit, which therefore bounds what a thief of its disk can take in a day.
//
// Each callback brings all that the caller has typed in the session, so a screen is worked out afresh from that.
// Any callback may be lost, repeated or late. payment.go says why none of that pays twice.
package ussd

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/language"
	"kestrelsound.coop/islandline/order"
)

// A Ledger is a region's [client.Client], with a phone's key.
type Ledger interface {
	Account(context.Context, charter.AccountID) (client.Account, error)
	History(context.Context, charter.AccountID, client.HistoryQuery) (client.HistoryPage, error)
	Payee(context.Context, charter.AccountID) (client.Payee, error)
	Order(context.Context, charter.AccountID, order.ID) (client.Receipt, error)
	Submit(context.Context, *order.Signed) (client.Receipt, error)
	Time(context.Context) (client.Readiness, error)
}

// A Gateway serves the phones in a directory. Several processes may use one directory at once.
type Gateway struct {
	Dir     string
	Charter *charter.Charter
	// Connect returns one of the charter's regions, as seen with a key.
	Connect func(charter.RegionID, *charter.Secret) Ledger
	Log     *slog.Logger
	// Languages are those that a caller may choose, by default the built-in ones.
	Languages []*language.Catalogue
	// FirstLanguage is the tag of the one that she gets until she does, by default English.
	FirstLanguage string
}

// A Callback is one step of a session.
type Callback struct {
	Session, Phone string
	Text           string // every input so far, joined by *
}

// A Screen is the reply to a callback. It begins with "CON " if it wants an input, and otherwise with "END ".
type Screen string

func ask(lines ...string) Screen { return Screen("CON " + strings.Join(lines, "\n")) }
func end(lines ...string) Screen { return Screen("END " + strings.Join(lines, "\n")) }

// A call is a callback that holds its phone's lock.
type call struct {
	*Gateway
	*phone
	ctx     context.Context
	ledger  Ledger
	own     charter.Address
	session string
	inputs  []string
	// turns counts the pages turned. A turn settles nothing, or it would show the rest of another screen.
	turns int
}

// Answer returns the next screen. It stops waiting for the region when ctx ends.
func (g *Gateway) Answer(ctx context.Context, callback Callback) Screen {
	c := &call{Gateway: g, phone: &phone{}, ctx: ctx, session: callback.Session}
	if callback.Text != "" {
		typed := strings.Split(callback.Text, "*")
		for i := range typed {
			typed[i], _ = charter.LatinDigits(typed[i])
		}
		c.inputs, c.turns = withoutTurns(typed)
	}
	screen, err := c.answer(callback.Phone)
	if err != nil {
		screen = c.excuse(err)
	}
	return screen.page(c.turns, c.t("More"))
}

func (c *call) excuse(err error) Screen {
	switch code := client.CodeOf(err); {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, errNumber):
		return end(c.t("This phone is not registered. Ask at the cooperative's office."))
	case code == client.CodeForbidden:
		return end(c.t("This phone can no longer use the account. Ask at the cooperative's office."))
	}
	c.Log.Warn("a callback failed", "error", err)
	return end(c.t("The service is not answering just now. Dial again."))
}

func (c *call) answer(number string) (Screen, error) {
	p, err := c.open(number)
	if err != nil {
		return "", err
	}
	defer p.unlock()
	if p.Account == "" {
		return "", fs.ErrNotExist
	}
	c.phone = p
	if c.own, err = c.Charter.ParseAddress(p.Account); err != nil {
		return "", err
	}
	c.ledger = c.Connect(c.own.Region, p.Secret)
	return c.enter()
}

// step names this session as it was after so many inputs.
func (c *call) step(inputs int) digest {
	return c.digestOf(append([]string{"step", c.session}, c.inputs[:inputs]...)...)
}

func (c *call) thisStep() digest { return c.step(len(c.inputs)) }

func (c *call) money(amount charter.Amount) string { return c.Charter.Currency.Format(amount) }

func isWithin(span time.Duration, of time.Time) bool { return time.Since(of).Abs() < span }
