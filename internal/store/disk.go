package store

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A disk is a Pebble database that stops at its first error. Left alone,
// Pebble retries a failed flush for ever and exits on a failed manifest.
type disk struct {
	db      *pebble.DB
	options *pebble.Options
	log     *slog.Logger

	stopping sync.Once
	stopped  chan struct{}
	cause    error // set before stopped is closed
	close    func() error
}

func openDisk(config Config) (*disk, error) {
	if err := makeDir(config.FS, config.Dir); err != nil {
		return nil, err
	}
	lock, err := pebble.LockDirectory(config.Dir, config.FS)
	if err != nil {
		return nil, fmt.Errorf("locking it, as another node may have: %w", err)
	}
	if err := config.FS.RemoveAll(config.FS.PathJoin(config.Dir, incomingDir)); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	d := &disk{log: config.Log, stopped: make(chan struct{}), options: config.Memory.options()}
	d.options.Lock, d.options.Logger = lock, d
	d.options.FS = fence{config.FS, d}
	d.options.EventListener = &pebble.EventListener{
		BackgroundError: d.fail,
		DataCorruption:  func(info pebble.DataCorruptionInfo) { d.fail(info.Details) },
	}
	d.options.EnsureDefaults()
	// Without its manifest Pebble would start afresh, and delete the tables.
	if d.options.ErrorIfNotExists, err = holdsTables(config.FS, config.Dir); err == nil {
		d.db, err = pebble.Open(config.Dir, d.options)
	}
	if err != nil {
		return nil, errors.Join(diagnose(err), lock.Close())
	}
	d.close = sync.OnceValue(func() error { return errors.Join(d.db.Close(), lock.Close()) })
	return d, nil
}

// makeDir makes a directory whose name, and so whose files, survive a power cut.
func makeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if _, err := fs.Stat(parent); err != nil && parent != dir {
		if err := makeDir(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	file, err := fs.OpenDir(parent)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func holdsTables(fs vfs.FS, dir string) (bool, error) {
	names, err := fs.List(dir)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			return true, err
		}
	}
	return false, err
}

// stop records the first reason to stop, and returns it.
func (d *disk) stop(cause error) error {
	d.stopping.Do(func() {
		if d.cause = cause; cause != ErrClosed {
			d.log.Error("the store has stopped", "cause", cause)
		}
		close(d.stopped)
	})
	return d.cause
}

func (d *disk) err() error {
	select {
	case <-d.stopped:
		return d.cause
	default:
		return nil
	}
}

// failure is err, but for an orderly close.
func (d *disk) failure() error {
	if err := d.err(); err != ErrClosed {
		return err
	}
	return nil
}

func (d *disk) fail(err error) {
	if !errors.Is(err, pebble.ErrCancelledCompaction) {
		d.stop(diagnose(err))
	}
}

// Infof, Errorf and Fatalf make a disk Pebble's logger.
func (d *disk) Infof(format string, args ...any)  { d.log.Debug(fmt.Sprintf(format, args...)) }
func (d *disk) Errorf(format string, args ...any) { d.log.Warn(fmt.Sprintf(format, args...)) }
func (d *disk) Fatalf(format string, args ...any) {
	for _, arg := range args {
		if err, ok := arg.(error); ok {
			d.fail(err)
		}
	}
	d.stop(fmt.Errorf(format, args...))
}

// A fence leaves the files as they are once the disk has failed. A manifest
// write that reported failure may have happened, so the tables it names must
// not be cleaned away.
type fence struct {
	vfs.FS
	disk *disk
}

func (f fence) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.disk.failure(); err != nil {
		return nil, err
	}
	return f.FS.Create(name, category)
}

func (f fence) Remove(name string) error {
	if f.disk.failure() != nil {
		return nil
	}
	return f.FS.Remove(name)
}
