package outbox

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
	"kestrelsound.coop/islandline/internal/sys/osfile"
	"kestrelsound.coop/islandline/order"
)

// contents are what the directory holds at one moment.
type contents struct {
	Abandoned  []*order.Signed // No command is sending these.
	Sending    []*order.Signed
	Unreadable []*fs.PathError
}

// Read lists the saved orders.
func (b *Outbox) Read() (box contents) {
	entries, err := os.ReadDir(b.Path("orders"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		box.addUnreadable(b.Path("orders"), err)
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".order" {
			box.add(b.Path("orders", entry.Name()))
		}
	}
	return box
}

func (box *contents) add(path string) {
	signed, locked, err := readSaved(path)
	switch {
	case errors.Is(err, fs.ErrNotExist): // It has just been answered, or was never written and so never sent.
	case err != nil:
		box.addUnreadable(path, err)
	case locked:
		box.Sending = append(box.Sending, signed)
	default:
		box.Abandoned = append(box.Abandoned, signed)
	}
}

func (box *contents) addUnreadable(path string, err error) {
	box.Unreadable = append(box.Unreadable, &fs.PathError{Op: "reading", Path: path, Err: cmp.Or(errors.Unwrap(err), err)})
}

func readSaved(path string) (signed *order.Signed, locked bool, err error) {
	file, err := osfile.Open(path)
	if err != nil {
		return nil, false, err
	}
	defer file.Close()
	text, err := LockAndRead(file, osfile.Shared)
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
	signed, err = office.DecodeOrder(text)
	return signed, locked, err
}

// Under returns the saved order that has another's account and id, or nil.
func (box contents) Under(signed *order.Signed) *order.Signed {
	for _, saved := range slices.Concat(box.Abandoned, box.Sending) {
		if saved.ID == signed.ID && filePrefix(saved) == filePrefix(signed) {
			return saved
		}
	}
	return nil
}

const UnreadableHint = `its file is named for its id: ask "islandline receipt" about that, and then delete the file`

// CheckNoTwin fails if an order with no answer differs from this one in nothing that matters: the mark
// of someone about to pay twice by running a command again. One that cannot be read may be such a twin.
func (box contents) CheckNoTwin(signed *order.Signed) error {
	wanted := intention(signed.Order)
	for _, earlier := range slices.Concat(box.Abandoned, box.Sending) {
		if bytes.Equal(intention(earlier.Order), wanted) {
			return failure.Usagef("the same order was sent before and its answer was not seen, so it may have been applied. Nothing new was sent.").
				Hinting(`run "islandline resend", or this command with --id %s, to learn its answer`, earlier.ID)
		}
		if mayShareARow(earlier, signed) {
			return failure.Usagef("a payment or a payroll with some of these rows was sent before and its answer was not seen, so it may have been applied. Nothing new was sent.").
				Hinting(`run "islandline resend" to learn its answer`)
		}
	}
	for _, unread := range box.Unreadable {
		name := filepath.Base(unread.Path)
		if filepath.Ext(name) != ".order" || strings.HasPrefix(name, filePrefix(signed)) {
			return failure.Usagef("a saved order cannot be read, so this one may repeat it, and it may have been applied. Nothing new was sent: %v", unread).
				Hinting(UnreadableHint)
		}
	}
	return nil
}

// isHarmlessTwice picks out a limit, the end of a mandate, and a request to suspend. Each must be given again to undo a later one, though the first is still saved.
func isHarmlessTwice(body order.Body) bool {
	return body.Kind() == order.KindSetLimit || body.Kind() == order.KindGrantLimit || body.Kind() == order.KindEndMandate || body.Kind() == order.KindSuspend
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
	if draft := office.SoleDraft(o); draft != nil {
		o = draft.Order
	}
	o = withoutDeadlines(o)
	o.Body = order.Undated(o.Body)
	o.ID = order.ID{}
	o.Generation, o.Seen = 0, order.Seen{}
	return o.Content()
}

// WithInherited returns an outbox in which what a replaced purse left counts as its successor's, to compare an order with.
// It asks the region only if some other account's order is like this one.
func (b *Outbox) WithInherited(box contents, by *keyring.Actor, unsent *order.Signed) (contents, error) {
	for _, saved := range slices.Concat(box.Abandoned, box.Sending) {
		if saved.Region != unsent.Region || saved.Account == unsent.Account || saved.Account == charter.Treasury {
			continue
		}
		inherited := saved.Order
		inherited.Account = unsent.Account
		asOwn, err := inherited.With()
		if err != nil {
			return box, err
		}
		if alone := (contents{Abandoned: []*order.Signed{asOwn}}); alone.Under(unsent) == nil && alone.CheckNoTwin(unsent) == nil {
			continue
		}
		replaced, more, err := b.keys.ReplacedPurses(by)
		if err != nil {
			return box, b.ExplainUnsent(err, unsent, saved.ID == unsent.ID, true)
		}
		if more || slices.Contains(replaced, saved.Account) {
			box.Abandoned = append(slices.Clip(box.Abandoned), asOwn)
		}
	}
	return box, nil
}
