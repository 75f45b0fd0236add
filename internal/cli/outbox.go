package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/internal/payroll"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/internal/sys/osfile"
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
	if bytes.Count(text, []byte("-----BEGIN")) > 1 {
		return nil, fmt.Errorf("%w: the file holds more than one order, and each needs a file of its own", order.ErrMalformed)
	}
	return order.Parse(block.Bytes)
}

// A savedOrder is an order's file in the outbox, locked until it is closed.
type savedOrder struct {
	*os.File
	order   *order.Signed // to send
	earlier bool          // It was there already, so an earlier attempt is in doubt.
}

// discard removes the order while it is still locked, so that no power cut brings it back.
func (saved savedOrder) discard() error {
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
func (s *session) saveFresh(signed *order.Signed) (savedOrder, error) {
	if err := durable.MakeDir(durable.Local, s.path("orders"), 0o700); err != nil {
		return savedOrder{}, notSaved(err)
	}
	dir, err := osfile.OpenToLock(s.path("orders"), os.O_RDONLY, 0)
	if err != nil {
		return savedOrder{}, notSaved(err)
	}
	defer dir.Close()
	if err := s.awaitLock(dir); err != nil {
		return savedOrder{}, notSaved(err)
	}
	if err := s.readOutbox().checkNoTwin(signed); err != nil && !isHarmlessTwice(signed.Body) {
		return savedOrder{}, err
	}
	return s.save(signed)
}

func (s *session) savedPath(signed *order.Signed) string {
	return s.path("orders", filePrefix(signed)+signed.ID.String()+".order")
}

func (s *session) save(signed *order.Signed) (savedOrder, error) {
	file, text, err := s.openLocked(s.savedPath(signed))
	if errors.Is(err, errLockHeld) {
		f := unknownf("another command is still sending this order, which may have been applied. This one sent nothing.")
		f.ID = signed.ID.String()
		return savedOrder{}, f.hinting(`let it finish, or end it and run "islandline resend"`)
	} else if err != nil {
		return savedOrder{}, notSaved(err)
	}
	saved := savedOrder{File: file, order: signed, earlier: len(text) > 0}
	held, damaged := decodeOrder(text)
	switch {
	case damaged != nil: // It is new, or else only its name says what was sent.
		_, err = file.WriteAt(s.encodeSaved(signed), 0)
	case !held.Same(signed):
		saved.Close()
		// The id is not used up yet: the other order may never have arrived.
		return savedOrder{}, usagef("the id %s belongs to another order, which has no answer yet. Nothing was sent.", signed.ID).
			hinting(`"islandline resend" learns that order's answer`)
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
		saved.discard()
	}
}

func notSaved(err error) error {
	return failf("the order could not be saved, so it was not sent: %v", err)
}

// openLocked opens or makes a file, waits for its lock, and reads it. The last holder
// of the lock may have removed the file meanwhile, and then it is made again.
func (s *session) openLocked(path string) (*os.File, []byte, error) {
	if err := durable.MakeDir(durable.Local, filepath.Dir(path), 0o700); err != nil {
		return nil, nil, err
	}
	for {
		file, err := osfile.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, nil, err
		}
		var text []byte
		if err = s.awaitLock(file); err == nil {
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
func (s *session) awaitLock(file *os.File) error {
	ctx, cancel := context.WithTimeout(s.ctx, s.Timeout)
	defer cancel()
	if err := osfile.AwaitLock(ctx, file); !errors.Is(err, osfile.ErrLocked) {
		return err
	}
	return errLockHeld
}

// lockAndRead fails with fs.ErrNotExist if, once locked, the file is no longer under its name.
func lockAndRead(file *os.File, kind osfile.LockKind) ([]byte, error) {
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

// An outbox is what the directory holds at one moment.
type outbox struct {
	abandoned  []*order.Signed // No command is sending these.
	sending    []*order.Signed
	unreadable []*fs.PathError
}

func (s *session) readOutbox() (box outbox) {
	entries, err := os.ReadDir(s.path("orders"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		box.addUnreadable(s.path("orders"), err)
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".order" {
			box.add(s.path("orders", entry.Name()))
		}
	}
	return box
}

func (box *outbox) add(path string) {
	signed, locked, err := readSaved(path)
	switch {
	case errors.Is(err, fs.ErrNotExist): // It has just been answered, or was never written and so never sent.
	case err != nil:
		box.addUnreadable(path, err)
	case locked:
		box.sending = append(box.sending, signed)
	default:
		box.abandoned = append(box.abandoned, signed)
	}
}

func (box *outbox) addUnreadable(path string, err error) {
	box.unreadable = append(box.unreadable, &fs.PathError{Op: "reading", Path: path, Err: cmp.Or(errors.Unwrap(err), err)})
}

func readSaved(path string) (signed *order.Signed, locked bool, err error) {
	file, err := osfile.Open(path)
	if err != nil {
		return nil, false, err
	}
	defer file.Close()
	text, err := lockAndRead(file, osfile.Shared)
	locked = errors.Is(err, osfile.ErrLocked)
	if locked {
		text, err = io.ReadAll(file)
	}
	if err != nil {
		return nil, locked, err
	}
	if len(text) == 0 {
		return nil, locked, fs.ErrNotExist
	}
	signed, err = decodeOrder(text)
	return signed, locked, err
}

// under returns the saved order that has another's account and id, or nil.
func (box outbox) under(signed *order.Signed) *order.Signed {
	for _, saved := range slices.Concat(box.abandoned, box.sending) {
		if saved.ID == signed.ID && filePrefix(saved) == filePrefix(signed) {
			return saved
		}
	}
	return nil
}

const unreadableHint = `its file is named for its id: ask "islandline receipt" about that, and then delete the file`

// checkNoTwin fails if an order with no answer differs from this one in nothing that matters: the mark
// of someone about to pay twice by running a command again. One that cannot be read may be such a twin.
func (box outbox) checkNoTwin(signed *order.Signed) error {
	wanted := intention(signed.Order)
	for _, earlier := range slices.Concat(box.abandoned, box.sending) {
		if bytes.Equal(intention(earlier.Order), wanted) {
			return usagef("the same order was sent before and its answer was not seen, so it may have been applied. Nothing new was sent.").
				hinting(`run "islandline resend", or this command with --id %s, to learn its answer`, earlier.ID)
		}
		if mayShareARow(earlier, signed) {
			return usagef("a payment or a payroll with some of these rows was sent before and its answer was not seen, so it may have been applied. Nothing new was sent.").
				hinting(`run "islandline resend" to learn its answer`)
		}
	}
	for _, unread := range box.unreadable {
		name := filepath.Base(unread.Path)
		if filepath.Ext(name) != ".order" || strings.HasPrefix(name, filePrefix(signed)) {
			return usagef("a saved order cannot be read, so this one may repeat it, and it may have been applied. Nothing new was sent: %v", unread).
				hinting(unreadableHint)
		}
	}
	return nil
}

// isHarmlessTwice picks out a limit. It must be given again to undo a later one, though the first is still saved.
func isHarmlessTwice(body order.Body) bool {
	return body.Kind() == order.KindSetLimit || body.Kind() == order.KindGrantLimit
}

// mayShareARow compares a run's orders across regions too, since one may be a travel purse's and the other its home's.
func mayShareARow(earlier, later *order.Signed) bool {
	if filePrefix(earlier) == filePrefix(later) {
		return payroll.ShareARow(earlier.Body, later.Body, later.Region) || payroll.WouldHold(earlier.Body, later.Body, later.Region)
	}
	areRuns := earlier.Body.Kind() == order.KindPayRun && later.Body.Kind() == order.KindPayRun
	return areRuns && earlier.Region != later.Region && payroll.ShareARow(earlier.Body, later.Body, later.Region)
}

// intention returns what two runs of one command have in common, even if one of them proposes it.
func intention(o order.Order) []byte {
	if draft := soleDraft(o); draft != nil {
		o = draft.Order
	}
	o = withoutDeadlines(o)
	o.Body = order.Undated(o.Body)
	o.ID = order.ID{}
	o.Generation, o.Seen = 0, order.Seen{}
	return o.Content()
}
