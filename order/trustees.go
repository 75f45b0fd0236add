package order

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// Issue creates supply in the order's region. A quorum of trustees signs, and
// each region's issues are numbered from 1.
type Issue struct {
	Number uint64
	Amount charter.Amount
}

func (Issue) Kind() Kind                { return KindIssue }
func (i Issue) append(to []byte) []byte { return appendNumber(appendNumber(to, i.Number), i.Amount) }
func readIssue(r *wire.Reader) Body     { return Issue{Number: r.Uint64(), Amount: readAmount(r)} }

// SetCap bounds the net inflow from a source, counted afresh from now. A cap of
// zero lifts the bound. A quorum of trustees signs.
type SetCap struct {
	Source charter.RegionID
	Cap    charter.Amount
	// Replaces is the digest of the last cap on that source, or zero if there has been none. See [Subject].
	Replaces ID
}

func (SetCap) Kind() Kind { return KindSetCap }

func (s SetCap) append(to []byte) []byte {
	return append(appendNumber(appendRegion(to, s.Source), s.Cap), s.Replaces[:]...)
}

func readSetCap(r *wire.Reader) Body {
	return SetCap{Source: readRegion(r), Cap: readAmountOrZero(r), Replaces: readID(r)}
}

// Reconcile books what the trustees found after a restore or a fork, and lifts
// the region's fence if it names it. A quorum of trustees signs.
type Reconcile struct {
	// Fence is the number of the fence to lift, or zero to lift none.
	Fence charter.Time
	// Loss is supply that is gone for good, or if negative, that is held twice.
	Loss        charter.Amount
	Corrections []Correction
	// Exports are corrected after those, in the order given.
	Exports []ExportCorrection
	// Stops are made last.
	Stops  []Stop
	Reason string
	// Replaces is the digest of the last reconciliation that booked sums, or zero if there has
	// been none. It counts only if this one books some too. See [Subject].
	Replaces ID

	// The rest is of level 2.

	// Adjustments are made after the corrections, in the order given. Booked is how many corrections
	// and adjustments the region had made at level 2 when they were worked out. They are refused after any more.
	Adjustments []Adjustment
	Booked      uint64
	// Reconciled are the peers with which nothing is left to correct.
	Reconciled []Pair
	// StatesCaps says that Caps are all that the region is to have.
	StatesCaps bool
	Caps       []Cap
}

// BooksSums reports whether it has a loss or a correction that names no export. Nothing
// but the order itself can show that such a sum has been booked before.
func (c Reconcile) BooksSums() bool { return c.Loss != 0 || len(c.Corrections) > 0 }

// A Correction gives an account value that a restore lost, or if negative, takes
// back value that it doubled.
type Correction struct {
	Account charter.AccountID
	Amount  charter.Amount
}

func (Reconcile) Kind() Kind { return KindReconcile }

func (c Reconcile) append(to []byte) []byte {
	to = appendNumber(appendNumber(to, c.Fence), c.Loss)
	to = appendList(to, c.Corrections, func(to []byte, correction Correction) []byte {
		return appendNumber(appendAccount(to, correction.Account), correction.Amount)
	})
	to = appendList(to, c.Exports, appendExportCorrection)
	to = appendList(to, c.Stops, appendStop)
	to = append(wire.AppendBytes(to, c.Reason), c.Replaces[:]...)
	if c.Switched() {
		return c.appendSwitched(to)
	}
	return to
}

func readReconcile(r *wire.Reader) Body {
	c := readReconcileFields(r)
	if c.Switched() {
		r.Fail("a correction has an unknown remedy or purpose")
	}
	return c
}

// readReconcileFields reads those of level 1.
func readReconcileFields(r *wire.Reader) Reconcile {
	c := Reconcile{Fence: readTime(r), Loss: readChange(r)}
	for range r.Count(MaxList) {
		c.Corrections = append(c.Corrections, Correction{readAccount(r), readChange(r)})
	}
	for range r.Count(MaxExportCorrections) {
		c.Exports = append(c.Exports, readExportCorrection(r))
	}
	for range r.Count(MaxStops) {
		c.Stops = append(c.Stops, readStop(r))
	}
	c.Reason = readText(r)
	c.Replaces = readID(r)
	return c
}

func readChange(r *wire.Reader) charter.Amount {
	change := charter.Amount(r.Uint64())
	if change < -charter.MaxAmount || change > charter.MaxAmount {
		r.Fail("a change is at most %d minor units either way", charter.MaxAmount)
	}
	return change
}
