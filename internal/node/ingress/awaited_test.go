package ingress

import (
	"context"
	"slices"
	"testing"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/replica/replicatest"
	"kestrelsound.coop/islandline/order"
)

func TestHeldExportsWaitOnlyWhileTheirOwnSourcesControlIsComing(t *testing.T) {
	const slow, other = 1, 2
	var awaited awaitedControl
	now := time.Unix(1e9, 0)
	for _, step := range []struct {
		why                        string
		after                      time.Duration
		charter, written, received uint64
		want                       []charter.RegionID
	}{
		{"control is missing", 0, 0, 10, 1, []charter.RegionID{other}},
		{"it is still coming", controlPatience, 0, 20, 5, []charter.RegionID{other}},
		{"all that was awaited has come", time.Second, 0, 30, 10, []charter.RegionID{slow, other}},
		{"the next step awaits the rest", 0, 0, 30, 10, []charter.RegionID{other}},
		{"it stands still", controlPatience - 1, 0, 40, 10, []charter.RegionID{other}},
		{"it is lost", 1, 0, 40, 10, []charter.RegionID{slow, other}},
		{"it is not awaited twice", 0, 0, 40, 10, []charter.RegionID{slow, other}},
		{"statements may follow an amendment", 0, 1, 40, 40, nil},
		{"none did", statementPatience, 1, 40, 40, []charter.RegionID{slow, other}},
	} {
		now = now.Add(step.after)
		from := ledger.Inbound{Source: slow, Admissible: true, Written: certificate.Interval{End: step.written}}
		from.Received.Add(certificate.Interval{End: step.received})
		if got := awaited.cleared(now, step.charter, []ledger.Inbound{from, {Source: other, Admissible: true}}); !slices.Equal(got, step.want) {
			t.Errorf("when %s, %v are let in, want %v", step.why, got, step.want)
		}
	}
}

func TestHeldExportsWaitWhileTheirControlMayBeQueuedBehindAnotherSources(t *testing.T) {
	var awaited awaitedControl
	now := time.Unix(1e9, 0)
	quiet := ledger.Inbound{Source: 2, Admissible: true, Written: certificate.Interval{End: 20}}
	for _, step := range []struct {
		why               string
		written, received uint64
		letIn             bool
	}{
		{"the control of both is missing", 100, 0, false},
		{"the other's is coming", 100, 50, false},
		{"the last of the other's has just come", 200, 100, false},
		{"the other has only written more since", 300, 200, true},
	} {
		now = now.Add(controlPatience)
		busy := ledger.Inbound{Source: 1, Written: certificate.Interval{End: step.written}}
		busy.Received.Add(certificate.Interval{End: step.received})
		for range 2 {
			if got := awaited.cleared(now, 0, []ledger.Inbound{busy, quiet}); slices.Contains(got, quiet.Source) != step.letIn {
				t.Errorf("when %s, %v are let in", step.why, got)
			}
		}
	}
}

func TestAHeldExportDoesNotPassItsCancelWhenACapIsRaisedDuringTheDelivery(t *testing.T) {
	network, r := replicatest.Network, replicatest.Lone(t)
	imports := NewImports(Config{Replica: r, Log: instantLog{replica: r}, Host: roomyHost{}})
	exports := certificatetest.NewSource(network, 2, 1, certificate.Exports)
	exports.Export(certificate.Export{Payer: 1, Payee: charter.Treasury, Amount: 3}, certificate.Export{Payer: 1, Payee: charter.Treasury, Amount: 4})
	control := certificatetest.NewSource(network, 2, 1, certificate.Controls)
	control.Control(certificate.CancelRequest{Amount: 3, Root: exports.HeadAt(1).Root})
	statement := &certificate.Statement{Network: network.Charter.Network, Region: 2, Number: 1, Pairs: []certificate.Pair{{Peer: 1, ControlsMade: 1}}}
	tight := replicatest.InTreasury(3, order.SetCap{Source: 2, Cap: 1}, network.Trustees...)
	for _, proposal := range [][]byte{
		replica.ProposeOrders(tight),
		replica.ProposeSlices(exports.Slice(0, 2)),
		replica.ProposeNotice(statement.Seal(certificatetest.Sign(network, 2, statement))),
		replica.ProposeOrders(replicatest.InTreasury(4, order.SetCap{Source: 2, Cap: 10, Replaces: tight.Digest()}, network.Trustees...)),
		replica.ProposeSlices(control.Slice(0, 1)),
	} {
		if err := replicatest.ApplyNext(r, r.WithEntropy(proposal)); err != nil {
			t.Fatal(err)
		}
		imports.Release(t.Context())
	}
	var from ledger.Peer
	err := r.ViewStale(func(view ledger.View) error { from, _ = view.Peer(2); return nil })
	if err != nil || from.Imported.Sum != 4 || from.Refused.Sum != 3 {
		t.Errorf("%d was imported and %d refused (%v)", from.Imported.Sum, from.Refused.Sum, err)
	}
}

// An instantLog applies each proposal to one replica before it returns.
type instantLog struct {
	Log
	replica *replica.Replica
}

func (l instantLog) Propose(_ context.Context, proposal []byte, _ consensus.Lane) (any, error) {
	return nil, replicatest.ApplyNext(l.replica, proposal)
}

// An export of 3 waits under a cap of 1. The outcome of an export of 5 the other way makes room for it.
func TestAHeldExportDoesNotPassControlThatCameWithItsRoom(t *testing.T) {
	for name, c := range map[string]struct {
		outcomeAt       uint64
		stated, cancels bool
		imported        uint64
	}{
		"the room overtakes a cancel":          {outcomeAt: 1, cancels: true},
		"a statement counts a later cancel":    {outcomeAt: 0, stated: true, cancels: true},
		"the record that is late is no cancel": {outcomeAt: 1, imported: 1},
	} {
		t.Run(name, func(t *testing.T) {
			network, r := replicatest.Network, replicatest.Lone(t)
			imports := NewImports(Config{Replica: r, Log: instantLog{replica: r}, Host: roomyHost{}})
			applyAndRelease := func(proposal []byte) {
				if err := replicatest.ApplyNext(r, r.WithEntropy(proposal)); err != nil {
					t.Fatal(err)
				}
				imports.Release(t.Context())
			}
			exports := certificatetest.NewSource(network, 2, 1, certificate.Exports)
			exports.Export(certificate.Export{Payer: 1, Payee: charter.Treasury, Amount: 3})
			applyAndRelease(replica.ProposeOrders(replicatest.InTreasury(3, order.SetCap{Source: 2, Cap: 1}, network.Trustees...)))
			applyAndRelease(replica.ProposeSlices(exports.Slice(0, 1)))

			var late certificate.Control = certificate.TopUpDecline{}
			if c.cancels {
				late = certificate.CancelRequest{Amount: 3, Root: exports.HeadAt(1).Root}
			}
			records := []certificate.Control{late, late}
			records[c.outcomeAt] = firstExportDelivered(t, r)
			control := certificatetest.NewSource(network, 2, 1, certificate.Controls)
			control.Control(records...)
			if c.stated {
				statement := &certificate.Statement{Network: network.Charter.Network, Region: 2, Number: 1, Pairs: []certificate.Pair{{Peer: 1, ControlsMade: 2}}}
				applyAndRelease(replica.ProposeNotice(statement.Seal(certificatetest.Sign(network, 2, statement))))
			}
			for _, index := range []uint64{c.outcomeAt, 1 - c.outcomeAt} {
				applyAndRelease(replica.ProposeSlices(control.Slice(index, index+1)))
			}

			var from ledger.Peer
			err := r.ViewStale(func(view ledger.View) error { from, _ = view.Peer(2); return nil })
			if err != nil || from.Imported.Count != c.imported || from.Refused.Count != 1-c.imported {
				t.Errorf("%d was imported and %d refused (%v)", from.Imported.Count, from.Refused.Count, err)
			}
		})
	}
}

func firstExportDelivered(t *testing.T, r *replica.Replica) certificate.Outcome {
	judged := certificate.Head{Size: 1}
	if err := r.ViewStale(func(view ledger.View) error {
		judged.Root, _ = view.Root(certificate.Stream{Source: 1, Destination: 2, Kind: certificate.Exports}, 1)
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return certificate.Outcome{Judged: judged, Runs: []certificate.Run{{Count: 1, Verdict: certificate.Imported}}}
}
