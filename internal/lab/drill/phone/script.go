// Package phone plays the shipped wallet and till, request for request, as Chromium
// runs them with a warm cache and a stopped service worker.
//
// This file lists the requests. device.go makes them as the pages' lib/region.js and
// lib/outbox.js do, and hedge.go and doors.go choose among the nodes as their namesakes do.
// watch.go and standbys.go follow an account as lib/account.js does, and browser.go holds the connections.
//
// When a page changes, change these to match. Both must pass the cases in testdata/failover.json,
// and a test in internal/web fails if Chromium asks a node for anything more than they do.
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
	Pass bool
	// Urgent means that it is hedged in quick steps.
	Urgent bool
	Manner Manner
}

// A Manner says what a page does if a request fails.
type Manner int

const (
	// AnyDoor goes from door to door for a few seconds, until a node answers or declines.
	AnyDoor Manner = iota
	// Patient is the same, but bears silence for longer.
	Patient
	// UntilDecided goes from door to door, ever more slowly, until there is a receipt.
	UntilDecided
	// Stream lasts until the node ends it or falls silent.
	Stream
)

// Every request that is played.
var (
	// Charter is asked for only when an answer names another than the device has kept.
	Charter = &Request{Method: "GET", Path: "/v1/charter", Manner: AnyDoor}
	Payee   = &Request{Method: "GET", Path: "/v1/payees/{payee}?recent=true", Pass: true, Urgent: true, Manner: Patient}
	Order   = &Request{Method: "POST", Path: "/v1/orders", Pass: true, Urgent: true, Manner: UntilDecided}

	// Live is all that the home screen asks for. It is followed by the Summary only after a
	// line that is not plain, and by Older lines if it skips some, or a till lacks some of today's.
	Live    = &Request{Method: "GET", Path: livePath, Limit: client.Screenful, Pass: true, Manner: Stream}
	Summary = &Request{Method: "GET", Path: "/v1/accounts/{account}", Pass: true, Manner: AnyDoor}
	Older   = &Request{Method: "GET", Path: historyPath, Limit: 1000, Pass: true, Manner: AnyDoor}

	// A till also keeps a Standby at each of two other nodes.
	Standby = &Request{Method: "GET", Path: standbyPath, Pass: true, Manner: Stream}
)

const (
	livePath    = "/v1/accounts/{account}/live?quiet=true&after={seq}&history={history}"
	standbyPath = "/v1/accounts/{account}/live?standby=true&after={seq}&history={history}"
	historyPath = "/v1/accounts/{account}/history?newest_first=true&limit={limit}&before={seq}&history={history}&in_reach=true"
)

// The pages' own constants.
const (
	doorPatience          = 8 * time.Second // region.js
	retryFor              = 4 * time.Second
	stallPatience         = 25 * time.Second
	scanLasts             = 30 * time.Second
	lastScanAttempt       = 5 * time.Second
	scanAttempts          = 6
	passLife              = 10 * time.Minute
	nodesAsked            = 3 // hedge.js
	firstUrgentStep       = 80 * time.Millisecond
	laterUrgentStep       = 30 * time.Millisecond
	laterBareStep         = 50 * time.Millisecond
	doubtingStep          = time.Second
	otherStep             = 250 * time.Millisecond
	longestStall          = 12 * time.Second
	queuedAfter           = 500 * time.Millisecond
	finestTime            = 10 * time.Millisecond
	longestStay           = 5 * time.Minute // doors.js
	levelOfLabels         = 4
	openAfterRead         = 50 * time.Second
	openAfterOrder        = 4 * time.Second
	busyAnswersBorne      = 2
	longestSurprise       = time.Second
	waitsKept             = 5
	firstPause            = 50 * time.Millisecond // backoff.js
	longestPause          = 3 * time.Second
	firstPauseInACrush    = 6 * time.Second
	laterPauseInACrush    = 12 * time.Second
	triesKept             = 30 * time.Second
	longestSilence        = 3500 * time.Millisecond // feed.js
	longestOpening        = 8 * time.Second
	longestStandbySilence = 25 * time.Second
	standbys              = 2 // standbys.js
	longestStandbyPause   = 10 * time.Second
	lookEvery             = 100 * time.Millisecond
	soundAfter            = 5 * time.Second // account.js
	refreshEvery          = time.Second

	// OrderLife is how long after the tap a wallet's order expires.
	OrderLife = 2 * time.Minute
)
