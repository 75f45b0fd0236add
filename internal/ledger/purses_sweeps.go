package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A sweep sends home what a recall asks of a purse, or all that a retired purse holds. It may be
// made at any time, and any number of times. One that must wait is queued for Release.

const (
	sweepQueueTable  Table = 81 // peer, account: a purse that waits to be swept, or a payer whose top-up had to be declined
	refusedHomeTable Table = 82 // home region, home account, purse: a retired purse whose money home refused
)

// sweepsPerEntry is as many sweeps as one bite of recalls makes.
const sweepsPerEntry = workPerBite / workPerRecord

// maySweep is false while balances may be wrong for want of corrections, or while home has
// yet to say, in a new generation, which purses are current.
func (l *Ledger) maySweep(home *peer) bool {
	_, refusal := l.reach(home.Region)
	restated := home.Generation == 0 || home.hasRestatedAll()
	return refusal == Accepted && restated && l.mayLeave(home, asSwept) && !l.summary.Fence.Up
}

// sweepPurse leaves a frozen purse to its thaw.
func (l *Ledger) sweepPurse(purse *Account) {
	home := l.peer(purse.Home.Region)
	if purse.Frozen {
		return
	}
	if !l.maySweep(home) {
		l.queueSweep(purse.ID)
		return
	}
	due := l.Balance(purse.ID)
	if !purse.Retired {
		l.editRegister(purse, func(r *recallRegister) {
			if asked := r.take(due); !l.forwards(r) {
				due = asked
			}
		})
	}
	if due > 0 {
		l.lock(home, asSwept, homecoming(purse, due, order.ID{}))
	}
}

// isSwept is false for a purse that the recalls of level 1 still govern, and for any other account.
func (a *Account) isSwept() bool { return a.Retired || !a.Anchor.IsZero() }

func (l *Ledger) queueSweep(purse charter.AccountID) {
	l.awaitWayOut(purse, l.peer(l.accounts.get(purse).Home.Region))
}

// awaitWayOut has Release come back to an account once money may go to a peer.
func (l *Ledger) awaitWayOut(account charter.AccountID, to *peer) {
	l.putCount(sweepQueueTable, key(uint64(to.Region), uint64(account)), uint64(account))
	to.sweepsQueued = true
}

// listed returns the first few purses in a table of them.
func (v View) listed(t Table, prefix []byte, most int) (purses []charter.AccountID) {
	for purse := range under[count](v, t, prefix) {
		if purses = append(purses, charter.AccountID(purse)); len(purses) == most {
			break
		}
	}
	return purses
}

func (v View) hasQueuedSweeps(home charter.RegionID) bool {
	return len(v.listed(sweepQueueTable, key(uint64(home)), 1)) > 0
}

func (l *Ledger) hasSweepsDue(home *peer) bool { return home.sweepsQueued && l.maySweep(home) }

// sweepQueued sweeps the next few of a peer's purses that wait. A payer's terms are said again, so that their holder asks again.
func (l *Ledger) sweepQueued(home *peer) {
	for _, account := range l.view.listed(sweepQueueTable, key(uint64(home.Region)), sweepsPerEntry) {
		l.books.Delete(sweepQueueTable, key(uint64(home.Region), uint64(account)))
		if l.accounts.get(account).Visitor() {
			l.sweepPurse(l.accounts.edit(account))
		} else {
			l.restateStanding(account, home)
		}
	}
	home.sweepsQueued = l.view.hasQueuedSweeps(home.Region)
}

// sweepAfterThaw makes an export that is no part of the thaw, and so follows that order's receipt.
func (l *Ledger) sweepAfterThaw(account charter.AccountID) {
	if purse := l.accounts.edit(account); purse.isSwept() {
		l.sweepPurse(purse)
	} else {
		l.recallAfterThaw(account)
	}
}

// takeHomecomingBack follows the return of a homecoming. Wanted is false if the purse's holder cancelled it.
func (l *Ledger) takeHomecomingBack(e *Export, wanted bool) {
	purse := l.accounts.edit(e.Record.Payer)
	stranded := e.Reason == certificate.Stranded
	if l.hasLevel4Register(purse) {
		l.editRegister(purse, func(r *recallRegister) {
			r.emptied = r.emptied && wanted
			r.refused = r.refused || wanted && !stranded
		})
	}
	switch {
	case purse.Retired && wanted && !stranded:
		// To send it again at once would keep both regions busy for ever.
		l.books.Delete(sweepQueueTable, key(uint64(e.Destination), uint64(purse.ID)))
		l.peer(e.Destination).sweepsQueued = l.view.hasQueuedSweeps(e.Destination)
		l.putCount(refusedHomeTable, appendKey(addressKey(purse.Home), uint64(purse.ID)), uint64(purse.ID))
	case !wanted || !stranded:
	case purse.isSwept():
		l.editRegister(purse, func(r *recallRegister) { r.owe(e.Record.Amount) })
		l.sweepPurse(purse)
	case e.recalled():
		l.recallAgain(purse, e.Record.Amount)
	}
}

// retryRefusedHomecomings lets a member's recall fetch what her retired purses could not deliver.
func (l *Ledger) retryRefusedHomecomings(home charter.Address) {
	for _, purse := range l.view.listed(refusedHomeTable, addressKey(home), workPerRecord) {
		l.books.Delete(refusedHomeTable, appendKey(addressKey(home), uint64(purse)))
		l.queueSweep(purse)
	}
}
