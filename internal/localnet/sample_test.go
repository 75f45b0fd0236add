package localnet_test

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/courier/drive"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/localnet/localnettest"
	"kestrelsound.coop/islandline/order"
)

// Each release leaves a sample in testdata: the homes and disks of skerry's five
// nodes, a backup, a certificate, and a drive from holm that has yet to arrive.
// Every later version must carry on from every sample, and from one of its own.
var keepSample = flag.String("keep-sample", "", "write testdata/`NAME`.zip; never replace that of a released version")

var (
	sampleMember = charter.SecretFromSeed([32]byte{1}) // holds accounts 1 and 2 of both regions
	sampleLocal  = order.Pay{To: charter.Address{Region: 1, Account: 2}, Amount: 1240, Memo: "herring"}
	sampleAway   = order.Pay{To: charter.Address{Region: 2, Account: 2}, Amount: 3000, Memo: "wool"}
	sampleBack   = order.Pay{To: charter.Address{Region: 1, Account: 1}, Amount: 500, Memo: "eggs"}
	sampleExport = client.ExportID{Source: 1, Destination: 2, Index: 0}
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func TestThisVersionCarriesOnFromEverySample(t *testing.T) {
	binary := must(localnet.Build(t.Context(), t.TempDir()))
	samples := must(filepath.Glob("testdata/*.zip"))
	fresh := filepath.Join(t.TempDir(), "this-version.zip")
	if *keepSample != "" {
		fresh = filepath.Join("testdata", *keepSample+".zip")
	}
	makeSample(t, binary, fresh)
	for _, sample := range append(samples, fresh) {
		t.Run(filepath.Base(sample), func(t *testing.T) {
			network := unpackSample(t, sample)
			network.Binary = binary
			starting, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			check(t, network.Start(starting))
			checkSample(t, network)
		})
	}
}

func checkSample(t *testing.T, network *localnet.Network) {
	ctx, skerry := t.Context(), network.Regions[0]
	member := skerry.Client().As(sampleMember)
	if receipt := must(member.Send(ctx, 1, order.ID{1}, sampleLocal)); !receipt.Replayed {
		t.Error("an old order was applied again")
	}
	if lines := must(member.History(ctx, 2, client.HistoryQuery{})).Lines; len(lines) != 2 || lines[1].Memo != "herring" {
		t.Errorf("the history is %+v", lines)
	}
	aboard := must(drive.Open(filepath.Join(network.Dir, "drive"), network.Charter))
	delivery := must(aboard.Unload(ctx, skerry.ID, skerry.Client().As(skerry.Operator), nil))
	account := must(member.Account(ctx, 1))
	if delivery.Skipped() > 0 || account.PendingCount != 0 || account.Balance != 10_000-1240-3000+500 {
		t.Errorf("after %+v, the account is %+v", delivery, account)
	}
	slice := must(certificate.Verify(network.Charter, must(os.ReadFile(filepath.Join(network.Dir, "certificate")))))
	if export := slice.Exports()[0]; export.Amount != sampleAway.Amount {
		t.Errorf("the certificate says %+v", export)
	}
	backup := bytes.NewReader(must(os.ReadFile(filepath.Join(network.Dir, "backup"))))
	if report := must(audit.Backup(ctx, network.Charter, backup, t.TempDir())); len(report.Findings) > 0 || report.Balances != 20_000-3000 {
		t.Errorf("the backup's audit is %+v", report)
	}
}

// unpackSample moves a sample's nodes to free ports, and renews their certificates.
func unpackSample(t *testing.T, sample string) *localnet.Network {
	dir, archive := t.TempDir(), must(zip.OpenReader(sample))
	check(t, errors.Join(os.CopyFS(dir, archive), archive.Close()))
	port, claim, err := localnet.ClaimPorts()
	check(t, err)
	t.Cleanup(func() { claim.Close() })
	address := func(node, offset int) string { return fmt.Sprint("127.0.0.1:", port+3*node+offset) }
	papers, via := must(home.ReadPapers(filepath.Join(dir, "charter"))), map[string]string{}
	for i, node := range papers.Current.Regions[0].Nodes {
		via[node.Peer], via[node.Link] = address(i, 1), address(i, 2)
	}
	for i, path := range must(filepath.Glob(filepath.Join(dir, "skerry", "node?"))) {
		h := must(home.Open(path))
		h.Config.Public = home.Addresses{API: address(i, 0), Peer: address(i, 1), Link: address(i, 2)}
		h.Config.Via, h.Config.RunDir = via, t.TempDir()
		check(t, errors.Join(h.Save(), h.Join(papers, must(must(home.OpenAuthority(home.Safe{Dir: dir})).Certify(must(h.Card()))))))
	}
	network := must(localnet.Open(dir))
	localnettest.CloseAtEnd(t, network)
	return network
}

func makeSample(t *testing.T, binary, sample string) {
	ctx, dir := t.Context(), t.TempDir()
	network := must(localnet.Create(localnet.Plan{
		Dir: dir, Regions: localnet.Regions(2), Proxied: true,
		Tune: func(_ string, _ int, config *home.Config) { config.Small = true },
	}))
	defer network.Close()
	network.Binary = binary
	skerry, holm := network.Regions[0], network.Regions[1]
	network.CutRegion(skerry)
	check(t, network.Start(ctx))
	for _, region := range network.Regions {
		must(region.Populate(ctx, []charter.Key{sampleMember.Key(), sampleMember.Key()}, 10_000))
	}
	member := skerry.Client().As(sampleMember)
	must(member.Send(ctx, 1, order.ID{1}, sampleLocal))
	must(member.Send(ctx, 1, order.ID{2}, sampleAway))
	proof := must(member.Certificate(ctx, 1, sampleExport))
	must(holm.Client().HandIn(ctx, proof))
	must(holm.Client().As(sampleMember).Send(ctx, 1, order.ID{3}, sampleBack))
	backup := must(io.ReadAll(must(skerry.Client().As(skerry.Operator).Backup(ctx))))
	check(t, os.Mkdir(filepath.Join(dir, "drive"), 0o755))
	must(must(drive.Open(filepath.Join(dir, "drive"), network.Charter)).Load(ctx, holm.ID, holm.Client().As(holm.Operator), cargo.Wanted{}, nil))

	// Two nodes must replay their logs, and three have stores to read.
	check(t, errors.Join(skerry.Nodes[0].Kill(), skerry.Nodes[1].Kill(), network.Close()))
	for _, node := range network.Nodes() {
		check(t, os.Remove(node.LogFile()))
		if node.Region == holm {
			check(t, os.RemoveAll(node.DataDir()))
		}
	}
	for name, content := range map[string][]byte{"backup": backup, "certificate": proof, "network.json": []byte(`{"absent":["holm"]}`)} {
		check(t, os.WriteFile(filepath.Join(dir, name), content, 0o644))
	}
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	check(t, errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close()))
	check(t, os.WriteFile(sample, packed.Bytes(), 0o644))
}
