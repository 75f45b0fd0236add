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
	db        *pebble.DB
	shelf     *volume.Shelf
	options   *pebble.Options
	log       *slog.Logger
	trickle   trickle
	damage    atomic.Pointer[Damage]
	corrupted corruptFiles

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
	d := &disk{log: config.Log, stopped: make(chan struct{}), options: config.Memory.options()}
	d.corrupted.fs = config.FS
	d.corrupted.dir = config.FS.PathJoin(config.Dir, corruptionDir)
	d.trickle.least = config.Memory.sizes().trickle
	d.shelf = volume.NewShelf(config.FS, config.FS.PathJoin(config.Dir, volumesDir), config.FS.PathJoin(config.Dir, orphansDir),
		func(bytes int) { d.trickle.wait(bytes, d.stopped) })
	if config.Archive != nil {
		d.shelf.Archive = config.Archive
	}
	d.options.Lock, d.options.Logger = lock, d
	d.options.FS = files{config.FS, d}
	d.options.EventListener = &pebble.EventListener{
		BackgroundError: d.failInBackground,
		DataCorruption:  func(pebble.DataCorruptionInfo) {}, // Whoever was reading gets the error.
	}
	d.options.EnsureDefaults()
	if err := d.open(config); err != nil {
		// After a failure, whatever else went wrong follows from it.
		return nil, errors.Join(cmp.Or(d.failure(), err), lock.Close())
	}
	d.close = sync.OnceValue(func() error { return errors.Join(d.db.Close(), lock.Close()) })
	return d, nil
}

func (d *disk) open(config Config) (err error) {
	names, err := d.options.FS.List(config.Dir)
	if err != nil {
		return diagnose(err)
	}
	hasTables := slices.ContainsFunc(names, isTable)
	// Without its manifest Pebble would start afresh and delete the tables, and then we the volumes.
	volumes, _ := d.options.FS.List(d.options.FS.PathJoin(config.Dir, volumesDir))
	d.options.ErrorIfNotExists = hasTables || len(volumes) > 0
	d.allowCompactions = withholdCompactions(d.options)
	if hasTables {
		if err := checkManifest(config.FS, config.Dir); err != nil {
			return diagnose(err)
		}
		if err := d.checkFormat(config.Dir); err != nil {
			return err
		}
	}
	if err := config.FS.RemoveAll(config.FS.PathJoin(config.Dir, incomingDir)); err != nil {
		return err
	}
	if d.db, err = openPebble(config.Dir, d.options); err == nil {
		d.allowCompactions(true)
	}
	return err
}

// checkFormat only reads. To open for writing changes Pebble's files, and another version's must be left as they are.
func (d *disk) checkFormat(dir string) (err error) {
	options := d.options.Clone()
	options.ReadOnly = true
	options.DisableTableStats = true
	db, err := openPebble(dir, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	row, closer, err := db.Get(headKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return diagnose(err)
	}
	defer closer.Close()
	if _, err := parseHead(row); errors.Is(err, ErrOlderFormat) || errors.Is(err, ErrNewerFormat) {
		return err
	}
	return nil
}

func openPebble(dir string, options *pebble.Options) (db *pebble.DB, err error) {
	defer func() { // Pebble reports some errors by a panic.
		if cause := recover(); cause != nil {
			if err, _ = cause.(error); err == nil {
				err = fmt.Errorf("%v", cause)
			}
		}
		if err != nil {
			err = diagnose(err)
		}
	}()
	return pebble.Open(dir, options)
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
