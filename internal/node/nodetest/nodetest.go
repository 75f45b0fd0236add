// Package nodetest runs regions inside a test's own process, with real sockets
// and disks.
package nodetest

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// A Region is five nodes, of which any may be stopped.
type Region struct {
	ID      charter.RegionID
	Network *chartertest.Network
	Configs map[charter.NodeID]node.Config
	Nodes   map[charter.NodeID]*node.Node // those that run

	t         testing.TB
	logDir    string
	explained bool
}

// Network returns a test network whose nodes have free loopback addresses.
func Network(t testing.TB, regions int) *chartertest.Network {
	network := chartertest.New(t.Name(), regions)
	network.Charter.NumberedInOrder = charter.MaxAccounts
	network.Charter.InflowCap = charter.MaxAmount
	for _, region := range network.Charter.Regions {
		for i := range region.Nodes {
			entry := &region.Nodes[i]
			entry.Peer, entry.Link, entry.API = FreeAddress(t), FreeAddress(t), FreeAddress(t)
		}
	}
	return network
}

// FreeAddress returns an address that nothing listens on. Each has a loopback
// host of its own where the system allows, so no other test can take its port
// while a node restarts. The port lies below those that kernels hand out, since
// a program that listens on every host could be given one of those.
func FreeAddress(t testing.TB) string {
	var random [4]byte
	rand.Read(random[:])
	host := net.IPv4(127, 1+random[0]%250, random[1], 1+random[2]%250)
	listener, err := net.Listen("tcp", (&net.TCPAddr{IP: host, Port: 30000 + int(random[3])}).String())
	if err != nil {
		listener, err = net.Listen("tcp", "127.0.0.1:0")
	}
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

// Found founds and starts one of a network's regions, until the test ends.
func Found(t testing.TB, network *chartertest.Network, id charter.RegionID, amendments ...[]byte) *Region {
	t.Helper()
	r := &Region{
		ID: id, Network: network, Configs: map[charter.NodeID]node.Config{}, Nodes: map[charter.NodeID]*node.Node{},
		t: t, logDir: t.TempDir(),
	}
	founded := network.Charter.Region(id) // An amendment may have added it.
	for member, keys := range network.Regions[id].Nodes {
		r.Configs[member] = node.Config{
			Charter: network.Charter, Amendments: amendments, Region: id, ID: member, Keys: keys,
			HomeDir: t.TempDir(), DataDir: t.TempDir(), RunDir: t.TempDir(), Small: true, Log: r.newLog(member),
			NoFollower: founded == nil || founded.Follower == charter.Key{},
			Patience:   time.Second, // On a busy machine the lead would otherwise move under a test.
		}
		if err := node.Found(r.Configs[member]); err != nil {
			t.Fatal(err)
		}
	}
	r.StartAll()
	return r
}

// Start starts a node on the disk that it has.
func (r *Region) Start(id charter.NodeID) *node.Node {
	r.t.Helper()
	started, err := node.Open(r.Configs[id])
	if err != nil {
		r.t.Fatal(err)
	}
	r.Nodes[id] = started
	r.t.Cleanup(r.end) // before its directories go
	return started
}

// StartAll starts the nodes that are stopped, and waits until all are ready.
func (r *Region) StartAll() {
	r.t.Helper()
	for id := range r.Configs {
		if r.Nodes[id] == nil {
			r.Start(id)
		}
	}
	for id, started := range r.Nodes {
		if err := started.WaitReady(Patience(r.t)); err != nil {
			r.t.Fatalf("node %d waits: %s", id, started.Status().Consensus.Waiting)
		}
	}
}

// Stop stops a node.
func (r *Region) Stop(id charter.NodeID) {
	if err := r.Nodes[id].Close(); err != nil {
		r.t.Errorf("stopping node %d: %v", id, err)
	}
	delete(r.Nodes, id)
}

// StopAll stops the nodes that run.
func (r *Region) StopAll() {
	for id := range r.Nodes {
		r.Stop(id)
	}
}

// LoseVolumes deletes a running node's closed volumes, and keeps it from fetching them again
// until the test allows, by a file where it would make a directory.
func (r *Region) LoseVolumes(id charter.NodeID) (allow func()) {
	r.t.Helper()
	obstacle := filepath.Join(r.Configs[id].DataDir, "store", "fetched")
	err := errors.Join(os.RemoveAll(obstacle), os.WriteFile(obstacle, nil, 0o600))
	books := r.Nodes[id].Store
	for _, label := range books.Volumes() {
		err = errors.Join(err, books.DropVolume(label.Number))
	}
	if err != nil {
		r.t.Fatal(err)
	}
	return func() { os.Remove(obstacle) }
}

// Any returns one of the nodes that run. A test of when a node gives up takes its Node, or one of Nodes.
func (r *Region) Any() PatientNode {
	for _, running := range r.Nodes {
		return Patient(running)
	}
	return PatientNode{}
}

// Leader waits until a node knows of a leader, and returns its id.
func (r *Region) Leader() (leader charter.NodeID) {
	r.t.Helper()
	Eventually(r.t, "a leader", func(context.Context) bool {
		leader = r.Any().Leader()
		return leader != 0
	})
	return leader
}

// Sign signs an order under a fresh id.
func (r *Region) Sign(account charter.AccountID, body order.Body, secrets ...*charter.Secret) *order.Signed {
	r.t.Helper()
	unsigned := order.Order{Network: r.Network.Charter.Network, Region: r.ID, Account: account, ID: order.NewID(), Body: body}
	signed, err := unsigned.Sign(secrets...)
	if err != nil {
		r.t.Fatal(err)
	}
	return signed
}

// Submit sends an order until its answer is neither busy nor unknown.
func (r *Region) Submit(signed *order.Signed) (answer replica.Answer) {
	r.t.Helper()
	Eventually(r.t, "a definite answer", func(ctx context.Context) bool {
		answer = r.Any().Node.Submit(ctx, signed)[0] // Another node each time, since one may never answer.
		return !errors.Is(answer.Err, replica.ErrBusy) && !errors.Is(answer.Err, replica.ErrUnknown)
	})
	return answer
}

// Do signs and submits an order, which must be carried out.
func (r *Region) Do(account charter.AccountID, body order.Body, secrets ...*charter.Secret) replica.Answer {
	r.t.Helper()
	answer := r.Submit(r.Sign(account, body, secrets...))
	if answer.Err != nil || answer.Receipt.Refusal != 0 {
		r.t.Fatalf("%s: %+v", body.Kind(), answer)
	}
	return answer
}

// DoAll submits orders in one batch, and sends again any that had no definite answer. All must be carried out.
func (r *Region) DoAll(orders ...*order.Signed) {
	r.t.Helper()
	for at, answer := range r.Any().Submit(Patience(r.t), orders...) {
		if answer.Err != nil {
			answer = r.Submit(orders[at])
		}
		if answer.Err != nil || answer.Receipt.Refusal != 0 {
			r.t.Fatalf("%s: %+v", orders[at].Body.Kind(), answer)
		}
	}
}

// Member returns the secret of an account that Populate opened.
func (r *Region) Member(account charter.AccountID) *charter.Secret {
	return r.Network.Secret("member", r.ID, account)
}

// Populate opens accounts 1 to count in a new region, with a balance each.
func (r *Region) Populate(count charter.AccountID, balance charter.Amount) {
	r.t.Helper()
	var opening order.Open
	var funding order.PayMany
	for account := charter.AccountID(1); account <= count; account++ {
		opening.Members = append(opening.Members, order.Member{Key: r.Member(account).Key()})
		funding.Shares = append(funding.Shares, order.Share{To: account, Amount: balance})
	}
	officers := r.Network.Regions[r.ID]
	r.Do(charter.Treasury, order.Issue{Number: 1, Amount: charter.Amount(count) * balance}, r.Network.Trustees[:2]...)
	r.Do(charter.Treasury, opening, officers.Registrars[0])
	r.Do(charter.Treasury, funding, officers.Treasurer)
}

// Patience returns a context long enough for anything, on the slowest machine.
func Patience(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// CatchUp waits until a node holds all that any had answered. Node.CatchUp gives up within
// seconds, and at once if the node is far behind, as on a busy machine it may be.
func CatchUp(t testing.TB, n *node.Node) {
	t.Helper()
	Eventually(t, "the node to catch up", func(ctx context.Context) bool { return n.CatchUp(ctx) == nil })
}

// Eventually waits for a condition, and fails the test if it never holds.
func Eventually(t testing.TB, what string, holds func(context.Context) bool) {
	t.Helper()
	for ctx := Patience(t); !holds(ctx); {
		select {
		case <-ctx.Done():
			t.Fatalf("still waiting for %s", what)
		case <-time.After(10 * time.Millisecond):
		}
	}
}
