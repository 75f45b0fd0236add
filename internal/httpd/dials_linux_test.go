package httpd

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/httpd/door"
	"kestrelsound.coop/islandline/internal/httpd/poller"
	"kestrelsound.coop/islandline/internal/limit/fair"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

func hostAt(n int) fair.Host {
	return fair.HostAt(netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}))
}

// A knock is a phone's dial.
type knock struct {
	greeted chan error
	hangUp  func()
}

func (p pair) knock(host byte, name string) knock {
	ctx, hangUp := context.WithCancel(p.t.Context())
	k := knock{greeted: make(chan error, 1), hangUp: hangUp}
	dialer := tls.Dialer{NetDialer: dialerAt(host), Config: &tls.Config{InsecureSkipVerify: true, ServerName: name}}
	go func() {
		conn, err := dialer.DialContext(ctx, "tcp", p.ours)
		k.greeted <- err
		if err == nil {
			<-ctx.Done()
			conn.Close()
		}
	}()
	return k
}

// stalled returns the server at an address where each hello seems to have lain in the kernel for so much longer.
func (p pair) stalled(stall time.Duration) pair {
	listener, err := Listen(p.t.Context(), "127.0.0.1:0")
	if err != nil {
		p.t.Fatal(err)
	}
	p.ours = listener.Addr().String()
	l := p.newLoop(listener)
	l.source = stalledSource{l.source, stall}
	p.loops.Go(func() { l.source.Run(l.beat) })
	p.t.Cleanup(func() { l.source.StopAccepting(); l.leave() })
	return p
}

type stalledSource struct {
	poller.Source
	stall time.Duration
}

type stalledSocket struct {
	poller.Socket
	stall time.Duration
}

func (s stalledSource) Poll() ([]poller.Event, bool) {
	events, more := s.Source.Poll()
	for i, event := range events {
		if event.Accepted != nil {
			events[i].Accepted = stalledSocket{event.Accepted, s.stall}
		}
	}
	return events, more
}

func (s stalledSocket) Age() time.Duration { return s.Socket.Age() + s.stall }

// A lainSocket has a hello that has lain in the kernel, and can only be looked at.
type lainSocket struct {
	poller.Socket
	name string
	age  time.Duration
}

func (s lainSocket) Peek(into []byte) (int, error) { return copy(into, "\x00\x10"+s.name), nil }
func (s lainSocket) Age() time.Duration            { return s.age }

func TestALoopThatIsBehindRefusesAtOnceOnlyOldSpareDials(t *testing.T) {
	t.Parallel()
	p := serve(t, 8, echo)
	l := &loop{server: p.Server}
	for socket, want := range map[lainSocket]bool{
		{name: hedgeName, age: 2 * time.Second}: true, {name: hedgeName}: false, {name: "skerry.test", age: 9 * time.Second}: false,
	} {
		if l.refusesAtOnce(socket) != want {
			t.Errorf("%+v: refused is not %t", socket, want)
		}
	}
	p.dials.mu.Lock()
	p.dials.door.SetAbsent(p.config.Tried([]byte("\x00\x10"+hedgeName)), 0)
	p.dials.mu.Unlock()
	if l.refusesAtOnce(lainSocket{name: hedgeName, age: 2 * time.Second}) || p.Usage().DialsRefused != 1 {
		t.Errorf("once the node that it tried is absent: %+v", p.Usage())
	}
}

func TestALoopThatIsBehindAllowsOneHandshakeInABeatUntilItHasCaughtUp(t *testing.T) {
	p := serve(t, 8, echo)
	p.stopClock()
	unjam := p.jam()
	knocks := []knock{p.knock(1, "skerry.test"), p.knock(2, "skerry.test"), p.knock(3, "skerry.test")}
	eventually(t, "all to wait", func() bool { return p.Usage().DialsWaiting == len(knocks) })
	l := &loop{server: p.Server, lastDialWaited: 2 * behindAfter}
	l.noteBacklog(true)
	p.dials.mu.Lock()
	p.dials.greeters++
	p.dials.mu.Unlock()
	if p.dials.greetAll(); p.Usage().DialsWaiting != len(knocks)-1 {
		t.Errorf("a greeter left %+v", p.Usage())
	}
	if l.noteBacklog(false); p.dials.isGivingWay() || !l.hasDials {
		t.Error("the greeters were not called back")
	}
	unjam()
	for _, k := range knocks {
		if err := <-k.greeted; err != nil {
			t.Error(err)
		}
	}
}

type closingSocket struct {
	poller.Socket
	closed *sync.WaitGroup
}

func (s closingSocket) Close() { s.closed.Done() }

func TestRefusedSocketsAreAllClosedAndFewAreLeftOpenMeanwhile(t *testing.T) {
	var r resets
	var closed sync.WaitGroup
	closed.Add(2 * mostUnclosed)
	for range 2 * mostUnclosed {
		r.add(closingSocket{closed: &closed})
	}
	if len(r.inBeat) != mostUnclosed {
		t.Errorf("%d were left open", len(r.inBeat))
	}
	r.flush(newWorkers(t.Context()))
	closed.Wait()
}

// jam keeps greeters from the door, until it is ended.
func (p pair) jam() (end func()) {
	setCores := func(cores int) {
		p.dials.mu.Lock()
		defer p.dials.mu.Unlock()
		p.dials.cores = cores
	}
	setCores(0)
	eventually(p.t, "the greeters to leave", func() bool {
		p.dials.mu.Lock()
		defer p.dials.mu.Unlock()
		return p.dials.greeters == 0
	})
	return sync.OnceFunc(func() {
		setCores(1)
		p.dials.attend()
	})
}

// stopClock keeps dials from growing old while they wait.
func (p pair) stopClock() {
	p.adjust(func() { p.dials.now = func() time.Duration { return time.Hour } })
}

func (p pair) wantNoTurns() {
	p.t.Helper()
	if totals := p.config.Cores.Totals(schedule.Handshake); totals != (schedule.Totals{}) {
		p.t.Errorf("it cost %+v", totals)
	}
}

func TestAfterAStallAFirstDialIsGreetedAndItsHedgeIsResetWithoutATurn(t *testing.T) {
	p := serve(t, 8, echo).stalled(6 * time.Second)
	if err := <-p.knock(1, hedgeName).greeted; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the hedge heard %v", err)
	}
	p.wantNoTurns()
	if err := <-p.knock(1, "skerry.test").greeted; err != nil {
		t.Errorf("the first dial heard %v", err)
	}
}

func TestAHedgeIsNeededOnceTheNodeThatItTriedIsAbsent(t *testing.T) {
	var absent atomic.Uint32
	p := serveWith(t, Config{Handler: http.HandlerFunc(echo), Absent: func() door.Nodes { return door.Nodes(absent.Load()) }})
	absent.Store(1)
	if err := <-p.stalled(6*time.Second).knock(1, hedgeName).greeted; err != nil {
		t.Errorf("the hedge heard %v", err)
	}
}

func TestASpareDialIsHeldAndMakesRoomForANeededOne(t *testing.T) {
	p := serve(t, 2, echo)
	p.stopClock()
	unjam := p.jam()
	first, hedge := p.knock(1, "skerry.test"), p.knock(2, hedgeName)
	eventually(t, "one to wait, and one to be held", func() bool { return p.Usage().DialsWaiting == 1 && p.Usage().DialsHeld == 1 })
	next := p.knock(3, "skerry.test")
	if err := <-hedge.greeted; err == nil {
		t.Error("the hedge was greeted")
	}
	unjam()
	if err := errors.Join(<-first.greeted, <-next.greeted); err != nil {
		t.Errorf("the first dials heard %v", err)
	}
}

func TestAHoarderWhoDialsAgainLosesAConnectionAndNotAnothersHedge(t *testing.T) {
	const room = 32
	p := serve(t, room, echo)
	p.stopClock()
	unjam := p.jam()
	hedge := p.knock(2, hedgeName)
	eventually(t, "the hedge to wait", func() bool { return p.Usage().DialsHeld == 1 })
	for range room - 1 {
		defer p.connections.Leave(p.connections.Enter(hostAt(1), 1, func() {}))
	}
	p.knock(3, "skerry.test")
	eventually(t, "the next dial to wait", func() bool { return p.Usage().DialsWaiting == 1 })
	unjam()
	if err := <-hedge.greeted; err != nil || p.Usage().Evictions != 1 {
		t.Errorf("the hedge heard %v, after %d evictions", err, p.Usage().Evictions)
	}
}

func TestAHeldDialGivesWayBeforeAnyConnection(t *testing.T) {
	const room = 32
	p := serve(t, room, echo).stalled(2 * time.Second)
	p.stopClock()
	defer p.jam()()
	hedge := p.knock(2, hedgeName)
	eventually(t, "the hedge to come", func() bool { return p.Usage().DialsHeld+int(p.Usage().DialsRefused) == 1 })
	for range room - 1 {
		defer p.connections.Leave(p.connections.Enter(hostAt(1), 1, func() {}))
	}
	p.knock(3, "skerry.test")
	eventually(t, "the next dial to wait", func() bool { return p.Usage().DialsWaiting == 1 })
	if err := <-hedge.greeted; err == nil || p.Usage().Evictions != 0 {
		t.Errorf("the hedge heard %v, after %d evictions", err, p.Usage().Evictions)
	}
}

func TestAStaleDialWhoseClientHasHungUpTakesNoTurn(t *testing.T) {
	p := serve(t, 8, echo).stalled(2 * impatience)
	p.stopClock()
	unjam := p.jam()
	k := p.knock(1, "skerry.test")
	eventually(t, "the dial to wait", func() bool { return p.Usage().DialsWaiting == 1 })
	k.hangUp()
	eventually(t, "the hang-up", p.table.all()[0].hasGivenUp)
	unjam()
	eventually(t, "its room to be given back", func() bool { return p.Usage().Connections == 0 })
	p.wantNoTurns()
}

func TestADialThatItsWalletIsAboutToGiveUpIsResetWithoutATurn(t *testing.T) {
	p := serve(t, 8, echo).stalled(24 * time.Second)
	if err := <-p.knock(1, "skerry.test").greeted; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("it heard %v", err)
	}
	p.wantNoTurns()
}

func TestADialThatBringsNoRequestHoldsNoMoreThanAnIdleConnection(t *testing.T) {
	p := serve(t, 8, echo)
	if err := <-p.knock(1, "skerry.test").greeted; err != nil {
		t.Fatal(err)
	}
	eventually(t, "it to be parked", func() bool { return p.busy.Held() == 0 && p.Usage().Connections == 1 })
}

func TestDialsThatWaitEvictNoPhoneThatIsPaying(t *testing.T) {
	wantNoPayerEvicted(t, "skerry.test", pair.jam)
}

func TestHedgesThatWaitForACoreEvictNoPhoneThatIsPaying(t *testing.T) {
	wantNoPayerEvicted(t, hedgeName, func(p pair) func() {
		turn, _ := p.config.Cores.Acquire(t.Context(), schedule.Job{})
		return turn.Release
	})
}

func wantNoPayerEvicted(t *testing.T, name string, holdUp func(pair) (end func())) {
	p := serve(t, 2, echo)
	p.stopClock()
	paying := p.dial(p.ours)
	paying.ask("/")
	defer holdUp(p)()
	last := p.knock(2, name)
	eventually(t, "the first dial", func() bool { return p.Usage().Connections == 2 })
	for host := range byte(3) {
		next := p.knock(3+host, name)
		if err := <-last.greeted; err == nil {
			t.Fatalf("the dial before heard %v", err)
		}
		last = next
	}
	if answer := paying.ask("/"); answer[0] != '2' {
		t.Errorf("the phone heard %s", answer)
	}
}

func TestAnAbandonedConnectionGivesWayToDialsThatWait(t *testing.T) {
	t.Parallel()
	for requests := range 2 {
		p := serve(t, 2, echo)
		p.mu.Lock()
		p.thinking = time.Millisecond
		p.mu.Unlock()
		abandoned := p.dial(p.ours)
		for range requests {
			abandoned.ask("/")
		}
		eventually(t, "a second dial to evict it, and not the first", func() bool {
			kept, before := true, p.connections.Evictions()
			for host := range 2 {
				permit := p.connections.Enter(hostAt(host), 1, func() { kept = false })
				defer p.connections.Leave(permit)
				p.connections.Sideline(permit)
			}
			return kept && p.connections.Evictions() > before
		})
	}
}

func TestAConnectionThatHasGivenWayIsStillServedIfThereWasRoom(t *testing.T) {
	p := serve(t, 2, echo)
	p.mu.Lock()
	p.thinking = -time.Second
	p.mu.Unlock()
	idle := p.dial(p.ours)
	for range 3 {
		if answer := idle.ask("/"); answer[0] != '2' {
			t.Fatalf("it heard %s", answer)
		}
	}
}

func TestAHandshakeTakesOneTurn(t *testing.T) {
	p := serve(t, 8, echo)
	p.dial(p.ours).ask("/")
	defer p.jam()() // A turn is counted when its greeter ends it, which may be after the answer.
	if turns := p.config.Cores.Totals(schedule.Handshake).Done; turns != 1 {
		t.Errorf("it took %d", turns)
	}
}

func TestNoOtherServerCanListenAtTheSameAddress(t *testing.T) {
	p := serve(t, 8, echo)
	if _, err := Listen(t.Context(), p.ours); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a second Listen: %v", err)
	}
}

func TestEveryQueueIsServed(t *testing.T) {
	p := serve(t, 0, echo)
	for range 4 * acceptQueues {
		p.dial(p.ours).ask("/")
	}
}
