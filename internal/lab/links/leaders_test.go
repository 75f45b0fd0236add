package links

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// With -v it shows the credits' waits, on virtual time. At full size that takes a quarter of an hour:
//
//	go test ./internal/lab/links -v -run ANation -regions 200 -timeout 0
func TestANationCreditsEveryPayeeThoughItsCapitalChangesLeader(t *testing.T) {
	tellStories(t, 1, func(t *testing.T, dice *rand.Rand) {
		n := newNation(t, dice, *regions, charter.NewestLevel, usualLoss)
		capital, began := n.islands[0], time.Now()
		for term := range *elections + 1 {
			if term > 0 {
				capital.handOver()
			}
			n.trade(time.Minute / time.Duration(*elections+1))
			dish := n.network.dishes[capital.region.ID]
			n.tell("the capital has sent %d kB, and received %d", dish.up.bytes()/1000, dish.down.bytes()/1000)
		}
		ended := time.Now()
		n.trade(15 * time.Second)
		all := func(certificate.Stream) bool { return true }
		thin := func(s certificate.Stream) bool { return isThin(s.Source) || isThin(s.Destination) }
		n.report("all", n.waits(began, ended, all))
		n.report("from 1", n.waits(began, ended, func(s certificate.Stream) bool { return s.Source == 1 && !thin(s) }))
		n.report("to 1", n.waits(began, ended, func(s certificate.Stream) bool { return s.Destination == 1 && !thin(s) }))
		n.report("from thin", n.waits(began, ended, func(s certificate.Stream) bool { return isThin(s.Source) }))
		n.report("to thin", n.waits(began, ended, func(s certificate.Stream) bool { return isThin(s.Destination) }))
		n.report("others", n.waits(began, ended, func(s certificate.Stream) bool { return s.Source != 1 && s.Destination != 1 && !thin(s) }))
		for at := began; at.Before(ended); at = at.Add(5 * time.Second) {
			n.report(at.Sub(began).String(), n.waits(at, at.Add(5*time.Second), all))
		}
		n.awaitCredits()
	})
}

func (n *nation) awaitCredits() {
	uncredited := func() (count int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for stream, paid := range n.paidAt {
			count += len(paid) - len(n.credits[stream])
		}
		return count
	}
	for began := time.Now(); uncredited() > 0; time.Sleep(time.Second) {
		if time.Since(began) > 10*time.Minute {
			n.t.Fatalf("%d exports have not been credited", uncredited())
		}
	}
}

// busyNation has twelve regions, so that some are not neighbours. The first has traded with each both ways. No packet is lost.
func busyNation(t *testing.T, dice *rand.Rand, level charter.Level) *nation {
	n := newNation(t, dice, 12, level, lossless)
	n.tradeWithCapital()
	time.Sleep(30 * time.Second)
	return n
}

func (n *nation) tradeWithCapital() {
	for _, other := range n.islands[1:] {
		n.payOnce(n.islands[0], other)
		n.payOnce(other, n.islands[0])
	}
}

func TestAfterAChangeOfLeaderNeitherEndCallsTheWrongNode(t *testing.T) {
	tellStories(t, 2, func(t *testing.T, dice *rand.Rand) {
		n := busyNation(t, dice, charter.Floor)
		calls := n.callsDuring(func() {
			n.islands[0].handOver()
			time.Sleep(time.Second)
			n.tradeWithCapital()
			n.awaitCredits()
		}, 0)
		for _, call := range calls {
			if call.isAstray && (call.from == 1 || call.to == 1) {
				t.Errorf("region %d called a follower of region %d", call.from, call.to)
			}
		}
	})
}

func TestANewLeaderDoesNotCallForRecordsThatHaveArrived(t *testing.T) {
	tellStories(t, 1, func(t *testing.T, dice *rand.Rand) {
		n := newNation(t, dice, 12, charter.NewestLevel, lossless)
		capital, far := n.islands[0], n.islands[11]
		far.reticent.Store(true)
		n.payOnce(capital, far)
		time.Sleep(time.Minute)
		isToFar := func(c call) bool { return c.from == 1 && c.to == far.region.ID }
		// After that long a region with few links takes whoever answers.
		if slices.ContainsFunc(n.callsDuring(capital.handOver, time.Second), isToFar) {
			t.Error("it was called for an export that it had taken")
		}
		n.payOnce(capital, far)
		n.awaitCredits()
	})
}

// Among so many regions, fifty pairs or more are strangers once each has its eight links.
const strangers = 34

// firstMeeting has one region pay another that it has never called or been called by.
func (n *nation) firstMeeting() []call {
	for _, from := range n.islands[1:] {
		for _, peer := range from.couriers[charter.NodeID(from.leader.Load())].Status().Peers {
			if peer.LastHeard == 0 && peer.Region != 1 {
				calls := n.callsDuring(func() { n.payOnce(from, n.islands[peer.Region-1]); n.awaitCredits() }, 5*time.Second)
				return slices.DeleteFunc(calls, func(c call) bool { return c.from != from.region.ID || c.to != peer.Region })
			}
		}
	}
	n.t.Fatal("all have met")
	return nil
}

func TestAFirstCallFindsTheLeaderByWhatOtherRegionsHaveSaid(t *testing.T) {
	tellStories(t, 1, func(t *testing.T, dice *rand.Rand) {
		n := newNation(t, dice, strangers, charter.NewestLevel, lossless)
		for _, other := range n.islands[1:] {
			n.payOnce(n.islands[0], other) // Each calls the capital back, which by then knows them all.
		}
		time.Sleep(15 * time.Second)
		n.islands[0].handOver()
		time.Sleep(time.Second)
		n.tradeWithCapital()
		time.Sleep(15 * time.Second)
		for range 4 {
			if calls := n.firstMeeting(); slices.ContainsFunc(calls, func(c call) bool { return c.isAstray }) {
				t.Errorf("the calls were %+v", calls)
			}
		}
	})
}

func TestBeingSentToTheLeaderIsNoReasonToUseARelay(t *testing.T) {
	tellStories(t, 1, func(t *testing.T, dice *rand.Rand) {
		n := newNation(t, dice, strangers, charter.Floor, lossless)
		time.Sleep(20 * time.Second)
		for astray := 0; astray < 2; {
			calls := n.firstMeeting()
			astray += len(calls) - 1
		}
		for _, i := range n.islands {
			if relayed := i.couriers[charter.NodeID(i.leader.Load())].Status().Taken.Relayed; relayed > 0 {
				t.Errorf("region %d was given %d parcels to relay", i.region.ID, relayed)
			}
		}
	})
}

func TestACrowdedTerminalGathersOutcomesAndHoldsNoCancelBack(t *testing.T) {
	tellStories(t, 1, func(t *testing.T, dice *rand.Rand) {
		n := busyNation(t, dice, charter.NewestLevel)
		capital, other := n.islands[0], n.islands[1]
		slices := func() int {
			n.mu.Lock()
			defer n.mu.Unlock()
			return n.controls[capital.region.Stream(other.region.ID, certificate.Controls)]
		}
		before := slices()
		for range 15 {
			n.payOnce(other, capital)
			time.Sleep(time.Second)
		}
		if sent := slices() - before; sent != 2 {
			t.Errorf("fifteen seconds' outcomes took %d parcels", sent)
		}
		before = slices()
		capital.change(func() {
			exported := n.export(capital, other, 1)
			n.mu.Lock()
			n.paidAt[exported.Stream] = append(n.paidAt[exported.Stream], time.Now())
			n.mu.Unlock()
			n.cancel(capital, exported)
		})
		if time.Sleep(3 * time.Second); slices() == before {
			t.Error("a cancel waited with them")
		}
	})
}
