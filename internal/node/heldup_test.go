package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// A lostCargo is an export of 100 that waits under a cap of 50, in a volume that all five nodes have lost.
type lostCargo struct {
	t          *testing.T
	home, away *nodetest.Region
	volumes    string // a copy of what was lost
}

// loseWaitingCargo is at the last level at which only the volume can settle that export.
func loseWaitingCargo(t *testing.T) *lostCargo {
	return spoilWaitingCargo(t, charter.GateLostSlices-1, os.Remove)
}

func spoilWaitingCargo(t *testing.T, level charter.Level, spoil func(volume string) error) *lostCargo {
	t.Parallel()
	network := nodetest.Network(t, 2)
	network.Charter.Level = level
	c := &lostCargo{t: t, home: nodetest.Found(t, network, 1), volumes: t.TempDir()}
	c.home.Populate(3, 1000)
	c.away = withTinyVolumes(nodetest.Found(t, c.home.Network, 2))
	c.away.Populate(1, 1000)
	c.setCap(50)
	c.send(100)
	awaitSeal(t, c.away)
	c.away.StopAll()
	if err := os.CopyFS(c.volumes, os.DirFS(c.shelf(1))); err != nil {
		t.Fatal(err)
	}
	for id := range c.away.Configs {
		files, _ := filepath.Glob(filepath.Join(c.shelf(id), "*.vol"))
		for _, file := range files {
			if err := spoil(file); err != nil {
				t.Fatal(err)
			}
		}
	}
	c.away.StartAll()
	return c
}

func (c *lostCargo) shelf(id charter.NodeID) string {
	return filepath.Join(c.away.Configs[id].DataDir, "store", "volumes")
}

func (c *lostCargo) setCap(limit charter.Amount) {
	var body order.Body
	n := c.away.Any().Node
	nodetest.CatchUp(c.t, n)
	n.ViewStale(func(view ledger.View) error {
		body = view.Replacing(order.SetCap{Source: 1, Cap: limit})
		return nil
	})
	c.away.Do(charter.Treasury, body, c.away.Network.Trustees[:2]...)
}

// send pays abroad, and carries that export alone.
func (c *lostCargo) send(amount charter.Amount) {
	c.home.Do(1, order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: amount}, c.home.Member(1))
	var all certificate.Slice
	if err := certificate.Reopen(cut(c.t, c.home, c.away, certificate.Exports), &all); err != nil {
		c.t.Fatal(err)
	}
	last, err := all.Cut(certificate.Interval{First: all.Records().End - 1, End: all.Records().End})
	if err != nil {
		c.t.Fatal(err)
	}
	c.deliver(last, nil)
}

// deliver hands a slice to the first node until that answers as wanted.
func (c *lostCargo) deliver(slice []byte, want error) {
	nodetest.Eventually(c.t, "the slice to be taken", func(ctx context.Context) bool {
		_, err := c.away.Nodes[1].Import(ctx, slice)
		return errors.Is(err, want)
	})
}

func TestACancelThatNeedsALostVolumeHoldsUpNothingElseAndIsAnsweredOnceThatIsBack(t *testing.T) {
	c := loseWaitingCargo(t)
	home, away := c.home, c.away
	for range 2 {
		home.Do(1, order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: 7}, home.Member(1))
	}
	for _, index := range []uint64{1, 0, 2} {
		home.Do(1, order.Cancel{Destination: 2, Index: index}, home.Member(1))
	}
	controls := cut(t, home, away, certificate.Controls)
	c.deliver(controls, ingress.ErrAwaitsHistory)
	if n := away.Nodes[1]; !warns(n, "history_needed", "export 0") {
		t.Errorf("the alarms are %v", n.Status().Alarms)
	}
	carry(t, away, home, certificate.Controls)
	wantBalance(t, home.Any().Node, 1, 900)

	awaitSeal(t, away)
	away.StopAll()
	if err := os.CopyFS(c.shelf(1), os.DirFS(c.volumes)); err != nil {
		t.Fatal(err)
	}
	away.StartAll()
	c.deliver(controls, nil)
	carry(t, away, home, certificate.Controls)
	wantBalance(t, home.Any().Node, 1, 1000)
	wantBalance(t, away.Any().Node, 1, 1000)
}

func TestTheLeaderSaysThatImportsWaitForALostVolume(t *testing.T) {
	c := loseWaitingCargo(t)
	c.setCap(1000)
	nodetest.Eventually(t, "the alarm", func(context.Context) bool {
		return warns(c.away.Nodes[c.away.Leader()], "history_needed", "under a cap")
	})
}

func TestImportsThatWaitInALostVolumeHoldUpNoOthers(t *testing.T) {
	c := loseWaitingCargo(t)
	c.send(60)
	c.setCap(1000)
	c.awaitRelease(1060)
	if n := c.away.Any().Node; !warns(n, "history_needed", "others go ahead") {
		t.Errorf("the alarms are %v", n.Status().Alarms)
	}

	c.away.StopAll()
	c.away.StartAll()
	c.awaitRelease(1060)
	c.refill()
	c.awaitRelease(1160)
	if n := c.away.Any().Node; warns(n, "history_needed", "under a cap") {
		t.Errorf("the alarms are %v", n.Status().Alarms)
	}
}

// awaitRelease returns when, on every node, the payee has at least so much and Release has nothing left to do.
func (c *lostCargo) awaitRelease(want charter.Amount) {
	c.t.Helper()
	for _, n := range c.away.Nodes {
		var balance charter.Amount
		nodetest.CatchUp(c.t, n)
		nodetest.Eventually(c.t, "the imports to be let in", func(context.Context) (done bool) {
			n.Store.Read(func(l *ledger.Ledger) { balance, done = l.Balance(1), !l.Releasable() })
			return done && balance >= want
		})
		if balance != want {
			c.t.Fatalf("the payee has %d, and not %d", balance, want)
		}
	}
}

// refill gives the volumes back to the leader.
func (c *lostCargo) refill() *node.Node {
	files, _ := filepath.Glob(filepath.Join(c.volumes, "*.vol"))
	n := c.away.Nodes[c.away.Leader()]
	for i, file := range files {
		if err := n.Store.AddVolume(uint64(i+1), file); err != nil {
			c.t.Fatal(err)
		}
	}
	return n
}

// cancel has every node meet the request to cancel the lost export, once.
func (c *lostCargo) cancel() {
	c.home.Do(1, order.Cancel{Destination: 2, Index: 0}, c.home.Member(1))
	controls := cut(c.t, c.home, c.away, certificate.Controls)
	for _, n := range c.away.Nodes {
		nodetest.Eventually(c.t, "the request to be left out", func(ctx context.Context) bool {
			_, err := n.Import(ctx, controls)
			return errors.Is(err, ingress.ErrAwaitsHistory)
		})
	}
}

// wantCancelledAfterRefill brings the volumes back, and sees the export settled.
func (c *lostCargo) wantCancelledAfterRefill() {
	n := c.refill()
	var balance charter.Amount
	nodetest.Eventually(c.t, "the export to wait no more", func(context.Context) (done bool) {
		n.ViewStale(func(view ledger.View) error {
			from, _ := view.Peer(1)
			done = from.Waiting == 0
			return nil
		})
		return done && n.Store.Read(func(l *ledger.Ledger) { balance = l.Balance(1) }) == nil
	})
	if balance != 1000 {
		c.t.Fatalf("the cancelled export was credited: the payee has %d", balance)
	}
	carry(c.t, c.away, c.home, certificate.Controls)
	wantBalance(c.t, c.home.Any().Node, 1, 1000)
}

func TestACancelThatWasLeftOutWinsThoughTheCapIsLiftedBeforeItsVolumeIsBack(t *testing.T) {
	c := loseWaitingCargo(t)
	c.cancel()
	c.setCap(1000)
	c.wantCancelledAfterRefill()
}

func TestACancelThatWasLeftOutWinsThoughTheNodesRestart(t *testing.T) {
	c := loseWaitingCargo(t)
	c.cancel()
	c.away.StopAll()
	c.away.StartAll()
	c.setCap(1000)
	c.wantCancelledAfterRefill()
}
