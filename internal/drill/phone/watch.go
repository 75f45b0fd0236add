package phone

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"kestrelsound.coop/islandline/client"
)

// A watch keeps an account up to date, from node to node.
type watch struct {
	*Device
	// Each is called once: when the history is first here, and when a feed first speaks.
	shown, live func()
	loops       sync.WaitGroup

	// oldest and newest bound the lines that the page holds.
	oldest, newest client.Cursor
	wasLive        bool

	// These are what the refresher goes by.
	following, pending    atomic.Bool
	newestSeq, summarySeq atomic.Uint64
}

func (w *watch) run(ctx context.Context) {
	defer w.loops.Wait()
	w.loops.Go(func() { w.keepFresh(ctx) })
	for {
		if w.catchUp(ctx) == nil {
			w.follow(ctx)
		}
		if !sleep(ctx, rewatchAfter) {
			return
		}
	}
}

// catchUp makes the requests that come before each feed.
func (w *watch) catchUp(ctx context.Context) (err error) {
	for _, r := range Watching {
		switch {
		case r == Summary:
			err = w.refresh(ctx)
		case r == Newest && w.newest.Seq == 0:
			err = w.loadNewest(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *watch) refresh(ctx context.Context) error {
	var account client.Account
	if err := w.read(ctx, Summary, blanks{}, &account); err != nil {
		return err
	}
	if account.Seq >= w.newestSeq.Load() { // Or else the feed has overtaken it.
		w.summarySeq.Store(account.Seq)
		w.pending.Store(account.PendingCount > 0)
	}
	return nil
}

// keepFresh reads the account again after news, and while it has an export under way.
func (w *watch) keepFresh(ctx context.Context) {
	for sleep(ctx, refreshEvery) {
		if w.following.Load() && (w.pending.Load() || w.summarySeq.Load() < w.newestSeq.Load()) {
			_ = w.refresh(ctx) // The witness has heard, and the page just asks again.
		}
	}
}

func (w *watch) loadNewest(ctx context.Context) error {
	var page client.HistoryPage
	if err := w.read(ctx, Newest, blanks{}, &page); err != nil || len(page.Lines) == 0 {
		return err
	}
	w.oldest = page.Lines[len(page.Lines)-1].Cursor()
	w.newest = page.Lines[0].Cursor()
	w.newestSeq.Store(w.newest.Seq)
	w.shown()
	return nil
}

// loadToday reads back to midnight, as till/day.js does. All of a drill's lines are today's.
func (w *watch) loadToday(ctx context.Context) {
	for w.oldest.Seq > 1 && ctx.Err() == nil {
		var page client.HistoryPage
		if w.read(ctx, Older, blanks{cursor: w.oldest}, &page) != nil || len(page.Lines) == 0 {
			sleep(ctx, rewatchAfter)
			continue
		}
		w.oldest = page.Lines[len(page.Lines)-1].Cursor()
	}
}

// follow reads one feed until it ends. One that falls silent is left for the next door.
func (w *watch) follow(screen context.Context) {
	ctx, hangUp := context.WithCancel(screen)
	defer hangUp()
	watchdog := time.AfterFunc(4*longestSilence, func() {
		w.door.Add(1)
		hangUp()
	})
	defer watchdog.Stop()
	heard := time.Now()
	response, node, err := w.open(ctx, Feed, w.path(Feed, blanks{cursor: w.newest}), nil)
	if err == nil {
		defer response.Body.Close()
		rows := bufio.NewScanner(response.Body)
		for err == nil && rows.Scan() {
			if len(rows.Bytes()) == 0 { // An event, or a heartbeat, is complete.
				heard = time.Now()
				watchdog.Reset(longestSilence)
				w.nowLive()
			}
			err = w.take(rows.Bytes())
		}
		err = cmp.Or(err, rows.Err(), io.EOF)
	}
	w.following.Store(false)
	if screen.Err() == nil {
		w.witness.Dropped(node, heard, err)
	}
}

func (w *watch) nowLive() {
	w.following.Store(true)
	if !w.wasLive {
		w.wasLive = true
		w.live()
	}
}

// take reads one row of a feed. The page keeps a line only if it is the next.
func (w *watch) take(row []byte) error {
	data, isLine := bytes.CutPrefix(row, []byte("data: "))
	if !isLine {
		return nil
	}
	var line client.Line
	if err := json.Unmarshal(data, &line); err != nil {
		return err
	}
	w.witness.Line(line)
	if line.Seq == w.newest.Seq+1 {
		w.newest = line.Cursor()
		w.newestSeq.Store(line.Seq)
	}
	return nil
}
