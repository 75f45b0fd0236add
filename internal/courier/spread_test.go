package courier

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/store"
)

func TestVisitsGoOnWhileAPeerThatIsOwedALineIsOutOfReach(t *testing.T) {
	dark, unvisited := newPeer(2), newPeer(3)
	dark.stated.Store(1)
	now := time.Unix(1e9, 0)
	round := errandRound{visited: now}
	calls := map[*peer]int{}
	for range 3 * visitEvery / time.Second {
		now = now.Add(time.Second)
		next := round.next(now, []*peer{dark, unvisited})
		next.calledAt.Store(now.UnixNano())
		calls[next]++
	}
	if calls[unvisited] != 3 {
		t.Errorf("the other peer had %d visits in the time for three", calls[unvisited])
	}
}

// Every region has a new statement at each hello, and the last one's is the longest. The budget is for one at a time.
func TestEveryRegionsStatementGetsItsTurnInAShortBudget(t *testing.T) {
	t.Parallel()
	const regions = 20
	config := Config{BitsPerSecond: 128_000, standing: standingLinks}
	running := archipelago(t, 1, regions, config)[0].leader()
	bare := func() *Courier {
		return &Courier{node: running.node, spool: running.spool, config: config, board: newBoard(), routes: newRoutes(time.Minute), statements: newStatementBudget(config)}
	}
	statements := func(number uint64) (all []ledger.Notice) {
		for region := charter.RegionID(3); region <= regions; region++ {
			all = append(all, ledger.Notice{Kind: ledger.Statement, Region: region, Number: number, Raw: make([]byte, 8000)})
		}
		all[len(all)-1].Raw = make([]byte, 26_000)
		return all
	}
	caller := &session{Courier: bare(), peer: newPeer(2), greetings: newGreetings()}
	caller.board.post(statements(2))
	called := bare()
	called.board.post(statements(1))

	now, taken := time.Now(), map[charter.RegionID]int{}
	for hello := range 5000 {
		now = now.Add(time.Minute)
		offered, _ := caller.offers(true)
		for _, notice := range offered {
			if called.affords(now, offerOf(notice), 2, false) && hello > 10 {
				taken[notice.Region]++
			}
		}
	}
	if len(taken) != regions-2 {
		t.Errorf("once the budget was short, the statements that were asked for were only these: %v", taken)
	}
}

// The fourth region is no neighbour of the first, has no trade, and reaches no other.
func TestARegionThatOnlyCallsIsGivenTheAmendments(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 4, 4, Config{standing: 1})
	home, near, far := islands[0], islands[1], islands[3]
	window(true, home, near)
	nextKeys(home)()
	nodetest.Eventually(t, "the neighbour to hear", func(context.Context) bool { return near.Any().Charter().Number == 1 })
	// While it has no link, the first region calls anyone. So the one under the new charter must stand first.
	window(true, home, near)
	home.export(near.ID, 1, noMemo)
	home.awaitSettled()
	window(true, home, far)
	nodetest.Eventually(t, "the amendment to arrive", func(context.Context) bool { return far.Any().Charter().Number == 1 })
}

// A skipsLines node is not ready for the first line that it is sent.
type skipsLines struct {
	Node
	skipped *atomic.Bool
}

func (n skipsLines) Notice(ctx context.Context, notice []byte) error {
	if certificate.IsLine(notice) && !n.skipped.Swap(true) {
		return ledger.ErrEarly
	}
	return n.Node.Notice(ctx, notice)
}

func TestALineThatIsSkippedIsSentAgain(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 4, 4, Config{standing: 1, RelayAfter: time.Second})
	home, near, far := islands[0], islands[1], islands[3]
	skipped := new(atomic.Bool)
	far.reopenCouriers(func(n Node) Node { return skipsLines{n, skipped} })
	window(true, home, near)
	nodetest.Eventually(t, "a standing link", func(context.Context) bool { return home.leader().Status().Peers[0].Connected })
	window(true, home, far)
	far.export(home.ID, 1, noMemo)
	far.await("the acknowledgement", func(view *store.View) bool {
		said := view.SaidBy(home.ID)
		return said != nil && said.Imported.Count == 1
	})
}
