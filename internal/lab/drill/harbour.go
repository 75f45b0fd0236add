package drill

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/courier/drive"
	"kestrelsound.coop/islandline/internal/localnet"
)

// harbourPatience bounds one load or unload, through all its attempts.
const harbourPatience = 30 * time.Minute

// A harbour is a region's operator, loading and unloading cargo through the
// public API. Both are safe to repeat, so it repeats them until they succeed.
type harbour struct {
	charter *charter.Charter
	region  *localnet.Region

	mu    sync.Mutex
	taken cargo.Delivery
}

func (d *Drill) newHarbour(region *localnet.Region) *harbour {
	return &harbour{charter: d.Net.Charter, region: region}
}

func (h *harbour) office() *client.Client { return h.region.Client().As(h.region.Operator) }

func (h *harbour) load(ctx context.Context, wanted cargo.Wanted) (frames []byte, err error) {
	err = h.persist(ctx, "loading", func(ctx context.Context) error {
		stream, err := h.office().LoadCargo(ctx, wanted)
		if err != nil {
			return err
		}
		defer stream.Close()
		frames, err = io.ReadAll(stream)
		return err
	})
	return frames, err
}

// unload hands over frames in one request.
func (h *harbour) unload(ctx context.Context, frames []byte) error {
	return h.persist(ctx, "unloading", func(ctx context.Context) error {
		return h.count(h.office().UnloadCargo(ctx, frames))
	})
}

// loadDrive does what "islandline courier load" does.
func (h *harbour) loadDrive(ctx context.Context, dir string) error {
	opened, err := drive.Open(dir, h.charter)
	if err != nil {
		return err
	}
	return h.persist(ctx, "loading", func(ctx context.Context) error {
		_, err := opened.Load(ctx, h.region.ID, h.office(), cargo.Wanted{}, nil)
		return err
	})
}

// unloadDrive does what "islandline courier unload" does.
func (h *harbour) unloadDrive(ctx context.Context, dir string, progress drive.Progress) error {
	return h.unloadDriveThrough(ctx, dir, func(office drive.Harbour) drive.Harbour { return office }, progress)
}

// unloadDriveThrough lets the caller stand between the drive and the region, anew
// for each attempt.
func (h *harbour) unloadDriveThrough(ctx context.Context, dir string, wrap func(drive.Harbour) drive.Harbour, progress drive.Progress) error {
	opened, err := drive.Open(dir, h.charter)
	if err != nil {
		return err
	}
	return h.persist(ctx, "unloading", func(ctx context.Context) error {
		return h.count(opened.Unload(ctx, h.region.ID, wrap(h.office()), progress))
	})
}

func (h *harbour) count(delivery cargo.Delivery, err error) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.taken.Add(delivery)
	return err
}

// delivered is what the region has said of all that was unloaded.
func (h *harbour) delivered() cargo.Delivery {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.taken
}

func (h *harbour) persist(ctx context.Context, doing string, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, harbourPatience)
	defer cancel()
	for {
		err := attempt(ctx)
		if err == nil {
			return nil
		}
		if client.Declined(err) || !Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("%s cargo at %s: %w", doing, h.region.Name, err)
		}
	}
}
