package node_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

var abroad = certificate.Stream{Source: 1, Destination: 2}

func TestSigningDoesNotCostHandshakes(t *testing.T) {
	const checkpoints = 200
	region := village(t)
	region.StopAll()
	var calls atomic.Int64
	config := region.Configs[1]
	config.Via = map[string]string{}
	for _, peer := range region.Network.Charter.Region(1).Nodes {
		config.Via[peer.Peer] = countCalls(t, peer.Peer, &calls)
	}
	region.Configs[1] = config
	region.StartAll()

	before := calls.Load()
	for range checkpoints {
		exportAndCertify(t, region)
	}
	if dialled := calls.Load() - before; dialled > checkpoints/2 {
		t.Errorf("%d checkpoints took %d new connections", checkpoints, dialled)
	}
}

func TestCallsToASilentNodeDoNotPileUp(t *testing.T) {
	region := village(t)
	region.Stop(5)
	silent, err := net.Listen("tcp", region.Network.Charter.Region(1).Node(5).Peer)
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	for range 150 {
		exportAndCertify(t, region)
		if calls := region.Nodes[1].CallsForSignatures(); calls > 64 {
			t.Fatalf("%d calls are under way", calls)
		}
	}
}

func exportAndCertify(t *testing.T, region *nodetest.Region) {
	region.Do(1, order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: 1}, region.Member(1))
	nodetest.Eventually(t, "a checkpoint", func(ctx context.Context) bool {
		if region.Nodes[1].CatchUp(ctx) != nil {
			return false
		}
		_, err := region.Nodes[1].Certify(ctx, abroad)
		return err == nil
	})
}

// countCalls returns an address that leads to another.
func countCalls(t *testing.T, address string, calls *atomic.Int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", address)
			if err != nil {
				near.Close()
				continue
			}
			calls.Add(1)
			go func() { io.Copy(near, far); near.Close() }()
			go func() { io.Copy(far, near); far.Close() }()
		}
	}()
	return listener.Addr().String()
}

func TestALeaderThatGetsNoCheckpointSignedForAMinuteHandsOver(t *testing.T) {
	region := village(t)
	region.StopAll()
	for id, config := range region.Configs {
		config.Keys = &charter.NodeKeys{TLS: config.Keys.TLS, Cargo: config.Keys.Cargo}
		region.Configs[id] = config
	}
	region.StartAll()
	region.Do(1, order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: 1}, region.Member(1))

	// An election may take the lead away too, so the penalty must come in the very call that is due.
	var leader *node.Node
	nodetest.Eventually(t, "a handicap", func(ctx context.Context) bool {
		leader = region.Nodes[region.Any().Leader()]
		return leader != nil && !givesUpAfterFailingToCertify(ctx, t, leader, 0) &&
			!givesUpAfterFailingToCertify(ctx, t, leader, 10*time.Second) &&
			givesUpAfterFailingToCertify(ctx, t, leader, time.Minute)
	})
	nodetest.Eventually(t, "a handover", func(context.Context) bool { return !leader.Leads() })
}

func givesUpAfterFailingToCertify(ctx context.Context, t *testing.T, leader *node.Node, later time.Duration) bool {
	leader.SkewClock(later)
	defer leader.SkewClock(0)
	if _, err := leader.Certify(ctx, abroad); err == nil {
		t.Fatal("nodes with no checkpoint keys signed")
	}
	return leader.IsUnsigned()
}
