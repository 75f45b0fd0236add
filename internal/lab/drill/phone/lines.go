package phone

import (
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/client"
)

// lines are what lib/lines.js holds. The witness is told of each once none before it is
// lacking, with the time at which it came.
type lines struct {
	witness Witness

	mu sync.Mutex // guards the rest
	// heard is the last line that a feed has sent or skipped, and end the last with no gap before it.
	heard client.Cursor
	end   uint64
	ahead map[uint64]arrival
	// missed are the gaps that may hold more than imports.
	missed []client.Skip
}

type arrival struct {
	line client.Line
	at   time.Time
}

func (l *lines) cursor() client.Cursor {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.heard
}

// beginAt says where the feed's first screenful ended.
func (l *lines) beginAt(last client.Cursor) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heard = last
	l.end = last.Seq
}

// push takes a line from a feed, which another may be ahead of. It reports whether the line was in
// turn, after the one at which that feed was. The witness hears at once of one that was not.
func (l *lines) push(after uint64, line client.Line) bool {
	if line.Seq != after+1 {
		l.witness.Line(line, time.Now())
		return false
	}
	l.fill([]client.Line{line})
	return true
}

func (l *lines) skip(gap client.Skip) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if gap.Last <= l.heard.Seq {
		return
	}
	gap.After = l.heard.Seq
	l.heard.Seq = gap.Last
	if !gap.OnlyImports {
		l.missed = append(l.missed, gap)
	}
}

// gap returns the one to read next.
func (l *lines) gap() (gap client.Skip, found bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.missed) > 0 {
		return l.missed[0], true
	}
	return client.Skip{After: l.end, Last: l.heard.Seq}, l.end < l.heard.Seq
}

// fill takes the first lines of a gap, newest first.
func (l *lines) fill(page []client.Line) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, line := range slices.Backward(page) {
		if line.Seq > l.heard.Seq {
			l.heard = line.Cursor()
		}
		l.keep(line)
		if len(l.missed) > 0 && l.missed[0].After+1 == line.Seq {
			l.missed[0].After = line.Seq
		}
	}
	l.missed = slices.DeleteFunc(l.missed, func(gap client.Skip) bool { return max(gap.After, l.end) >= gap.Last })
}

func (l *lines) keep(line client.Line) {
	if _, held := l.ahead[line.Seq]; held || line.Seq <= l.end {
		return
	}
	next := arrival{line, time.Now()}
	if line.Seq > l.end+1 {
		if l.ahead == nil {
			l.ahead = map[uint64]arrival{}
		}
		l.ahead[line.Seq] = next
		return
	}
	for held := true; held; {
		l.end++
		l.witness.Line(next.line, next.at)
		delete(l.ahead, l.end)
		next, held = l.ahead[l.end+1]
	}
}
