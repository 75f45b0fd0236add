package api_test

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/api"
	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/limit/fair"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// A node that is starved of the processor sends every call on alone, or away. So these tests ask until one attempt meets a fit node.

func TestABeatsRequestsShareOneSubmissionAndOneBarrier(t *testing.T) {
	r := start(t)
	spy, passes := r.spyOnFirst(), map[charter.AccountID]string{alice: r.pass(r.Member(alice)), bob: r.pass(r.Member(bob)), carol: r.pass(r.Member(carol))}
	nodetest.Eventually(t, "a beat that shares them", func(context.Context) bool {
		spy.reset()
		var offers []api.Offer
		for who, pass := range passes { // From the second attempt on, the node knows them.
			offers = append(offers, r.scanOffer(dave, pass), r.orderOffer(who, order.Pay{To: r.at(dave), Amount: 1}, pass), r.feedOffer(who, "live", pass))
			offers = append(offers, api.Offer{Line: "GET /v1/accounts/" + r.address(who) + "?pass=" + pass})
		}
		phones := r.beat(offers...)
		if !r.await(phones...) {
			return false
		}
		for i, p := range phones {
			if !p.shows([]string{`"state":"open"`, `"balance"`, "event: account", `"pending"`}[i%4]) {
				t.Fatalf("%s was answered %s", offers[i].Line, p.code())
			}
			if i%4 == 2 {
				p.setFlow(httpd.Gone)
			}
		}
		return spy.submissions.Load() == 1 && spy.lone.Load() == 0 && spy.barriers.Load() == 1
	})
}

func TestAForgeryInABeatGainsNothingAndSpoilsNoOthersAnswer(t *testing.T) {
	r := start(t)
	pay := order.Pay{To: r.at(dave), Amount: 1}
	forged := client.Pass{Key: r.Member(alice).Key(), Until: charter.TimeOf(time.Now().Add(time.Hour))}.String()
	unsigned := must(r.payment(alice, 1).With(order.Signer{Key: r.Member(alice).Key()}))(t)
	var phones []*phone
	nodetest.Eventually(t, "a fit node", func(context.Context) bool {
		phones = r.beat(
			r.scanOffer(dave, forged), r.feedOffer(alice, "live", forged), r.orderOffer(alice, pay, forged), api.Offer{Line: "POST /v1/orders", Body: unsigned.Bytes()},
			r.scanOffer(dave, r.pass(r.Member(bob))), r.feedOffer(dave, "live", r.pass(r.Member(dave))), r.orderOffer(carol, pay, r.pass(r.Member(carol))),
		)
		return r.await(phones...)
	})
	for i, want := range []string{"bad_pass", "bad_pass", `"balance_withheld":true`, "bad_signature", `"state":"open"`, "event: account", `"balance":`} {
		if !phones[i].shows(want) {
			t.Errorf("request %d was not told %s, and has the code %q", i, want, phones[i].code())
		}
	}
}

func TestOldConnectionsNewPassesShareATurnOnlyWithTheirOwnHosts(t *testing.T) {
	r := start(t)
	var phones []*phone
	var offers []api.Offer
	for i := range 12 {
		phones = append(phones, &phone{isOld: true, host: fair.Host(netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i % 3)}), 32))})
		offers = append(offers, r.scanOffer(dave, r.forgedPass()))
		offers[i].From = phones[i]
	}
	var urgent uint64
	asReaders := r.turnsFor(schedule.Read, func() {
		urgent = r.turnsFor(schedule.Payment, func() {
			r.servers[1].Beat(offers...)
			r.await(phones...)
		})
	})
	if asReaders != 3 || urgent != 0 {
		t.Errorf("three hosts had %d turns as readers, and %d ahead of handshakes", asReaders, urgent)
	}
}

func TestASlowRequestDelaysNoOtherInItsBeat(t *testing.T) {
	r := start(t)
	spy, pass := r.spyOnFirst(), r.pass(r.Member(alice))
	nodetest.Eventually(t, "answers while the others are held", func(context.Context) (overtook bool) {
		spy.reset()
		open := spy.shut()
		defer open()
		phones := r.beat(
			r.orderOffer(bob, order.RevokeKey{Key: charter.NewSecret().Key()}, ""), r.scanOffer(99, pass), r.feedOffer(alice, "live", pass),
			r.orderOffer(alice, order.Pay{To: r.at(dave), Amount: 1}, pass), r.scanOffer(dave, pass),
		)
		slow, quick := phones[:3], phones[3:]
		nodetest.Eventually(t, "the quick ones", func(context.Context) bool {
			overtook = quick[0].isAnswered() && quick[1].isAnswered()
			unfit := spy.lone.Load() > 1 || spy.barriers.Load() > 2 || slices.ContainsFunc(slow, (*phone).isAnswered)
			return overtook || unfit
		})
		overtook = overtook && r.await(quick...) && !slices.ContainsFunc(slow, (*phone).isAnswered)
		open()
		return r.await(phones...) && overtook
	})
}

func TestARequestThatMeetsABugIsAnsweredAndHoldsNoCore(t *testing.T) {
	r := start(t)
	spy := r.spyOnFirst()
	spy.broken.Store(true)
	for range 2 * max(schedule.Cores(), 2) {
		nodetest.Eventually(t, "the bug to be met", func(context.Context) bool {
			p := r.beat(r.scanOffer(dave, ""))[0]
			r.await(p)
			return p.is(func() bool { return p.status == http.StatusInternalServerError })
		})
	}
	r.takeAllCores()
}

// withFeeds runs a trial on new feeds of the first node until one is not cut short by their ending, as on an unfit node they do.
func (r *region) withFeeds(offers func() []api.Offer, trial func(feeds []*phone, until func(func() bool) bool) bool) {
	r.t.Helper()
	nodetest.Eventually(r.t, "feeds that last", func(context.Context) bool {
		feeds := r.beat(offers()...)
		defer func() {
			for _, p := range feeds {
				if p.is(func() bool { return p.wake != nil }) {
					p.setFlow(httpd.Gone)
					nodetest.Eventually(r.t, "a feed to end with its client", func(context.Context) bool { return p.hasEnded() })
				}
			}
		}()
		return r.await(feeds...) && trial(feeds, func(condition func() bool) (held bool) {
			nodetest.Eventually(r.t, "a feed", func(context.Context) bool {
				held = condition()
				return held || slices.ContainsFunc(feeds, (*phone).hasEnded)
			})
			return held
		})
	})
}

// sell pays an account without the API, and returns what its feeds will show of that.
func (r *region) sell(to charter.AccountID) (memo string) {
	memo = order.NewID().String()
	r.Do(alice, order.Pay{To: r.at(to), Amount: 1, Memo: memo}, r.Member(alice))
	return memo
}

func (r *region) feedsOf(kind string, accounts ...charter.AccountID) func() []api.Offer {
	return func() (offers []api.Offer) {
		for _, account := range accounts {
			offers = append(offers, r.feedOffer(account, kind, r.pass(r.Member(account))))
		}
		return offers
	}
}

func TestAFeedWhoseClientIsBehindIsSentNothingAndDelaysNoOther(t *testing.T) {
	r := start(t)
	r.withFeeds(r.feedsOf("live", bob, bob), func(feeds []*phone, until func(func() bool) bool) bool {
		slow, quick := feeds[0], feeds[1]
		slow.setFlow(httpd.Behind)
		first, second := r.sell(bob), r.sell(bob)
		if !until(func() bool { return quick.shows(second) }) {
			return false
		}
		if slow.shows(first) {
			t.Error("a client that was behind was sent more")
		}
		slow.setFlow(httpd.Flowing)
		return until(func() bool { return slow.shows(first) && slow.shows(second) })
	})
}

func TestAFeedThatReadsTheBooksDelaysNoSale(t *testing.T) {
	r := start(t)
	r.flood(carol, 300) // More than a page.
	spy := r.spyOnFirst()
	r.withFeeds(r.feedsOf("live", bob), func(tills []*phone, until func(func() bool) bool) bool {
		program, offer := &phone{flow: httpd.Behind}, r.feedOffer(carol, "feed", r.pass(r.Member(carol)))
		offer.From = program
		if r.servers[1].Beat(offer); !r.await(program) {
			return false
		}
		defer program.setFlow(httpd.Gone)
		spy.reset()
		open := spy.shut()
		defer open()
		program.setFlow(httpd.Flowing)
		if !until(func() bool { return spy.views.Load() > 0 || program.hasEnded() }) || program.hasEnded() {
			return false
		}
		sale := r.sell(bob)
		told := until(func() bool { return tills[0].shows(sale) })
		open()
		return told && until(func() bool { return program.shows(fmt.Sprint(`"seq":`, 301)) || program.hasEnded() }) && !program.hasEnded()
	})
}

func TestFeedsRestBetweenWritesAndLaterOnesForLonger(t *testing.T) {
	r := start(t)
	r.withFeeds(r.feedsOf("live", slices.Repeat([]charter.AccountID{bob}, 32)...), func(feeds []*phone, until func(func() bool) bool) bool {
		for range 5 {
			sale := r.sell(bob)
			if !until(func() bool { return slices.ContainsFunc(feeds, func(p *phone) bool { return p.shows(sale) }) }) {
				return false
			}
		}
		last := r.sell(bob)
		if !until(func() bool { return !slices.ContainsFunc(feeds, func(p *phone) bool { return !p.shows(last) }) }) {
			return false
		}
		var rests []time.Duration
		for _, p := range feeds {
			shortest := time.Hour
			p.locked(func() {
				for i := range p.linesAt[1:] {
					shortest = min(shortest, p.linesAt[i+1].Sub(p.linesAt[i]))
				}
			})
			rests = append(rests, shortest)
		}
		slices.Sort(rests)
		for earlier, rest := range rests {
			if least := time.Duration(1+earlier/2) * 10 * time.Millisecond; rest < least {
				t.Errorf("%d feeds rested for less than %v", earlier+1, least)
			}
		}
		return true
	})
}

func TestASaleWaitsForACoreAndAHeartbeatDoesNot(t *testing.T) {
	r := start(t)
	r.withFeeds(r.feedsOf("feed", bob, carol), func(feeds []*phone, until func(func() bool) bool) bool {
		cores := must(r.Nodes[1].Cores.Acquire(r.ctx, schedule.Job{Size: max(schedule.Cores(), 2)}))(t)
		sale := order.NewID().String()
		answer := nodetest.Patient(r.Nodes[2]).Submit(r.ctx, r.Sign(alice, order.Pay{To: r.at(bob), Amount: 1, Memo: sale}, r.Member(alice)))[0]
		idle, before := feeds[1], 0
		idle.locked(func() { before = idle.pieces })
		beats := until(func() bool { return idle.is(func() bool { return idle.pieces >= before+3 }) })
		if feeds[0].shows(sale) {
			t.Error("a sale was read with no turn at a core")
		}
		cores.Release()
		return answer.Err == nil && beats && until(func() bool { return feeds[0].shows(sale) })
	})
}
