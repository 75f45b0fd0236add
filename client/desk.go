package client

import (
	"context"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

const (
	// NoteLife is how long an [order.Note] lets its registrar read a search's answer, or an account.
	NoteLife = 15 * time.Minute
	// MostFound bounds a search's answer, so that nobody can take the whole roll in a few.
	MostFound = 50
)

// Found is the answer to a search.
type Found struct {
	Members []FoundMember `json:"members" doc:"The best matches first"`
	Count   int           `json:"count" doc:"How many match, listed or not"`
}

// A FoundMember is an account with its card.
type FoundMember struct {
	Address string `json:"address"`
	Name    string `json:"name,omitempty"`
	Number  string `json:"number,omitempty" doc:"The member number"`
	Phone   string `json:"phone,omitempty"`
	State   string `json:"state" enum:"open,frozen,closed"`
	Frozen  bool   `json:"frozen,omitempty" doc:"Set also if the state is closed"`
}

// Found reads, for the registrar who signed it, the answer to a search that has been noted under an id.
func (c *Client) Found(ctx context.Context, note order.ID) (Found, error) {
	return fetchJSON[Found](ctx, c, get("/v1/registry/searches/"+note.String()))
}

// A Note is the record of something that a registrar did at the desk.
type Note struct {
	Number  uint64       `json:"number"`
	Time    charter.Time `json:"time"`
	By      charter.Key  `json:"by"`
	Errand  string       `json:"errand" enum:"search,statement,recovery,inheritance,withdrawal,recovered,frozen,thawed,closed,claimed,budgeted" doc:"The last is recorded from level 5, and the five before it from level 3"`
	With    *charter.Key `json:"with,omitempty" doc:"The other registrar, if two signed"`
	Address string       `json:"address,omitempty"`
	Name    string       `json:"name,omitempty" doc:"The account's"`
	Text    string       `json:"text,omitempty" doc:"What was looked for, the reason for a statement, or the heir's name"`
}

// A NotePage has some of the record, newest first.
type NotePage struct {
	Notes []Note `json:"notes"`
	More  bool   `json:"more"`
}

// Notes reads, for a registrar or a treasurer, the notes before a number. Zero gives the newest.
func (c *Client) Notes(ctx context.Context, before uint64) (NotePage, error) {
	return fetchJSON[NotePage](ctx, c, get(fmt.Sprintf("/v1/notes?before=%d", before)))
}

// A Handover is a recovery that one registrar has signed, and left for a second.
type Handover struct {
	Note
	Key   charter.Key `json:"key" doc:"The account's new key"`
	Order []byte      `json:"order" doc:"To be countersigned and sent"`
}

// Registry reads, for a registrar, how an account stands.
func (c *Client) Registry(ctx context.Context, account charter.AccountID) (Registry, error) {
	return fetchJSON[Registry](ctx, c, get("/v1/registry/"+c.address(account)))
}
