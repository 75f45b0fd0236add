package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// An ExportID names a payment between regions, at both of its ends. It is
// written "3-7-1042": source, destination, and index in their stream.
type ExportID struct {
	Source, Destination charter.RegionID
	Index               uint64
}

func (id ExportID) String() string {
	return fmt.Sprintf("%d-%d-%d", id.Source, id.Destination, id.Index)
}

func (id ExportID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

func (id *ExportID) UnmarshalText(text []byte) error {
	first, rest, _ := strings.Cut(string(text), "-")
	second, third, _ := strings.Cut(rest, "-")
	source, err1 := strconv.ParseUint(first, 10, 16)
	destination, err2 := strconv.ParseUint(second, 10, 16)
	index, err3 := strconv.ParseUint(third, 10, 64)
	if errors.Join(err1, err2, err3) != nil {
		return fmt.Errorf("%.60q is not an export's id, such as 3-7-1042", text)
	}
	*id = ExportID{charter.RegionID(source), charter.RegionID(destination), index}
	return nil
}

// The states of an export, as its source knows them.
const (
	ExportPending    = "pending"
	ExportCancelling = "cancelling" // still pending, and the destination has been asked to refuse it
	ExportImported   = "imported"
	ExportRefunded   = "refunded"
)

// An Export is a payment to another region, as its source knows it.
type Export struct {
	ID        ExportID       `json:"id"`
	Payee     string         `json:"payee,omitempty" doc:"Absent for a purse or a top-up, whose account the destination chooses"`
	Region    string         `json:"region" doc:"The destination"`
	Order     order.ID       `json:"order,omitzero" required:"false" doc:"Absent if another region asked for it"`
	Refunds   uint64         `json:"refunds,omitempty" doc:"For a refund, the line of the history that it refunds"`
	Amount    charter.Amount `json:"amount"`
	Purpose   string         `json:"purpose" enum:"payment,purse,homecoming,grant,refund"`
	Time      charter.Time   `json:"time"`
	DeliverBy charter.Time   `json:"deliver_by,omitempty"`
	Memo      string         `json:"memo,omitempty"`
	About     About          `json:"about,omitzero" required:"false" doc:"If it is a request, the mistaken payment that it asks back"`
	State     string         `json:"state" enum:"pending,cancelling,imported,refunded"`
	Held      bool           `json:"held,omitempty" doc:"It is pending, and when last heard was waiting for room under its destination's cap on inflow"`
	Settled   charter.Time   `json:"settled,omitempty" doc:"When the source learned the outcome"`
	Reason    string         `json:"reason,omitempty" doc:"Why the destination refused it"`
	Words     string         `json:"words" doc:"The state, for a member to read"`
}

// An ExportPage is a run of an account's pending exports.
type ExportPage struct {
	Exports []Export `json:"exports"`
	More    bool     `json:"more" doc:"Ask again with the last id as after"`
}

// PendingExports returns those that follow after, or the first if it is nil.
func (c *Client) PendingExports(ctx context.Context, account charter.AccountID, after *ExportID) (ExportPage, error) {
	path := c.accountPath(account) + "/exports"
	if after != nil {
		path += "?after=" + after.String()
	}
	return fetchJSON[ExportPage](ctx, c, get(path))
}

// Export returns one of the account's exports, pending or settled.
func (c *Client) Export(ctx context.Context, account charter.AccountID, id ExportID) (Export, error) {
	return fetchJSON[Export](ctx, c, get(c.exportPath(account, id)))
}

// Certificate returns an export's certificate, which verifies with only the
// charter, and which anyone may hand in at the destination.
func (c *Client) Certificate(ctx context.Context, account charter.AccountID, id ExportID) ([]byte, error) {
	return c.fetch(ctx, get(c.exportPath(account, id)+"/certificate"))
}

// Refusal returns the destination's signed refusal of a refunded export.
func (c *Client) Refusal(ctx context.Context, account charter.AccountID, id ExportID) ([]byte, error) {
	return c.fetch(ctx, get(c.exportPath(account, id)+"/refusal"))
}

func (c *Client) exportPath(account charter.AccountID, id ExportID) string {
	return c.accountPath(account) + "/exports/" + id.String()
}
