package phone

import (
	"bufio"
	"context"
	"time"
)

// keepStandbys keeps a till's other feeds open until ctx ends, as lib/standbys.js does.
func (w *watch) keepStandbys(ctx context.Context) {
	nodes := len(w.site.ports)
	free := make(chan int, nodes)
	for _, node := range w.site.shuffled() {
		free <- int(node) - 1
	}
	for range min(standbys, nodes-1) {
		w.loops.Go(func() {
			for again := true; again; again = sleep(ctx, w.gentlePause()) {
				if w.following.Load() {
					node := w.takeNode(free)
					w.standBy(ctx, node)
					free <- node
				}
			}
		})
	}
}

func (w *watch) gentlePause() time.Duration {
	return time.Duration(float64(longestStandbyPause) * (0.1 + 0.9*w.site.random()))
}

// relyOnStandbys returns when a till that has lost its main feed should open another.
func (w *watch) relyOnStandbys(ctx context.Context) {
	until := time.Now().Add(w.gentlePause())
	for time.Now().Before(until) && w.isKeptLive() && sleep(ctx, lookEvery) {
	}
}

func (w *watch) isKeptLive() bool {
	for node := range w.standbysHeard {
		if heard := w.standbysHeard[node].Load(); heard != nil && time.Since(*heard) < longestSilence {
			return true
		}
	}
	return false
}

// takeNode returns the first that the main feed is not at.
func (w *watch) takeNode(free chan int) int {
	for {
		node := <-free
		if !w.isMain(node) {
			return node
		}
		free <- node
	}
}

func (w *watch) isMain(node int) bool { return w.following.Load() && int(w.node.Load()) == node }

// standBy reads one standby until it ends. The screen loses nothing by that, so the witness is not told.
func (w *watch) standBy(ctx context.Context, node int) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	watchdog := time.AfterFunc(longestOpening, hangUp)
	defer watchdog.Stop()
	after := w.lines.cursor()
	feed := opening{sent: time.Now(), at: after.Seq, standby: true}
	opened := w.openAt(ctx, name{door: door(1 + node)}, Standby, w.path(Standby, blanks{cursor: after}), nil)
	if opened.err != nil {
		return
	}
	defer opened.response.Body.Close()
	defer w.standbysHeard[node].Store(nil)
	for rows := bufio.NewScanner(opened.response.Body); rows.Scan(); watchdog.Reset(longestStandbySilence) {
		if w.take(&feed, rows.Bytes()) != nil {
			return
		}
		if string(rows.Bytes()) == ":" {
			w.standbysHeard[node].Store(new(time.Now()))
			if w.isMain(node) {
				return
			}
		}
	}
}
