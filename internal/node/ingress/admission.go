package ingress

import (
	"errors"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

const (
	// The node holds this many orders and bytes between admission and answer.
	// That is an order for each connection that the API takes: to say busy costs
	// half of what a payment does, and to keep one waiting costs nothing.
	maxOrdersInFlight = 8192
	maxBytesInFlight  = 16 << 20
	// Heavy requests leave the last of it to members who pay one by one.
	heavyOrdersInFlight = maxOrdersInFlight * 7 / 8
	heavyBytesInFlight  = maxBytesInFlight * 7 / 8
	// Lone cancels and refunds may have half of what is left, so that batches cannot keep them out, nor they a payment.
	slowOrdersInFlight = (heavyOrdersInFlight + maxOrdersInFlight) / 2
	slowBytesInFlight  = (heavyBytesInFlight + maxBytesInFlight) / 2
	// One payer may take a small share of that room.
	payerOrdersInFlight = maxOrdersInFlight / 16
	payerBytesInFlight  = maxBytesInFlight / 8
	// Each of its keys has room besides for revocations, so that a thief who fills
	// that share cannot keep out the order that stops him.
	revocationsInFlight = 16
	// A new key or limit is sent to each of a member's purses, with that purse's deed. With one in every
	// region it takes as long to apply as thousands of payments, so those orders have a small share apart.
	changesInFlight = 4
	// No payment is longer than paymentBytes. A longer order that is wasted counts as several.
	paymentBytes = 512
)

// A payer has a share of the room: an account, or one of the several officers
// who give orders in the treasury's name.
type payer struct {
	account charter.AccountID
	// signer is the start of an officer's key, or of a member's that is revoking.
	signer   [8]byte
	revoking bool
	// changing is set for a new key or limit.
	changing bool
	// joint orders have a share apart, which one officer alone cannot fill.
	joint bool
}

// payerOf puts the orders of all who have left office in one share.
func payerOf(l *ledger.Ledger, signed *order.Signed) payer {
	who := payer{account: signed.Account}
	switch signed.Body.(type) {
	case order.RevokeKey:
		who.revoking = true
	case order.AddKey, order.ConfineKey, order.SetLimit:
		who.changing = signed.Account != charter.Treasury
	}
	if signed.Account != charter.Treasury && !who.revoking {
		return who
	}
	if signers := l.EntitledSigners(signed); len(signers) > 0 {
		who.signer = [8]byte(signers[0][:])
		who.joint = !who.revoking && slices.ContainsFunc(signers, func(key charter.Key) bool { return key != signers[0] })
	}
	return who
}

// mostOrders is how many of its orders may be in flight.
func (p payer) mostOrders() int {
	switch {
	case p.revoking:
		return revocationsInFlight
	case p.changing:
		return changesInFlight
	}
	return payerOrdersInFlight
}

// A ticket is what admission needs to know of an order.
type ticket struct {
	payer payer
	// unsure is set if the node must catch up before it can judge the signers' rights and budgets.
	unsure bool
	// lapsed is the order's rejection unless it is a retry, if its signers had no right after the node caught up.
	lapsed error
	// needsEra is its rejection if nothing else is wrong with it, and its deadline has come round again.
	needsEra error
	// spent is set if a signer has used up a share, so that the order may be over budget.
	spent bool
	// effect is set if the order is over budget, and excused because it would take
	// effect. Of many that ask the same only one will, so they get in one at a time.
	effect string
}

type load struct{ orders, bytes int }

// admission decides which orders the node takes on, so that memory stays
// bounded and no payer can crowd out the rest.
type admission struct {
	mu       sync.Mutex
	total    load
	inFlight map[payer]load
	effects  map[string]bool // of the tickets in flight
	// wasted counts, since the last call of expireFloods, the orders that anyone could have sent.
	wasted map[payer]int
	// flooded payers have their orders pre-verified for this much longer.
	flooded map[payer]time.Duration
}

func newAdmission() *admission {
	return &admission{inFlight: map[payer]load{}, effects: map[string]bool{}, wasted: map[payer]int{}, flooded: map[payer]time.Duration{}}
}

// enter reports whether the order may go ahead. If so, leave must follow.
// heavy says that it came in a heavy request.
func (a *admission) enter(signed *order.Signed, t ticket, heavy bool) bool {
	who := t.payer
	a.mu.Lock()
	defer a.mu.Unlock()
	held := a.inFlight[who]
	switch {
	case a.total.orders >= maxOrdersInFlight || a.total.bytes >= maxBytesInFlight:
		return false
	case heavy && (a.total.orders >= heavyOrdersInFlight || a.total.bytes >= heavyBytesInFlight):
		return false
	case readsOldRows(signed) && (a.total.orders >= slowOrdersInFlight || a.total.bytes >= slowBytesInFlight):
		return false
	case held.orders >= who.mostOrders() || held.bytes >= payerBytesInFlight:
		return false
	case a.effects[t.effect]:
		return false
	}
	if t.effect != "" {
		a.effects[t.effect] = true
	}
	a.total = load{a.total.orders + 1, a.total.bytes + signed.Size()}
	a.inFlight[who] = load{held.orders + 1, held.bytes + signed.Size()}
	return true
}

// leave gives back an order's room, and learns from its answer.
func (a *admission) leave(signed *order.Signed, t ticket, answer *replica.Answer) {
	who := t.payer
	a.mu.Lock()
	defer a.mu.Unlock()
	a.total = load{a.total.orders - 1, a.total.bytes - signed.Size()}
	held := a.inFlight[who]
	if held.orders > 1 {
		a.inFlight[who] = load{held.orders - 1, held.bytes - signed.Size()}
	} else {
		delete(a.inFlight, who)
	}
	delete(a.effects, t.effect)
	if !anyoneCouldSend(answer) {
		return
	}
	a.wasted[who] += 1 + signed.Size()/paymentBytes
	payerCrowded := max(held.orders, a.wasted[who]) > who.mostOrders()/2 || held.bytes > payerBytesInFlight/2
	// Forgeries in many names can fill the node while each payer's share is nearly empty.
	// Copies do not count here, since honest clients send many to a node that is crowded.
	nodeCrowded := a.total.orders > maxOrdersInFlight/2 || a.total.bytes > maxBytesInFlight/2
	if payerCrowded || nodeCrowded && errors.Is(answer.Err, order.ErrSignature) {
		a.flooded[who] = floodPeriod
	}
}

// expireFloods ends pre-verification for the payers who have had it long enough.
func (a *admission) expireFloods(elapsed time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	clear(a.wasted)
	for who := range a.flooded {
		if a.flooded[who] -= elapsed; a.flooded[who] <= 0 {
			delete(a.flooded, who)
		}
	}
}
