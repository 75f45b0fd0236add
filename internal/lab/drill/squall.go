package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/errand"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// A squall is the storm over one region. Its faults come one at a time, and each
// ends with all five nodes answering, so only one disk is ever silently old.
type squall struct {
	*Drill
	region *localnet.Region
	random *rand.Rand
	// brittle is the one node whose disk is corrupted. Damage can lie unnoticed,
	// so it may stop at any later time, and two such could outlast a blackout.
	brittle   *localnet.Node
	corrupted bool
	amendments

	// For the fault in hand: what is recorded of it, and whom it may strike.
	fault  record.Fault
	leader *localnet.Node
	nodes  []*localnet.Node
}

type squallFault struct {
	kind   string
	strike func(*squall, context.Context) error
}

var squallFaults = []squallFault{
	{"confined old disk", (*squall).confineOldDisk},
	{"kill", (*squall).kill},
	{"rotten volume", (*squall).rotVolume},
	{"full disk", (*squall).fillDisk},
	{"one-way cut", (*squall).cutOneWay},
	{"clock jump", (*squall).jumpClocks},
	{"blackout", (*squall).blackOut},
	{"old disk", (*squall).rollDiskBack},
	{"pause", (*squall).pause},
	{"empty disk", (*squall).emptyDisk},
	{"interrupted copy", (*squall).interruptCopy},
	{"planned restart", (*squall).restart},
	{"confined empty disk", (*squall).confineEmptyDisk},
	{"corrupt disk", (*squall).corruptDisk},
	{"disks in turn", (*squall).emptyDisksInTurn},
	{"two-way cut", (*squall).cutBothWays},
	{"third restart", (*squall).restartThird},
	{"kill", (*squall).kill},
}

func newSquall(d *Drill, town *errand.Town, away *localnet.Region) *squall {
	region := town.Home()
	random := d.Rand("faults of " + region.Name)
	return &squall{
		Drill: d, region: region, random: random, brittle: shuffled(random, region.Nodes)[0],
		amendments: amendments{town: town, away: away, choice: d.Rand("amendments of " + region.Name)},
	}
}

// blow deals the region its share of the kinds of fault, so that even the
// shortest storm has them all, and then draws from all of them until the end.
func (s *squall) blow(ctx context.Context, share int, end time.Time) error {
	defer s.stories.Wait()
	each := len(squallFaults) / stormRegions
	deck := shuffled(s.random, squallFaults[share*each:][:each])
	for dealt := 0; dealt < each || time.Now().Before(end); dealt++ {
		if len(deck) == 0 {
			deck = shuffled(s.random, squallFaults)
		}
		if err := s.suffer(ctx, deck[0].kind, deck[0].strike); err != nil {
			return fmt.Errorf("%s, in the %s at %v: %w", s.region.Name, deck[0].kind, s.fault.From, err)
		}
		deck = deck[1:]
		s.wait(ctx, 0, time.Second)
	}
	return s.recover(ctx)
}

func (s *squall) suffer(ctx context.Context, kind string, strike func(*squall, context.Context) error) error {
	if err := errors.Join(s.recover(ctx), s.prepareAmendment(ctx)); err != nil {
		return err
	}
	leader, others, err := s.Leader(ctx, s.region)
	if err != nil {
		return err
	}
	// Most faults strike the first of the nodes, which half the time leads.
	s.leader, s.nodes = leader, slices.Insert(shuffled(s.random, others), s.random.IntN(2)*(1+s.random.IntN(len(others))), leader)
	finish, err := s.amend(ctx, kind)
	if err != nil {
		return err
	}
	s.fault = record.Fault{Kind: kind, Region: s.region.ID, From: record.Now()}
	s.Sayf("%v %s: %s; nodes %v, led by %v", s.fault.From, s.region.Name, kind, places(s.nodes), place(leader))
	err = strike(s, ctx)
	s.Net.HealNodesOf(s.region)
	err = errors.Join(err, s.recover(ctx))
	s.EndFault(s.fault)
	return errors.Join(err, finish())
}

func (s *squall) wait(ctx context.Context, least, most time.Duration) {
	Sleep(ctx, between(s.random, least, most))
}

// minority returns one node or two. With a third dead and being replaced, two are too many.
func (s *squall) minority() []*localnet.Node {
	struck := s.nodes[:1+s.random.IntN(2)]
	s.fault.Outage = len(struck) == 2 && s.vacancy != nil && !slices.Contains(struck, s.vacancy)
	return struck
}

// mustPay demands a decision from the nodes that are up, with no help.
func (s *squall) mustPay(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if o := s.payOne(ctx, s.region.ID, record.AnyNode); !o.Answer.Decided() && !s.foundDamage(s.brittle) {
		return fmt.Errorf("the region did not resume unaided: %v", &o)
	}
	return nil
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}

func shuffled[T any](random *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

func places(nodes []*localnet.Node) (text string) {
	for _, node := range nodes {
		text += fmt.Sprint(uint8(place(node)))
	}
	return text
}
