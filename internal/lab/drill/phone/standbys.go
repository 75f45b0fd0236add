package phone

import (
	"bufio"
	"context"
	"math/rand/v2"
	"time"
)

// keepStandbys keeps a till's other feeds open until ctx ends, as lib/standbys.js does.
func (w *watch) keepStandbys(ctx context.Context) {
	nodes := len(w.doors.all) - 1
	free := make(chan int, nodes)
	for _, node := range rand.Perm(nodes) {
		free <- node
	}
	for range min(standbys, nodes-1) {
		w.loops.Go(func() {
			for again := true; again; again = sleep(ctx, longestStandbyPause/10+rand.N(longestStandbyPause*9/10)) {
				if w.following.Load() {
					node := w.takeNode(free)
					w.standBy(ctx, node)
					free <- node
				}
			}
		})
	}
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
	response, _, err := w.openAt(ctx, &w.doors.all[1+node], Standby, w.path(Standby, blanks{cursor: after}), nil)
	if err != nil {
		return
	}
	defer response.Body.Close()
	for rows := bufio.NewScanner(response.Body); rows.Scan(); watchdog.Reset(longestStandbySilence) {
		if w.take(&feed, rows.Bytes()) != nil || string(rows.Bytes()) == ":" && w.isMain(node) {
			return
		}
	}
}
