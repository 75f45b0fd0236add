package courier

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/alarm/health"
)

const (
	// healthShare of the terminal goes on other regions' reports, however many there are and however often they change.
	// At 2 Mbit/s it is ten times what two hundred steady regions need on eight links.
	healthShare = 0.002
	// distressListeners is how many regions a node with no leader tells, and distressDials how many it tries in a round.
	distressListeners, distressDials = 3, 8
)

// newHearsayBudget lets a quarter of a second's worth go at once: at 2 Mbit/s, forty regions' reports on eight links.
func newHearsayBudget(config Config) *rate.Limiter {
	perByte := config.timeToSend(1, 1)
	return rate.NewLimiter(rate.Limit(healthShare/perByte.Seconds()), int(time.Second/4/perByte))
}

// tidings is how far a session has got with reports.
type tidings struct {
	told map[charter.RegionID][]byte
	// toldAt is when it last found none that it could send.
	toldAt time.Time
}

// tellHealth sends a bulletin, if the peer lacks any report. Every link carries this region's own, and standing links the rest too.
// It looks once a second at most, since it is asked before each parcel.
func (s *session) tellHealth(now time.Time) (sent bool, err error) {
	if s.reports.condition.Load() == nil || !s.reached(now, s.toldAt.Add(time.Second)) {
		return false, nil
	}
	var next bulletin
	if s.reportsHealth() && !s.node.Pauses().Covers(s.peer.region) {
		next.reports = s.untoldReports(now)
	}
	if len(next.reports) < reportsAtOnce {
		s.toldAt = now
	}
	if len(next.reports) == 0 {
		return false, nil
	}
	return true, s.send(kindBulletin, kindReceipt, next.encode(), func([]byte) error { return nil })
}

// untoldReports are in no order, so that a budget which runs out leaves no region behind for long.
func (s *session) untoldReports(now time.Time) (reports [][]byte) {
	// A call's first parcels go before any hearsay.
	home, gossips := s.node.Region(), !s.gossipedAt.IsZero() || s.reached(now, s.greetedAt.Add(linger))
	gossips = gossips && s.isStanding()
	untold := slices.DeleteFunc(s.reports.Held(s.node.Charter()), func(held health.Held) bool {
		return held.Region == s.peer.region || held.Region != home && !gossips || bytes.Equal(s.told[held.Region], held.Raw)
	})
	rand.Shuffle(len(untold), func(i, j int) { untold[i], untold[j] = untold[j], untold[i] })
	for _, held := range untold {
		if len(reports) < reportsAtOnce && (held.Region == home || spend(s.reports.hearsay, now, len(held.Raw))) {
			reports, s.told[held.Region] = append(reports, held.Raw), held.Raw
		}
	}
	return reports
}

// distressCalls are those that a node with no leader has made with one report.
type distressCalls struct {
	report []byte
	heard  map[charter.RegionID]bool
}

// callInDistress does for the region's own report what its leader's links would have done.
func (c *Courier) callInDistress(calls *distressCalls) {
	network := c.node.Charter()
	own, found := c.reports.Of(network, c.node.Region())
	if !found || own.Ready >= charter.Majority {
		return
	}
	if !bytes.Equal(calls.report, own.Raw) {
		*calls = distressCalls{own.Raw, map[charter.RegionID]bool{}}
	}
	peers := slices.DeleteFunc(slices.Clone(network.Regions), func(region charter.Region) bool {
		return region.ID == own.Region || calls.heard[region.ID] || c.node.Pauses().Covers(region.ID)
	})
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	if hub := slices.IndexFunc(peers, func(region charter.Region) bool { return region.Name == c.config.RelayThrough }); hub > 0 {
		peers[0], peers[hub] = peers[hub], peers[0]
	}
	reports := c.byEitherClock(own)
	for _, region := range peers[:min(len(peers), distressDials)] {
		unheard := func(report []byte) bool { return !c.tellOfDistress(&region, report) } // A call takes one.
		if len(calls.heard) < distressListeners && c.node.Leader() == 0 && !slices.ContainsFunc(reports, unheard) {
			calls.heard[region.ID] = true
		}
	}
}

// byEitherClock adds a copy that has the region's time to a report that the machine's clock has dated far later. The
// blackout may have been long, or that clock may be fast. Only the listener can tell, and it keeps the later that it believes.
func (c *Courier) byEitherClock(own health.Held) [][]byte {
	if earlier, needed := own.Backdated(c.node.Reckoned()); needed {
		earlier.Node = c.node.ID()
		if raw, err := health.Sign(c.node.Charter(), earlier, c.node.Keys()); err == nil {
			return [][]byte{own.Raw, raw}
		}
	}
	return [][]byte{own.Raw}
}

func (c *Courier) tellOfDistress(region *charter.Region, report []byte) (heard bool) {
	ctx, cancel := context.WithTimeout(c.ctx, thinPatience)
	defer cancel()
	line, err := c.dial(ctx, region.Nodes[rand.N(len(region.Nodes))])
	if err != nil {
		return false
	}
	defer line.hangUp()
	if !line.leadsTo(region.ID) {
		return false
	}
	_, err = line.hand(kindBulletin, bulletin{reports: [][]byte{report}}.encode())
	return err == nil
}
