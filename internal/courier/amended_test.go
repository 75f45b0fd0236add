package courier

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/courier/spool/spooltest"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// nextKeys gives node 5 and any others their next keys, and returns what brings them into force.
func nextKeys(i *island, others ...charter.NodeID) (amend func()) {
	entry := *i.Network.Charter.Region(i.ID)
	entry.Nodes = slices.Clone(entry.Nodes)
	for _, id := range append(others, 5) {
		i.stop(id)
		i.Configs[id].Keys.Rotate()
		i.StartAll()
		i.openCourier(id)
		entry.Node(id).CheckpointKey = i.Configs[id].Keys.Public(id).CheckpointKey
	}
	amendment := i.Network.Sign(i.Network.Charter.Next(charter.Amendment{Region: &entry}).Draft())
	return func() {
		nodetest.Eventually(i.t, "the amendment", func(ctx context.Context) bool { return i.Nodes[1].Notice(ctx, amendment) == nil })
	}
}

func mustTakeAll(t *testing.T, at *Courier, frames []byte, credited uint64) {
	t.Helper()
	got, err := at.Unload(nodetest.Patience(t), bytes.NewReader(frames))
	if err != nil || got.Skipped() != 0 || got.Credited != credited {
		t.Fatalf("unloading gave %+v, %v; want %d credited and nothing skipped", got, err, credited)
	}
}

func TestAStatementFromBeforeARotationIsOldAndNotForged(t *testing.T) {
	home, away := pair(t)
	home.export(away.ID, 3, noMemo)
	late := home.load()
	nextKeys(home)()
	away.reopenCouriers(patient)
	for _, piece := range home.load() {
		if piece.Parcel == nil {
			mustTakeAll(t, away.couriers[1], piece.Frame, 0)
		}
	}
	mustTakeAll(t, away.couriers[1], framesOf(late), 3)
}

// A laggard has not applied its region's amendments until it is told to catch up.
type laggard struct {
	Node
	founding *charter.Charter
	caughtUp atomic.Bool
}

func (l *laggard) CatchUp(ctx context.Context) error {
	defer l.caughtUp.Store(true)
	return l.Node.CatchUp(ctx)
}

func (l *laggard) Charter() *charter.Charter {
	if l.caughtUp.Load() {
		return l.Node.Charter()
	}
	return l.founding
}

func TestANodeThatIsBehindCatchesUpBeforeItCallsAParcelForged(t *testing.T) {
	home, away := pair(t)
	home.export(away.ID, 3, noMemo)
	nextKeys(home)()
	pieces := home.load()
	away.reopenCouriers(func(n Node) Node { return &laggard{Node: patient(n), founding: away.Network.Charter} })
	mustTakeAll(t, away.couriers[1], framesOf(pieces[:len(pieces)-1]), 0)
	mustTakeAll(t, away.couriers[2], framesOf(pieces[len(pieces)-1:]), 3)
}

// An interrupted load does something as its first bytes are written.
type interrupted struct {
	bytes.Buffer
	by func()
}

func (i *interrupted) Write(p []byte) (int, error) {
	i.by()
	return i.Buffer.Write(p)
}

func TestALoadNeedsNoAmendmentThatItDoesNotCarry(t *testing.T) {
	home, away := pair(t)
	home.export(away.ID, 3, noMemo)
	loaded := &interrupted{by: sync.OnceFunc(nextKeys(home))}
	nodetest.Eventually(t, "a load", func(ctx context.Context) bool {
		loaded.Reset()
		return home.couriers[1].Load(ctx, loaded, cargo.Wanted{}) == nil
	})
	away.reopenCouriers(patient)
	mustTakeAll(t, away.couriers[1], loaded.Bytes(), 3)
}

// withAllNodesReplaced returns the charter under which no node of a region can open what was sealed at the founding.
func withAllNodesReplaced(t *testing.T, network *chartertest.Network, region charter.RegionID) *charter.Charter {
	amended := network.Charter
	for place := range charter.RegionSize {
		amended = withNodeReplaced(t, network, amended, region, place)
	}
	return amended
}

func withNodeReplaced(t *testing.T, network *chartertest.Network, in *charter.Charter, region charter.RegionID, place int) *charter.Charter {
	entry := *in.Region(region)
	entry.Nodes = slices.Clone(entry.Nodes)
	entry.Nodes[place] = network.NodeKeys("successor", place).Public(charter.NodeID(6 + place))
	amended, err := in.Preview(in.Next(charter.Amendment{Region: &entry}))
	check(t, err)
	return amended
}

// A recharteredNode changes its charter when it is told to, with no news in its ledger.
type recharteredNode struct {
	Node
	charter *atomic.Pointer[charter.Charter]
}

func (n recharteredNode) Charter() *charter.Charter { return n.charter.Load() }

func TestARelayDropsWhatItsCharterHasSpoiledWheneverItLearnsOfThat(t *testing.T) {
	t.Parallel()
	relay := archipelago(t, 1, 3, Config{})[0]
	var current atomic.Pointer[charter.Charter]
	current.Store(relay.Network.Charter)
	relay.reopenCouriers(func(n Node) Node { return recharteredNode{n, &current} })
	if kept := relay.leader().keepForRelay(spooltest.Parcel(t, relay.Network, 2, certificate.Exports, 0)); kept.Relayed != 1 {
		t.Fatalf("the relay says %+v", kept)
	}
	current.Store(withAllNodesReplaced(t, relay.Network, 3))
	for _, c := range relay.couriers {
		nodetest.Eventually(t, "an empty hold", func(context.Context) bool { return c.spool.Bytes() == 0 })
	}
}

func TestAParcelThatWasCheckedUnderAnOlderCharterDoesNotSlipIntoAHold(t *testing.T) {
	network := chartertest.New("slipped", 3)
	hold, err := spool.Open(vfs.NewMem(), "hold", 1<<20)
	check(t, err)
	hold.NoteCharter(withAllNodesReplaced(t, network, 3))
	if kept := hold.Keep(network.Charter, 2, spooltest.Parcel(t, network, 1, certificate.Exports, 0)); kept.Unopened != 1 || hold.Bytes() > 0 {
		t.Errorf("it says %+v, and holds %v", kept, hold.Spans())
	}
}
