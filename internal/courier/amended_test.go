package courier

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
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
