// Package ussd lets a plain phone see its balance and pay, through a mobile operator's USSD callbacks.
//
// The gateway holds one key for each phone, and is to the ledger just another of the member's devices.
// The keys are encrypted on its disk. Each confines itself to paying under the account's daily limit, which therefore bounds what their thief can take in a day.
//
// Each callback brings all that the caller has typed in the session, so a screen is worked out afresh from that.
// Any callback may be lost, repeated or late. session.go and payment.go say why none of that pays twice.
//
// A screen fits one USSD message: 80 characters of any script, or 160 of GSM's alphabet, in which names lose
// the letters that it lacks. Longer screens have pages, which 00 turns.
//
// An order is saved before it is sent, and its id comes from its session. Each phone's last 1,000 sessions
// are kept on disk. A confirmation pays nothing once the caller has been told "Not paid", has dialled again,
// or has lost her daily limit. For an hour the menu begins with how her last payment ended, and repeating
// that payment takes another button. If a restore forgot it, the menu says to ask the office. A till's code
// whose money came back from another region cannot be paid again.
//
// A serving gateway confines the keys of phones that were linked before level 3, and logs a warning while any
// is left.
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
	"kestrelsound.coop/islandline/internal/language"
	"kestrelsound.coop/islandline/internal/plain"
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
	// Languages are those on offer, or nil for the built-in ones. FirstLanguage is the tag of a phone that has chosen none.
	Languages     []*language.Catalogue
	FirstLanguage string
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
	turns   int // pages turned since the last input
}

// Answer returns the next screen. It stops waiting for the region, and for the phone's lock, when ctx ends.
func (g *Gateway) Answer(ctx context.Context, callback Callback) Screen {
	c := &call{Gateway: g, phone: new(phone), ctx: ctx, session: callback.Session}
	screen, err := c.answer(callback)
	if err != nil {
		screen = c.explain(err)
	}
	if !c.hasPages() {
		return screen.fitted()
	}
	return screen.page(c.turns, c.t("More"))
}

func (c *call) explain(err error) Screen {
	switch code := client.CodeOf(err); {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, errNumber):
		return end(c.t("This phone is not registered. Ask at the cooperative's office."))
	case code == client.CodeForbidden:
		return end(c.t("This phone can no longer use the account. Ask at the cooperative's office."))
	}
	c.Log.Warn("a callback failed", "error", err)
	return end(c.t("The service is not answering just now. Dial again."))
}

func (c *call) answer(callback Callback) (Screen, error) {
	p, err := c.open(c.ctx, callback.Phone)
	if err == nil {
		defer p.unlock()
		c.phone = p
	}
	c.read(callback.Text)
	if err != nil {
		return "", err
	}
	if p.Account == "" {
		return "", fs.ErrNotExist
	}
	if c.own, err = c.Charter.ParseAddress(p.Account); err != nil {
		return "", err
	}
	c.ledger = c.Connect(c.own.Region, p.Secret)
	if err := c.join(); err != nil {
		return "", err
	}
	screen, err := c.enter()
	if err != nil || strings.HasPrefix(string(screen), "END ") {
		err = cmp.Or(c.hangUp(), err)
	}
	return screen, err
}

func (c *call) read(typed string) {
	if typed == "" {
		return
	}
	for input := range strings.SplitSeq(typed, "*") {
		input, _ = plain.Digits(input)
		if c.turns++; input != more || !c.hasPages() {
			c.inputs, c.turns = append(c.inputs, input), 0
		}
	}
}

// step names this session as it was after so many inputs.
func (c *call) step(inputs int) digest {
	return c.digestOf(append([]string{"step", c.session}, c.inputs[:inputs]...)...)
}

func (c *call) thisStep() digest { return c.step(len(c.inputs)) }

func (c *call) money(amount charter.Amount) string { return c.Charter.Currency.Format(amount) }

func isWithin(span time.Duration, of time.Time) bool { return time.Since(of).Abs() < span }
