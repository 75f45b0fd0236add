package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// remove deletes the first file that matches.
func remove(pattern ...string) error {
	paths, _ := filepath.Glob(filepath.Join(pattern...))
	if len(paths) == 0 {
		return os.ErrNotExist
	}
	return os.Remove(paths[0])
}

// awaitStop returns why a node stopped by itself.
func awaitStop(t *testing.T, region *nodetest.Region, stopping *node.Node) error {
	t.Helper()
	select {
	case <-stopping.Done():
	case <-nodetest.Patience(t).Done():
		t.Fatalf("node %d runs on", stopping.ID())
	}
	cause := stopping.Err()
	_ = stopping.Close() // It only repeats the cause.
	delete(region.Nodes, stopping.ID())
	return cause
}

func TestANodeThatLosesAFileStopsAndLaterCatchesUp(t *testing.T) {
	for name, lose := range map[string]func(node.Config) error{
		"all":            func(c node.Config) error { return os.RemoveAll(c.DataDir) },
		"an old segment": func(c node.Config) error { return remove(c.DataDir, "log", "*.log") },
		"a table":        func(c node.Config) error { return remove(c.DataDir, "store", "*.sst") },
		"the manifest":   func(c node.Config) error { return remove(c.DataDir, "store", "MANIFEST*") },
		"the mark":       func(c node.Config) error { return remove(c.RunDir, "*.mark") },
	} {
		t.Run(name, func(t *testing.T) {
			region := village(t)
			wantBalance(t, region.Nodes[3], 1, 1000)
			region.Stop(3) // so that its files are those of an earlier run
			region.StartAll()
			if err := lose(region.Configs[3]); err != nil {
				t.Fatal(err)
			}
			if err := awaitStop(t, region, region.Nodes[3]); err == nil {
				t.Error("it gave no reason")
			}
			region.Submit(pay(region, 1, 2, 300))
			region.StartAll()
			wantBalance(t, region.Nodes[3], 2, 1300)
		})
	}
}

func TestNoPaymentIsAcknowledgedIntoDeletedFiles(t *testing.T) {
	region := village(t)
	for id := range region.Nodes {
		if id > 2 {
			if err := os.RemoveAll(filepath.Join(region.Configs[id].DataDir, "log")); err != nil {
				t.Fatal(err)
			}
		}
	}
	if answer := region.Nodes[3].Submit(nodetest.Patience(t), pay(region, 1, 2, 300))[0]; answer.Err == nil {
		t.Fatalf("with two logs left, the answer was %+v", answer)
	}
	for id, emptied := range region.Nodes {
		if id > 2 {
			if err := awaitStop(t, region, emptied); !errors.Is(err, syscall.ESTALE) {
				t.Errorf("node %d stopped with %v", id, err)
			}
		}
	}
}
