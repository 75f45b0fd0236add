package courier

import (
	"slices"
	"testing"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

func TestOverdueCargoTriesEachPeerInTurnAndKeepsTheOneThatDelivers(t *testing.T) {
	const hop, far = 10 * time.Minute, charter.RegionID(9)
	now := time.Unix(1e9, 0)
	routes := newRoutes(hop)
	ages := map[charter.RegionID]time.Duration{2: 0, 3: time.Hour, 4: 2 * time.Hour, 5: 3 * time.Hour}
	var swallowed, liarsOwn uint64
	// pass returns those who then carry what is held. The liar's own stream is always delivered.
	pass := func(hops int) (carriers []charter.RegionID, sample bool) {
		for range hops {
			now = now.Add(hop)
			for peer, age := range ages {
				routes.heard(now, peer, []reach{{far, age}})
			}
			liarsOwn++
			routes.noteWaiting(now, []cargo.Span{
				{Stream: certificate.Stream{Source: 7, Destination: far}, Records: certificate.Interval{First: swallowed, End: 1e6}},
				{Stream: certificate.Stream{Source: 8, Destination: far}, Records: certificate.Interval{First: liarsOwn, End: 1e6}},
			})
			carriers, sample = nil, false
			for _, peer := range routes.peers() {
				if role, _ := routes.roleOf(now, peer, far); role.held {
					carriers = append(carriers, peer)
					sample = sample || role.sample
				}
			}
		}
		return carriers, sample
	}
	expect := func(hops int, wantSample bool, want ...charter.RegionID) {
		t.Helper()
		if got, sample := pass(hops); !slices.Equal(got, want) || sample != wantSample {
			t.Errorf("the carriers are %v, sample %v; want %v, %v", got, sample, want, wantSample)
		}
	}
	expect(3, false, 2)
	expect(1, false, 2, 3) // It was the second relay already.
	expect(3, true, 2, 4)
	expect(5, true, 2, 4) // Each is given longer than the last.
	expect(1, true, 2, 5)
	swallowed = sampleRecords
	expect(1, false, 2, 5)
}

func TestAPeerThatKnowsNoWayGetsAllTheCargoOnceItHasDeliveredSome(t *testing.T) {
	const hop, far = 10 * time.Minute, charter.RegionID(9)
	now := time.Unix(1e9, 0)
	routes := newRoutes(hop)
	expect := func(hops int, acknowledged uint64, want role) {
		t.Helper()
		for range hops {
			now = now.Add(hop)
			routes.heard(now, 2, nil)
			routes.noteWaiting(now, []cargo.Span{
				{Stream: certificate.Stream{Source: 7, Destination: far}, Records: certificate.Interval{First: acknowledged, End: 1e6}},
			})
		}
		if got, relays := routes.roleOf(now, 2, far); !relays || got != want {
			t.Errorf("its role is %+v (%t), want %+v", got, relays, want)
		}
	}
	expect(2, 0, role{sample: true})
	expect(3, 0, role{sample: true, held: true})
	routes.lost(now, 2)
	now = now.Add(24 * time.Hour)
	expect(2, sampleRecords, role{held: true})
}

func TestASourcesOwnCargoIsNotKeptWaitingByAnothersLargeParcels(t *testing.T) {
	var queue fairQueue
	size := map[charter.RegionID]int{1: 1000, 2: 100_000}
	sent := map[charter.RegionID]int{}
	for range 50 { // Region 1 is idle at first, and earns nothing by that.
		queue.charge(2, size[2])
	}
	for range 1010 {
		next := queue.inOrder([]charter.RegionID{1, 2})[0]
		queue.charge(next, size[next])
		sent[next] += size[next]
	}
	if gap := sent[1] - sent[2]; max(gap, -gap) > 2*size[2] {
		t.Errorf("they sent %v", sent)
	}
}
