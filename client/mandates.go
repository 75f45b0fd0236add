package client

import (
	"context"
	"net/url"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// These refuse an [order.Collect] that took no row. The code is its first row's.
const (
	CodeNoMandate        Code = "no_mandate"
	CodeOverMandate      Code = "over_mandate"
	CodeAlreadyCollected Code = "already_collected"
	CodeWrongPeriod      Code = "wrong_period"
)

// A Mandate lets a payee collect up to a cap, once in each period. See [order.GiveMandate].
type Mandate struct {
	Payer     string         `json:"payer"`
	PayerName string         `json:"payer_name,omitempty" doc:"Told to the payee"`
	Payee     string         `json:"payee"`
	Name      string         `json:"name" doc:"What it is for"`
	Cap       charter.Amount `json:"cap"`
	Every     order.Interval `json:"every" enum:"day,week,month,quarter,year"`
	Given     charter.Time   `json:"given"`
	Ended     bool           `json:"ended,omitempty" doc:"By an order, or because the key that gave it was revoked"`
	Total     charter.Amount `json:"total" doc:"All that it has collected"`
	Taken     []Collection   `json:"taken" doc:"The last 12 collections, oldest first. The payee is shown only that of the period which it asked for"`
	Forgotten charter.Time   `json:"forgotten,omitempty" doc:"A period that ended by this time may have been collected, though taken lacks it"`
	Missed    *Collection    `json:"missed,omitempty" doc:"The last that the payer could not meet, unless one has been taken since"`
}

// A Collection is one period's, under one mandate.
type Collection struct {
	Period  order.Period   `json:"period" example:"2027-01"`
	Amount  charter.Amount `json:"amount"`
	Time    charter.Time   `json:"time"`
	Order   order.ID       `json:"order" doc:"The payee's"`
	Refusal Code           `json:"refusal,omitempty" doc:"Why it was missed"`
}

// A MandatePage lists mandates.
type MandatePage struct {
	Now      charter.Time `json:"now" doc:"The region's time, which says what period it is"`
	Mandates []Mandate    `json:"mandates"`
	Next     string       `json:"next,omitempty" doc:"Unless it is left out, ask again with this as from"`
	Names    []string     `json:"names,omitempty" doc:"If a payee gave no name: the first 100 that its mandates have"`
}

// A MandateQuery selects some of the mandates that a payee holds.
type MandateQuery struct {
	Name   string       // with none, only [MandatePage.Names] is filled
	Period order.Period // whose collections to show. The default is each mandate's present one
	From   string       // the first payer, in order of account number
}

// Mandates reads all that an account has given, live or ended.
func (c *Client) Mandates(ctx context.Context, account charter.AccountID) (MandatePage, error) {
	return fetchJSON[MandatePage](ctx, c, get(c.accountPath(account)+"/mandates"))
}

// MandatesTo reads a page of those that an account holds. It shows what became of each row of an [order.Collect].
func (c *Client) MandatesTo(ctx context.Context, payee charter.AccountID, q MandateQuery) (MandatePage, error) {
	query := url.Values{"name": {q.Name}, "period": {q.Period.String()}, "from": {q.From}}
	return fetchJSON[MandatePage](ctx, c, get(c.accountPath(payee)+"/collections?"+query.Encode()))
}

// Collect takes up to [order.MaxList] rows for the account of the key given to As. It is always safe to
// repeat, since the ledger takes a mandate's period once under whatever id. It fails if it took no row.
func (c *Client) Collect(ctx context.Context, payee charter.AccountID, collect order.Collect) (Receipt, error) {
	return c.Send(ctx, payee, order.NewID(), collect)
}
