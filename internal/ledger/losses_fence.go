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
//
// An amendment that names another says that the region goes on in other books. These
// may be on machines that were given up for lost, and could spend everything a second
// time, so it fences them too.
type Fence struct {
	Up bool
	// Number differs with each restore. The five nodes restore apart, so it comes
	// through the new log. It is no date, since lost clocks can give the same one twice.
	Number charter.Time
	// NotBefore is the elapsed time at which it may be lifted. See [charter.Charter.MaxOutage].
	NotBefore int64

	// The rest outlasts the fence.

	// Generation is zero until the amendment comes, and then the one that it begins.
	// It was signed after the restore, so no lost history has reached that. The restart
	// that ends a fork sets it too, though no fence goes up: a history was lost all the same.
	Generation uint32
	// Hold is the other reason why a region may be read-only.
	Hold Hold
}

// Unnumbered reports whether these books have been restored, and have yet to
// follow a log.
func (f Fence) Unnumbered() bool { return f.Up && f.Number == 0 }

// PutUpFence marks the books as restored. NumberFence comes next.
func (l *Ledger) PutUpFence() {
	if l.home() != nil {
		l.summary.Fence = Fence{Up: true}
	}
	for _, p := range l.exchange.peers {
		p.capOrdered = false
		p.unsaved = true
	}
}

// FenceNumber returns the number of the fence behind which a restore began a lineage.
func FenceNumber(lineage uint64) charter.Time {
	const numbers = 1e12 // few enough digits to read out over the radio
	return charter.Time(lineage%numbers + 1)
}

// NumberFence numbers a fence that has no number yet, from the lineage that the restore began.
func (l *Ledger) NumberFence(lineage uint64) {
	if l.summary.Fence.Unnumbered() {
		l.summary.Fence.Number = FenceNumber(lineage)
		l.summary.Fence.NotBefore = l.elapsed + l.charter.MaxOutage().Milliseconds()
	}
}

// Fence returns the fence, which may be down.
func (l *Ledger) Fence() Fence { return l.summary.Fence }

func (l *Ledger) noteRestart(amendment charter.Amendment) {
	if home := l.home(); home != nil && !l.inOpeningGeneration() {
		l.summary.Generation = home.Generation
	}
	if robbed := l.peer(l.charter.Cured()); robbed != nil {
		l.awaitReconciliation(robbed, doubtsBalances)
	}
	if amendment.Region == nil || amendment.Region.ID != l.summary.Region {
		return
	}
	switch fence := &l.summary.Fence; {
	case amendment.Fence == 0:
		if !fence.Up && endsFork(l.charter, l.summary.Region) {
			l.leaveLostHistory()
		}
	case amendment.Fence == fence.Number:
		l.leaveLostHistory()
		if amendment.Destroyed {
			fence.NotBefore = 0
		}
	case amendment.Fence != l.lastFence():
		fence.Up = true
		fence.Generation = 0
	}
}

// leaveLostHistory voids the orders that it may have carried out, and doubts every purse,
// since it may have heard of a revocation. It may also have filled any cap. The count under the charter's
// is left to the corrections, or the restart would stop all trade until the trustees gave the same room again.
func (l *Ledger) leaveLostHistory() {
	l.summary.Fence.Generation = l.home().Generation
	for _, p := range l.exchange.peers {
		l.awaitRestatement(p)
		if l.view.OwnCap(p.Peer) != 0 {
			p.fillCap()
		} else if p.Cap != 0 {
			p.Uncounted, p.unsaved = true, true
		}
		l.awaitReconciliation(p, doubtsIDs)
	}
}

// endsFork reports whether the latest amendment restarted a region under the keys that
// it had. With new keys it is the cure for a theft, in which the books have forgotten nothing.
func endsFork(amended *charter.Charter, region charter.RegionID) bool {
	was, is := amended.At(amended.Number-1).Region(region), amended.Region(region)
	return was != nil && is.Generation > was.Generation && amended.Cured() != region
}

// lastFence returns the number of the fence from which these books last began a
// generation, or zero.
func (l *Ledger) lastFence() (last charter.Time) {
	var latest uint32
	for past := range l.charter.History() {
		made := past.MadeBy()
		if made.Fence == 0 || made.Region.ID != l.summary.Region {
			continue
		}
		if began := made.Region.Generation; latest < began && began <= l.summary.Fence.Generation {
			latest = began
			last = made.Fence
		}
	}
	return last
}

// HistoryName tells the numbering of lines in these books from any that a restore or a
// fork has left behind. It is empty if there has been neither. A generation has only one
// history, and until a restored region has begun its own, the fence stands for it.
func (v View) HistoryName() string {
	s := v.summary()
	return s.historyName()
}

// HistoryName is as a view's.
func (l *Ledger) HistoryName() string { return l.summary.historyName() }

func (s *summary) historyName() string {
	switch {
	case s.Fence.Up && s.Fence.Generation == 0:
		return fmt.Sprintf("f%d", s.Fence.Number)
	case s.Generation > 0:
		return fmt.Sprintf("g%d", s.Generation)
	}
	return ""
}

var (
	// ErrFenced is wrapped by the rejection of whatever must wait for the fence to be lifted.
	ErrFenced = errors.New("the region was restored from a backup, and is read-only until the trustees reconcile it")
	// ErrCapsUnstated rejects a lift that was drafted for level 1.
	ErrCapsUnstated = fmt.Errorf("%w: the reconciliation that lifts the fence must state the caps, so draft it again from an up-to-date charter", ErrFenced)
	// ErrBeforeRestore rejects an order for ever, since the lost history may hold it.
	ErrBeforeRestore = errors.New("the order was signed for the region as it was before it was restored from a backup, and will never be carried out now")
	// ErrFutureGeneration keeps out an order that a restore would not void, and which
	// could therefore be carried out once before it and once after.
	ErrFutureGeneration = errors.New("the order was signed for a restart of the region that it has not heard of")
)

// passes returns why an order that the books do not know is kept out, if it is.
func (f *Fence) passes(o *order.Order, elapsed int64, onlyRestricts bool) error {
	if f.Hold.On() {
		return ErrOnHold
	}
	if f.Up {
		if err := f.letsThrough(o.Body, onlyRestricts); err != nil {
			return err
		}
	}
	if o.Generation < f.Generation {
		return ErrBeforeRestore
	}
	if lift, ok := o.Body.(order.Reconcile); ok && lift.Fence != 0 {
		return f.checkWaited(elapsed)
	}
	return nil
}

// onlyRestricts is true of whatever a client may give again after a restore, and of a limit that is no raise.
func (l *Ledger) onlyRestricts(now charter.Time, o *order.Order) bool {
	if o.Body.Kind() == order.KindSendHome && l.Level() < charter.GateRecallsPassFences {
		return false
	}
	return o.MayBeSignedAfresh() || l.lowersLimit(now, o)
}

// letsThrough admits the orders that take a right away, so that what the backup
// forgot of those can be done again before a thief can spend. For the same reason it
// admits caps, and issues, which the corrections may need. They may write to the
// streams, and so wait for the restart.
func (f *Fence) letsThrough(body order.Body, onlyRestricts bool) error {
	switch body := body.(type) {
	case order.Freeze: // A thaw too.
	case order.Note: // Registrars must find a member to freeze her account, and meet to recover it.
		if body.Errand == order.Statement {
			return ErrFenced
		}
	case order.SetCap, order.Issue:
	case order.Reconcile:
		if body.Fence != 0 && body.Fence != f.Number {
			return fmt.Errorf("%w: this reconciliation is not for fence %d", ErrFenced, f.Number)
		}
	default:
		if !onlyRestricts {
			return ErrFenced
		}
	}
	if f.Generation == 0 {
		return fmt.Errorf("%w: first an amendment that names fence %d must restart its streams", ErrFenced, f.Number)
	}
	return nil
}
