// Package phone plays the shipped wallet and till, request for request, as Chromium
// runs them with a warm cache and a stopped service worker.
//
// This file lists the requests. device.go makes them as the pages' lib/region.js and
// lib/outbox.js do, watch.go follows an account as lib/account.js does, and browser.go
// holds the connections. When a page changes, change these to match: a test in
// internal/web fails if Chromium asks a node for anything more than they do.
package phone

import "time"

// A Request is one that a page makes, or that the browser makes for it.
type Request struct {
	Method string
	// Path may hold {account}, {payee}, {limit}, {seq} and {history}.
	Path  string
	Limit int
	// Pass means that it bears the member's pass.
	Pass bool
	// Kept means that the browser has a copy, and asks whether that is still good.
	Kept   bool
	Manner Manner
	// Delay is how long after the page opens an Aside request is made.
	Delay time.Duration
}

// A Manner says who waits for a request, and what they do if it fails.
type Manner int

const (
	// Aside requests are the browser's own. Nobody waits for them.
	Aside Manner = iota
	// OrCopy is one attempt at the front door, after which the page uses its last copy.
	OrCopy
	// AnyDoor tries each door once, until a node answers or declines.
	AnyDoor
	// UntilDecided goes from door to door, ever more slowly, until there is a receipt.
	UntilDecided
	// Stream lasts until the node ends it or falls silent.
	Stream
)

// Every request that is played.
var (
	// A stopped worker takes time to start, so Chromium asks for the page meanwhile.
	WalletPage = &Request{Method: "GET", Path: "/wallet", Kept: true, Manner: Aside}
	TillPage   = &Request{Method: "GET", Path: "/till", Kept: true, Manner: Aside}
	Worker     = &Request{Method: "GET", Path: "/worker.js", Kept: true, Manner: Aside, Delay: 2 * time.Second}

	Charter = &Request{Method: "GET", Path: "/v1/charter", Manner: OrCopy}
	Payee   = &Request{Method: "GET", Path: "/v1/payees/{payee}", Pass: true, Manner: AnyDoor}
	Order   = &Request{Method: "POST", Path: "/v1/orders", Manner: UntilDecided}

	Summary = &Request{Method: "GET", Path: "/v1/accounts/{account}", Pass: true, Manner: AnyDoor}
	Newest  = &Request{Method: "GET", Path: historyPath, Limit: 50, Pass: true, Manner: AnyDoor}
	Older   = &Request{Method: "GET", Path: historyPath, Limit: 1000, Pass: true, Manner: AnyDoor}
	Feed    = &Request{Method: "GET", Path: "/v1/accounts/{account}/feed?after={seq}&history={history}", Pass: true, Manner: Stream}
)

const historyPath = "/v1/accounts/{account}/history?newest_first=true&limit={limit}&before={seq}&history={history}"

// What each screen asks for as it opens, in order.
var (
	// Scanning ends at "Check and pay". The tap then sends the Order.
	Scanning = []*Request{WalletPage, Worker, Charter, Payee}
	// OpeningTill comes before the till begins Watching.
	OpeningTill = []*Request{TillPage, Worker, Charter}
	// Watching is the home screen, and an open till. Both then follow the Feed, and ask
	// for the Summary again once it has brought news. A till also reads Older lines.
	Watching = []*Request{Summary, Newest}
)

// The pages' own times.
const (
	copyPatience   = 2 * time.Second // network.js
	doorPatience   = 8 * time.Second // region.js
	passLife       = 10 * time.Minute
	firstBackOff   = 100 * time.Millisecond // outbox.js
	backOffGrowth  = 1.3
	longestBackOff = 5 * time.Second
	longestSilence = 2 * time.Second // account.js
	rewatchAfter   = 250 * time.Millisecond
	refreshEvery   = time.Second

	// OrderLife is how long after the tap a wallet's order expires.
	OrderLife = 2 * time.Minute
)
