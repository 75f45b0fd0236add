package phone

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"kestrelsound.coop/islandline/client"
)

// plainKinds change nothing but the balance, so the page need not read the account again.
var plainKinds = []string{client.KindPaid, client.KindReceived, client.KindImported, client.KindRefundSent, client.KindRefundReceived}

// A watch keeps an account up to date, from node to node. It reads every line that the
// feed skips, as a till does. A home screen would read fewer.
type watch struct {
	*Device
	// live is called once, when the account and its newest lines are here.
	live    func()
	wasLive bool
	loops   sync.WaitGroup

	lines lines
	// oldest is the first line that the page holds.
	oldest client.Cursor

	following, pending, filling, refreshing atomic.Bool
	// changedAt is the last line that may have changed more than the balance.
	changedAt, summarySeq atomic.Uint64
}

func (w *watch) run(ctx context.Context) {
	defer w.loops.Wait()
	w.lines.witness = w.witness
	var retries backoff
	for {
		began := time.Now()
		spoke, err := w.follow(ctx, &retries)
		if spoke && time.Since(began) > soundAfter {
			retries = backoff{}
		}
		if !sleep(ctx, retries.after(err)) {
			return
		}
	}
}

// follow reads one feed until it ends. One that falls silent or breaks off is left for the next door.
func (w *watch) follow(screen context.Context, retries *backoff) (spoke bool, err error) {
	ctx, hangUp := context.WithCancelCause(screen)
	defer hangUp(nil)
	giveUp := func(why error) {
		if ctx.Err() == nil {
			w.doors.moveOn()
		}
		hangUp(why)
	}
	watchdog := time.AfterFunc(longestOpening, func() { giveUp(nil) })
	defer watchdog.Stop()
	lull := lull{end: func() { giveUp(errLull) }}
	defer lull.stop()
	heard := time.Now()
	after := w.lines.cursor()
	feed := opening{sent: heard, afresh: after.Seq == 0}
	path := w.path(Live, blanks{cursor: after})
	if feed.afresh {
		path, _, _ = strings.Cut(path, "?") // With no cursor the feed begins at the newest lines.
	}
	response, node, err := w.open(ctx, Live, path, nil, retries)
	if err == nil {
		defer response.Body.Close()
		rows := bufio.NewScanner(response.Body)
		for err == nil && rows.Scan() {
			if string(rows.Bytes()) != ":" {
				err = w.take(&feed, rows.Bytes())
				continue
			}
			if spoke {
				lull.hear(feed.sales)
			}
			feed.sales = 0
			heard = time.Now()
			spoke = true
			watchdog.Reset(longestSilence)
			w.endPiece(screen, &feed)
		}
		if rows.Err() != nil {
			giveUp(nil)
		}
		err = cmp.Or(err, rows.Err(), io.EOF)
	}
	w.following.Store(false)
	if screen.Err() == nil && context.Cause(ctx) != errLull {
		w.witness.Dropped(node, heard, err)
	}
	return spoke, err
}

// errLull is the page's own reason to leave a feed, so no node has dropped that one.
var errLull = errors.New("a rush of sales stopped dead")

// A lull calls end once there has been a rush of sales, and then none for a while.
type lull struct {
	end   func()
	timer *time.Timer
}

// hear is told how many sales each piece of a feed had.
func (l *lull) hear(sales int) {
	if sales >= rush || sales > 0 && l.timer != nil {
		l.stop()
		l.timer = time.AfterFunc(longestLull, l.end)
	}
}

func (l *lull) stop() {
	if l.timer != nil {
		l.timer.Stop()
	}
}

// An opening is what one feed has brought before its first heartbeat.
type opening struct {
	sent time.Time
	// afresh is set until the first screenful is here, if the page held no lines.
	afresh    bool
	account   client.Account
	screenful []client.Line
	// event is the name of the one whose data comes next, or empty for a line.
	event string
	// sales counts those since the last heartbeat.
	sales int
}

var errOutOfTurn = errors.New("the feed sent a line or a skip out of turn")

// take reads one row of a feed.
func (w *watch) take(feed *opening, row []byte) error {
	if name, isName := bytes.CutPrefix(row, []byte("event: ")); isName {
		feed.event = string(name)
	}
	data, isData := bytes.CutPrefix(row, []byte("data: "))
	if !isData {
		return nil
	}
	event := feed.event
	feed.event = ""
	switch event {
	case "account":
		return w.takeAccount(feed, data)
	case "skip":
		return w.takeSkip(data)
	}
	return w.takeLine(feed, data)
}

func (w *watch) takeAccount(feed *opening, data []byte) error {
	if err := json.Unmarshal(data, &feed.account); err != nil {
		return err
	}
	w.witness.Read(Reading{Request: Live, Sent: feed.sent, Body: data, Decoded: &feed.account})
	w.noteSummary(&feed.account)
	return nil
}

func (w *watch) takeSkip(data []byte) error {
	var gap client.Skip
	if err := json.Unmarshal(data, &gap); err != nil {
		return err
	}
	if !w.lines.skip(gap) {
		return errOutOfTurn
	}
	if !gap.OnlyImports {
		w.changedAt.Store(gap.Last)
	}
	return nil
}

func (w *watch) takeLine(feed *opening, data []byte) error {
	var line client.Line
	if err := json.Unmarshal(data, &line); err != nil {
		return err
	}
	if feed.afresh {
		feed.screenful = append(feed.screenful, line)
		return nil
	}
	if !w.lines.push(line) {
		return errOutOfTurn
	}
	if line.Kind == client.KindReceived {
		feed.sales++
	}
	if !slices.Contains(plainKinds, line.Kind) {
		w.changedAt.Store(line.Seq)
	}
	return nil
}

// endPiece follows each heartbeat, with which every write ends.
func (w *watch) endPiece(screen context.Context, feed *opening) {
	if feed.afresh {
		w.takeScreenful(feed)
	}
	w.following.Store(true)
	if !w.wasLive {
		w.wasLive = true
		w.live()
	}
	if _, found := w.lines.gap(); found && w.filling.CompareAndSwap(false, true) {
		w.loops.Go(func() { w.fillGaps(screen) })
	}
	if w.isStale() && w.refreshing.CompareAndSwap(false, true) {
		w.loops.Go(func() { w.keepFresh(screen) })
	}
}

// takeScreenful shows the witness the first lines as the newest page of history.
func (w *watch) takeScreenful(feed *opening) {
	page := client.HistoryPage{Lines: feed.screenful}
	feed.afresh = false
	feed.screenful = nil
	last := client.Cursor{History: feed.account.History}
	if len(page.Lines) > 0 {
		w.oldest = page.Lines[0].Cursor()
		page.More = w.oldest.Seq > 1
		slices.Reverse(page.Lines)
		last = page.Lines[0].Cursor()
	}
	w.lines.beginAt(last)
	w.witness.Read(Reading{Request: Live, Sent: feed.sent, Decoded: &page})
}
