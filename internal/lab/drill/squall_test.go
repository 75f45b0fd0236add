package drill

import (
	"os"
	"path/filepath"
	"testing"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

func TestOnlyADamagedNodeThatSaysItIsCorruptMayStop(t *testing.T) {
	const (
		complaint = "echo 'level=INFO msg=stopping'; echo 'islandline: the store is corrupt: bad checksum'"
		healed    = "echo 'level=ERROR msg=\"the store is corrupt: setting it aside\"'; "
	)
	network, err := localnet.Create(localnet.Plan{Dir: t.TempDir(), Regions: localnet.Regions(1)})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	network.Binary = filepath.Join(t.TempDir(), "node")
	damaged, sound := network.Regions[0].Nodes[0], network.Regions[0].Nodes[1]
	for _, run := range []struct {
		what, script string
		node         *localnet.Node
		excused      bool
	}{
		{"complains of corruption", complaint, damaged, true},
		{"dies silently after a run that complained", "", damaged, false},
		{"heals and then panics", healed + "echo 'panic: nil map'", damaged, false},
		{"heals and then fails otherwise", healed + "echo 'islandline: an invariant is broken'", damaged, false},
		{"complains of a disk that nobody damaged", complaint, sound, false},
	} {
		if err := os.WriteFile(network.Binary, []byte("#!/bin/sh\n"+run.script+"\nexit 1\n"), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := run.node.Start(); err != nil || run.node.WaitReady(t.Context()) == nil {
			t.Fatalf("it was to start and stop: %v", err)
		}
		s := &squall{Drill: &Drill{Record: new(record.Recorder)}, brittle: damaged, corrupted: true}
		if s.noteCrash(run.node); (s.Record.Record().Incidents == nil) != run.excused {
			t.Errorf("of a node that %s, the record says %q", run.what, s.Record.Record().Incidents)
		}
	}
}
