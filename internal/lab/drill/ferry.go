package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/internal/lab/drill/backlog"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// A ferry takes a drive from harbour to harbour through the storm, unloading and
// loading at each, and something befalls the drive on every other crossing.
type ferry struct {
	*Drill
	random *rand.Rand
	drive  carriedDrive
	copies errgroup.Group
	end    time.Time
	// stormbound is set during a split, of which the record says that nothing crossed.
	// Cargo that is loaded in one stays aboard until it is over.
	stormbound atomic.Bool

	mu    sync.Mutex
	taken cargo.Delivery
}

type carriedDrive struct {
	dir     string
	damaged bool
}

var driveMishaps = []struct {
	kind   string
	befall func(f *ferry, ctx context.Context) error
}{
	{"drive comes twice", func(f *ferry, ctx context.Context) error { return f.sendCopy(ctx, 0) }},
	{"late drive", (*ferry).delay},
	{"lost drive", func(f *ferry, _ context.Context) error { return f.sink() }},
	{"damaged drive", (*ferry).damage},
}

// ply goes on until the end, and in even the shortest storm meets every mishap.
func (f *ferry) ply(ctx context.Context) error {
	regions, err := f.Net.Regions, f.sink()
	for at, call := 0, 0; err == nil && (call < 2*len(driveMishaps) || time.Now().Before(f.end)); call++ {
		at = (at + 1 + f.random.IntN(len(regions)-1)) % len(regions)
		err = errors.Join(f.unload(ctx, regions[at], f.drive), f.newHarbour(regions[at]).loadDrive(ctx, f.drive.dir))
		for Sleep(ctx, between(f.random, 0, 500*time.Millisecond)) && f.stormbound.Load() {
		}
		if mishap := driveMishaps[call/2%len(driveMishaps)]; err == nil && call%2 == 1 {
			err = mishap.befall(f, ctx)
			f.EndFault(record.Fault{Kind: mishap.kind, From: record.Now()})
		}
	}
	err = errors.Join(err, f.copies.Wait())
	f.Figure("credited_by_drive", f.taken.Credited)
	f.Figure("duplicates_by_drive", f.taken.Duplicates)
	f.Figure("damaged_on_drives", f.taken.Damaged)
	return err
}

// unload demands that nothing on a sound drive is turned away, whatever keys have
// changed at either end since it was loaded.
func (f *ferry) unload(ctx context.Context, region *localnet.Region, d carriedDrive) error {
	h := f.newHarbour(region)
	err := h.unloadDrive(ctx, d.dir, nil)
	got := h.delivered()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.taken.Add(got)
	if err == nil && !d.damaged {
		f.Record.AddErrand(record.Errand{
			Topic: record.Drives, At: record.Now(), Account: record.Account{Region: region.ID},
			What: "pieces damaged, forged, misaddressed and halted",
			Saw:  fmt.Sprint(got.Damaged, got.Forged, got.Misaddressed, got.Halted), Want: "0 0 0 0",
		})
	}
	return err
}

// sendCopy brings a copy of the drive, as it is now, to every harbour after a time.
func (f *ferry) sendCopy(ctx context.Context, after time.Duration) (err error) {
	copied := f.drive
	if copied.dir, err = f.TempDir(); err != nil {
		return err
	}
	if err := os.CopyFS(copied.dir, os.DirFS(f.drive.dir)); err != nil {
		return err
	}
	for _, region := range f.Net.Regions {
		f.copies.Go(func() error {
			Sleep(ctx, min(after, time.Until(f.end)))
			return f.unload(ctx, region, copied)
		})
	}
	return nil
}

// delay may keep a drive for long enough that its keys are rotated, and its nodes replaced.
func (f *ferry) delay(ctx context.Context) error {
	return errors.Join(f.sendCopy(ctx, between(f.random, 2*time.Second, time.Minute)), f.sink())
}

// sink goes on with a blank drive.
func (f *ferry) sink() (err error) {
	f.drive = carriedDrive{}
	f.drive.dir, err = f.TempDir()
	return err
}

func (f *ferry) damage(context.Context) error {
	files, err := filepath.Glob(filepath.Join(f.drive.dir, "islandline", "*", "*", "*.cargo"))
	f.drive.damaged = true
	for _, path := range shuffled(f.random, files)[:(len(files)+1)/2] {
		content, unread := os.ReadFile(path)
		if err = errors.Join(err, unread); len(content) > 1 {
			err = errors.Join(err, os.WriteFile(path, backlog.Spoil(content, f.random), 0o644))
		}
	}
	return err
}
