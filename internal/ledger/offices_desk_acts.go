package ledger

import (
	"fmt"
	"math"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// The record has the registrars' acts on accounts too. No order can carry these errands.
const (
	actRecovered order.Errand = 100 + iota
	actFrozen
	actThawed
	actClosed
	actClaimed
	actBudgeted
)

var acts = [...]string{"recovered", "frozen", "thawed", "closed", "claimed", "budgeted"}

func (n *Note) isAct() bool { return n.Errand >= actRecovered }

// What names a note's errand, or its act.
func (n *Note) What() string {
	if n.isAct() {
		return acts[n.Errand-actRecovered]
	}
	if n.Withdraws() {
		return "withdrawal"
	}
	return n.Errand.String()
}

// recordAct is given each of the treasury's orders that was accepted.
func (l *Ledger) recordAct(signed *order.Signed) {
	var act order.Note
	switch body := signed.Body.(type) {
	case order.Recover:
		act = order.Note{Errand: actRecovered, Account: body.Account}
	case order.Freeze:
		if act = (order.Note{Errand: actThawed, Account: body.Account}); body.Frozen {
			act.Errand = actFrozen
		}
	case order.Close:
		act = order.Note{Errand: actClosed, Account: body.Account}
	case order.ClaimAccount:
		act = order.Note{Errand: actClaimed, Account: body.Account}
	case order.SetBudget:
		if l.Level() < charter.GateBudgetsOnRecord {
			return
		}
		act = order.Note{Errand: actBudgeted, Account: body.Account, Text: fmt.Sprintf("%d times the standard", max(body.Times, 1))}
	default:
		return
	}
	signers := l.EntitledSigners(signed)
	note := Note{Note: act, Number: l.summary.Official + 1, Time: l.now, By: signers[0]}
	if len(signers) > 1 {
		note.With = signers[1]
	}
	l.insert(noteTable, key(math.MaxUint64-note.Number), &note)
	if act.Errand == actThawed || (act.Errand == actFrozen || act.Errand == actRecovered) && l.accounts.get(act.Account).Frozen {
		l.put(lastNoteTable, protectionKey(act.Account), &note)
	}
}

func protectionKey(account charter.AccountID) []byte { return key(uint64(account), 0) }

// LatestProtection says whether a frozen account's last "freeze" or its last "recovery" is the later.
// It is empty if neither has come at level 3, and since the last thaw.
func (v View) LatestProtection(account charter.AccountID) string {
	if held, _ := v.Account(account); held.MustRecover {
		return "freeze"
	}
	var note Note
	v.get(lastNoteTable, protectionKey(account), &note)
	return map[order.Errand]string{actFrozen: "freeze", actRecovered: "recovery"}[note.Errand]
}
