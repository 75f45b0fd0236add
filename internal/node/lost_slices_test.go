package node_test

import (
	"context"
	"os"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// rotVolume spoils the middle of a file, in the same way on every node.
func rotVolume(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for at := len(content) / 8; at < len(content)/2; at++ {
		content[at] ^= 1
	}
	return os.WriteFile(path, content, 0o600)
}

var lossesOfAVolume = map[string]func(string) error{"lost": os.Remove, "rotten": rotVolume}

// wantReturned sees the payer get all her money back, and the payee none.
func (c *lostCargo) wantReturned() {
	c.awaitRelease(1000)
	carry(c.t, c.away, c.home, certificate.Controls)
	wantBalance(c.t, c.home.Any().Node, 1, 1000)
	for id, n := range c.away.Nodes {
		if warns(n, "history_needed", "") {
			c.t.Errorf("node %d has the alarms %v", id, n.Status().Alarms)
		}
	}
}

func TestAnExportThatWaitsInALostVolumeIsSettled(t *testing.T) {
	for name, spoil := range lossesOfAVolume {
		t.Run(name, func(t *testing.T) {
			c := spoilWaitingCargo(t, charter.GateLostSlices, spoil)
			c.setCap(1000)
			c.wantReturned()
		})
	}
}

func TestACancelOfAnExportThatWaitsInALostVolumeIsAnswered(t *testing.T) {
	for name, spoil := range lossesOfAVolume {
		t.Run(name, func(t *testing.T) {
			c := spoilWaitingCargo(t, charter.GateLostSlices, spoil)
			c.home.Do(1, order.Cancel{Destination: 2, Index: 0}, c.home.Member(1))
			controls := cut(t, c.home, c.away, certificate.Controls)
			nodetest.Eventually(t, "the cancel to be taken", func(ctx context.Context) bool {
				_, err := c.away.Nodes[1].Import(ctx, controls)
				return err == nil
			})
			c.setCap(1000)
			c.wantReturned()
		})
	}
}

func TestAnOvertakenSliceIsADuplicateThoughNoNodeCanReadTheOneThatOvertookIt(t *testing.T) {
	home := village(t)
	away := withTinyVolumes(nodetest.Found(t, home.Network, 2))
	away.Populate(1, 1000)
	var slices [][]byte
	for range 2 {
		home.Do(1, order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: 100}, home.Member(1))
		slices = append(slices, cut(t, home, away, certificate.Exports))
	}
	if _, err := away.Any().Import(nodetest.Patience(t), slices[1]); err != nil {
		t.Fatal(err)
	}
	awaitSeal(t, away)
	for id := range away.Nodes {
		away.LoseVolumes(id)
	}
	if counts, err := away.Any().Import(nodetest.Patience(t), slices[0]); err != nil || counts != (ledger.Counts{Duplicates: 1}) {
		t.Errorf("it got %+v and %v", counts, err)
	}
	wantBalance(t, away.Any().Node, 1, 1200)
}
