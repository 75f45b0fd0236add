package store

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	scrubBurstBytes = 256 << 10
	// folioBytes is the most of a file that Linux caches as one piece, with pages of 4 KiB. It forgets no part of a piece.
	folioBytes = 2 << 20
)

// A pacedFile reads the device and not the page cache, a burst at a time. It asks for each burst
// before it waits for its turn, so that no read has to wait for the device.
type pacedFile struct {
	vfs.File
	ctx  context.Context
	pace *rate.Limiter
	// These have the numbers of folios, and of bursts.
	evicted, fetched map[int64]bool
}

func newPacedFile(ctx context.Context, file vfs.File, pace *rate.Limiter) pacedFile {
	return pacedFile{file, ctx, pace, map[int64]bool{}, map[int64]bool{}}
}

func (f pacedFile) ReadAt(into []byte, offset int64) (int, error) {
	for burst := offset / scrubBurstBytes; burst*scrubBurstBytes < offset+int64(len(into)); burst++ {
		if f.fetched[burst] {
			continue
		}
		if err := f.fetch(burst * scrubBurstBytes); err != nil {
			return 0, err
		}
		f.fetched[burst] = true
	}
	return f.File.ReadAt(into, offset)
}

func (f pacedFile) fetch(offset int64) error {
	info, err := f.Stat()
	if err != nil || offset >= info.Size() {
		return err
	}
	length := min(scrubBurstBytes, info.Size()-offset)
	if folio := offset / folioBytes; !f.evicted[folio] {
		Evict(f.File, offset, int(length))
		f.evicted[folio] = true
	}
	_ = f.Prefetch(offset, length) // It is only a hint.
	select {
	case <-time.After(f.pace.ReserveN(time.Now(), int(length)).Delay()):
	case <-f.ctx.Done():
	}
	return f.ctx.Err()
}
