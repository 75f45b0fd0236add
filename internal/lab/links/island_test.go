package links

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

// An island is a region's ledger, its one member, and the couriers of the nodes that are on.
type island struct {
	world    *world
	region   *ledgertest.Region
	member   ledgertest.Member
	dir      string
	config   courier.Config
	couriers map[charter.NodeID]*courier.Courier

	books   *sync.Mutex   // is the world's, unless the story never looks at two ledgers at once
	changed chan struct{} // guarded by books
	charter atomic.Pointer[charter.Charter]
	leader  atomic.Uint64
	cramped atomic.Bool
	// reticent is set if it makes no statement, and so acknowledges nothing.
	reticent atomic.Bool
	// imported, if set, is told of each slice that has been taken. It is called within a change.
	imported func(slice []byte)
}

func linkAddress(region charter.RegionID, node charter.NodeID) string {
	return fmt.Sprintf("node%d.region%d.invalid:1", node, region)
}

// change is the way to write to the ledger.
func (i *island) change(write func()) {
	i.books.Lock()
	defer i.books.Unlock()
	write()
	i.charter.Store(i.region.Charter())
	close(i.changed)
	i.changed = make(chan struct{})
}

func (i *island) nodes() []charter.Node { return i.charter.Load().Region(i.region.ID).Nodes }

func (i *island) anyNode() charter.NodeID { return pick(i.world, i.nodes()...).ID }

func (i *island) elect() { i.leader.Store(uint64(i.anyNode())) }

func (i *island) dirOf(id charter.NodeID) string { return filepath.Join(i.dir, fmt.Sprint(id)) }

func (i *island) start(id charter.NodeID) {
	w := i.world
	config := i.config
	config.Dir, config.Network = i.dirOf(id), port{w.network, i.region.ID}
	if *verbose {
		config.Log = slog.New(slog.NewTextHandler(w.t.Output(), nil)).With("region", i.region.ID, "node", id)
	}
	opened, err := courier.Open(node{i, id, w.ledgers.Regions[i.region.ID].Nodes[id]}, config)
	w.check(err)
	i.couriers[id] = opened
}

func (i *island) stop(id charter.NodeID) {
	i.couriers[id].Close()
	delete(i.couriers, id)
}

func (i *island) switchOn() {
	i.elect()
	for _, node := range i.nodes() {
		i.start(node.ID)
	}
}

func (i *island) switchOff() {
	for id := range i.couriers {
		i.stop(id)
	}
}

func (i *island) restart() {
	i.switchOff()
	i.switchOn()
}

func (i *island) restartUnderItsLeader() {
	for _, node := range i.nodes() {
		i.stop(node.ID)
		i.start(node.ID)
	}
}

// wipe restarts a node without what its courier had on disk.
func (i *island) wipe(id charter.NodeID) {
	i.stop(id)
	i.world.check(os.RemoveAll(i.dirOf(id)))
	i.start(id)
}

// replaceOldestNode makes an amendment, of which only this island hears.
func (i *island) replaceOldestNode() {
	ledgers, entry := i.world.ledgers, *i.charter.Load().Region(i.region.ID)
	leaver, id := entry.Nodes[0].ID, entry.Nodes[len(entry.Nodes)-1].ID+1
	keys := ledgers.NodeKeys("successor", entry.ID, id)
	successor := keys.Public(id)
	successor.Link = linkAddress(entry.ID, id)
	entry.Nodes = append(slices.Clone(entry.Nodes[1:]), successor)
	i.stop(leaver)
	i.change(func() {
		ledgers.Regions[entry.ID].Nodes[id] = keys
		i.world.amendments = append(i.world.amendments, ledgers.Amend(entry))
		for _, amendment := range i.world.amendments[i.region.Charter().Number:] {
			_, err := i.region.Take(amendment)
			i.world.check(err)
		}
	})
	i.leader.CompareAndSwap(uint64(leaver), uint64(i.anyNode()))
	i.start(id)
}
