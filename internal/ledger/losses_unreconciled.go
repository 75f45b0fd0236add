package ledger

import (
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A region that has lost history, or whose peer was robbed, may hold money that a correction will take away.
// Until the trustees mark its trade with a peer as reconciled, it sends nothing there of its own accord.
// If it lost the history itself, it sends nothing that a member asks for either, since the corrections may show that it has sent that already.
// [Ledger.mayLeave] is the one rule, and no export is made without passing it.

// unreconciledTable has a [doubt] for each such peer.
const unreconciledTable Table = 64

// A doubt is what corrections with a peer may yet change. Each includes those before it.
type doubt uint64

const (
	noDoubt doubt = iota
	doubtsBalances
	doubtsIDs
)

func (v View) doubtOf(peer charter.RegionID) doubt {
	kept, _ := v.count(unreconciledTable, key(uint64(peer)))
	return doubt(kept)
}

// A departure is why money would leave the region.
type departure uint8

const (
	asOrdered    departure = iota + 1 // a payment, a payroll's row, a refund or a load
	asTopUp                           // under a standing allowance
	asEmptied                         // a purse that its holder sends home
	asSwept                           // a purse that is recalled or retired
	asAdjusted                        // by the trustees, as part of the reconciliation
	asSentAgain                       // a cancelled refund, which has already left once in this generation
	asLevel1Says                      // a recall that the switch to level 4 would ignore
)

// mayLeave reports whether a region's doubts about its trade with a peer let money go there.
func (l *Ledger) mayLeave(to *peer, why departure) bool {
	switch why {
	case asOrdered:
		return to.unreconciled < doubtsIDs
	case asTopUp, asEmptied:
		return to.unreconciled < doubtsIDs || l.Level() < charter.GateOneWayOut
	case asSwept:
		return to.unreconciled == noDoubt
	case asAdjusted, asSentAgain, asLevel1Says:
		return true
	}
	return false
}

// ErrUnreconciled is wrapped by the rejection of an order that would send money to such a peer. It leaves the id free.
var ErrUnreconciled = errors.New("the region has lost some history")

// checkReconciled comes before any refusal, which would say that nothing was paid. The lost history may have paid it.
func (l *Ledger) checkReconciled(o *order.Order, refunded *markedPosting) error {
	switch body := o.Body.(type) {
	case order.Pay:
		return l.checkReconciledWith(body.To.Region, asOrdered)
	case order.LoadPurse:
		return l.checkReconciledWith(body.Region, asOrdered)
	case order.Refund:
		if original := l.view.asImported(refunded); original != nil && original.Kind == Imported {
			return l.checkReconciledWith(original.Counterparty.Region, asOrdered)
		}
	case order.PayRun:
		for _, row := range body.Rows {
			if err := l.checkReconciledWith(row.To.Region, asOrdered); err != nil {
				return err
			}
		}
	case order.SendHome:
		if purse := l.accounts.get(o.Account); purse.Visitor() && body.Region == l.summary.Region && l.Balance(purse.ID) > 0 {
			return l.checkReconciledWith(purse.Home.Region, asEmptied)
		}
	}
	return nil
}

func (l *Ledger) checkReconciledWith(region charter.RegionID, why departure) error {
	if to := l.peer(region); to == nil || l.mayLeave(to, why) {
		return nil
	}
	return unreconciledWith(l.charter, region)
}

func unreconciledWith(network *charter.Charter, region charter.RegionID) error {
	return fmt.Errorf("%w, and sends no money to %s until the trustees have reconciled their trade", ErrUnreconciled, network.RegionName(region))
}

// Unreconciled reports whether the region has lost history, or a peer has been cured of stolen keys, since the two were last reconciled.
// A loss from before the switch to level 2 does not count.
func (v View) Unreconciled(peer charter.RegionID) bool {
	return v.doubtOf(peer) != noDoubt
}

func (l *Ledger) awaitReconciliation(p *peer, why doubt) {
	if l.NetworkLevel() < charter.GateExportsCarryIDs {
		why = doubtsBalances // No correction can tell of an id.
	}
	p.unreconciled = max(p.unreconciled, why)
	l.putCount(unreconciledTable, key(uint64(p.Region)), uint64(p.unreconciled))
}

func (l *Ledger) mayMarkReconciled(pairs []order.Pair) Refusal {
	for _, pair := range pairs {
		switch with := l.peer(pair.Peer); {
		case with == nil:
			return UnknownRegion
		case pair.Generation != with.Generation:
			return CorrectionOutdated
		}
	}
	return Accepted
}

func (l *Ledger) markReconciled(pair order.Pair) {
	if l.view.Unreconciled(pair.Peer) {
		l.books.Delete(unreconciledTable, key(uint64(pair.Peer)))
		l.peer(pair.Peer).unreconciled = noDoubt
	}
	if with := l.peer(pair.Peer); with.Uncounted {
		with.Uncounted, with.unsaved = false, true
	}
}
