package door

import (
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/limit/fair"
)

const second = time.Second

func hostAt(n int) fair.Host {
	return fair.Host(netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}), 32))
}

// A bench is a Door whose connections are names, each from a host of its own unless it says otherwise.
type bench struct {
	*Door[string]
	now   time.Duration
	hosts int
}

func newBench() *bench { return &bench{Door: New[string](1), now: time.Minute} }

func (b *bench) add(name string, tried Nodes, age time.Duration) *Dial[string] {
	b.hosts++
	return b.Add(name, hostAt(b.hosts), tried, b.now-age, b.now)
}

func (b *bench) addFromOneHost(names ...string) {
	for _, name := range names {
		b.Add(name, hostAt(0), 0, b.now, b.now)
	}
}

func (b *bench) next() (string, bool) {
	name, _, ok := b.Next(b.now)
	return name, ok
}

func (b *bench) expired() (string, bool) { return b.Expired(b.now) }

func wantOrder(t *testing.T, take func() (string, bool), want string) {
	t.Helper()
	var got []string
	for name, ok := take(); ok; name, ok = take() {
		got = append(got, name)
	}
	if !slices.Equal(got, strings.Fields(want)) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func (b *bench) addOneOfEach() {
	b.SetAbsent(0b001, b.now)
	b.add("held", 0b010, 2*second)
	b.add("late", 0, 10*second)
	b.add("spare", 0b011, 0)
	b.add("front", Front|0b001, 0)
	b.add("needed", 0b001, 0)
	b.add("unknown", Unknown, promptly)
	b.add("first", 0, 0)
}

func TestFreshDialsGoFirstAndThenTheLateTheSpareAndTheHeld(t *testing.T) {
	b := newBench()
	if b.addOneOfEach(); b.Len() != 7 || b.Needed() != 5 || b.Fresh() != 4 {
		t.Errorf("%d wait, %d are needed and %d fresh", b.Len(), b.Needed(), b.Fresh())
	}
	wantOrder(t, b.next, "front needed first late unknown spare held")
}

func TestNeededDialsAreTheLastToBeEvicted(t *testing.T) {
	b := newBench()
	b.addOneOfEach()
	wantOrder(t, b.Evict, "held spare late front needed unknown first")
}

func TestAHeldDialBecomesNeededOnceAllThatItHasTriedAreAbsent(t *testing.T) {
	b := newBench()
	b.add("held", 0b001, 2*second)
	b.add("both", Front|0b011, 0)
	b.add("front", Front, 0)
	b.add("unknown", Unknown, 0)
	b.add("one", 0b001, 0)
	if b.Needed() != 0 {
		t.Errorf("%d are needed while all serve", b.Needed())
	}
	b.SetAbsent(0b001, b.now)
	wantOrder(t, b.next, "front unknown one held both")
}

func TestAHostWithManyDialsTakesTurnsAndIsEvictedFirst(t *testing.T) {
	for take, want := range map[string]string{"next": "a1 b c a2 a3", "evict": "a1 a2 a3 b c"} {
		b := newBench()
		b.addFromOneHost("a1", "a2", "a3")
		b.add("b", 0, 0)
		b.add("c", 0, 0)
		wantOrder(t, map[string]func() (string, bool){"next": b.next, "evict": b.Evict}[take], want)
	}
}

func TestAHostThatDialsWithoutEndStarvesNoLine(t *testing.T) {
	b := newBench()
	b.add("late", 0, 10*second)
	b.add("spare", 1, 0)
	b.SetAbsent(0b10, b.now)
	b.add("hedge", Front, 0)
	for range spareTurnEvery {
		b.addFromOneHost("liar", "liar")
		b.next()
	}
	wantOrder(t, b.next, strings.Repeat("liar ", spareTurnEvery+3))
}

func TestFirstDialsOfManyHostsAllGoBeforeTheLate(t *testing.T) {
	b := newBench()
	b.add("late", 0, 10*second)
	for range 2 * lateTurnEvery {
		b.add("first", 0, 0)
	}
	wantOrder(t, b.next, strings.Repeat("first ", 2*lateTurnEvery)+"late")
}

func TestWhileANodeIsAbsentADialAtTheFrontGivesWayOnceItsPhoneHasHedged(t *testing.T) {
	for absent, want := range map[Nodes]string{0: "waited named prompt late hedge", 1: "named hedge prompt late waited"} {
		b := newBench()
		b.SetAbsent(absent, b.now)
		b.add("late", 0, 10*second)
		b.add("waited", 0, 2*promptly)
		b.add("named", None, 2*promptly)
		b.add("hedge", Front, 2*promptly)
		b.add("prompt", 0, promptly)
		wantOrder(t, b.next, want)
	}
}

func TestACrushedNodeGreetsFirstThoseWhoHaveYetToHedgeUntilItHasCaughtUp(t *testing.T) {
	b := newBench()
	b.add("oldest", 0, freshFor)
	b.add("older", None, freshFor/2)
	b.now += promptly
	b.add("new", 0, 0)
	wantOrder(t, b.next, "new older oldest")
	b.now += crushLasts
	b.add("older", 0, freshFor/2)
	b.add("new", 0, 0)
	wantOrder(t, b.next, "older new")
}

func TestOnlyACrowdHasNewHedgesTurnedAway(t *testing.T) {
	for hosts, want := range map[int]bool{fewHosts: false, 2 * fewHosts: true} {
		b := newBench()
		for i := range 2 * fewHosts {
			b.Add("first", hostAt(i%hosts), 0, b.now, b.now)
		}
		if b.TurnsAway(1, 0, b.now) {
			t.Error("a hedge was turned away in a burst")
		}
		b.now += freshFor + 1
		b.next()
		if got := b.TurnsAway(1, 0, b.now); got != want {
			t.Errorf("crushed by %d hosts, it turns hedges away: %t", hosts, got)
		}
		if b.TurnsAway(0, 0, b.now) || b.TurnsAway(None, 0, b.now) || b.TurnsAway(Unknown, 0, b.now) || b.TurnsAway(1, 0, b.now+crushLasts) {
			t.Error("it turned away a first dial, a hedge that does not say, or one that came after the crush")
		}
	}
}

// greetFor has a backlog greeted for ten seconds, on one core of which other work takes a share, and returns the
// backlog's. The host withholds so much of each tenth of a second.
func (b *bench) greetFor(tried Nodes, otherPercent, withheld time.Duration) (percent time.Duration) {
	const lasting, handshake = 10 * second, longestHandshake / 4
	var used, greeting time.Duration
	for until := b.now + lasting; b.now < until; {
		took := handshake
		if b.Look(func() time.Duration { return used }, b.now); b.Len() == 0 {
			b.add("waiting", tried, 2*second)
		}
		if _, ok := b.next(); ok {
			used, greeting = used+handshake, greeting+handshake
		}
		other := took * otherPercent / (100 - otherPercent)
		used, took = used+other, took+other
		if tenth := second / 10; (b.now+took)/tenth > b.now/tenth {
			took += withheld
		}
		b.now += took
	}
	return (100*greeting + lasting/2) / lasting
}

func TestDialsThatCanWaitLeaveTimeIdleForTheirOrders(t *testing.T) {
	for _, c := range []struct {
		name            string
		tried           Nodes
		other, withheld time.Duration
		want            time.Duration
	}{
		{"late, at an idle node", 0, 0, 0, 67},
		{"late, at a busy one", 0, 60, 0, 27},
		{"late, on a busy host", 0, 60, 20 * time.Millisecond, 22},
		{"spare, at an idle node", 1, 0, 0, 50},
		{"spare, at a busy one", 1, 60, 0, 20},
	} {
		if got := newBench().greetFor(c.tried, c.other, c.withheld); got < c.want-2 || got > c.want+2 {
			t.Errorf("%s: they had %d%% of the core, and not %d%%", c.name, got, c.want)
		}
	}
}

func TestOnlyFreshDialsAreGreetedWhileTheCoresAreFull(t *testing.T) {
	b := newBench()
	b.pace.credit = -slack
	b.add("late", 0, 10*second)
	b.add("spare", 1, 0)
	b.add("first", 0, 0)
	wantOrder(t, b.next, "first")
	b.pace.credit = slack
	wantOrder(t, b.next, "late spare")
}

func TestLateDialsAreChargedWhatHandshakesHaveTakenButNotForAStall(t *testing.T) {
	for took, want := range map[time.Duration]time.Duration{time.Millisecond: time.Millisecond, second: longestHandshake} {
		b := newBench()
		for range 1000 {
			b.Greeted(took)
			b.add("late", 0, 10*second)
		}
		credit, greeted := b.pace.credit, time.Duration(0)
		for _, ok := b.next(); ok; _, ok = b.next() {
			greeted++
		}
		if greeted < credit/want || greeted > credit/want+1 {
			t.Errorf("after handshakes of %v, %d were greeted in %v", took, greeted, credit)
		}
	}
}

func TestADialThatWouldGoUnansweredGoesFirstWhileNodesAreAbsent(t *testing.T) {
	for absent, want := range map[Nodes]string{0: "new", 1: "overdue new"} {
		b := newBench()
		b.pace.credit = -slack
		b.SetAbsent(absent, b.now)
		b.add("overdue", None, 0)
		b.addFromOneHost("liar", "liar", "liar", "liar")
		b.now += overdueAfter + 1
		b.add("new", None, 0)
		wantOrder(t, b.next, want)
	}
}

func TestAfterANodesReturnHedgesAreNeededForLongerThanFirstDialsGiveWay(t *testing.T) {
	for since, want := range map[time.Duration]string{
		0: "hedge late first", settlesIn - 1: "hedge late first", settlesIn + 1: "first hedge late", settlesIn + freshFor + 1: "first late hedge",
	} {
		b := newBench()
		b.SetAbsent(1, b.now)
		b.SetAbsent(0, b.now)
		b.now += since
		b.SetAbsent(0, b.now)
		b.add("late", None, 10*second)
		b.add("first", 0, 2*promptly)
		b.add("hedge", Front|1, 0)
		wantOrder(t, b.next, want)
	}
}

func TestADialThatWasPassedOverNeedlesslyDoesNotWaitForThePace(t *testing.T) {
	b := newBench()
	b.pace.credit = -slack
	b.add("backlog", 0, freshFor)
	b.add("passed", 0, promptly)
	b.now += promptly
	b.add("new", 0, 0)
	wantOrder(t, b.next, "new passed")
}

func TestADialThatHasOnlyJustGrownLateDoesNotWaitForTheWholeBacklog(t *testing.T) {
	b := newBench()
	for _, name := range []string{"a", "b", "c"} {
		b.add(name, 0, 10*second)
	}
	b.add("recent", 0, 2*second)
	wantOrder(t, b.next, "recent a b c")
}

func TestDialsAreClosedOnlyOnceTheyAreOfNoUse(t *testing.T) {
	b := newBench()
	b.add("ancient", 0, time.Minute)
	b.add("first", 0, 0)
	b.add("spare", 1, 0)
	b.Remove(b.add("gone", 0, 0))
	b.now += heldFor
	wantOrder(t, b.expired, "ancient")
	b.now += lateFor - heldFor
	wantOrder(t, b.expired, "spare")
	b.now++
	wantOrder(t, b.expired, "first")
	wantOrder(t, b.next, "")
}

func helloFor(name string) []byte {
	client, server := net.Pipe()
	defer server.Close()
	go tls.Client(client, &tls.Config{ServerName: name}).Handshake()
	hello := make([]byte, 4096)
	n, _ := server.Read(hello)
	return hello[:n]
}

func TestAHelloSaysWhichNodesItsClientHasTried(t *testing.T) {
	// The length of the second's own name is the byte for a dot.
	for _, host := range []string{"skerry.test", strings.Repeat("s", '.'-len("node3..test")) + ".test"} {
		nodeOf := func(id uint64) Nodes { return map[uint64]Nodes{2: 1, 3: 2, 4294967295: 4}[id] }
		for prefix, want := range map[string]Nodes{
			"": 0, "first.node3.": None, "node3.": Unknown, "node13.": 0, "tried.node3.": 0, "other-2.node3.": 0,
			"tried-2.node3.": 1, "tried-2-3-4294967295.node3.": 7, "tried-0-2-7.node3.": Front | 1, "tried--99999999999999999999-3.node3.": 2,
		} {
			hello := helloFor(prefix + host)
			if got := Tried(hello, []byte("node3."+host), nodeOf); got != want {
				t.Errorf("%s%s has tried %b, want %b", prefix, host, got, want)
			}
			for cut := range hello {
				if got := Tried(hello[:cut], []byte("node3."+host), nodeOf); got != 0 && got != want {
					t.Errorf("%d bytes for %s%s have tried %b", cut, prefix, host, got)
				}
			}
		}
	}
}

func TestTheStaffGoFirstHoweverLongTheyHaveWaitedAndAreNeverReset(t *testing.T) {
	b := newBench()
	b.addOneOfEach()
	b.add("follower", Staff, 30*second)
	b.add("operator", Staff, 0)
	b.now += time.Minute
	if b.TurnsAway(Staff, time.Minute, b.now) {
		t.Error("one is turned away")
	}
	for _, take := range []func() (string, bool){b.expired, b.Evict} {
		for name, ok := take(); ok; name, ok = take() {
			if name == "follower" || name == "operator" {
				t.Errorf("the %s was reset", name)
			}
		}
	}
	b.add("member", None, 0)
	wantOrder(t, b.next, "follower operator member")
}
