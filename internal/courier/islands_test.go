package courier

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

const purse = 1_000_000

// An island is a running region with a courier on each node. Its account 1
// starts with a purse, and its links start paused.
type island struct {
	*nodetest.Region
	t        testing.TB
	config   Config
	couriers map[charter.NodeID]*Courier
	dirs     map[charter.NodeID]string
	logDir   string
}

// archipelago founds the first few regions of a network of so many.
func archipelago(t testing.TB, running, regions int, config Config) []*island {
	return foundIslands(t, nodetest.Network(t, regions), running, config)
}

func foundIslands(t testing.TB, network *chartertest.Network, running int, config Config) (islands []*island) {
	for id := range charter.RegionID(running) {
		i := &island{nodetest.Found(t, network, id+1), t, config, map[charter.NodeID]*Courier{}, map[charter.NodeID]string{}, t.TempDir()}
		i.Populate(1, purse)
		i.setPaused(true)
		t.Cleanup(func() {
			if t.Failed() {
				i.explain()
			}
			for _, c := range i.couriers {
				c.Close()
			}
		})
		for node := range i.Nodes {
			i.openCourier(node)
		}
		islands = append(islands, i)
	}
	return islands
}

func pair(t *testing.T) (home, away *island) {
	t.Parallel()
	islands := archipelago(t, 2, 2, Config{})
	return islands[0], islands[1]
}

func pairAtLevel(t *testing.T, level charter.Level) (home, away *island) {
	t.Parallel()
	network := nodetest.Network(t, 2)
	network.Charter.Level = level
	islands := foundIslands(t, network, 2, Config{})
	return islands[0], islands[1]
}

func (i *island) openCourier(node charter.NodeID) {
	config := i.config
	if i.dirs[node] == "" {
		i.dirs[node] = i.Configs[node].RunDir
	}
	config.Dir = i.dirs[node]
	config.Log = slog.New(slog.NewTextHandler(logFile(filepath.Join(i.logDir, fmt.Sprintf("region%d-couriers.log", i.ID))), nil)).With("self", node)
	if os.Getenv("ISLANDLINE_LOG_LEVEL") == "debug" {
		config.Log = slog.New(slog.NewTextHandler(i.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("region", i.ID, "self", node)
	}
	opened, err := Open(i.Nodes[node], config)
	check(i.t, err)
	i.couriers[node] = opened
}

// reopenCouriers puts something between each courier and its node.
func (i *island) reopenCouriers(wrap func(Node) Node) {
	for id, c := range i.couriers {
		c.Close()
		reopened, err := Open(wrap(i.Nodes[id]), c.config)
		check(i.t, err)
		i.couriers[id] = reopened
	}
}

// patient is for tests that unload once, and count exactly what came of it.
func patient(n Node) Node { return nodetest.Patient(n.(*node.Node)) }

func (i *island) stop(node charter.NodeID) {
	i.couriers[node].Close()
	delete(i.couriers, node)
	i.Stop(node)
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// setPaused returns once every courier has obeyed.
func (i *island) setPaused(paused bool, peers ...charter.RegionID) {
	nodetest.Eventually(i.t, "the links to be set", func(ctx context.Context) bool {
		return i.Any().SetPaused(ctx, i.Any().Charter().Region(i.Any().Region()).Operators[0], paused, peers...) == nil
	})
	for _, n := range i.Nodes {
		nodetest.Eventually(i.t, "each node to hear", func(ctx context.Context) bool { return n.CatchUp(ctx) == nil })
	}
	for _, c := range i.couriers {
		c.mu.Lock()
		c.arrangeLinks()
		c.mu.Unlock()
	}
}

// window opens or closes the link between two islands.
func window(open bool, a, b *island) {
	a.setPaused(!open, b.ID)
	b.setPaused(!open, a.ID)
}

func (i *island) leader() (leader *Courier) {
	nodetest.Eventually(i.t, "a leader", func(context.Context) bool {
		leader = i.couriers[i.Any().Leader()]
		return leader != nil && leader.leads()
	})
	return leader
}

// export pays one minor unit to account 1 of another region, count times.
func (i *island) export(to charter.RegionID, count int, memo func() string) {
	for count > 0 {
		batch := make([]*order.Signed, min(count, 200))
		for at := range batch {
			batch[at] = i.Sign(1, order.Pay{To: charter.Address{Region: to, Account: 1}, Amount: 1, Memo: memo()}, i.Member(1))
		}
		for at, answer := range i.Any().Submit(nodetest.Patience(i.t), batch...) {
			if answer.Err != nil {
				answer = i.Submit(batch[at])
			}
			if answer.Err != nil || answer.Receipt.Refusal != 0 {
				i.t.Fatalf("%+v", answer)
			}
		}
		count -= len(batch)
	}
}

func noMemo() string { return "" }

func randomMemo() string { return rand.Text()[:16] + rand.Text()[:16] }

func (i *island) await(what string, holds func(*store.View) bool) {
	i.t.Helper()
	nodetest.Eventually(i.t, what, func(ctx context.Context) (held bool) {
		return i.Any().Read(ctx, func(view *store.View) error { held = holds(view); return nil }) == nil && held
	})
}

func (i *island) balance() (balance charter.Amount) {
	i.await("a read", func(view *store.View) bool { balance = view.Balance(1); return true })
	return balance
}

func (i *island) awaitBalance(want charter.Amount) {
	i.t.Helper()
	i.await("the balance", func(view *store.View) bool { return view.Balance(1) == want })
}

// awaitSettled waits until every export has its outcome.
func (i *island) awaitSettled() {
	i.t.Helper()
	i.await("every outcome", func(view *store.View) bool {
		return !slices.ContainsFunc(view.Peers(), func(peer ledger.Peer) bool { return peer.PendingCount > 0 })
	})
}

func (i *island) taken() (total cargo.Delivery) {
	for _, c := range i.couriers {
		total.Add(c.Status().Taken)
	}
	return total
}

// interpose sends an island's calls to another through a proxy, which passes
// on only as many bytes of each call as allow says, and then cuts it.
func interpose(from, to *island, allow func() int64) {
	from.config.Via = make(map[string]string)
	for _, node := range to.Network.Charter.Region(to.ID).Nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(from.t, err)
		from.t.Cleanup(func() { listener.Close() })
		from.config.Via[node.Link] = listener.Addr().String()
		go func() {
			for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
				go forward(caller, node.Link, allow())
			}
		}()
	}
	for node, c := range from.couriers {
		c.Close()
		from.openCourier(node)
	}
}

func forward(caller net.Conn, address string, allowed int64) {
	defer caller.Close()
	called, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer called.Close()
	var replies sync.WaitGroup
	replies.Go(func() { io.Copy(caller, called); caller.Close() })
	io.CopyN(called, caller, allowed)
	called.(*net.TCPConn).CloseWrite()
	replies.Wait()
}
