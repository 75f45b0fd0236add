package cli

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"kestrelsound.coop/islandline/internal/durable"
	"kestrelsound.coop/islandline/order"
)

// The outbox is a directory of signed orders whose answer nobody has been told. Each
// is saved before it is sent, is locked by the command that is sending it, and stays
// until that command has printed what became of it.

const orderLabel = "ISLANDLINE ORDER"

func encodeOrder(signed *order.Signed) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: orderLabel, Bytes: signed.Bytes()})
}

func isOrder(text []byte) bool { return bytes.HasPrefix(text, []byte("-----BEGIN "+orderLabel)) }

func decodeOrder(text []byte) (*order.Signed, error) {
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%w: the order's file is damaged", order.ErrMalformed)
	}
	return order.Parse(block.Bytes)
}

// A savedOrder is an order's file in the outbox, locked until it is closed.
type savedOrder struct {
	*os.File
	order   *order.Signed // to send
	earlier bool          // It was there already, so an earlier attempt is in doubt.
}

// discard removes the order while it is still locked. Should that fail, the order is
// only sent again, and gets the same answer.
func (saved savedOrder) discard() {
	os.Remove(saved.Name())
	saved.Close()
}

func (s *session) save(signed *order.Signed) (savedOrder, error) {
	name := fmt.Sprintf("%d-%d-%s.order", signed.Region, signed.Account, signed.ID)
	file, text, err := openLocked(s.path("orders", name))
	if err != nil {
		return savedOrder{}, notSaved(err)
	}
	saved := savedOrder{File: file, order: signed, earlier: len(text) > 0}
	held, damaged := decodeOrder(text)
	switch {
	case damaged != nil: // It is new, or else only its name says what was sent.
		_, err := file.WriteAt(encodeOrder(signed), 0)
		err = errors.Join(err, file.Sync(), durable.Sync(durable.Local, file.Name()))
		if err != nil {
			saved.leaveAsFound()
			return savedOrder{}, notSaved(err)
		}
	case !held.Same(signed):
		saved.Close()
		// The id is not used up yet: the other order may never have arrived.
		return savedOrder{}, usagef("the id %s belongs to another order, which has no answer yet. Nothing was sent.", signed.ID).
			hinting(`"islandline resend" learns that order's answer`)
	case held.Generation != signed.Generation:
		saved.order = held // Signed afresh, it would pass for one that no restore can have forgotten.
	}
	return saved, nil
}

// leaveAsFound is for an attempt that did nothing.
func (saved savedOrder) leaveAsFound() {
	if saved.earlier {
		saved.Close()
	} else {
		saved.discard()
	}
}

func notSaved(err error) error {
	return failf("the order could not be saved, so it was not sent: %v", err)
}

// openLocked opens or makes a file, waits for its lock, and reads it. The last holder
// of the lock may have removed the file meanwhile, and then it is made again.
func openLocked(path string) (*os.File, []byte, error) {
	if err := durable.MakeDir(durable.Local, filepath.Dir(path), 0o700); err != nil {
		return nil, nil, err
	}
	for {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, nil, err
		}
		text, err := lockAndRead(file, syscall.LOCK_EX)
		if err == nil {
			return file, text, nil
		}
		file.Close()
		if !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, err
		}
	}
}

// lockAndRead fails with fs.ErrNotExist if, once locked, the file is no longer under its name.
func lockAndRead(file *os.File, how int) ([]byte, error) {
	if err := syscall.Flock(int(file.Fd()), how); err != nil {
		return nil, err
	}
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

// An outbox is what the directory holds at one moment.
type outbox struct {
	abandoned  []*order.Signed // No command is sending these.
	sending    int
	unreadable []error
}

func (s *session) readOutbox() (box outbox) {
	entries, err := os.ReadDir(s.path("orders"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		box.unreadable = append(box.unreadable, err)
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".order" {
			box.add(s.path("orders", entry.Name()))
		}
	}
	return box
}

func (box *outbox) add(path string) {
	signed, err := readAbandoned(path)
	switch {
	case errors.Is(err, fs.ErrNotExist): // It has just been answered, or was never written and so never sent.
	case errors.Is(err, syscall.EWOULDBLOCK):
		box.sending++
	case err != nil:
		box.unreadable = append(box.unreadable, fmt.Errorf("%s: %w", path, err))
	default:
		box.abandoned = append(box.abandoned, signed)
	}
}

func readAbandoned(path string) (*order.Signed, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := lockAndRead(file, syscall.LOCK_SH|syscall.LOCK_NB)
	if err != nil {
		return nil, err
	}
	if len(text) == 0 {
		return nil, fs.ErrNotExist
	}
	return decodeOrder(text)
}

// twinOf returns an abandoned order that differs only in its id and deadlines: the
// mark of someone about to pay twice by running a command again.
func (box outbox) twinOf(signed *order.Signed) *order.Signed {
	wanted := withoutDeadlines(signed.Order)
	for _, earlier := range box.abandoned {
		twin := withoutDeadlines(earlier.Order)
		twin.ID = signed.ID
		twin.Generation = signed.Generation
		if bytes.Equal(twin.Content(), wanted.Content()) {
			return earlier
		}
	}
	return nil
}
