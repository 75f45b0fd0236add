package drill

import (
	"os"
	"path/filepath"
	"testing"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

func TestAnAuditIsRepeatedOnlyIfAFaultKeptItsBackupAway(t *testing.T) {
	const (
		damaged = "echo 'islandline: the snapshot is damaged: its rows do not add up to its digest' >&2; exit 1"
		cut     = "echo 'islandline: fetching the history of skerry: unexpected EOF' >&2; exit 1"
	)
	for _, first := range []struct {
		what, script       string
		nodeDied, forgiven bool
	}{
		{"a busy region", "exit 4", false, true},
		{"a backup cut short by a node that stopped", cut, true, true},
		{"a backup cut short for no reason", cut, false, false},
		{"a whole backup that is damaged", damaged, false, false},
		{"the same while some node stops", damaged, true, false},
		{"a finding", "echo 'It does not hold.'; exit 1", true, false},
	} {
		t.Run(first.what, func(t *testing.T) {
			network, err := localnet.Create(localnet.Plan{Dir: t.TempDir(), Regions: localnet.Regions(1)})
			if err != nil {
				t.Fatal(err)
			}
			defer network.Close()
			network.Binary = filepath.Join(t.TempDir(), "islandline")
			const soundAfterwards = `[ $1 = node ] && exit 1; [ -e "$0.ran" ] && exit 0; touch "$0.ran"; `
			if err := os.WriteFile(network.Binary, []byte("#!/bin/sh\n"+soundAfterwards+first.script), 0o755); err != nil {
				t.Fatal(err)
			}
			if node := network.Regions[0].Nodes[0]; first.nodeDied && (node.Start() != nil || node.WaitReady(t.Context()) == nil) {
				t.Fatal("it was to start and stop")
			}
			d := &Drill{Net: network, Record: new(record.Recorder)}
			d.audit(t.Context(), 0)
			if saw := d.Record.Record().Errands[0]; (saw.Saw == saw.Want) != first.forgiven {
				t.Errorf("the record says %q", saw.Saw)
			}
		})
	}
}
