package client

import (
	"context"
	"io"
	"net/url"

	"kestrelsound.coop/islandline/charter"
)

// MaxRollBytes has room for 300,000 rows of 110 bytes.
const MaxRollBytes = 32 << 20

// A RollStep is one step in bringing in a roll: the spreadsheet of a region's existing members.
type RollStep string

// The steps, in order.
const (
	RollPreview RollStep = "preview"
	RollOpen    RollStep = "open"
	RollFund    RollStep = "fund"
	RollApprove RollStep = "approve"
	RollLetters RollStep = "letters"
	RollList    RollStep = "list"
)

// A RollPlan is a roll as it stands against the ledger, and what one step has left to do. A roll with faults has nothing to do.
type RollPlan struct {
	Titles   []string       `json:"titles" doc:"The lines that were taken for titles or a header"`
	Members  int            `json:"members"`
	Total    charter.Amount `json:"total" doc:"Of the balances above zero that could be read"`
	States   []RollTally    `json:"states"`
	Faults   []string       `json:"faults"`
	Warnings []string       `json:"warnings" doc:"They hold up no other row"`
	Cards    int            `json:"cards,omitempty" doc:"How many open accounts' cards the step open would file. No other step waits for that"`
	LeftOut  []string       `json:"left_out,omitempty" doc:"The rows that this step passes over, since an earlier one is still to come"`

	Overdrawn []string       `json:"overdrawn" doc:"The rows whose balances are below zero. Their accounts open with nothing"`
	Owed      charter.Amount `json:"owed" doc:"By those rows"`

	Obstacle   string       `json:"obstacle,omitempty" doc:"Why the step cannot be taken"`
	Generation uint32       `json:"generation" doc:"The generation that was read, and that the parts must be signed for"`
	Parts      [][]byte     `json:"parts,omitempty" doc:"Bodies, with their kinds. For open, orders to send before asking again. For fund, orders to propose in turn"`
	Drafts     [][]byte     `json:"drafts,omitempty" doc:"For approve, the proposed orders that agree with the file, and that another key signed"`
	Letter     []string     `json:"letter,omitempty" doc:"The paragraphs that every letter has"`
	Letters    []RollLetter `json:"letters,omitempty" doc:"The new ones first, and then copies of those that this key has given"`
	Rows       []RollRow    `json:"rows,omitempty" doc:"For list"`
}

// A RollTally counts the rows in one state.
type RollTally struct {
	State   string         `json:"state" enum:"faulty,new,opened,proposed,ready,written,claimed,closed"`
	Words   string         `json:"words" doc:"The state, for people"`
	Members int            `json:"members"`
	Total   charter.Amount `json:"total" doc:"By the file"`
}

// A RollRow is one member, with her account if she has one.
type RollRow struct {
	Number  string `json:"number"`
	Name    string `json:"name"`
	Phone   string `json:"phone,omitempty"`
	Address string `json:"address,omitempty"`
	State   string `json:"state" doc:"As a tally's"`
}

// A RollLetter has what is particular to one member's letter. The node never learns its secret.
type RollLetter struct {
	Number  string         `json:"number"`
	Name    string         `json:"name"`
	Address string         `json:"address"`
	Balance charter.Amount `json:"balance" doc:"What the ledger paid"`
	Post    string         `json:"post,omitempty" doc:"The postal address"`
	Owed    charter.Amount `json:"owed,omitempty"`

	Serial     uint32       `json:"serial" doc:"Its number among the account's letters"`
	Generation uint32       `json:"generation,omitempty" doc:"The region's, when it is or was given"`
	Key        *charter.Key `json:"key,omitempty" doc:"Set if the ledger has it already"`
}

// PlanRoll has a node judge a roll, for a registrar or a treasurer. It changes nothing.
// A member number, unless it is empty, asks for a new letter for that member alone.
func (c *Client) PlanRoll(ctx context.Context, file []byte, step RollStep, number string) (RollPlan, error) {
	r := post("/v1/rolls?"+url.Values{"step": {string(step)}, "number": {number}}.Encode(), file)
	r.changes = false
	answer, err := c.download(ctx, r)
	if err != nil {
		return RollPlan{}, err
	}
	defer answer.Close()
	body, err := io.ReadAll(answer)
	if err != nil {
		return RollPlan{}, unanswered(false, err)
	}
	return decode[RollPlan](body, false)
}
