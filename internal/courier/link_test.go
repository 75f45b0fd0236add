package courier

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func TestABacklogSettlesWhenTheLinkReturnsAndItsCancelsWin(t *testing.T) {
	home, away := pair(t)
	home.export(away.ID, 5000, noMemo)
	for _, index := range []uint64{0, 4999} {
		home.Do(1, order.Cancel{Destination: away.ID, Index: index}, home.Member(1))
	}
	away.awaitBalance(purse)

	window(true, home, away)
	home.awaitSettled()
	home.awaitBalance(purse - 4998)
	away.awaitBalance(purse + 4998)
	for _, i := range []*island{home, away} {
		nodetest.Eventually(t, "statements to acknowledge everything", func(ctx context.Context) bool {
			manifest, err := i.leader().Manifest(ctx)
			return err == nil && len(manifest.Unsettled) == 0
		})
	}
	if peer := home.leader().Status().Peers[0]; peer.LastHeard == 0 || peer.SentBytes == 0 || peer.ReceivedBytes == 0 {
		t.Errorf("the status says %+v", peer)
	}
}

func TestALinkCarriesOnWhenEitherLeaderIsLost(t *testing.T) {
	home, away := pair(t)
	window(true, home, away)
	for round, loser := range []*island{home, away, home, away} {
		home.export(away.ID, 50, noMemo)
		away.export(home.ID, 20, noMemo)
		loser.stop(loser.leader().node.ID())
		home.export(away.ID, 1, noMemo)
		home.awaitSettled()
		away.awaitSettled()
		away.awaitBalance(purse + 31*charter.Amount(round+1))
	}
}

func TestALinkThatKeepsBreakingDeliversWithoutStartingOver(t *testing.T) {
	home, away := pair(t)
	home.export(away.ID, 3000, randomMemo) // One parcel of them all would be over 50 KB.
	var calls atomic.Int64
	interpose(home, away, func() int64 { calls.Add(1); return rand.Int64N(24_000) })
	window(true, home, away)
	home.awaitSettled()
	away.awaitBalance(purse + 3000)
	if taken := away.taken(); calls.Load() < 3 || taken.Duplicates > 1500 || taken.Skipped() > 0 {
		t.Errorf("%d calls brought %+v", calls.Load(), taken)
	}
}

func TestASteadyTradeSharesItsCheckpoints(t *testing.T) {
	home, away := pair(t)
	window(true, home, away)
	start := time.Now()
	for range 300 {
		home.export(away.ID, 1, noMemo)
	}
	home.awaitSettled()
	if parcels, allowed := away.taken().Parcels, 2+uint64(time.Since(start)/linger); parcels > allowed {
		t.Errorf("300 exports took %d parcels, when time allowed for %d", parcels, allowed)
	}
}

// A polledNode counts how often its courier has looked for a new statement.
type polledNode struct {
	Node
	polls *atomic.Int64
}

func (n polledNode) Statement(ctx context.Context) ([]byte, error) {
	defer n.polls.Add(1)
	return n.Node.Statement(ctx)
}

func TestASettledLinkFallsSilent(t *testing.T) {
	home, away := pair(t)
	var polls atomic.Int64
	home.reopenCouriers(func(node Node) Node { return polledNode{node, &polls} })
	window(true, home, away)
	home.export(away.ID, 10, noMemo)
	home.awaitSettled()

	var last PeerStatus
	var since int64
	nodetest.Eventually(t, "two polls with not a byte between them", func(context.Context) bool {
		if now := home.leader().Status().Peers[0]; now != last {
			last, since = now, polls.Load()
		}
		return last.Connected && polls.Load() > since+2
	})
}

func TestAPauseOutlastsARestartAndStopsBothDirections(t *testing.T) {
	home, away := pair(t)
	away.setPaused(false)
	var refused atomic.Int64
	interpose(away, home, func() int64 { refused.Add(1); return 1 << 30 })
	for node, c := range home.couriers {
		c.Close()
		home.openCourier(node)
	}
	home.export(away.ID, 1, noMemo)
	away.export(home.ID, 2, noMemo)
	before := refused.Load()
	nodetest.Eventually(t, "each node to be called", func(context.Context) bool { return refused.Load() > before+charter.RegionSize })
	if home.taken().Bytes+away.taken().Bytes > 0 {
		t.Fatal("cargo crossed a paused link")
	}
	home.setPaused(false)
	home.awaitBalance(purse + 1)
	away.awaitBalance(purse - 1)
}

func TestANodeThatWasDownLearnsOfAPause(t *testing.T) {
	home, _ := pair(t)
	home.setPaused(false)
	home.stop(5)
	home.setPaused(true)
	home.Start(5)
	home.openCourier(5)
	nodetest.Eventually(t, "it to catch up", func(ctx context.Context) bool { return home.Nodes[5].CatchUp(ctx) == nil })
	if !home.couriers[5].Status().Paused {
		t.Fatal("it would open the links if it came to lead")
	}
}

// rotateEveryKey gives each node new keys, by one amendment each.
func rotateEveryKey(i *island) {
	entry := *i.Network.Charter.Region(i.ID)
	entry.Nodes = slices.Clone(entry.Nodes)
	amended := i.Network.Charter
	for at, old := range entry.Nodes {
		i.stop(old.ID)
		keys := i.Configs[old.ID].Keys
		keys.Rotate()
		i.StartAll()
		i.openCourier(old.ID)
		entry.Nodes[at] = keys.Public(old.ID)
		entry.Nodes[at].Peer, entry.Nodes[at].Link, entry.Nodes[at].API = old.Peer, old.Link, old.API
		amendment := i.Network.Sign(amended.Next(charter.Amendment{Region: &entry}).Draft())
		var err error
		if amended, err = amended.Amend(amendment); err != nil {
			i.t.Fatal(err)
		}
		nodetest.Eventually(i.t, "the amendment", func(ctx context.Context) bool { return i.Any().Notice(ctx, amendment) == nil })
	}
}

func TestARegionThatChangedEveryKeyDuringASplitIsRecognised(t *testing.T) {
	home, away := pair(t)
	home.export(away.ID, 3, noMemo)
	away.export(home.ID, 1, noMemo)
	rotateEveryKey(away)

	window(true, home, away)
	home.awaitSettled()
	away.awaitSettled()
	home.awaitBalance(purse - 2)
	home.await("a statement by the newest keys", func(view *store.View) bool {
		held := slices.Collect(view.NoticesOf(ledger.Statement, away.ID))
		return len(held) == 1 && held[0].Epoch == charter.RegionSize
	})
}

func TestAStrangerIsToldNothingAndCanHandOverNoCargo(t *testing.T) {
	home, away := pair(t)
	home.export(away.ID, 1, noMemo)
	away.setPaused(false)
	secret := charter.NewSecret()
	config := charter.MutualTLS(func() *charter.Secret { return secret }, func(charter.Key) error { return nil })
	config.NextProtos = []string{linkProtocol}
	conn, err := tls.Dial("tcp", away.Network.Charter.Region(away.ID).Node(away.leader().node.ID()).Link, config)
	check(t, err)
	defer conn.Close()

	check(t, writeMessage(conn, kindHello, hello{asks: []charter.RegionID{away.ID}}.encode()))
	_, body, err := readMessage(conn, fromCalled)
	if check(t, err); !slices.Equal(body, answer{standing: stranger}.encode()) {
		t.Errorf("the stranger was told %x", body)
	}
	genuine := home.load()
	check(t, writeMessage(conn, kindFrame, genuine[len(genuine)-1].Frame))
	if _, _, err := readMessage(conn, fromCalled); err == nil || away.taken().Parcels > 0 {
		t.Error("the stranger's parcel was taken")
	}
}

func TestAForkIsShownEvenThoughThePeerSaysItHasThoseRecords(t *testing.T) {
	home, away := pair(t)
	lostPast := certificatetest.NewSource(home.Network, home.ID, away.ID, certificate.Exports)
	for range 10 {
		lostPast.Export(certificate.Export{Payer: 1, Payee: 1, Amount: 7})
	}
	nodetest.Eventually(t, "the import", func(ctx context.Context) bool {
		_, err := away.Any().Import(ctx, lostPast.Slice(0, 10))
		return err == nil
	})
	home.export(away.ID, 4, noMemo)
	interpose(away, home, func() int64 { return 0 }) // Or home would find out first, from the outcome.
	window(true, home, away)
	away.await("the halt", func(view *store.View) bool { return len(view.Halts()) > 0 })
}

func TestNothingPaidAfterAPauseLeavesOnALinkThatIsStillClosing(t *testing.T) {
	home, away := pair(t)
	linked := func(context.Context) bool {
		for _, c := range home.couriers {
			if slices.ContainsFunc(c.Status().Peers, func(p PeerStatus) bool { return p.Connected }) {
				return true
			}
		}
		return false
	}
	away.setPaused(false)
	home.setPaused(false)
	nodetest.Eventually(t, "the link to open", linked)
	nodetest.Eventually(t, "the pause", func(ctx context.Context) bool {
		return home.Any().SetPaused(ctx, home.Any().Charter().Region(home.Any().Region()).Operators[0], true) == nil
	})
	home.export(away.ID, 1, noMemo)
	nodetest.Eventually(t, "the link to close", func(ctx context.Context) bool { return !linked(ctx) })
	if away.taken().Credited > 0 {
		t.Fatal("an export crossed a paused link")
	}
}

// A slowToPause node hears of a pause only when it is told to catch up, as one that is behind would.
type slowToPause struct {
	Node
	mu    sync.Mutex
	heard ledger.Pauses
}

func (n *slowToPause) CatchUp(ctx context.Context) error {
	err := n.Node.CatchUp(ctx)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.heard = n.Node.Pauses()
	return err
}

func (n *slowToPause) Pauses() ledger.Pauses {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.heard
}

func TestNothingPaidAfterAPauseComesInOnALinkThatIsStillClosing(t *testing.T) {
	home, away := pair(t)
	away.setPaused(false)
	away.reopenCouriers(func(n Node) Node { return &slowToPause{Node: n} })
	home.setPaused(false)
	home.export(away.ID, 1, noMemo)
	home.awaitSettled()

	away.setPaused(true)
	home.export(away.ID, 1, noMemo)
	nodetest.Eventually(t, "the link to close, or the export to cross", func(context.Context) bool {
		return len(home.leader().connected()) == 0 || away.balance() > purse+1
	})
	if away.balance() > purse+1 {
		t.Fatal("an export crossed a paused link")
	}
}
