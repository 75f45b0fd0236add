package nodetest

import (
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/evidence"
)

// newLog returns a log that is shown if the test fails.
func (r *Region) newLog(id charter.NodeID) *slog.Logger {
	file, err := os.Create(filepath.Join(r.logDir, fmt.Sprintf("region%d-node%d.log", r.ID, id)))
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { file.Close() })
	return slog.New(slog.NewTextHandler(file, nil))
}

// end stops the nodes when the test is over. If it has failed, they first give their status and logs.
func (r *Region) end() {
	if r.t.Failed() && !r.explained {
		r.explained = true
		evidence.Logs(r.t, r.logDir)
		for _, id := range slices.Sorted(maps.Keys(r.Nodes)) {
			evidence.Print(r.t, fmt.Sprintf("the status of region %d's node %d", r.ID, id), fmt.Sprintf("%+v", r.Nodes[id].Status()))
		}
	}
	r.StopAll()
}
