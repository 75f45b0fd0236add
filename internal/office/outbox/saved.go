package outbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/internal/sys/osfile"
	"kestrelsound.coop/islandline/order"
)

// A savedOrder is an order's file in the outbox, locked until it is closed.
type savedOrder struct {
	*os.File
	order   *order.Signed // to send
	earlier bool          // It was there already, so an earlier attempt is in doubt.
}

// Discard removes the order while it is still locked, so that no power cut brings it back.
func (saved savedOrder) Discard() error {
	defer saved.Close()
	if err := durable.Remove(durable.Local, saved.Name()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// filePrefix begins the name of each of an account's saved orders.
func filePrefix(signed *order.Signed) string {
	return fmt.Sprintf("%d-%d-", signed.Region, signed.Account)
}

// saveFresh saves an order under a new id, unless it may repeat one that has no answer yet. The
// directory is locked meanwhile, so that of two commands that give one order, the second sees the first's.
func (b *Outbox) saveFresh(signed *order.Signed) (savedOrder, error) {
	if err := durable.MakeDir(durable.Local, b.Path("orders"), 0o700); err != nil {
		return savedOrder{}, notSaved(err)
	}
	dir, err := osfile.OpenToLock(b.Path("orders"), os.O_RDONLY, 0)
	if err != nil {
		return savedOrder{}, notSaved(err)
	}
	defer dir.Close()
	if err := b.awaitLock(dir); err != nil {
		return savedOrder{}, notSaved(err)
	}
	if err := b.Read().CheckNoTwin(signed); err != nil && !isHarmlessTwice(signed.Body) {
		return savedOrder{}, err
	}
	return b.Save(signed)
}

func (b *Outbox) SavedPath(signed *order.Signed) string {
	return b.Path("orders", filePrefix(signed)+signed.ID.String()+".order")
}

// Save writes an order durably and locks its file. If the id is saved already, it must be for the same order.
func (b *Outbox) Save(signed *order.Signed) (savedOrder, error) {
	file, text, err := b.openLocked(b.SavedPath(signed))
	if errors.Is(err, errLockHeld) {
		f := failure.Unknownf("another command is still sending this order, which may have been applied. This one sent nothing.")
		f.ID = signed.ID.String()
		return savedOrder{}, f.Hinting(`let it finish, or end it and run "islandline resend"`)
	} else if err != nil {
		return savedOrder{}, notSaved(err)
	}
	saved := savedOrder{File: file, order: signed, earlier: len(text) > 0}
	held, damaged := office.DecodeOrder(text)
	switch {
	case damaged != nil: // It is new, or else only its name says what was sent.
		_, err = file.WriteAt(b.EncodeSaved(signed), 0)
	case !held.Same(signed):
		saved.Close()
		// The id is not used up yet: the other order may never have arrived.
		return savedOrder{}, failure.Usagef("the id %s belongs to another order, which has no answer yet. Nothing was sent.", signed.ID).
			Hinting(`"islandline resend" learns that order's answer`)
	case held.Generation != signed.Generation:
		saved.order = held // Signed afresh, it would pass for one that no restore can have forgotten.
	case held.Body.Kind() == order.KindRefund && held.Body != signed.Body:
		saved.order = held // Its line's number may have become another payment's.
	}
	if err == nil {
		err = durable.Sync(durable.Local, file.Name()) // One that was found may be of a command killed before its sync.
	}
	if err != nil {
		saved.leaveAsFound()
		return savedOrder{}, notSaved(err)
	}
	return saved, nil
}

// leaveAsFound is for an attempt that did nothing.
func (saved savedOrder) leaveAsFound() {
	if saved.earlier {
		saved.Close()
	} else {
		saved.Discard()
	}
}

func notSaved(err error) error {
	return failure.Newf("the order could not be saved, so it was not sent: %v", err)
}

// openLocked opens or makes a file, waits for its lock, and reads it. The last holder
// of the lock may have removed the file meanwhile, and then it is made again.
func (b *Outbox) openLocked(path string) (*os.File, []byte, error) {
	if err := durable.MakeDir(durable.Local, filepath.Dir(path), 0o700); err != nil {
		return nil, nil, err
	}
	for {
		file, err := osfile.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, nil, err
		}
		var text []byte
		if err = b.awaitLock(file); err == nil {
			text, err = readIfStillNamed(file)
		}
		if err == nil {
			return file, text, nil
		}
		file.Close()
		if !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, err
		}
	}
}

var errLockHeld = errors.New("another command holds the outbox, and may have been suspended")

// awaitLock locks a file, within --timeout.
func (b *Outbox) awaitLock(file *os.File) error {
	ctx, cancel := context.WithTimeout(b.Ctx, b.Timeout)
	defer cancel()
	if err := osfile.AwaitLock(ctx, file); !errors.Is(err, osfile.ErrLocked) {
		return err
	}
	return errLockHeld
}

// LockAndRead fails with fs.ErrNotExist if, once locked, the file is no longer under its name.
func LockAndRead(file *os.File, kind osfile.LockKind) ([]byte, error) {
	if err := osfile.TryLock(file, kind); err != nil {
		return nil, err
	}
	return readIfStillNamed(file)
}

func readIfStillNamed(file *os.File) ([]byte, error) {
	locked, err := file.Stat()
	if err != nil {
		return nil, err
	}
	named, err := os.Stat(file.Name())
	if err != nil {
		return nil, err
	}
	if !os.SameFile(locked, named) {
		return nil, fs.ErrNotExist
	}
	return io.ReadAll(file)
}
