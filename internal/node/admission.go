package node

import (
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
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
	// One payer may take a small share of that room.
	payerOrdersInFlight = maxOrdersInFlight / 16
	payerBytesInFlight  = maxBytesInFlight / 8

	// A refusal is remembered for ever, so each key has a budget of refused
	// bytes, about 400 payments' worth, which refills slowly. Past it only
	// payments that the balance covers get in, and past twice that, nothing.
	refusalBudgetBytes   = 64 << 10
	refusalRefillPerSec  = 16
	refusalHardStopBytes = 2 * refusalBudgetBytes
)

// A payer is whoever answers for an order: an account, or one of the several
// officers who give orders in the treasury's name.
type payer struct {
	account charter.AccountID
	key     [8]byte
}

func payerOf(signed *order.Signed) payer {
	if signed.Account != charter.Treasury {
		return payer{account: signed.Account}
	}
	return signerOf(signed)
}

// signerOf tells an account's keys apart. Anyone can add a signature by a fresh
// key, so orders with several are told apart only by the office that gives them.
func signerOf(signed *order.Signed) payer {
	switch kind := signed.Body.Kind(); {
	case kind == order.KindEnrol:
		return payer{signed.Account, [8]byte(signed.ID[:])} // The invitation decides the id.
	case len(signed.Signers) != 1:
		return payer{signed.Account, [8]byte{byte(kind / order.KindOpen)}}
	}
	return payer{signed.Account, [8]byte(signed.Signers[0].Key[:])}
}

type load struct{ orders, bytes int }

// admission decides which orders the node takes on, so that memory stays
// bounded and no payer can crowd out the rest or fill the disk with refusals.
type admission struct {
	mu       sync.Mutex
	total    load
	inFlight map[payer]load
	// refused is in bytes, and by key, so that a thief cannot spend the budget of
	// the device that would revoke the stolen one.
	refused map[payer]int
	// besieged payers are vetted for this much longer.
	besieged map[payer]time.Duration
}

func newAdmission() *admission {
	return &admission{inFlight: map[payer]load{}, refused: map[payer]int{}, besieged: map[payer]time.Duration{}}
}

// enter reports whether the order may go ahead. If so, leave must follow.
// covered says that the order is a payment within its payer's balance, and heavy
// that it came in a heavy request.
func (a *admission) enter(signed *order.Signed, covered, heavy bool) bool {
	who := payerOf(signed)
	a.mu.Lock()
	defer a.mu.Unlock()
	held, refused := a.inFlight[who], a.refused[signerOf(signed)]
	switch {
	case a.total.orders >= maxOrdersInFlight || a.total.bytes >= maxBytesInFlight:
		return false
	case heavy && (a.total.orders >= heavyOrdersInFlight || a.total.bytes >= heavyBytesInFlight):
		return false
	case held.orders >= payerOrdersInFlight || held.bytes >= payerBytesInFlight:
		return false
	case refused >= refusalHardStopBytes || refused >= refusalBudgetBytes && !covered:
		return false
	}
	a.total = load{a.total.orders + 1, a.total.bytes + signed.Size()}
	a.inFlight[who] = load{held.orders + 1, held.bytes + signed.Size()}
	return true
}

// leave gives back an order's room, and learns from its answer.
func (a *admission) leave(signed *order.Signed, answer *Answer) {
	who := payerOf(signed)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.total = load{a.total.orders - 1, a.total.bytes - signed.Size()}
	held := a.inFlight[who]
	if held.orders > 1 {
		a.inFlight[who] = load{held.orders - 1, held.bytes - signed.Size()}
	} else {
		delete(a.inFlight, who)
	}
	switch {
	case anyoneCouldSend(answer):
		if held.orders > payerOrdersInFlight/2 || held.bytes > payerBytesInFlight/2 {
			a.besieged[who] = siege
		}
	case answer.Err == nil && (answer.Receipt.Refusal != ledger.Accepted || signed.Body.Kind() == order.KindSendHome):
		// Even a frozen account may send for its purse, so only this can bound how often.
		a.refused[signerOf(signed)] += signed.Size()
	}
}

// refill credits every budget of refusals, and ends sieges, as time passes.
func (a *admission) refill(elapsed time.Duration) {
	forgiven := int(elapsed.Seconds() * refusalRefillPerSec)
	a.mu.Lock()
	defer a.mu.Unlock()
	for who, refused := range a.refused {
		if refused > forgiven {
			a.refused[who] = refused - forgiven
		} else {
			delete(a.refused, who)
		}
	}
	for who := range a.besieged {
		if a.besieged[who] -= elapsed; a.besieged[who] <= 0 {
			delete(a.besieged, who)
		}
	}
}
