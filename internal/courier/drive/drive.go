package drive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

const (
	suffix     = ".cargo"
	noticesDir = "notices"
)

// A Harbour is a region as its harbour office reaches it. A client.Client that
// acts with an operator's key is one.
type Harbour interface {
	Manifest(ctx context.Context) (cargo.Manifest, error)
	LoadCargo(ctx context.Context, wanted cargo.Wanted) (io.ReadCloser, error)
	UnloadCargo(ctx context.Context, frames []byte) (cargo.Delivery, error)
}

// Progress is told from time to time how far a job has got, in its own units.
type Progress func(done, total uint64)

func (p Progress) report(done, total uint64) {
	if p != nil {
		p(min(done, total), total)
	}
}

// A Drive is one network's cargo in a directory.
type Drive struct {
	root    string
	mode    fs.FileMode // for its directories
	network *charter.Charter
	disk    vfs.FS
	create  func(path string) (writableFile, error)
	open    func(path string) (io.ReadCloser, error)
}

// Open returns the drive at dir, which must exist: otherwise a drive that was
// never mounted would be loaded onto the office's own disk, and the boat sail
// empty.
func Open(dir string, network *charter.Charter) (*Drive, error) {
	info, err := os.Stat(dir)
	if err != nil {
		return nil, err
	} else if !info.IsDir() {
		return nil, fmt.Errorf("%s is not a directory", dir)
	}
	root := filepath.Join(dir, "islandline", network.Network.String()[:8])
	if err := errors.Join(noLink(filepath.Dir(root)), noLink(root)); err != nil {
		return nil, err
	}
	d := &Drive{root: root, mode: info.Mode()&(fs.ModePerm|fs.ModeSetgid|fs.ModeSticky) | 0o755, network: network, disk: durable.Local, open: openFile}
	d.create = d.createFile
	return d, nil
}

// ErrLink means that a symbolic link stands where one of the drive's directories should.
var ErrLink = errors.New("a symbolic link, which is never followed")

func noLink(path string) error {
	if info, err := os.Lstat(path); err == nil && info.Mode()&fs.ModeSymlink != 0 {
		return fmt.Errorf("%s is %w", path, ErrLink)
	}
	return nil
}

func openFile(path string) (io.ReadCloser, error) { return os.Open(path) }

// Blank reports whether nothing of this network has ever been loaded here, as
// on a new drive or the empty mount point of an absent one.
func (d *Drive) Blank() bool {
	_, err := os.Stat(d.root)
	return os.IsNotExist(err)
}

// HoldsOlder reports whether an earlier version has left notices here, as each of its
// loads did. Those of any network count, since that version's charters are not read either.
func (d *Drive) HoldsOlder() bool {
	everyNetwork, _ := d.files("..", "")
	return d.anyOlder(slices.DeleteFunc(everyNetwork, func(f file) bool {
		return !strings.EqualFold(filepath.Base(filepath.Dir(f.path)), noticesDir)
	}))
}

func (d *Drive) anyOlder(files []file) bool {
	return slices.ContainsFunc(files, func(f file) bool {
		skipped, _ := d.read(f, func(cargo.Piece) {})
		return skipped.TooOld > 0
	})
}

func dirFor(destination charter.RegionID) string { return fmt.Sprintf("to-%03d", destination) }

func nameFor(source charter.RegionID) string { return fmt.Sprintf("from-%03d", source) }

type file struct {
	path  string
	bytes uint64
}

// files lists the cargo under a directory of the drive whose names begin with
// prefix. What cannot be listed counts as damage, and so does a link.
func (d *Drive) files(dir, prefix string) (files []file, skipped cargo.Delivery) {
	filepath.WalkDir(filepath.Join(d.root, dir), func(path string, entry fs.DirEntry, err error) error {
		if err != nil && !os.IsNotExist(err) || err == nil && entry.Type()&fs.ModeSymlink != 0 {
			skipped.Damaged++
		}
		// Some systems leave a hidden companion beside every file.
		if err != nil || !entry.Type().IsRegular() || strings.HasPrefix(entry.Name(), ".") {
			return nil
		}
		name := strings.ToLower(entry.Name())
		if info, err := entry.Info(); err == nil && strings.HasPrefix(name, prefix) && strings.HasSuffix(name, suffix) {
			files = append(files, file{path, uint64(info.Size())})
		}
		return nil
	})
	return files, skipped
}

func totalBytes(files []file) (bytes uint64) {
	for _, f := range files {
		bytes += f.bytes
	}
	return bytes
}

// read visits a file's sound frames, and counts the rest. A file that cannot be
// read to its end counts as damaged too, and is no reason to stop. But then whole is
// false: the fault may be the reader's, and nobody knows what the rest holds.
func (d *Drive) read(f file, visit func(cargo.Piece)) (skipped cargo.Delivery, whole bool) {
	opened, err := d.open(f.path)
	if err != nil {
		return cargo.Delivery{Damaged: 1}, false
	}
	defer opened.Close()
	for reader := cargo.NewReader(opened); ; {
		piece, err := reader.Next()
		if err == nil {
			visit(piece)
			continue
		}
		skipped := reader.Skipped()
		// No load that finishes leaves an empty file.
		if err != io.EOF || f.bytes == 0 {
			skipped.Damaged = max(skipped.Damaged, 1)
		}
		return skipped, err == io.EOF
	}
}
