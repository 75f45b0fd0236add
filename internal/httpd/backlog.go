package httpd

import (
	"container/list"
	"slices"
	"sort"
	"time"

	"kestrelsound.coop/islandline/internal/limit/fair"
)

const (
	// A dial is fresh while it can still be answered before its wallet hedges, at 100 ms.
	freshFor = 60 * time.Millisecond
	// headStart puts a hedge before first dials, since its wallet hedges again after only 55 ms.
	headStart = 40 * time.Millisecond
	// staleAfter is longer than the largest burst takes. Only a stall or overload leaves a dial so long.
	staleAfter = 1500 * time.Millisecond
	// A wallet gives a dial 25 s. So an overdue one goes before all others, and an expired one is
	// reset. With a sooner overdueAfter more phones wait, and their hedges add to the load: see journal/overdue-dials.md.
	overdueAfter, expiredAfter = 15 * time.Second, 23 * time.Second
	// crowdedEvery keeps one turn in so many for hosts' further dials. It is all that hosts which
	// dial without end can take from the others, and all that a busy address is sure of.
	crowdedEvery = 16
)

// A dial is a connection that waits to be let in.
type dial struct {
	host fair.Host
	// came is when its hello did, by admission's clock, less any head start.
	came     time.Duration
	admitted chan struct{} // made only if it has to wait
	line     *line         // nil unless it waits
}

func (d *dial) isStale(now time.Duration) bool { return now-d.came > staleAfter }

// A line is an adaptive LIFO queue. Fresh dials go first, in the order that they came. The others
// have hedged already, and go newest first, so that a backlog delays nobody who came after it.
// Stale ones go last, and oldest first. But overdue ones go before all, or they would wait for as long as an overload lasted.
type line struct {
	dials []*dial // oldest first
}

func (l *line) firstAfter(moment time.Duration) int {
	return sort.Search(len(l.dials), func(i int) bool { return l.dials[i].came > moment })
}

func (l *line) add(d *dial) {
	l.dials = slices.Insert(l.dials, l.firstAfter(d.came), d)
	d.line = l
}

func (l *line) remove(d *dial) {
	from := l.firstAfter(d.came - 1)
	i := from + slices.Index(l.dials[from:], d)
	if i == 0 { // Stale dials leave from here, with thousands behind them.
		l.dials[0] = nil
		l.dials = l.dials[1:]
	} else {
		l.dials = slices.Delete(l.dials, i, i+1)
	}
	d.line = nil
}

// next must not be called on an empty line.
func (l *line) next(now time.Duration) *dial {
	oldest, d := l.dials[0], l.dials[min(l.firstAfter(now-freshFor), len(l.dials)-1)]
	if d.isStale(now) || now-oldest.came > overdueAfter {
		return oldest
	}
	return d
}

// A backlog orders the dials that wait. It has no clock or lock.
//
// A host's dial joins the common line if it has no other waiting. The rest wait in a line of the
// host's own, and such hosts take turns at a small share, and at what the common line leaves. So a host
// gains little by dialling without end, and the phones behind one address are never shut out.
type backlog struct {
	common line
	hosts  map[fair.Host]*hostDials
	// crowded are the hosts whose own lines have dials, with the next to go first.
	crowded list.List
	size    int
	takes   uint
}

type hostDials struct {
	own     line
	waiting int
	place   *list.Element // in crowded
}

func (b *backlog) add(d *dial) {
	if b.hosts == nil {
		b.hosts = map[fair.Host]*hostDials{}
	}
	b.size++
	h := b.hosts[d.host]
	if h == nil {
		h = new(hostDials)
		b.hosts[d.host] = h
	}
	h.waiting++
	if h.waiting == 1 {
		b.common.add(d)
		return
	}
	h.own.add(d)
	if h.place == nil {
		h.place = b.crowded.PushBack(h)
	}
}

func (b *backlog) remove(d *dial) {
	h := b.hosts[d.host]
	d.line.remove(d)
	b.size--
	if h.place != nil && len(h.own.dials) == 0 {
		b.crowded.Remove(h.place)
		h.place = nil
	}
	if h.waiting--; h.waiting == 0 {
		delete(b.hosts, d.host)
	}
}

// take removes the dial that goes next. There must be one.
func (b *backlog) take(now time.Duration) *dial {
	from := &b.common
	if b.takes++; b.crowded.Len() > 0 && (b.takes%crowdedEvery == 0 || len(b.common.dials) == 0) {
		turn := b.crowded.Front()
		b.crowded.MoveToBack(turn)
		from = &turn.Value.(*hostDials).own
	}
	d := from.next(now)
	b.remove(d)
	return d
}

// rivals returns about how many dials would go before all of a host's had gone. Those of
// another host that dials without end do not count.
func (b *backlog) rivals(host fair.Host) int {
	rivals := len(b.common.dials)
	if h := b.hosts[host]; h != nil {
		rivals += len(h.own.dials) * b.crowded.Len()
	}
	return rivals
}
