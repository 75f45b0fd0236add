package recovery

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A Question is something in a round of recovery on which the trustees may rule.
type Question struct {
	// Name stays the same from run to run, for as long as all that it would book does.
	Name string
	Kind QuestionKind
	// Account is the one here that would be charged or credited, as the export or the case numbers it.
	Account charter.AccountID
	Amount  charter.Amount
	Why     string

	// It is about one of these.
	Correction *order.ExportCorrection
	Stop       *order.Stop
	Adjustment *order.Adjustment
	Gap        *Unchecked
	// Lacks is how much of an adjustment its payer does not hold.
	Lacks charter.Amount
}

// A QuestionKind says why the trustees are asked.
type QuestionKind uint8

const (
	// Proved is drafted unless it is waived.
	Proved QuestionKind = iota
	// UnprovedCorrection, UnprovedStop and UnprovedAdjustment rest on another region's word, or on keys that are void.
	UnprovedCorrection
	UnprovedStop
	UnprovedAdjustment
	// PurseDebt has home pay what another region says that a purse owes.
	PurseDebt
	// Shortfall is an adjustment of which only what its payer holds is drafted, unless the rest is advanced.
	Shortfall
	// ForgedPayment may be honoured, and needs no answer.
	ForgedPayment
	// DoubtedCharge is such an offer too. A correction charged a member on the signature of keys that have since proved stolen.
	DoubtedCharge
	// RobbedPurse is another. A key that may be a thief's has spent a purse of level 1.
	RobbedPurse
	// LostHistory could not be compared. To approve it is to go on without.
	LostHistory
)

// String returns the kind's stable name.
func (k QuestionKind) String() string {
	return [...]string{"proved", "unproved_correction", "unproved_stop", "unproved_adjustment", "purse_debt", "shortfall", "forged_payment", "doubted_charge", "robbed_purse", "lost_history"}[k]
}

func (k QuestionKind) isOffer() bool {
	return k == ForgedPayment || k == DoubtedCharge || k == RobbedPurse
}

// An Answer is the trustees' ruling on a question.
type Answer uint8

const (
	// Undecided drafts only what is proved.
	Undecided Answer = iota
	// Approve drafts it.
	Approve
	// Advance is Approve, and has the treasury lend whatever an adjustment's payer lacks.
	Advance
	// Waive closes a case, or has the treasury bear a correction's charge, or stops nothing.
	Waive
	// Honour has the treasury make good what a thief's forgery cost a member.
	Honour
)

// String returns the answer's stable name.
func (a Answer) String() string {
	return [...]string{"undecided", "approve", "advance", "waive", "honour"}[a]
}

// Takes reports whether an answer means anything for the question. Any other counts as Undecided.
func (q Question) Takes(a Answer) bool {
	switch {
	case q.Kind.isOffer() || a == Honour:
		return q.Kind.isOffer() && a == Honour
	case a == Advance:
		return q.Adjustment != nil
	case a == Waive:
		return q.Gap == nil && (q.Correction == nil || q.Correction.Remedy != order.CreditPayee)
	}
	return a == Approve
}

// ApproveAll answers as trustees who believe every region, lend whatever is lacking, and honour nothing.
func ApproveAll(q Question) Answer {
	if q.Takes(Advance) {
		return Advance
	}
	return Approve
}

// nameFor is short enough to read out over the radio.
func nameFor(subject any) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%#v", subject))
	return hex.EncodeToString(sum[:6])
}
