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
}

func (SetCap) Kind() Kind                { return KindSetCap }
func (s SetCap) append(to []byte) []byte { return appendNumber(appendRegion(to, s.Source), s.Cap) }
func readSetCap(r *wire.Reader) Body     { return SetCap{Source: readRegion(r), Cap: readAmountOrZero(r)} }

// Reconcile reopens the streams between the order's region and Peer, or if
// Peer is zero, a fenced region. A quorum of trustees signs.
type Reconcile struct {
	Peer charter.RegionID
	// Loss is what the trustees found to have been spent twice, and book.
	Loss   charter.Amount
	Reason string
}

func (Reconcile) Kind() Kind { return KindReconcile }

func (c Reconcile) append(to []byte) []byte {
	return wire.AppendBytes(appendNumber(appendRegion(to, c.Peer), c.Loss), c.Reason)
}

func readReconcile(r *wire.Reader) Body {
	return Reconcile{Peer: readRegion(r), Loss: readAmountOrZero(r), Reason: readText(r)}
}
