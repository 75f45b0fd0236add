package node_test

import (
	"context"
	"errors"
	"io"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/order"
)

// withTinyVolumes restarts a region so that it closes a volume whenever anything is in it.
func withTinyVolumes(region *nodetest.Region) *nodetest.Region {
	region.StopAll()
	for id, config := range region.Configs {
		config.VolumeBytes = 1
		region.Configs[id] = config
	}
	region.StartAll()
	return region
}

// awaitSeal returns when every node has all of history under a seal.
func awaitSeal(t *testing.T, region *nodetest.Region) {
	t.Helper()
	for _, n := range region.Nodes {
		nodetest.Eventually(t, "a seal", func(ctx context.Context) (sealed bool) {
			if n.CatchUp(ctx) != nil {
				return false
			}
			open, bytes := n.Store.OpenVolumeBytes()
			n.Store.Read(func(l *ledger.Ledger) { sealed = bytes == 0 && l.SealedVolumes() == open-1 })
			return sealed
		})
	}
}

// insist sends an order through one node until that is not merely busy.
func insist(t *testing.T, through *node.Node, signed *order.Signed) (answer replica.Answer) {
	t.Helper()
	nodetest.Eventually(t, "an answer", func(ctx context.Context) bool {
		answer = through.Submit(ctx, signed)[0]
		return answer.Err != replica.ErrBusy
	})
	return answer
}

func TestOldPaymentsAreRefundedAndReplayedAndANodeWithoutThemSaysSo(t *testing.T) {
	region := withTinyVolumes(village(t))
	payment := pay(region, 1, 2, 300)
	paid := region.Submit(payment).Receipt.Time
	awaitSeal(t, region)
	bare := region.Nodes[1]
	region.LoseVolumes(1)
	refund := region.Sign(2, order.Refund{Posting: 2, Amount: 100, Received: paid}, region.Member(2))
	if answer := insist(t, bare, payment); answer.Err != replica.ErrUnknown {
		t.Errorf("without the receipt, a retry got %+v", answer)
	}
	if answer := insist(t, bare, refund); !errors.Is(answer.Err, volume.ErrOutOfReach) && answer.Err != replica.ErrUnknown {
		t.Errorf("without the payment, its refund got %+v", answer)
	}
	if err := bare.Backup(nodetest.Patience(t), io.Discard); !errors.Is(err, replica.ErrBusy) {
		t.Errorf("without its history, a backup gave %v", err)
	}

	delete(region.Nodes, 1)
	defer func() { region.Nodes[1] = bare }()
	if answer := region.Submit(payment); !answer.Replayed || answer.Receipt.Balance != 700 {
		t.Errorf("the retry got %+v", answer)
	}
	if answer := region.Submit(refund); answer.Err != nil || answer.Receipt.Balance != 1200 {
		t.Errorf("the refund got %+v", answer)
	}
	wantBalance(t, bare, 1, 800)
}

func TestCargoThatWaitsInAClosedVolumeIsCancelledAndReleased(t *testing.T) {
	home := village(t)
	away := withTinyVolumes(nodetest.Found(t, home.Network, 2))
	away.Populate(1, 1000)
	setCap := func(limit charter.Amount) {
		var body order.Body
		n := away.Any().Node
		nodetest.CatchUp(t, n)
		n.ViewStale(func(view ledger.View) error {
			body = view.Replacing(order.SetCap{Source: 1, Cap: limit})
			return nil
		})
		away.Do(charter.Treasury, body, away.Network.Trustees[:2]...)
	}
	setCap(1)
	for _, amount := range []charter.Amount{100, 20} {
		home.Do(1, order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: amount}, home.Member(1))
	}
	carry(t, home, away, certificate.Exports)
	awaitSeal(t, away)
	home.Do(1, order.Cancel{Destination: 2, Index: 1}, home.Member(1))
	if counts := carry(t, home, away, certificate.Controls); counts.Refused != 1 {
		t.Errorf("the cancel came to %+v", counts)
	}
	setCap(1000)
	nodetest.Eventually(t, "the release", func(context.Context) (credited bool) {
		away.Any().Store.Read(func(l *ledger.Ledger) { credited = l.Balance(1) == 1100 })
		return credited
	})
}

func TestSealsSurviveABackupAndARestore(t *testing.T) {
	region := withTinyVolumes(village(t))
	awaitSeal(t, region)
	loseAndRestore(t, region)
	for _, n := range region.Nodes {
		missing, err := n.Store.MissingVolumes()
		if err := errors.Join(err, n.Store.CheckSeal()); err != nil || len(missing) > 0 || len(n.Store.Volumes()) == 0 {
			t.Errorf("node %d has %d volumes, lacks %v, and says %v", n.ID(), len(n.Store.Volumes()), missing, err)
		}
	}
}

func TestANodeSignsOnlyTheSealThatItCameTo(t *testing.T) {
	region := withTinyVolumes(village(t))
	awaitSeal(t, region)
	n := region.Any().Node
	var own certificate.VolumeSeal
	nodetest.Eventually(t, "the state's hash", func(context.Context) (known bool) {
		own, known = n.Store.OwnSeal(n.Charter())
		return known
	})
	if _, err := n.SignSeal(own); err != nil {
		t.Fatal(err)
	}
	own.State[0]++
	if _, err := n.SignSeal(own); err == nil {
		t.Error("it signs another state")
	}
}

// Busy would say that nothing happened, and the log is not asked about a revoked key.
func TestARetryUnderARevokedKeyIsUnknownToANodeWithoutItsReceipt(t *testing.T) {
	region := withTinyVolumes(village(t))
	lost := charter.NewSecret()
	region.Do(1, order.AddKey{Key: lost.Key()}, region.Member(1))
	payment := region.Sign(1, order.Pay{To: charter.Address{Region: 1, Account: 2}, Amount: 300}, lost)
	region.Submit(payment)
	region.Do(1, order.RevokeKey{Key: lost.Key()}, region.Member(1))
	awaitSeal(t, region)
	region.LoseVolumes(1)
	if answer := insist(t, region.Nodes[1], payment); answer.Err != replica.ErrUnknown {
		t.Errorf("without the receipt, a retry got %+v", answer)
	}
	if answer := insist(t, region.Nodes[2], payment); !answer.Replayed || answer.Receipt.Balance != 700 {
		t.Errorf("with the receipt in a closed volume, a retry got %+v", answer)
	}
}
