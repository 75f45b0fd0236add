// Package hostile attacks a drill's own nodes, as a hundred members, a registrar, a
// stranger and a captured region could. It uses only the client and the public formats.
//
// An attack prepares, and then repeats rounds until it is stopped. The gang has
// accounts of its own, which the honest load never touches. It knows which answers
// each request may get, and keeps books from its receipts. Both go into the record
// as errands, for the checker to compare with what was seen.
package hostile

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// An attack's prepare does what it needs beforehand, and says what to repeat.
type attack struct {
	name    string
	prepare func(context.Context, *raid) error
}

var attacks = []attack{
	{"id-clashes", clashIDs},
	{"refunds", refundAmongPayrolls},
	{"payrolls", writePayrolls},
	{"standings", crowdTheLink},
	{"long-pending", readLongPendingList},
	{"unread-pages", leavePagesUnread},
	{"feeds", holdFeeds},
	{"endless-passes", showEndlessPasses},
	{"registrar", obstructOfficers},
	{"unread-charters", leaveChartersUnread},
	{"unknown-kinds", giveUnknownKinds},
	{"unsigned-amendments", postUnsignedAmendments},
	{"padded-amendments", postPaddedAmendments},
	{"purse-keys", swellPurse},
	{"cap-sweeps", forceSweeps},
	{"wide-statements", postWideStatements},
	{"many-statements", postManyStatements},
	{"link-answers", answerLinksFalsely},
}

// Names lists the attacks.
func Names() (names []string) {
	for _, a := range attacks {
		names = append(names, a.name)
	}
	return names
}

// A Gang is every attacker of one drill. Call its methods in this order: Extend,
// Prepare, Start, Stop, Judge, Close.
type Gang struct {
	force  float64
	chosen []attack
	// The captured region attacks. The neighbour is an honest one at the end of a link.
	captured, neighbour *farRegion

	network  *localnet.Network
	home     *localnet.Region
	client   *client.Client
	recorder *record.Recorder
	books    books
	forger   *forger
	raids    []*raid

	stop    context.CancelFunc
	running sync.WaitGroup
}

// New returns a gang for the named attacks, or with no names, for all. Force
// multiplies their numbers and their pace, and is at most 1.
func New(names []string, force float64) (*Gang, error) {
	if force <= 0 || force > 1 {
		return nil, errors.New("the force of the attacks must be above 0, and at most 1")
	}
	for _, name := range names {
		if !slices.Contains(Names(), name) {
			return nil, fmt.Errorf("there is no attack %q: choose from %s", name, strings.Join(Names(), ", "))
		}
	}
	g := &Gang{force: force, stop: func() {}}
	for _, a := range attacks {
		if len(names) == 0 || slices.Contains(names, a.name) {
			g.chosen = append(g.chosen, a)
		}
	}
	return g, nil
}

func (g *Gang) scaled(n int) int { return int(math.Ceil(float64(n) * g.force)) }

// Prepare opens the gang's accounts in home, and lays the ground for each attack.
func (g *Gang) Prepare(ctx context.Context, network *localnet.Network, home *localnet.Region, recorder *record.Recorder) (err error) {
	g.network = network
	g.home = home
	g.recorder = recorder
	g.captured.Region = network.Region(g.captured.name)
	g.neighbour.Region = network.Region(g.neighbour.name)
	g.forger = newForger(network.Charter, g.captured.Region, home.ID)
	g.client, err = client.New(client.Config{Charter: network.Charter, Region: home.ID})
	if err != nil {
		return err
	}
	for _, a := range g.chosen {
		r := newRaid(g, a.name)
		g.raids = append(g.raids, r)
		if err := a.prepare(ctx, r); err != nil {
			return fmt.Errorf("preparing the attack %s: %w", a.name, err)
		}
	}
	return nil
}

// Start begins every attack.
func (g *Gang) Start(ctx context.Context) {
	var going context.Context
	going, g.stop = context.WithCancel(ctx)
	for _, r := range g.raids {
		for _, work := range r.workers {
			g.running.Go(func() { work(ctx, going) })
		}
	}
}

// Stop ends the attacks, but not before each has had an answer, so that however short
// a drill is, none goes untried. It waits for the rounds that have begun.
func (g *Gang) Stop(ctx context.Context) (err error) {
	defer g.running.Wait()
	defer g.stop()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, r := range g.raids {
		for !r.answered() && pause(ctx, 10*time.Millisecond) {
		}
		if !r.answered() {
			err = errors.Join(err, fmt.Errorf("the attack %s never had an answer", r.name))
		}
	}
	return err
}

// Judge records every wrong answer, and each of the gang's accounts beside its books.
// It returns what each attack sent and got, by name.
func (g *Gang) Judge(ctx context.Context) map[string]Counts {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	counts := map[string]Counts{}
	for _, r := range g.raids {
		r.expect(charter.Treasury, "wrong answers", r.wrong, []string(nil))
		for _, m := range r.members {
			r.compare(ctx, m)
		}
		if r.conclude != nil {
			r.conclude(ctx)
		}
		counts[r.name] = r.counts
	}
	return counts
}

// Close ends whatever still runs, and releases the ports and connections.
func (g *Gang) Close() error {
	g.stop()
	g.running.Wait()
	if g.client != nil {
		g.client.Close()
	}
	return errors.Join(g.captured.close(), g.neighbour.close())
}

// pause reports false if ctx ended first.
func pause(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
