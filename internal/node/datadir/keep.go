package datadir

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"kestrelsound.coop/islandline/internal/sys/durable"
)

const keptSuffix = ".backup"

// ErrNoSpace means that a ledger was not kept, because it would have exhausted the disk.
var ErrNoSpace = errors.New("the disk has too little room")

// A KeepReason says why a snapshot of a ledger was kept before the ledger was replaced.
type KeepReason string

const (
	// TooOld is for a ledger that could not be compared with the region's.
	TooOld KeepReason = keptPrefix
	// Disputed is for one that differed from the other nodes'.
	Disputed KeepReason = disputedPrefix
)

// KeepLedger durably saves the snapshot that write gives of the ledger at a log index. It
// stops when ctx ends, or with ErrNoSpace if the disk, as measured once the file exists, is too full.
func (d Dir) KeepLedger(ctx context.Context, why KeepReason, index uint64, measure func() Space, write func(io.Writer) error) error {
	err := durable.StreamNewFile(d.file(fmt.Sprintf("%s%d%s", why, index, keptSuffix)), 0o600, func(file io.Writer) error {
		return write(&limitedWriter{ctx: ctx, to: file, left: measure().ScratchBytes()})
	})
	if errors.Is(err, fs.ErrExist) {
		return nil // An install that was cut short may since have deleted volumes which that file has.
	}
	return err
}

// KeptLedgers returns the files that KeepLedger has written for a reason.
func (d Dir) KeptLedgers(why KeepReason) []string { return d.glob(string(why) + "*" + keptSuffix) }

// A limitedWriter neither exhausts the disk nor keeps its node from stopping.
type limitedWriter struct {
	ctx  context.Context
	to   io.Writer
	left uint64
}

func (w *limitedWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	if uint64(len(data)) > w.left {
		return 0, ErrNoSpace
	}
	w.left -= uint64(len(data))
	return w.to.Write(data)
}
