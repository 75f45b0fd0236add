package order

import "math"

// An effect is the most that an order can do to anyone's rights.
type effect uint8

const (
	// takesNoRight is for what a restore may forget without letting anyone back in.
	takesNoRight effect = iota + 1
	// mayTakeARight sets something that may as well be higher than it was.
	mayTakeARight
	// onlyTakesARight cannot give one.
	onlyTakesARight
)

// effects has every kind of order. TestEveryKindOfOrderSaysWhatItTakesAway fails for one that it lacks.
var effects = [math.MaxUint8 + 1]func(Body) effect{
	KindPay:       always(takesNoRight),
	KindPayMany:   always(takesNoRight),
	KindPayRun:    always(takesNoRight),
	KindRefund:    always(takesNoRight),
	KindCollect:   always(takesNoRight),
	KindLoadPurse: always(takesNoRight),
	KindCancel:    always(takesNoRight), // After a restore, the region asks again about every pending export.
	KindAddKey:    always(takesNoRight),
	KindPropose:   always(takesNoRight),
	KindOpen:      always(takesNoRight),
	KindInvite:    always(takesNoRight),
	KindEnrol:     always(takesNoRight),
	KindFileCards: always(takesNoRight),
	KindLetters:   always(takesNoRight), // These two end a letter, but a restore ends every letter.
	KindClaim:     always(takesNoRight),
	KindIssue:     always(takesNoRight),
	KindReinstate: always(takesNoRight),

	KindStanding:    always(mayTakeARight),
	KindGiveMandate: always(mayTakeARight),
	KindSetBudget:   always(mayTakeARight),
	KindSetCap:      always(mayTakeARight),
	KindSetLimit:    when(mayTakeARight, func(set SetLimit) bool { return set.Daily != 0 }),
	KindGrantLimit:  when(mayTakeARight, func(grant GrantLimit) bool { return grant.Daily != 0 }),
	KindNote:        when(mayTakeARight, Note.Withdraws),
	KindReconcile:   when(mayTakeARight, func(c Reconcile) bool { return len(c.Stops) > 0 }),

	KindRevokeKey:   always(onlyTakesARight),
	KindConfineKey:  always(onlyTakesARight),
	KindSendHome:    always(onlyTakesARight), // It ends the purse's allowance, and its trip.
	KindEndStanding: always(onlyTakesARight),
	KindEndMandate:  always(onlyTakesARight),
	KindRecover:     always(onlyTakesARight),
	KindWithdraw:    always(onlyTakesARight),
	KindClose:       always(onlyTakesARight),
	KindSuspend:     always(onlyTakesARight),
	KindFreeze:      when(onlyTakesARight, func(freeze Freeze) bool { return freeze.Frozen }),
}

func always(e effect) func(Body) effect { return func(Body) effect { return e } }

// when is for a kind whose other orders take no right.
func when[B Body](e effect, holds func(B) bool) func(Body) effect {
	return func(body Body) effect {
		if holds(body.(B)) {
			return e
		}
		return takesNoRight
	}
}

// Protects reports whether an order may take a right away. A region confirms one only
// once its backup follower has it, since a restore would otherwise give the right back.
func Protects(body Body) bool { return effects[body.Kind()](body) != takesNoRight }

// OnlyProtects reports whether an order that [Protects] cannot be the raising of a limit,
// an allowance or a mandate.
func OnlyProtects(body Body) bool { return effects[body.Kind()](body) == onlyTakesARight }

// MayBeSignedAfresh reports whether the order can safely be given again under a new id, if a restore has forgotten it.
// That is so if it [OnlyProtects], unless it empties a purse where that is held, which moves money at once.
func (o *Order) MayBeSignedAfresh() bool {
	return OnlyProtects(o.Body) && o.Body != Body(SendHome{Region: o.Region})
}
