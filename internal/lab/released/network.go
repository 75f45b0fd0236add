package released

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/courier"
	"kestrelsound.coop/islandline/internal/courier/drive"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// Seed gives every secret of the stopped network.
const Seed = "released"

// What the stopped network's directory holds, besides its nodes'.
const (
	NotesFile     = "notes.json"
	BackupDir     = "backup" // of region 2
	BackupKeyFile = "backup.key"
	DriveDir      = "drive"
)

// Notes are what the release said of the stopped network.
type Notes struct {
	Founding []byte
	Stopped  time.Time
	// Digests are each region's, with all of its log applied.
	Digests      map[charter.RegionID]uint64
	BackupDigest uint64
	// Orders are all that had been answered, and then the corrections that were signed and not yet made.
	Orders [][]byte
	// Ending is what Resume returned.
	Ending []string
}

// A Network is two regions of real nodes in a directory, which only boats connect.
type Network struct {
	*chartertest.Network
	Ports []*Port
	Dir   string
	t     testing.TB
}

// A Port is a region and its harbour office.
type Port struct {
	Configs []node.Config
	Node    nodetest.PatientNode // the first
	// Stop may be called once Start has been.
	Stop func()
	*courier.Courier
	t testing.TB
}

// At lays out a network in a directory, with its clocks put back to some time. It starts no node.
func At(t testing.TB, dir string, founding *charter.Charter, now time.Time) *Network {
	n := &Network{Network: chartertest.New(Seed, len(founding.Regions)), Dir: dir, t: t}
	n.Charter = founding
	for _, region := range founding.Regions {
		port := &Port{t: t}
		via := map[string]string{}
		for _, member := range region.Nodes {
			via[member.Peer] = nodetest.FreeAddress(t)
			home := filepath.Join(dir, fmt.Sprintf("%s-%d", region.Name, member.ID))
			Check(t, os.MkdirAll(home, 0o700))
			port.Configs = append(port.Configs, node.Config{
				Charter: founding, Region: region.ID, ID: member.ID, Keys: n.Regions[region.ID].Nodes[member.ID],
				HomeDir: home, DataDir: filepath.Join(home, "data"), Listen: via[member.Peer], Via: via,
				ClockSkew: time.Until(now), Small: true, Patience: time.Second,
				VolumeBytes: 2 << 10, // so that a short story closes some
			})
		}
		n.Ports = append(n.Ports, port)
	}
	return n
}

// Check ends a test on an error.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Start runs the region until Stop, or the end of the test.
func (p *Port) Start() {
	var nodes []*node.Node
	p.Stop = func() {
		if p.Courier != nil {
			p.Close()
		}
		for _, running := range nodes {
			Check(p.t, running.Close())
		}
		p.Courier, nodes = nil, nil
	}
	p.t.Cleanup(p.Stop)
	for _, config := range p.Configs {
		started, err := node.Open(config)
		Check(p.t, err)
		nodes = append(nodes, started)
	}
	for _, started := range nodes {
		if started.WaitReady(nodetest.Patience(p.t)) != nil {
			p.t.Fatalf("node %d waits: %s", started.ID(), started.Status().Consensus.Waiting)
		}
	}
	p.Node = nodetest.Patient(nodes[0])
	office, err := courier.Open(p.Node, courier.Config{Dir: p.t.TempDir(), Listen: nodetest.FreeAddress(p.t)})
	Check(p.t, err)
	p.Courier = office
}

// LoadCargo implements [drive.Harbour].
func (p *Port) LoadCargo(ctx context.Context, wanted cargo.Wanted) (io.ReadCloser, error) {
	var stream bytes.Buffer
	err := p.Load(ctx, &stream, wanted)
	return io.NopCloser(&stream), err
}

// UnloadCargo implements [drive.Harbour].
func (p *Port) UnloadCargo(ctx context.Context, frames []byte) (cargo.Delivery, error) {
	return p.Unload(ctx, bytes.NewReader(frames))
}

// Submit gives a signed order to its region.
func (n *Network) Submit(signed *order.Signed) replica.Answer {
	return n.Ports[signed.Region-1].Node.Submit(nodetest.Patience(n.t), signed)[0]
}

// Drive opens the network's drive.
func (n *Network) Drive() *drive.Drive {
	opened, err := drive.Open(filepath.Join(n.Dir, DriveDir), n.Charter)
	Check(n.t, err)
	return opened
}

// Settle sails both ways until no record is unsettled, and no work is left to release.
func (n *Network) Settle() {
	nodetest.Eventually(n.t, "the regions to settle", func(ctx context.Context) (settled bool) {
		for i, from := range n.Ports {
			boat, err := from.LoadCargo(ctx, cargo.Wanted{})
			Check(n.t, err)
			_, err = n.Ports[1-i].Unload(ctx, boat)
			Check(n.t, err)
		}
		return n.Ports[0].idle(ctx) && n.Ports[1].idle(ctx)
	})
}

func (p *Port) idle(ctx context.Context) bool {
	var releasable bool
	Check(p.t, p.Node.Store.Read(func(l *ledger.Ledger) { releasable = l.Releasable() }))
	manifest, err := p.Manifest(ctx)
	Check(p.t, err)
	return !releasable && len(manifest.Unsettled) == 0
}

// Resume takes up where the network was stopped: it gives the orders, unloads the drive at each
// port, and settles. It returns the answers, and then what Books does.
func (n *Network) Resume(orders [][]byte) (ending []string) {
	for _, raw := range orders {
		signed, err := order.Parse(raw)
		Check(n.t, err)
		answer := n.Submit(signed)
		if !answer.Replayed || signed.Body.Kind() == order.KindReconcile { // An election may repeat a new one.
			answer.Receipt.Time, answer.Replayed = 0, false
		}
		ending = append(ending, fmt.Sprintf("%s: %s", signed.Body.Kind(), describeAnswer(answer)))
	}
	for _, port := range n.Ports {
		got, err := n.Drive().Unload(nodetest.Patience(n.t), port.Node.Region(), port, nil)
		Check(n.t, err)
		ending = append(ending, fmt.Sprintf("unloaded %d records, and skipped %d pieces", got.Credited+got.Refused+got.Controls+got.Duplicates, got.Skipped()))
	}
	n.Settle()
	return append(ending, n.Books()...)
}

// Books returns a line for each account that holds something, and one for each finding of the deep audit.
func (n *Network) Books() (lines []string) {
	for _, port := range n.Ports {
		nodetest.CatchUp(n.t, port.Node.Node)
		Check(n.t, port.Node.Store.View(func(view *store.View) error {
			for account := range view.Accounts() {
				name := account.Name
				if account.Visitor() {
					name = fmt.Sprintf("the purse of account %d", account.Home.Account)
				}
				if balance := view.Balance(account.ID); balance != 0 {
					lines = append(lines, fmt.Sprintf("in region %d %s has %d", view.Region(), name, balance))
				}
			}
			report, err := audit.Deep(nodetest.Patience(n.t), n.Charter, view)
			lines = append(lines, findings(report)...)
			return err
		}))
	}
	return lines
}

// Salvage audits what a stopped node's disk holds.
func Salvage(t testing.TB, config node.Config, extent node.Extent) audit.DeepReport {
	var salvaged bytes.Buffer
	_, err := node.Salvage(config, t.TempDir(), extent, &salvaged)
	Check(t, err)
	report, err := audit.Backup(t.Context(), config.Charter, &salvaged, t.TempDir())
	Check(t, err)
	return report
}
