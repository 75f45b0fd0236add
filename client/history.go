package client

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"net/url"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A Line is one entry of an account's history.
type Line struct {
	Seq          uint64         `json:"seq" doc:"1, 2, 3 and so on in commit order, the same on every node"`
	History      string         `json:"history,omitempty" doc:"Names the history that seq counts in, once the region has been restored or restarted. Send it with any seq"`
	Time         charter.Time   `json:"time"`
	Kind         string         `json:"kind" enum:"issued,paid,collected,received,exported,imported,moved_in,returned,refund_sent,refund_received,corrected,key_added,key_revoked,limit_set,inspected,recovered,frozen,thawed,closed"`
	Amount       charter.Amount `json:"amount" doc:"Negative if it left the account, and zero for an event such as a new key"`
	Balance      charter.Amount `json:"balance" doc:"After this line"`
	Counterparty string         `json:"counterparty,omitempty"`
	Name         string         `json:"name,omitempty" doc:"The counterparty's, if it is in this region and the money came from it"`
	Order        order.ID       `json:"order,omitzero" required:"false" doc:"On both sides of a local payment, the payer's id. Of a collection, the payee's"`
	Export       *ExportID      `json:"export,omitempty" doc:"The same at both ends of a payment between regions"`
	Refunds      uint64         `json:"refunds,omitempty" doc:"On a refund that was sent, or has come back, the line that it refunds"`
	Memo         string         `json:"memo,omitempty"`
	Meaning
}

// The kinds of line that move money. The others are events, of amount zero.
const (
	KindIssued         = "issued"
	KindPaid           = "paid"
	KindCollected      = "collected" // by a payee, under a mandate
	KindReceived       = "received"
	KindExported       = "exported"
	KindImported       = "imported"
	KindMovedIn        = "moved_in" // the holder's own money, from another region
	KindReturned       = "returned" // a refused export came back
	KindRefundSent     = "refund_sent"
	KindRefundReceived = "refund_received"
	KindCorrected      = "corrected" // by the trustees
)

// A HistoryQuery selects lines. Its zero value asks for the oldest hundred.
type HistoryQuery struct {
	After, Before uint64       // only lines with After < Seq < Before
	History       string       // that of the line which After or Before came from
	From, Until   charter.Time // only lines with From <= Time < Until
	NewestFirst   bool
	Limit         int // at most MaxPage
	// InReach ends the page short of any older line that is in an archive that is out of reach. Otherwise such a page is refused.
	InReach bool
}

// MaxPage is the most items that one read returns.
const MaxPage = 1000

// A HistoryPage is a run of lines.
type HistoryPage struct {
	Lines      []Line `json:"lines"`
	More       bool   `json:"more" doc:"Ask again with the last seq as after, or as before if reading newest first"`
	Level4From uint64 `json:"level4_from,omitempty" doc:"The seq of the page's oldest payment, refund or export that was posted at level 4 or later, if it has one"`
	OutOfReach bool   `json:"out_of_reach,omitempty" doc:"With in_reach, the oldest lines of this page are left out, since they are in an archive that is out of reach"`
}

// History returns one page of an account's history.
func (c *Client) History(ctx context.Context, account charter.AccountID, q HistoryQuery) (HistoryPage, error) {
	path := fmt.Sprintf("%s/history?after=%d&before=%d&history=%s&from=%d&until=%d&newest_first=%t&limit=%d",
		c.accountPath(account), q.After, q.Before, url.QueryEscape(q.History), q.From, q.Until, q.NewestFirst, q.Limit)
	if q.InReach {
		path += "&in_reach=true"
	}
	r := get(path)
	r.long = q.Limit == 0 || q.Limit > Screenful
	return fetchJSON[HistoryPage](ctx, c, r)
}

// Heartbeat is the longest that a healthy feed stays silent.
const Heartbeat = 300 * time.Millisecond

// These describe the route that screens use, /v1/accounts/{address}/live.
const (
	// LiveHeartbeat is its Heartbeat.
	LiveHeartbeat = time.Second
	// QuietHeartbeat is that of one which is opened as quiet.
	QuietHeartbeat = 2 * LiveHeartbeat
	// StandbyHeartbeat is that of one which is opened as a standby.
	StandbyHeartbeat = 10 * time.Second
	// Screenful is how many lines it begins with, unless it is given a cursor. A phone shows about half as many.
	Screenful = 16
)

// A Skip is that route's word that it will not send the lines with After < Seq <= Last,
// which are to be read from the history.
type Skip struct {
	After uint64 `json:"after"`
	Last  uint64 `json:"last"`
	// OnlyImports is set if they are all of KindImported.
	OnlyImports bool `json:"only_imports,omitempty"`
}

// Feed is FeedFrom, for a reader that begins at line 0, or whose region has never been restored.
func (c *Client) Feed(ctx context.Context, account charter.AccountID, after uint64) iter.Seq2[Line, error] {
	return c.FeedFrom(ctx, account, Cursor{Seq: after})
}

// FeedFrom yields each line after the given one as it commits, with no gap and no
// repeat, moving to another node whenever it has to. It ends when ctx does, or
// by yielding why the region declines, as when the key is revoked.
//
// If the region has been restored since the cursor was taken, it yields an error
// with [CodeStaleCursor]: some lines that the reader holds may have been forgotten. A
// reader that goes on must drop them all, and is given the history from its first line.
func (c *Client) FeedFrom(ctx context.Context, account charter.AccountID, after Cursor) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		for failures := 0; ctx.Err() == nil; failures++ {
			err := c.follow(ctx, account, after, func(line Line) bool {
				after = line.Cursor()
				failures = 0
				return yield(line, nil)
			})
			if err == nil {
				return
			}
			if CodeOf(err) == CodeStaleCursor {
				if !yield(Line{}, err) {
					return
				}
				after = Cursor{}
				continue
			}
			if notWorthRepeating(err) {
				yield(Line{}, err)
				return
			}
			sleep(ctx, backOff(min(failures, 5)))
		}
	}
}

// follow reads one node's feed until it fails, or take wants no more.
func (c *Client) follow(ctx context.Context, account charter.AccountID, after Cursor, take func(Line) bool) error {
	n, err := c.findNode(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := Heartbeat*5/2 + 2*c.nodes.roundTrip()
	watchdog := time.NewTicker(silence)
	defer watchdog.Stop()
	go func() {
		if c.fallsSilent(ctx, n, watchdog.C, silence) {
			c.nodes.shun(n)
			cancel()
		}
	}()
	path := fmt.Sprintf("%s/feed?after=%d&history=%s", c.accountPath(account), after.Seq, url.QueryEscape(after.History))
	events, err := c.open(ctx, n, n.wires.shared, get(path), nil)
	if err != nil {
		return err
	}
	defer events.Close()
	for text := bufio.NewScanner(events); text.Scan(); watchdog.Reset(silence) {
		if data, ok := bytes.CutPrefix(text.Bytes(), []byte("data: ")); ok {
			line, err := decode[Line](data, false)
			if err != nil || line.Seq != after.Seq+1 {
				break // Cut short: the next node sends it whole.
			}
			watchdog.Stop() // A slow reader is not a silent node.
			after = line.Cursor()
			if !take(line) {
				return nil
			}
		}
	}
	return io.ErrUnexpectedEOF
}

// fallsSilent reports whether a feed's watchdog goes off with nothing arriving, before ctx ends.
func (c *Client) fallsSilent(ctx context.Context, n *node, watchdog <-chan time.Time, silence time.Duration) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case <-watchdog:
			if time.Since(c.nodes.lastTraffic(n.alone(), 0)) >= silence {
				return true
			}
		}
	}
}
