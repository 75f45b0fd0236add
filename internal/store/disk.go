package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"kestrelsound.coop/islandline/internal/store/volume"
)

// A disk is a Pebble database that stops at its first error. Left alone,
// Pebble retries a failed flush for ever and exits on a failed manifest.
type disk struct {
	db      *pebble.DB
	shelf   *volume.Shelf
	options *pebble.Options
	log     *slog.Logger
	trickle trickle
	damage  atomic.Pointer[Damage]
	rotten  rotten

	allowCompactions func(bool)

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
	d.rotten.fs = config.FS
	d.rotten.dir = config.FS.PathJoin(config.Dir, rottenDir)
	d.trickle.least = config.Memory.sizes().trickle
	d.shelf = volume.NewShelf(config.FS, config.FS.PathJoin(config.Dir, volumesDir), func(bytes int) { d.trickle.wait(bytes, d.stopped) })
	d.options.Lock, d.options.Logger = lock, d
	d.options.FS = files{config.FS, d}
	d.options.EventListener = &pebble.EventListener{
		BackgroundError: d.failInBackground,
		DataCorruption:  func(pebble.DataCorruptionInfo) {}, // Whoever was reading gets the error.
	}
	d.options.EnsureDefaults()
	if err := d.open(config.Dir); err != nil {
		// After a failure, whatever else went wrong follows from it.
		return nil, errors.Join(cmp.Or(d.failure(), diagnose(err)), lock.Close())
	}
	d.close = sync.OnceValue(func() error { return errors.Join(d.db.Close(), lock.Close()) })
	return d, nil
}

func (d *disk) open(dir string) (err error) {
	defer func() { // Pebble reports some errors by a panic.
		if cause := recover(); cause != nil {
			if err, _ = cause.(error); err == nil {
				err = fmt.Errorf("%v", cause)
			}
		}
	}()
	names, err := d.options.FS.List(dir)
	if err != nil {
		return err
	}
	// Without its manifest Pebble would start afresh and delete the tables, and then we the volumes.
	volumes, _ := d.options.FS.List(d.options.FS.PathJoin(dir, volumesDir))
	d.options.ErrorIfNotExists = slices.ContainsFunc(names, isTable) || len(volumes) > 0
	d.allowCompactions = withholdCompactions(d.options)
	if d.db, err = pebble.Open(dir, d.options); err == nil {
		d.allowCompactions(true)
	}
	return err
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

// failInBackground survives a compaction that meets a bad block. That changed
// nothing, but would be tried again without end.
func (d *disk) failInBackground(err error) {
	if pebble.IsCorruptionError(err) {
		d.noteDamage(diagnose(err))
	} else {
		d.fail(err)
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
