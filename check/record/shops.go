package record

import "kestrelsound.coop/islandline/charter"

// A Shop is all that one endpoint was sent by a forwarder of webhooks. It waits for the last line of its history.
type Shop struct {
	Account charter.Address
	// Secret is the text of the forwarder's file.
	Secret string
	Posts  []Post
}

// A Post is one webhook, with its three headers.
type Post struct {
	ID, Timestamp, Signature string
	Body                     []byte
	// Saved says that the shop answered 2xx.
	Saved bool
}
