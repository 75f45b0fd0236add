package fair

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// A room names each permit by its caller's letter and a digit.
type room struct {
	*Limiter[byte]
	evicted []string
}

func (r *room) evict(name string) func() { return func() { r.evicted = append(r.evicted, name) } }

func (r *room) enter(name string, weight int64) *Permit[byte] {
	return r.Enter(name[0], weight, r.evict(name))
}

func (r *room) expect(t *testing.T, free int64, evicted ...string) {
	t.Helper()
	if !slices.Equal(r.evicted, evicted) || r.free != free {
		t.Errorf("evicted %v, leaving room for %d", r.evicted, r.free)
	}
}

func TestAPinnedSeatTakesRoomUntilItLeavesAndIsNotEvicted(t *testing.T) {
	r := &room{Limiter: New[byte](3, 3)}
	pinned := r.enter("a1", 1)
	r.Pin(pinned, 1)
	r.Pin(r.enter("a2", 1), 1)
	r.enter("b1", 2)
	r.expect(t, 0, "a2")
	r.Leave(pinned)
	r.Leave(pinned)
	r.expect(t, 1, "a2")
	r.Pin(r.enter("c1", 1), 1)
	r.EvictAll()
	r.expect(t, 3, "a2", "b1", "c1")
}

func TestAFullLobbyEvictsWhoeverHasBeenStillLongest(t *testing.T) {
	for _, names := range [][5]string{{"a1", "a2", "a3", "a4", "a5"}, {"a1", "b1", "c1", "d1", "e1"}} {
		r := &room{Limiter: New[byte](4, 4)}
		active := r.enter(names[0], 1)
		idle := r.enter(names[1], 1)
		gone := r.enter(names[2], 1)
		r.enter(names[3], 1)
		r.Touch(active)
		r.Leave(gone)
		r.enter(names[4], 3)
		r.Leave(idle)
		r.expect(t, 0, names[1], names[3])
	}
}

func TestRetiredSeatsGoBeforeSidelinedOnesAndThoseBeforeTheRest(t *testing.T) {
	r := &room{Limiter: New[byte](3, 3)}
	r.enter("a1", 1)
	r.Sideline(r.enter("b1", 1))
	r.Retire(r.enter("c1", 1))
	r.enter("d1", 2)
	r.expect(t, 0, "c1", "b1")
}

func TestWhoeverHoldsMostMakesTheRoom(t *testing.T) {
	r := &room{Limiter: New[byte](8, 6)}
	r.enter("a1", 1)
	for _, name := range []string{"h1", "h2", "h3", "h4"} {
		r.enter(name, 2)
	}
	r.expect(t, 1, "h1") // It was over its share.
	r.enter("b1", 2)
	r.expect(t, 1, "h1", "h2")
	r.EvictAll()
	if r.free != 8 || len(r.holdings) != 0 {
		t.Errorf("an empty limiter has room for %d, and remembers %d callers", r.free, len(r.holdings))
	}
}

func TestEqualsDoNotPushEachOtherOut(t *testing.T) {
	r := &room{Limiter: New[byte](3, 3)}
	var seated []string
	for _, name := range []string{"h1", "h2", "h3", "a1", "a2", "b1", "c1"} {
		if r.TryEnter(name[0], 2, r.evict(name)) != nil {
			seated = append(seated, name)
		}
	}
	if !slices.Equal(seated, []string{"h1", "h2", "a1", "b1"}) {
		t.Errorf("seated %v", seated)
	}
	r.expect(t, 0, "h1")
}

func TestTheCallerAtTheTopAlwaysHoldsMost(t *testing.T) {
	random, r := rand.New(rand.NewPCG(1, 2)), &room{Limiter: New[byte](100, 30)}
	var permits []*Permit[byte]
	for range 10_000 {
		if random.IntN(10) == 0 {
			r.ranking.relax()
		}
		permits = append(permits, r.Enter(byte(random.IntN(20)), 1+random.Int64N(5), func() {}))
		recent := permits[max(0, len(permits)-100):]
		r.Touch(recent[random.IntN(len(recent))])
		r.Retire(recent[random.IntN(len(recent))])
		r.Touch(recent[random.IntN(len(recent))])
		r.Sideline(recent[random.IntN(len(recent))])
		r.Resize(recent[random.IntN(len(recent))], 1+random.Int64N(5))
		r.Leave(recent[random.IntN(len(recent))])
		for _, held := range r.holdings {
			if held.standing().goesBefore(r.ranking.top().standing()) || r.ranking.places[held.rank].holding != held {
				t.Fatalf("caller %d is ranked wrongly", held.caller)
			}
		}
	}
}

// The limiter is full, and each phone does to it what a connection does.
func BenchmarkAPhoneAtAFullNode(b *testing.B) {
	const room, thinking = 16384, 5000
	l := New[int](room, room)
	var scanned [thinking]*Permit[int]
	for phone := 0; b.Loop(); phone++ {
		if p := scanned[phone%thinking]; p != nil {
			l.Touch(p)
			l.Retire(p)
		}
		p := l.Enter(phone, 1, func() {})
		l.Sideline(p)
		l.Touch(p)
		l.Touch(p)
		scanned[phone%thinking] = p
	}
}

func TestASeatThatGrowsCountsAgainstItsOwnCaller(t *testing.T) {
	r := &room{Limiter: New[byte](8, 8)}
	shrinking := r.enter("a1", 4)
	growing := r.enter("b1", 1)
	r.enter("b2", 1)
	r.Resize(shrinking, 3)
	r.expect(t, 3)
	r.Resize(growing, 5)
	r.expect(t, 0, "b2")
	r.Resize(growing, 6)
	r.Resize(growing, 1)
	r.expect(t, 5, "b2", "b1")
}

func TestRetiredPermitsGoBeforeThoseOfTheCallerWhoHoldsMost(t *testing.T) {
	const room, office = 10, -1
	l := New[int](room, room)
	for range room / 2 {
		l.Enter(office, 1, func() { t.Error("the office lost a permit that it was using") })
	}
	var evicted []int
	for phone := range room {
		l.Retire(l.Enter(phone, 1, func() { evicted = append(evicted, phone) }))
	}
	if !slices.Equal(evicted, []int{0, 1, 2, 3, 4}) {
		t.Errorf("the phones that lost theirs were %v", evicted)
	}
}

func TestOneCallersSidelinedPermitsGoOldestFirstAfterItsRetiredOnes(t *testing.T) {
	r := &room{Limiter: New[byte](6, 6)}
	r.enter("a1", 1)
	r.Retire(r.enter("a2", 1))
	r.Sideline(r.enter("a3", 1))
	served, gone := r.enter("a4", 1), r.enter("a5", 1)
	r.Sideline(served)
	r.Sideline(gone)
	r.Leave(gone)
	r.Touch(served)
	r.Sideline(r.enter("a6", 1))
	r.enter("b1", 6)
	r.expect(t, 0, "a2", "a3", "a6", "a1", "a4")
}
