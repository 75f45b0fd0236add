package drill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// interruptCopy empties a node's disk, and kills it a few times while it refills. Once the
// leader is killed too.
func (s *squall) interruptCopy(ctx context.Context) error {
	node := s.nodes[0]
	if err := s.swapDisk(node, ""); err != nil {
		return err
	}
	for round := range 4 {
		if err := node.Start(); err != nil {
			return err
		}
		s.wait(ctx, 100*time.Millisecond, 700*time.Millisecond)
		if round == 1 && s.leader != node && s.vacancy == nil {
			if err := errors.Join(s.stop(s.leader), s.leader.Start()); err != nil {
				return err
			}
		}
		if err := s.stop(node); err != nil {
			return err
		}
	}
	return nil
}

// emptyDisksInTurn does not wait for a node to be whole before it empties the next, but only for
// it to answer. History must outlive all five.
func (s *squall) emptyDisksInTurn(ctx context.Context) error {
	var emptied []record.Node
	for _, node := range s.nodes {
		err := errors.Join(s.swapDisk(node, ""), s.recover(ctx))
		emptied = append(emptied, place(node))
		s.fault.Amnesic = emptied
		if err != nil {
			return err
		}
	}
	return nil
}

// rotVolume spoils a closed volume under a running node, which must put the very bytes back.
func (s *squall) rotVolume(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	node := s.nodes[0]
	if node == s.brittle { // Its volumes may not be right to begin with.
		node = s.nodes[1]
	}
	paths, _ := filepath.Glob(filepath.Join(node.DataDir(), "store", "volumes", "*.vol"))
	if len(paths) == 0 {
		return nil
	}
	path := shuffled(s.random, paths)[0]
	sound, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	at := s.random.IntN(len(sound))
	_, err = file.WriteAt([]byte{^sound[at]}, int64(at))
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	for Sleep(ctx, 200*time.Millisecond) {
		readEverything(ctx, node)
		if held, _ := os.ReadFile(path); bytes.Equal(held, sound) {
			return nil
		}
	}
	return fmt.Errorf("%v never mended byte %d of %s", node, at, filepath.Base(path))
}

// readEverything has a node meet its rot, as a scrub would within the day.
func readEverything(ctx context.Context, node *localnet.Node) {
	if backup, err := node.Client().Once().As(node.Region.Operator).Backup(ctx); err == nil {
		_, _ = io.Copy(io.Discard, backup)
		backup.Close()
	}
}
