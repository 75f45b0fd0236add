package api_test

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func TestStatusAndMetricsShowWhatIsPendingAndHowFastItGoes(t *testing.T) {
	r := start(t)
	leader := must(r.client.Leader(r.ctx))(t)
	must(r.as(alice).Pin(0).Send(r.ctx, alice, order.NewID(), order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: 30}))(t)
	var status client.Status
	nodetest.Eventually(t, "a rate", func(ctx context.Context) bool {
		status = must(r.operator.Pin(0).Status(ctx))(t)
		return status.PaymentsPerSecond > 0 && status.P99Millis > 0
	})
	peer := status.Peers[0]
	if peer.Pending != 1 || peer.PendingAmount != 30 || peer.OldestPending == 0 || status.Issued != 4000 || status.Balances != 3970 || status.DiskFreeBytes == 0 {
		t.Errorf("%+v", status)
	}
	if nodes := must(r.operator.Pin(leader).Status(r.ctx))(t).Nodes; len(nodes) != charter.RegionSize || !nodes[leader].Reachable {
		t.Errorf("%+v", nodes)
	}
	metrics := string(r.request("GET /metrics", r.pass(r.officers.Operator), nil).body)
	for _, want := range []string{"islandline_relayed_parcels_total 0", `islandline_pending_amount{peer="r2"} 30`, `islandline_answers_total{answer="applied"}`, "islandline_ready"} {
		if !strings.Contains(metrics, want) {
			t.Errorf("no %s in %s", want, metrics)
		}
	}
}

func TestAnOperatorTakesABackupAndAStatement(t *testing.T) {
	r := start(t)
	backup := must(r.operator.Backup(r.ctx))(t)
	defer backup.Close()
	if verified := must(store.VerifySnapshot(backup))(t); verified.Region != r.ID {
		t.Errorf("%+v", verified)
	}
	note := must(certificate.OpenNotice(r.Network.Charter, must(r.operator.Statement(r.ctx))(t)))(t)
	if statement := note.(*certificate.Statement); statement.Issued != 4*opening || len(must(r.operator.Notices(r.ctx))(t)) != 1 {
		t.Errorf("%+v", statement)
	}
	if report := r.request("GET /v1/audit", r.pass(r.officers.Treasurer), nil).body; !strings.Contains(string(report), `"issued":4000,"balances":4000`) {
		t.Errorf("%s", report)
	}
}

func TestAnOperatorMovesLeadershipAndMustNameTheDiskVouchedFor(t *testing.T) {
	r := start(t)
	leader := must(r.client.Leader(r.ctx))(t)
	if err := r.operator.HandOver(r.ctx); err != nil || must(r.client.Leader(r.ctx))(t) == leader {
		t.Errorf("node %d still leads: %v", leader+1, err)
	}
	refused(0, r.operator.Vouch(r.ctx))(t, client.CodeCannot)
}

func TestNoNodeIsDismissedFromARegionThatHasALeader(t *testing.T) {
	r := start(t)
	refused(0, r.operator.Dismiss(r.ctx, 3))(t, client.CodeCannot)
}

func TestANodeWithNoLeaderDismissesOnlyOneThatIsBeingReplaced(t *testing.T) {
	r := start(t)
	for id := range r.Configs {
		r.crash(id)
	}
	r.restart(2)
	var err error
	nodetest.Eventually(t, "node 2 to answer", func(ctx context.Context) bool {
		err = r.operator.Dismiss(ctx, 3)
		return errors.Is(err, client.ErrNotNow)
	})
	if !strings.Contains(err.Error(), "node 3 is not in the last step of being replaced") {
		t.Error(err)
	}
}

func TestAnyoneMayBringAnAmendmentButOnlyTheTrusteesMayWriteOne(t *testing.T) {
	r := start(t)
	draft := r.Network.Charter.Next(charter.Amendment{Region: new(r.Network.NewRegion(3))}).Draft()
	refused(0, r.client.PostNotice(r.ctx, must(charter.Sign(draft, r.Network.Trustees[0], r.officers.Operator))(t)))(t, client.CodeBadCargo)
	if err := r.client.PostNotice(r.ctx, r.Network.Sign(draft)); err != nil {
		t.Fatal(err)
	}
	if amended := must(r.client.Charter(r.ctx))(t); amended.Region(3) == nil {
		t.Error("no region was added")
	}
	if paid := r.give(alice, order.Pay{To: charter.Address{Region: 3, Account: 1}, Amount: 1}); paid.Export.Destination != 3 {
		t.Errorf("%+v", paid)
	}
}

func TestTheDocumentsShellExamplesPayAndRead(t *testing.T) {
	for _, tool := range []string{"curl", "openssl", "basenc"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("the guide's examples need %s: %v", tool, err)
		}
	}
	r, dir := start(t), t.TempDir()
	key := must(x509.MarshalPKCS8PrivateKey(r.Member(alice).Private()))(t)
	os.WriteFile(filepath.Join(dir, "key.pem"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600)
	os.WriteFile(filepath.Join(dir, "authority.pem"), []byte(r.Network.Charter.Authority), 0o600)
	script := fmt.Sprintf("set -e; NETWORK=%s NODE=https://%s FROM=%s TO=%s FROM_REGION=1 TO_REGION=1\n",
		r.Network.Charter.Network, r.client.Nodes()[0], r.address(alice), r.address(bob))
	for _, example := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(must(os.ReadFile("../../docs/api.md"))(t), -1) {
		script += string(example[1])
	}
	r.give(bob, order.Pay{To: r.at(alice), Amount: 247})
	shell := exec.CommandContext(r.ctx, "sh", "-c", script)
	shell.Dir, shell.Env = dir, []string{"PATH=" + os.Getenv("PATH")}
	if out, err := shell.CombinedOutput(); err != nil || !regexp.MustCompile(`"balance_withheld":true}\n.*"balance":7,`).Match(out) {
		t.Errorf("%v: %s", err, out)
	}
}

func FuzzNoCargoOrRequestForItFails(f *testing.F) {
	r := start(f)
	r.give(alice, order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: 1})
	pass := r.pass(r.officers.Operator)
	stream := certificate.Stream{Source: 1, Destination: 2}
	wanted := must(json.Marshal(cargo.Wanted{Except: []cargo.Span{{Stream: stream, Records: certificate.Interval{First: 1, End: 9}}}}))(f)
	f.Add(wanted)
	f.Add(r.request("POST /v1/cargo/load", pass, wanted).body)
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, route := range []string{"/v1/cargo/load", "/v1/cargo"} {
			if got := r.within(t).request("POST "+route, pass, body); got.StatusCode == 500 {
				t.Errorf("%s: %s", route, got.body)
			}
		}
	})
}
