package ledger

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A recall ends a purse's trip. Each load names its trip by the stamp of the recall before it, and
// the purse keeps the highest stamp that it has heard. So loads and recalls may come in any order,
// home may repeat a recall for ever, and neither end must guess whether it was honoured.
//
// From level 4 a purse that has been sent home forwards all that reaches it, until it is next loaded.
// What it is paid after that load belongs to the new trip, however late or often the recall comes.

// recallTable has a [recallRegister] for each purse with an anchor that has been loaded or recalled.
const recallTable Table = 80

// MaxOpenTrips bounds a register. An honest purse nears it only if that many recalls are still at sea.
const MaxOpenTrips = 8

type recallRegister struct {
	heard, swept uint64 // stamps
	cure         uint64 // home's last cure when heard was set. The next voids it, since it may be a thief's.
	// owed belongs to trips that were swept already. It has come back stranded, or the trustees have brought it.
	owed  charter.Amount
	trips []trip // ascending

	// The rest is of level 4.

	emptied bool // by its holder's order, since its last load
	refused bool // by home, since it was last sent there. To forward would keep both regions busy for ever.
	// unplaced is what it has been paid while no sweep could be made. Corrections may yet show that a load came first.
	unplaced charter.Amount
}

type trip struct {
	stamp  uint64
	loaded charter.Amount
}

func (r *recallRegister) code(c *coder) {
	number(c, &r.heard, &r.swept, &r.cure)
	number(c, &r.owed)
	list(c, &r.trips, func(t *trip) {
		number(c, &t.stamp)
		number(c, &t.loaded)
	})
	if c.more(r.emptied || r.refused || r.unplaced != 0) {
		c.flag(&r.emptied, &r.refused)
		number(c, &r.unplaced)
	}
}

func (l *Ledger) register(purse *Account) (r recallRegister) {
	l.view.get(recallTable, key(uint64(purse.ID)), &r)
	if cure := l.peer(purse.Home.Region).vouching.robbedBelow; r.cure != cure {
		r.heard, r.cure = 0, cure
	}
	return r
}

func (l *Ledger) editRegister(purse *Account, edit func(*recallRegister)) {
	r := l.register(purse)
	edit(&r)
	l.put(recallTable, key(uint64(purse.ID)), &r)
}

func (r *recallRegister) hasEnded(stamp uint64) bool { return stamp < r.heard }

func (r *recallRegister) owe(change charter.Amount) { r.owed = max(addUpToMax(r.owed, change), 0) }

// load counts a load towards its trip, or with a negative change, takes it back.
// A trip that has ended keeps its sum until it is swept, since a cure may void the stamp that ended it.
func (r *recallRegister) load(stamp uint64, change charter.Amount) {
	r.emptied = r.emptied && change < 0
	at, known := slices.BinarySearchFunc(r.trips, stamp, func(t trip, stamp uint64) int { return cmp.Compare(t.stamp, stamp) })
	if !known && r.hasEnded(stamp) {
		r.owe(change)
		return
	}
	if !known {
		r.trips = slices.Insert(r.trips, at, trip{stamp: stamp})
	}
	r.trips[at].loaded = max(addUpToMax(r.trips[at].loaded, change), 0)
	if len(r.trips) > MaxOpenTrips { // The oldest goes home one recall later.
		r.trips[1].loaded = addUpToMax(r.trips[1].loaded, r.trips[0].loaded)
		r.trips = r.trips[1:]
	}
}

// loadedSince sums the trips that no recall has ended.
func (r *recallRegister) loadedSince() (sum charter.Amount) {
	for _, t := range r.trips {
		if !r.hasEnded(t.stamp) {
			sum = addUpToMax(sum, t.loaded)
		}
	}
	return sum
}

// forwards reports whether a purse must send home all that it holds.
func (l *Ledger) forwards(r *recallRegister) bool {
	sentHome := r.emptied || r.heard != 0 && r.loadedSince() == 0
	return sentHome && !r.refused && l.NetworkLevel() >= charter.GateRecalledPursesForward
}

// hasLevel4Register is false for a retired purse, which sends everything home anyway.
func (l *Ledger) hasLevel4Register(account *Account) bool {
	return !account.Anchor.IsZero() && !account.Retired && l.NetworkLevel() >= charter.GateRecalledPursesForward
}

// followCredit comes after each line that credits a purse.
func (l *Ledger) followCredit(purse *Account, line *Posting) {
	if !l.hasLevel4Register(purse) {
		return
	}
	if line.Kind == Received || line.Kind == Imported || line.Kind == RefundReceived {
		l.countPayment(purse, line.Amount)
	}
	if r := l.register(purse); l.forwards(&r) {
		l.queueSweep(purse.ID)
	}
}

// countPayment adds what a purse is paid to its newest trip, if the recall before that has yet to be obeyed.
// A negative change takes back a payment that a correction has undone.
func (l *Ledger) countPayment(purse *Account, change charter.Amount) {
	r := l.register(purse)
	switch newest := len(r.trips) - 1; {
	case !l.maySweep(l.peer(purse.Home.Region)):
		r.unplaced = max(addUpToMax(r.unplaced, change), 0)
		l.queueSweep(purse.ID)
	case change > 0 && newest >= 0 && r.trips[newest].stamp > r.swept && r.trips[newest].loaded > 0:
		r.trips[newest].loaded = addUpToMax(r.trips[newest].loaded, change)
	default:
		return
	}
	l.put(recallTable, key(uint64(purse.ID)), &r)
}

// take returns how much of a balance the last recall asks for, and counts that as sent.
func (r *recallRegister) take(balance charter.Amount) charter.Amount {
	unplaced := r.unplaced
	r.unplaced = 0
	if r.heard == 0 {
		return 0
	}
	for len(r.trips) > 0 && r.hasEnded(r.trips[0].stamp) {
		r.owe(r.trips[0].loaded)
		r.trips = r.trips[1:]
	}
	stays := r.loadedSince()
	due := max(balance-stays, 0)
	if r.swept == r.heard {
		due = min(due, r.owed)
	} else if stays > 0 {
		due = max(due-unplaced, 0)
	}
	r.swept, r.owed = r.heard, 0
	return due
}

func (l *Ledger) stampWithin(purse *Account, index, stamp uint64) uint64 {
	return certificate.StampWithin(l.charter, purse.Home.Region, l.summary.Region, index, stamp)
}

func (l *Ledger) takeRecall(from *peer, at uint64, recall certificate.Recall) {
	purse := l.visitor(from, recall.Home, recall.Anchor)
	if purse == nil || !purse.Visitor() {
		return
	}
	l.editRegister(purse, func(r *recallRegister) {
		if stamp := l.stampWithin(purse, at, recall.Stamp); stamp > r.heard {
			r.heard, r.refused = stamp, false
		}
	})
	l.sweepPurse(purse)
	l.retryRefusedHomecomings(purse.Home)
}

// isRecalled reports whether a load belongs to a trip that has ended, and so would be left behind.
func (l *Ledger) isRecalled(purse *Account, index uint64, load *certificate.Export) bool {
	if purse.Anchor.IsZero() {
		return index < purse.recalledBefore
	}
	r := l.register(purse)
	return r.hasEnded(l.stampWithin(purse, index, load.Trip()))
}

// countLoad serves imports and corrections alike.
func (l *Ledger) countLoad(purse *Account, index, trip uint64, change charter.Amount) {
	l.editRegister(purse, func(r *recallRegister) { r.load(l.stampWithin(purse, index, trip), change) })
}

// countCollection follows what home pays for a purse's debt. The purse's own money may have repaid
// that meanwhile. What is then left over belongs to no later trip, so a recall takes it home.
func (l *Ledger) countCollection(account charter.AccountID, change charter.Amount) {
	if l.Exists(account) && !l.accounts.get(account).Anchor.IsZero() {
		l.editRegister(l.accounts.get(account), func(r *recallRegister) { r.owe(change) })
		l.queueSweep(account)
	}
}
