package drill

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

func (s *squall) emptyDisk(context.Context) error { return s.swapDisk(s.nodes[0], "") }

func (s *squall) rollDiskBack(ctx context.Context) error {
	old, err := s.copyDisk(ctx, s.nodes[0])
	if err != nil {
		return err
	}
	s.wait(ctx, 200*time.Millisecond, 2*time.Second)
	return s.swapDisk(s.nodes[0], old)
}

// copyDisk takes a node's disk as a crash leaves it, and brings the node back.
func (s *squall) copyDisk(ctx context.Context, node *localnet.Node) (old string, err error) {
	if old, err = s.TempDir(); err != nil {
		return "", err
	}
	if err := errors.Join(s.stop(node), os.CopyFS(old, os.DirFS(node.DataDir()))); err != nil {
		return "", err
	}
	return old, s.revive(ctx, node)
}

// swapDisk kills a node and gives it an old disk, or with none an empty one. Most
// times its memory goes too, so that nothing tells it what it has lost.
func (s *squall) swapDisk(node *localnet.Node, old string) error {
	s.fault.Amnesic = []record.Node{place(node)}
	err := errors.Join(s.stop(node), os.RemoveAll(node.DataDir()))
	if old != "" {
		err = errors.Join(err, os.Rename(old, node.DataDir()))
	}
	if s.random.IntN(4) > 0 {
		err = errors.Join(err, os.RemoveAll(node.RunDir()))
	}
	return err
}

// fillDisk makes every write to a file fail from now on, by a limit on the
// process that needs no privilege. The node may stop, and must tell no lie.
func (s *squall) fillDisk(ctx context.Context) error {
	node := s.nodes[0]
	pid := node.PID()
	if pid == 0 {
		return s.stop(node) // To the kernel, zero would mean the drill itself.
	}
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil); err != nil {
		return err
	}
	s.wait(ctx, time.Second, 3*time.Second)
	return node.Kill()
}

// corruptDisk flips bits in some of a stopped node's files.
func (s *squall) corruptDisk(context.Context) error {
	if err := s.stop(s.brittle); err != nil {
		return err
	}
	s.corrupted, s.fault.Amnesic = true, []record.Node{place(s.brittle)}
	var files []string
	err := filepath.WalkDir(s.brittle.DataDir(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			files = append(files, path)
		}
		return nil
	})
	for _, path := range shuffled(s.random, files)[:min(len(files), 1+s.random.IntN(3))] {
		err = errors.Join(err, s.flipBits(path))
	}
	return err
}

// flipBits keeps to the part of a file that is written, since a log may be made
// long ahead of its contents.
func (s *squall) flipBits(path string) error {
	content, err := os.ReadFile(path)
	written := len(content)
	for written > 1 && content[written-1] == 0 {
		written--
	}
	if err != nil {
		return err
	}
	for range 1 + s.random.IntN(4) {
		content[s.random.IntN(written)] ^= 1 << s.random.IntN(8)
	}
	s.Sayf("%v %s: flipped bits in %s", record.Now(), s.region.Name, path[len(s.brittle.Home):])
	return os.WriteFile(path, content, 0o600)
}
