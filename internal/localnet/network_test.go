package localnet_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/localnet/localnettest"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestARegionIsPopulatedThroughAKillAndACut(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	network, err := localnet.Create(localnet.Plan{
		Dir: t.TempDir(), Regions: []localnet.RegionPlan{{}, {Absent: true}}, Proxied: true,
		Tune: func(_ string, _ int, config *home.Config) { config.Small = true },
	})
	check(t, err)
	localnettest.CloseAtEnd(t, network)
	network.Binary, err = localnet.Build(ctx, t.TempDir())
	check(t, err)
	check(t, network.Start(ctx))
	region := network.Regions[0]

	killed, err := region.Leader(ctx)
	check(t, errors.Join(err, killed.Kill()))
	isolated, err := region.Leader(ctx)
	check(t, err)
	network.Isolate(isolated)

	keys, last := make([]charter.Key, 2500), charter.NewSecret()
	for i := range keys {
		last = charter.NewSecret()
		keys[i] = last.Key()
	}
	first, err := region.Populate(ctx, keys, 700)
	check(t, err)
	if err := isolated.Client().Once().Ready(ctx); err == nil {
		t.Error("the isolated node says that it is ready")
	}
	network.HealNodes()
	check(t, errors.Join(killed.Start(), region.WaitReady(ctx)))
	account, err := killed.Client().As(last).Account(ctx, first+2499)
	if err != nil || account.Balance != 700 {
		t.Errorf("the last account holds %d: %v", account.Balance, err)
	}
}

func TestAHomeLaidOutForAnotherMachineWorksWhereverItIsCopied(t *testing.T) {
	hosts := []string{"a.example", "b.example", "192.0.2.3", "d.example", "e.example"}
	network, err := localnet.Create(localnet.Plan{Dir: t.TempDir(), Regions: []localnet.RegionPlan{{Hosts: hosts}}})
	check(t, err)
	defer network.Close()
	copied := filepath.Join(t.TempDir(), "home")
	check(t, os.CopyFS(copied, os.DirFS(network.Regions[0].Nodes[2].Home)))
	check(t, os.RemoveAll(network.Dir))

	h, err := home.Open(copied)
	check(t, err)
	papers, err := h.Papers()
	check(t, err)
	config, err := h.Node(papers, nil)
	check(t, err)
	certificate, err := h.Certificate()
	check(t, err)
	check(t, certificate.Leaf.VerifyHostname("192.0.2.3"))
	if entries, _ := os.ReadDir(config.DataDir); len(entries) == 0 || config.Listen != ":7407" {
		t.Errorf("it listens on %q, with %d entries in %s", config.Listen, len(entries), config.DataDir)
	}
}
