package node

import (
	"context"
	"encoding/json"
	"log/slog"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/consensus/flow"
	"kestrelsound.coop/islandline/internal/node/follower"
	"kestrelsound.coop/islandline/internal/node/repair"
	"kestrelsound.coop/islandline/internal/replica/replicatest"
)

func FuzzAnAppealGetsOnlyWhatIsTrueSigned(f *testing.F) {
	n := &Node{Replica: replicatest.Lone(f), life: context.Background()}
	n.Tracker = follower.NewTracker(n.life, follower.Config{HomeDir: f.TempDir()}, n.Replica, nil, followerHost{n}, slog.Default())
	n.donor = repair.NewDonor(n.Replica)
	n.copyPace = newCopyPace(func() flow.Demand { return flow.Idle })
	checkpoint, _ := n.Checkpoint(certificate.Stream{Source: 1, Destination: 2, Kind: certificate.Exports})
	notes := []certificate.Note{checkpoint}
	if statement, _ := n.Unsigned(); statement != nil {
		notes = append(notes, statement)
	}
	for _, seed := range []peerRequest{n.signingRequest(notes), {Compare: n.Agreement.Report(nil)}} {
		request, _ := json.Marshal(seed)
		f.Add(request, []byte(nil))
	}
	f.Add(pollOf(1, n.Agreement.Report(nil)), []byte(nil))
	compact, _ := checkpoint.AppendBinary(nil)
	f.Add([]byte("{}"), compact)
	impatient, cancel := context.WithCancel(context.Background())
	cancel()
	f.Fuzz(func(t *testing.T, request, compact []byte) {
		_, _ = n.serveCall(impatient, 2, request, nil)
		var asked certificate.Checkpoint
		if n.reply(impatient, peerRequest{Sign: []signable{{Checkpoint: compact}}}).Signatures[0].Node == 0 {
			return
		}
		if asked.UnmarshalBinary(compact) != nil || asked.Size > 0 && asked != checkpoint {
			t.Errorf("it signed %+v", asked)
		}
	})
}
