// Package phone plays the shipped wallet and till, request for request, as Chromium
// runs them with a warm cache and a stopped service worker.
//
// This file lists the requests. device.go makes them as the pages' lib/region.js and
// lib/outbox.js do, and hedge.go and doors.go choose among the nodes as their namesakes do.
// watch.go follows an account as lib/account.js does, and browser.go holds the connections.
// When a page changes, change these to match: a test in
// internal/web fails if Chromium asks a node for anything more than they do.
package phone

import (
	"time"

	"kestrelsound.coop/islandline/client"
)

// A Request is one that a page makes, or that the browser makes for it.
type Request struct {
	Method string
	// Path may hold {account}, {payee}, {order}, {limit}, {seq} and {history}.
	Path  string
	Limit int
	// Pass means that it bears the member's pass.
	Pass   bool
	Manner Manner
}

// A Manner says what a page does if a request fails.
type Manner int

const (
	// AnyDoor goes from door to door for a few seconds, until a node answers or declines.
	AnyDoor Manner = iota
	// UntilDecided goes from door to door, ever more slowly, until there is a receipt.
	UntilDecided
	// Stream lasts until the node ends it or falls silent.
	Stream
)

// Every request that is played.
var (
	// Charter is asked for only when an answer names another than the device has kept.
	Charter = &Request{Method: "GET", Path: "/v1/charter", Manner: AnyDoor}
	Payee   = &Request{Method: "GET", Path: "/v1/payees/{payee}?recent=true", Pass: true, Manner: AnyDoor}
	Order   = &Request{Method: "POST", Path: "/v1/orders", Pass: true, Manner: UntilDecided}

	// Live is all that the home screen asks for. It is followed by the Summary only after a
	// line that is not plain, and by Older lines if it skips some, or a till lacks some of today's.
	Live    = &Request{Method: "GET", Path: livePath, Limit: client.Screenful, Pass: true, Manner: Stream}
	Summary = &Request{Method: "GET", Path: "/v1/accounts/{account}", Pass: true, Manner: AnyDoor}
	Older   = &Request{Method: "GET", Path: historyPath, Limit: 1000, Pass: true, Manner: AnyDoor}
)

const (
	livePath    = "/v1/accounts/{account}/live?after={seq}&history={history}"
	historyPath = "/v1/accounts/{account}/history?newest_first=true&limit={limit}&before={seq}&history={history}"
)

// The pages' own constants.
const (
	doorPatience     = 8 * time.Second // region.js
	retryFor         = 4 * time.Second
	passLife         = 10 * time.Minute
	leastWait        = 250 * time.Millisecond // hedge.js
	leastWaitForTwin = 100 * time.Millisecond
	mostInFlight     = 3
	longestStay      = 5 * time.Minute // doors.js
	busyAnswersBorne = 2
	firstPause       = 50 * time.Millisecond // backoff.js
	longestPause     = 3 * time.Second
	longestSilence   = 2500 * time.Millisecond // feed.js
	longestOpening   = 8 * time.Second
	rush             = 8
	longestLull      = 400 * time.Millisecond
	soundAfter       = 5 * time.Second // account.js
	refreshEvery     = time.Second

	// OrderLife is how long after the tap a wallet's order expires.
	OrderLife = 2 * time.Minute
)
