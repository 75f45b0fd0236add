package webhook

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"kestrelsound.coop/islandline/client"
)

// The last line that was sent may be in a volume that no node has, so that nobody can say whether a restore has replaced it.
// To wait would not tell the shop either. So the forwarder goes on, and checks that line if its volume ever returns.

// recheckTime is how long that check may hold up new lines, about once a minute.
const recheckTime = 2 * time.Second

func lacksVolume(err error) bool {
	return client.CodeOf(err) == client.CodeUnavailable && strings.Contains(err.Error(), "volume ")
}

// pageAt reads the history from the last line that was sent. If that must stay unchecked, it stands in for itself.
func (f *follower) pageAt(ctx context.Context, last entry) (client.HistoryPage, error) {
	line := last.Event.Data.Line
	if !f.sent.isUnchecked(last) {
		page, _, err := f.pageFrom(ctx, max(line.Seq, 1), pageLines)
		if !lacksVolume(err) || !last.Delivered {
			return page, err
		}
		f.Log.Warn("the last line that was sent cannot be checked until its volume is back, and later lines do not wait for that", "line", line.Seq, "error", err)
		if err := f.sent.noteUnchecked(last); err != nil {
			return page, err
		}
	}
	page, history, err := f.pageFrom(ctx, line.Seq+1, pageLines)
	line.History = history
	page.Lines = append([]client.Line{line}, page.Lines...)
	return page, err
}

// recheck tries one of the unchecked lines. If it was replaced, all that was sent from there on is taken back, to be sent again in order.
func (f *follower) recheck(ctx context.Context) error {
	unchecked, err := f.sent.unchecked()
	if err != nil || len(unchecked) == 0 {
		return err
	}
	doubted := unchecked[rand.N(len(unchecked))]
	reading, cancel := context.WithTimeout(ctx, recheckTime)
	defer cancel()
	page, _, err := f.pageFrom(reading, doubted.Event.Data.Seq, 1)
	if err != nil {
		return nil // What follows meets any trouble but the missing volume.
	}
	for !f.beginsWith(page, doubted) {
		last, found, err := f.sent.last()
		if err != nil {
			return err
		}
		if !found || last.Event.Data.Seq < doubted.Event.Data.Seq {
			break
		}
		if err := f.takeBack(ctx, last); err != nil {
			return err
		}
	}
	return f.sent.db.Delete(doubted.uncheckedKey(), pebble.Sync)
}

// uncheckedPrefix is under seq 0, and begins no line's id.
func uncheckedPrefix() []byte { return append(seqKey(0), 0) }

func (e entry) uncheckedKey() []byte { return append(uncheckedPrefix(), e.key()...) }

func (l sentLog) noteUnchecked(e entry) error {
	value, err := json.Marshal(e)
	if err != nil {
		return err
	}
	return l.db.Set(e.uncheckedKey(), value, pebble.Sync)
}

func (l sentLog) isUnchecked(e entry) bool {
	_, held, err := l.db.Get(e.uncheckedKey())
	return err == nil && held.Close() == nil
}

func (l sentLog) unchecked() (all []entry, err error) {
	entries, err := l.db.NewIter(&pebble.IterOptions{LowerBound: uncheckedPrefix(), UpperBound: append(seqKey(0), 1)})
	if err != nil {
		return nil, err
	}
	defer entries.Close()
	for entries.First(); entries.Valid(); entries.Next() {
		var e entry
		if err := json.Unmarshal(entries.Value(), &e); err != nil {
			return nil, err
		}
		all = append(all, e)
	}
	return all, entries.Error()
}
