package webhook

import (
	"fmt"
	"time"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/sale"
)

// The types of event.
const (
	PaymentReceived = "payment.received" // another account's payment has arrived
	LineAdded       = "line.added"       // any other line of the history
	LineForgotten   = "line.forgotten"   // a restore has taken back a line that may have been sent
)

// An Event is the body of a webhook.
type Event struct {
	Type      string    `json:"type"`
	Timestamp time.Time `json:"timestamp"` // the line's
	Data      Data      `json:"data"`
}

// Data is the line that an event tells of.
type Data struct {
	// ID names the line, in the event that forgets it too.
	ID      string `json:"id"`
	Account string `json:"account"`
	// Sale hides the line's, so that only a payment received has one.
	Sale string `json:"sale,omitempty"`
	client.Line
}

func eventOf(address string, line client.Line) Event {
	event := Event{Type: LineAdded, Timestamp: line.Time.UTC(), Data: Data{ID: line.Digest(address), Account: address, Line: line}}
	if (line.Kind == client.KindReceived || line.Kind == client.KindImported) && line.Counterparty != address {
		event.Type = PaymentReceived
		event.Data.Sale = line.Sale
		if line.Purpose == "" { // The node has yet to be upgraded.
			event.Data.Sale = sale.NamedBy(line.Memo)
		}
	}
	return event
}

// id is the same in every delivery of an event, whichever forwarder makes it. A line that was taken back
// may return with a newer backup, and a shop that passes over repeats must hear of that.
func (e entry) id() string {
	id := "line_" + e.Event.Data.ID
	if e.Event.Type == LineForgotten {
		id = "gone_" + e.Event.Data.ID
	}
	if e.Returns > 0 {
		id += fmt.Sprint("_", e.Returns)
	}
	return id
}
