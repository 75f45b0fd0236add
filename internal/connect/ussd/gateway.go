// Package ussd lets a plain phone see its balance and pay, through a mobile operator's USSD callbacks.
//
// The gateway holds one key for each phone, and is to the ledger just another of the member's devices.
// The keys are encrypted on its disk. Each confines itself to paying under the account's daily limit, which therefore bounds what their thief can take in a day.
//
// Each callback brings all that the caller has typed in the session, so a screen is worked out afresh from that.
// Any callback may be lost, repeated or late. session.go and payment.go say why none of that pays twice.
package ussd

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// A Ledger is a region's [client.Client], with a phone's key.
type Ledger interface {
	Account(context.Context, charter.AccountID) (client.Account, error)
	Export(context.Context, charter.AccountID, client.ExportID) (client.Export, error)
	History(context.Context, charter.AccountID, client.HistoryQuery) (client.HistoryPage, error)
	Payee(context.Context, charter.AccountID) (client.Payee, error)
	Order(context.Context, charter.AccountID, order.ID) (client.Receipt, error)
	Send(context.Context, charter.AccountID, order.ID, order.Body, ...*charter.Secret) (client.Receipt, error)
	Submit(context.Context, *order.Signed) (client.Receipt, error)
	Time(context.Context) (client.Readiness, error)
}

// A Gateway serves the phones in a directory. Several processes may use one directory at once.
type Gateway struct {
	Dir string
	// Master encrypts the phones' files. It signs nothing.
	Master  *charter.Secret
	Charter *charter.Charter
	// Connect returns one of the charter's regions, as seen with a key.
	Connect func(charter.RegionID, *charter.Secret) Ledger
	Log     *slog.Logger
}

// A Callback is one step of a session.
type Callback struct {
	Session, Phone string
	Text           string // every input so far, joined by *
}

// A call is a callback that holds its phone's lock.
type call struct {
	*Gateway
	*phone
	ctx     context.Context
	ledger  Ledger
	own     charter.Address
	session string
	dialled *session
	inputs  []string
}

// Answer returns the next screen. It stops waiting for the region, and for the phone's lock, when ctx ends.
func (g *Gateway) Answer(ctx context.Context, callback Callback) Screen {
	screen, err := g.answer(ctx, callback)
	switch code := client.CodeOf(err); {
	case err == nil:
		return screen.fitted()
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, errNumber):
		return end("This phone is not registered. Ask at the cooperative's office.")
	case code == client.CodeForbidden:
		return end("This phone can no longer use the account. Ask at the cooperative's office.")
	}
	g.Log.Warn("a callback failed", "error", err)
	return end("The service is not answering just now. Dial again.")
}

func (g *Gateway) answer(ctx context.Context, callback Callback) (Screen, error) {
	p, err := g.open(ctx, callback.Phone)
	if err != nil {
		return "", err
	}
	defer p.unlock()
	if p.Account == "" {
		return "", fs.ErrNotExist
	}
	c := &call{Gateway: g, phone: p, ctx: ctx, session: callback.Session}
	if c.own, err = g.Charter.ParseAddress(p.Account); err != nil {
		return "", err
	}
	c.ledger = g.Connect(c.own.Region, p.Secret)
	if callback.Text != "" {
		c.inputs = strings.Split(callback.Text, "*")
	}
	if err := c.join(); err != nil {
		return "", err
	}
	screen, err := c.enter()
	if err != nil || strings.HasPrefix(string(screen), "END ") {
		err = cmp.Or(c.hangUp(), err)
	}
	return screen, err
}

// step names this session as it was after so many inputs.
func (c *call) step(inputs int) digest {
	return c.digestOf(append([]string{"step", c.session}, c.inputs[:inputs]...)...)
}

func (c *call) thisStep() digest { return c.step(len(c.inputs)) }

func (c *call) money(amount charter.Amount) string { return c.Charter.Currency.Format(amount) }

func isWithin(span time.Duration, of time.Time) bool { return time.Since(of).Abs() < span }
