package httpd

import (
	"context"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/internal/limit/fair"
)

func hostAt(n int) fair.Host {
	return fair.Host(netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}), 32))
}

// takeAll returns the ages in milliseconds, at time zero, of the dials that a backlog gives.
func takeAll(b *backlog) (ages []int64) {
	for b.size > 0 {
		ages = append(ages, -b.take(0).came.Milliseconds())
	}
	return ages
}

func TestFreshDialsGoInOrderThenLateOnesNewestFirstAndThenTheStale(t *testing.T) {
	for name, hostOf := range map[string]func(int) fair.Host{"apart": hostAt, "behind one address": func(int) fair.Host { return hostAt(0) }} {
		var b backlog
		for i, age := range []time.Duration{30, 9000, 10, 400, 5000, 20, 200} {
			b.add(&dial{host: hostOf(i), came: -age * time.Millisecond})
		}
		if ages := takeAll(&b); !slices.Equal(ages, []int64{30, 20, 10, 200, 400, 9000, 5000}) || len(b.hosts)+b.crowded.Len() > 0 {
			t.Errorf("%s: they went at the ages %v, and left %+v", name, ages, b.hosts)
		}
	}
}

func TestHostsThatDialWithoutEndTakeTurnsAtWhatOthersLeave(t *testing.T) {
	var b backlog
	for range 1000 {
		b.add(&dial{host: hostAt(1)})
	}
	for range 3 {
		b.add(&dial{host: hostAt(2)})
	}
	b.add(&dial{host: hostAt(3), came: -time.Second})
	var hosts []byte
	for range 8 {
		hosts = append(hosts, netip.Prefix(b.take(0).host).Addr().As4()[3])
	}
	if !slices.Equal(hosts, []byte{1, 2, 3, 1, 2, 1, 2, 1}) {
		t.Errorf("the hosts went in the order %v", hosts)
	}
}

// Twenty hosts each dial again as soon as they are let in, so the common line is never empty.
func TestPhonesBehindOneAddressGetInThoughOtherHostsNeverPause(t *testing.T) {
	const others, phones, turns = 20, 100, 1000
	var b backlog
	for host := range others {
		b.add(&dial{host: hostAt(1 + host)})
	}
	for range phones {
		b.add(&dial{host: hostAt(0)})
	}
	var let int
	for range turns {
		if d := b.take(0); d.host == hostAt(0) {
			let++
		} else {
			b.add(&dial{host: d.host})
		}
	}
	if equalShare := turns / (others + 1); let < equalShare || let > 2*equalShare {
		t.Errorf("the address had %d turns of %d", let, turns)
	}
}

func TestAHedgeIsRefusedOnlyBehindALongBacklog(t *testing.T) {
	d := newAdmission(2)
	refuses := func(host int) bool { return !d.keepsHedge(&dial{host: hostAt(host), came: d.now()}, false) }
	long := longBacklogPerCore * d.cores
	for range 10 * long {
		d.join(&dial{host: hostAt(0)})
	}
	if refuses(1) || !refuses(0) {
		t.Error("one host's dials must shut out its own hedges, and no others")
	}
	for host := range long {
		d.join(&dial{host: hostAt(2 + host)})
	}
	if !refuses(1) {
		t.Error("a hedge was let in behind a crowd")
	}
}

const handshake = time.Millisecond

// greet returns how long a dial waited for its place.
func (d *admission) greet(dial *dial) (waited time.Duration) {
	asked := d.now()
	if !d.join(dial) {
		_ = d.await(context.Background(), dial)
	}
	waited = d.now() - asked
	time.Sleep(handshake)
	d.leave()
	return waited
}

func TestAStallsBacklogTakesAllIdleTimeAndHoldsUpNoFreshDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stalled, fresh = 2000, 100
		d := newAdmission(2)
		waits := make(chan time.Duration, stalled)
		for host := range stalled {
			go func() { waits <- d.greet(&dial{host: hostAt(host), came: -10 * time.Second}) }()
		}
		for range fresh {
			time.Sleep(7 * handshake)
			if waited := d.greet(&dial{host: hostAt(stalled), came: d.now()}); waited > handshake {
				t.Errorf("a fresh dial waited %v", waited)
			}
		}
		var longest time.Duration
		for range stalled {
			longest = max(longest, <-waits)
		}
		if want := (stalled + fresh) * handshake / 2; longest > want {
			t.Errorf("the last went after %v, and not %v", longest, want)
		}
	})
}

// A tenth more dials come than can be greeted, for a minute.
func TestNoDialWaitsForAsLongAsAnOverloadLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dials = 1 << 16
		d := newAdmission(1)
		waits := make(chan time.Duration, dials)
		for host := range dials {
			go func() { waits <- d.greet(&dial{host: hostAt(host), came: d.now()}) }()
			time.Sleep(handshake * 10 / 11)
		}
		var longest time.Duration
		for range dials {
			longest = max(longest, <-waits)
		}
		if longest > 16*time.Second {
			t.Errorf("one waited %v", longest)
		}
	})
}

func TestHedgesKeptAsALastResortMayHaveAllOfAnIdleCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hedges = 100
		d := newAdmission(1)
		for host := range hedges {
			hedge := &dial{host: hostAt(host), came: -10 * time.Second}
			if !d.keepsHedge(hedge, true) {
				t.Fatal("one was refused")
			}
			if !d.join(hedge) {
				_ = d.await(context.Background(), hedge)
			}
			time.Sleep(handshake)
			d.leave()
		}
		if took := d.now(); took != hedges*handshake {
			t.Errorf("they took %v", took)
		}
	})
}

// jammed returns an admission whose clock stands still, with no place free and so many dials of one age.
func jammed(dials int, age time.Duration) *admission {
	d := &admission{now: func() time.Duration { return time.Hour }, cores: 1}
	for host := range dials {
		d.join(&dial{host: hostAt(100 + host), came: d.now() - age})
	}
	return d
}

func (d *admission) next() *dial { return d.backlog.take(d.now()) }

// hedge returns nil if it is refused.
func (d *admission) hedge(host int, isLastResort bool) *dial {
	hedge := &dial{host: hostAt(host), came: d.now()}
	if !d.keepsHedge(hedge, isLastResort) {
		return nil
	}
	d.join(hedge)
	return hedge
}

func TestStaleDialsShutAHedgeOutUnlessItIsAtItsLastResort(t *testing.T) {
	d := jammed(longBacklogPerCore, 2*staleAfter)
	if d.hedge(1, false) != nil {
		t.Error("one was let in after a stall")
	}
	if hedge := d.hedge(1, true); hedge == nil || d.next() != hedge {
		t.Error("one did not go first at its last resort")
	}
}

func TestKeptHedgesGoInOrderAfterLateFirstDialsAndOlderStaleOnes(t *testing.T) {
	d := jammed(longBacklogPerCore, staleAfter/2)
	stale := &dial{host: hostAt(1), came: d.now() - 2*staleAfter}
	d.join(stale)
	first, second := d.hedge(2, true), d.hedge(3, true)
	for range longBacklogPerCore {
		d.next()
	}
	for place, want := range []*dial{stale, first, second} {
		if d.next() != want {
			t.Errorf("another went in place %d", place)
		}
	}
}

func TestADialThatIsEvictedLeavesTheBacklog(t *testing.T) {
	d := newAdmission(1)
	var last *dial
	for host := range d.cores + 1 {
		last = &dial{host: hostAt(host), came: d.now()}
		d.join(last)
	}
	ctx, evict := context.WithCancel(t.Context())
	evict()
	err := d.await(ctx, last)
	if waiting, _ := d.usage(); err == nil || waiting > 0 {
		t.Errorf("it heard %v, and %d wait", err, waiting)
	}
}
