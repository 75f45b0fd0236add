package client

import (
	"context"
	"net/url"

	"kestrelsound.coop/islandline/charter"
)

// An Account is an account as it stood at one instant.
type Account struct {
	Address        string         `json:"address"`
	Name           string         `json:"name,omitempty"`
	State          string         `json:"state" enum:"open,frozen,closed"`
	Frozen         bool           `json:"frozen,omitempty" doc:"Set also if the state is closed"`
	Fenced         bool           `json:"fenced,omitempty" doc:"The region was restored from a backup or was long off, and takes no payments yet"`
	Unreconciled   []string       `json:"unreconciled,omitempty" doc:"The regions to which nothing can be sent for now, since this one has lost history"`
	Balance        charter.Amount `json:"balance" doc:"Spendable now. Pending exports have already left it"`
	Seq            uint64         `json:"seq" doc:"The newest line of its history, and so where a feed begins"`
	History        string         `json:"history,omitempty" doc:"As on a line"`
	PendingAmount  charter.Amount `json:"pending_amount"`
	PendingCount   int            `json:"pending_count"`
	Pending        []Export       `json:"pending" doc:"The first 100, by destination and then by age"`
	Keys           []AccountKey   `json:"keys"`
	Limit          *Limit         `json:"limit,omitempty" doc:"Absent if it has none. A treasury's is the charter's, and bounds only what one officer signs alone"`
	Home           string         `json:"home,omitempty" doc:"For a travel purse, the account that it belongs to"`
	Anchor         charter.Anchor `json:"anchor,omitzero" doc:"For a travel purse, a hash of the keys that founded it. Absent if it was opened before level 2"`
	Replaced       []string       `json:"replaced,omitempty" doc:"For a travel purse, those whose place it has taken and that this key may read, oldest first"`
	ReplacedOthers bool           `json:"replaced_others,omitempty" doc:"It has also taken the place of one that only an older key may read"`
	Purses         []Purse        `json:"purses"`
	Standing       []Standing     `json:"standing"`
}

// A Limit bounds what may leave an account in any 24 hours. [order.SetLimit] changes it.
type Limit struct {
	Daily charter.Amount `json:"daily"`
	Left  charter.Amount `json:"left" doc:"What may still leave now, whatever the balance"`
	Raise *Raise         `json:"raise,omitempty"`
}

// A Raise is a higher limit that has been asked for, and does not hold yet.
type Raise struct {
	Daily charter.Amount `json:"daily" doc:"Zero is no limit"`
	From  charter.Time   `json:"from"`
}

// An AccountKey may read an account and, unless it is read-only, spend from it.
type AccountKey struct {
	Key      charter.Key `json:"key"`
	ReadOnly bool        `json:"read_only,omitempty"`
	Confined bool        `json:"confined,omitempty" doc:"It may only pay, and only while the account has a daily limit"`
}

// A Purse is a region where the account has loaded a travel purse. Only that
// region knows what is left in it.
type Purse struct {
	Region   string         `json:"region"`
	Anchor   charter.Anchor `json:"anchor,omitzero" doc:"That of the true purse. A thief of this region's keys can make up others"`
	Recalled charter.Time   `json:"recalled,omitempty" doc:"When the account asked for it to be sent home, unless it has been loaded since"`
}

// A Standing is a standing allowance that an account grants or holds.
type Standing struct {
	From    string         `json:"from" doc:"The account that pays for top-ups"`
	To      string         `json:"to" doc:"The region where its purse, or for a treasury the treasury, is topped up"`
	Cap     charter.Amount `json:"cap" doc:"Known only in the granting region, as is granted"`
	Granted charter.Amount `json:"granted"`
	Low     charter.Amount `json:"low"`
	High    charter.Amount `json:"high"`
	Asked   charter.Amount `json:"asked,omitempty" doc:"The top-up that has been asked for and not yet answered"`
	Ended   bool           `json:"ended,omitempty"`
}

// A Payee is what anyone may know of an address before paying it.
type Payee struct {
	Address      string `json:"address"`
	Region       string `json:"region"`
	Name         string `json:"name,omitempty"`
	NameWithheld bool   `json:"name_withheld,omitempty" doc:"The asker's account has been told too many names lately"`
	Visitor      string `json:"visitor,omitempty" doc:"For a travel purse, which has no name: the region that its holder is from"`
	State        string `json:"state" enum:"open,closed,elsewhere" doc:"elsewhere: the address is well formed, and only its own region can say more"`
	Frozen       bool   `json:"frozen,omitempty" doc:"Told only to a treasurer or a registrar. A frozen account can still be paid"`
}

// Accounts lists addresses.
type Accounts struct {
	Addresses []string `json:"addresses"`
}

func (c *Client) accountPath(account charter.AccountID) string {
	return "/v1/accounts/" + c.address(account)
}

// Account reads a balance together with its pending exports. Like every read,
// it sees all that was acknowledged before the call, through whichever node.
func (c *Client) Account(ctx context.Context, account charter.AccountID) (Account, error) {
	return fetchJSON[Account](ctx, c, get(c.accountPath(account)))
}

// FindAccounts returns the addresses in this region that the key may read. It
// is how a new device finds its account, and a traveller their purse: see [Client.CheckPurse].
func (c *Client) FindAccounts(ctx context.Context) ([]string, error) {
	accounts, err := fetchJSON[Accounts](ctx, c, get("/v1/accounts"))
	return accounts.Addresses, err
}

// FindPurse returns the address of a home account's current purse here, if the key is one of its own. It does so even while that is in doubt.
func (c *Client) FindPurse(ctx context.Context, home string) ([]string, error) {
	accounts, err := fetchJSON[Accounts](ctx, c, get("/v1/accounts?home="+url.QueryEscape(home)))
	return accounts.Addresses, err
}

// Payee confirms that an account of this region exists. It gives the name only
// to the key of an officer, or of a member who has not asked for very many.
func (c *Client) Payee(ctx context.Context, account charter.AccountID) (Payee, error) {
	return fetchJSON[Payee](ctx, c, get("/v1/payees/"+c.address(account)))
}
