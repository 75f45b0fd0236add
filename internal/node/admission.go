package node

import (
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

const (
	// The node holds this many orders and bytes between admission and answer.
	maxOrdersInFlight = 4096
	maxBytesInFlight  = 16 << 20
	// One payer may take an eighth of that room.
	payerOrdersInFlight = maxOrdersInFlight / 8
	payerBytesInFlight  = maxBytesInFlight / 8

	// A refusal is remembered for ever, so each payer has a budget of refused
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
	officer [8]byte
}

func payerOf(signed *order.Signed) payer {
	who := payer{account: signed.Account}
	if signed.Account == charter.Treasury && len(signed.Signers) > 0 {
		who.officer = [8]byte(signed.Signers[0].Key[:])
	}
	return who
}

type load struct{ orders, bytes int }

// admission decides which orders the node takes on, so that memory stays
// bounded and no payer can crowd out the rest or fill the disk with refusals.
type admission struct {
	mu       sync.Mutex
	total    load
	inFlight map[payer]load
	refused  map[payer]int // bytes
}

func newAdmission() *admission {
	return &admission{inFlight: map[payer]load{}, refused: map[payer]int{}}
}

// enter reports whether the order may go ahead. If so, leave must follow.
// covered says that the order is a payment within its payer's balance.
func (a *admission) enter(signed *order.Signed, covered bool) bool {
	who := payerOf(signed)
	a.mu.Lock()
	defer a.mu.Unlock()
	held, refused := a.inFlight[who], a.refused[who]
	switch {
	case a.total.orders >= maxOrdersInFlight || a.total.bytes >= maxBytesInFlight:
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

// leave gives back an order's room. refused says that it left a new refusal on disk.
func (a *admission) leave(signed *order.Signed, refused bool) {
	who := payerOf(signed)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.total = load{a.total.orders - 1, a.total.bytes - signed.Size()}
	if held := a.inFlight[who]; held.orders > 1 {
		a.inFlight[who] = load{held.orders - 1, held.bytes - signed.Size()}
	} else {
		delete(a.inFlight, who)
	}
	if refused {
		a.refused[who] += signed.Size()
	}
}

// refill credits every payer's budget of refusals for time that has passed.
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
}
