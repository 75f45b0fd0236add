package ledger

import (
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A Fence keeps a region that was restored from a backup read-only. Its books
// have forgotten exports that others may hold, so it could spend value twice.
//
// A backup also forgets that it has been restored before. So the amendment and the
// reconciliation that reopen the region must both name this very fence.
type Fence struct {
	Up bool
	// Number is the time of the new log's first word on it. The five nodes restore
	// apart, so only the log can give them one that differs with each restore.
	Number charter.Time
	// Restarted is set by the amendment. It was signed after the restore, so the
	// generation that it begins is one that no lost history has reached.
	Restarted bool
	// Origin says what the region was last restored from. It outlasts the fence.
	Origin string
}

// Unnumbered reports whether these books have been restored, and have yet to
// follow a log.
func (f Fence) Unnumbered() bool { return f.Up && f.Number == 0 }

// PutUpFence marks the books as restored. Release then numbers the fence.
func (l *Ledger) PutUpFence(origin string) {
	if l.home() != nil {
		l.summary.Fence = Fence{Up: true, Origin: origin}
	}
}

// Fence returns the fence, which may be down.
func (l *Ledger) Fence() Fence { return l.summary.Fence }

func (l *Ledger) noteRestart(amendment charter.Amendment) {
	fence := &l.summary.Fence
	if amendment.Fence != 0 && amendment.Fence == fence.Number && amendment.Region.ID == l.summary.Region {
		fence.Restarted = true
	}
}

// ErrFenced is wrapped by the rejection of whatever must wait for the fence to be lifted.
var ErrFenced = errors.New("the region was restored from a backup, and is read-only until the trustees reconcile it")

// passes returns why the fence keeps an order out, if it does.
func (f *Fence) passes(body order.Body) error {
	reconcile, reconciles := body.(order.Reconcile)
	switch {
	case !f.Up:
		return nil
	case !reconciles:
		return ErrFenced
	case reconcile.Fence != f.Number:
		return fmt.Errorf("%w: this reconciliation is not for fence %d", ErrFenced, f.Number)
	case !f.Restarted:
		return fmt.Errorf("%w: first an amendment that names fence %d must restart its streams", ErrFenced, f.Number)
	}
	return nil
}
