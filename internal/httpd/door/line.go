package door

import (
	"container/list"
	"time"

	"kestrelsound.coop/islandline/internal/limit/fair"
)

// A line is a fair queue: its hosts take turns, and each host's dials go in order.
// So while no host has two, it is first come, first served.
type line[C any] struct {
	dials list.List // of *Dial, in the order that they joined
	turns list.List // of *hostDials, with the next first
	hosts map[fair.Host]*hostDials
	// heaviest has most dials, of the hosts that have joined or had a turn since the last one left.
	heaviest *hostDials
}

type hostDials struct {
	dials list.List
	turn  *list.Element
}

// A place is where a dial stands. Its line is nil once it has left.
type place[C any] struct {
	line           *line[C]
	inLine, inHost *list.Element
}

func (l *line[C]) len() int { return l.dials.Len() }

func (l *line[C]) add(dial *Dial[C]) {
	host := l.hosts[dial.host]
	if host == nil {
		if l.hosts == nil {
			l.hosts = map[fair.Host]*hostDials{}
		}
		host = new(hostDials)
		host.turn = l.turns.PushBack(host)
		l.hosts[dial.host] = host
	}
	dial.place = place[C]{l, l.dials.PushBack(dial), host.dials.PushBack(dial)}
	l.weigh(host)
}

func (l *line[C]) remove(dial *Dial[C]) {
	host := l.hosts[dial.host]
	l.dials.Remove(dial.inLine)
	host.dials.Remove(dial.inHost)
	dial.place = place[C]{}
	if host.dials.Len() == 0 {
		l.turns.Remove(host.turn)
		delete(l.hosts, dial.host)
	}
}

// next spends a turn, and returns the dial that has it. There must be one.
func (l *line[C]) next() *Dial[C] {
	host := l.turns.Front().Value.(*hostDials)
	l.turns.MoveToBack(host.turn)
	l.weigh(host)
	return dialAt[C](host.dials.Front())
}

func (l *line[C]) oldest() *Dial[C] { return dialAt[C](l.dials.Front()) }

func (l *line[C]) newest() *Dial[C] { return dialAt[C](l.dials.Back()) }

// passOlder moves to another line the dials that came before a moment. Dials join in nearly
// the order that they came, so it stops at the first that is not so old.
func (l *line[C]) passOlder(moment time.Duration, to *line[C]) {
	for dial := l.oldest(); dial != nil && dial.came < moment; dial = l.oldest() {
		l.remove(dial)
		to.add(dial)
	}
}

// surplus returns the oldest dial of the host that has most. Were it the newest, those who came just after a crush would be the ones turned away.
func (l *line[C]) surplus() *Dial[C] {
	if l.mostOfOneHost() > 1 {
		return dialAt[C](l.heaviest.dials.Front())
	}
	return l.oldest()
}

func (l *line[C]) mostOfOneHost() int {
	if l.heaviest == nil {
		return 0
	}
	return max(l.heaviest.dials.Len(), min(l.len(), 1))
}

func (l *line[C]) weigh(host *hostDials) {
	if l.heaviest == nil || host.dials.Len() > l.heaviest.dials.Len() {
		l.heaviest = host
	}
}

// all lets the dial that it yields be removed.
func (l *line[C]) all(yield func(*Dial[C]) bool) {
	for at := l.dials.Front(); at != nil; {
		dial := dialAt[C](at)
		if at = at.Next(); !yield(dial) {
			return
		}
	}
}

func dialAt[C any](at *list.Element) *Dial[C] {
	if at == nil {
		return nil
	}
	return at.Value.(*Dial[C])
}
