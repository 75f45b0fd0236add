package api

import (
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// A payer must be told whom they are paying. But accounts are numbered in sequence, and so
// names are given only to members, and to each only as fast as a person goes shopping.
const (
	namesAtOnce = 100
	// nameEvery lets five nodes tell one account 240 a day. A region of 45,000 takes half a year.
	nameEvery = 30 * time.Minute
)

// payerName returns the name for a line of history. It names only those who chose to pay the
// account. Were payees named too, one payroll of the least amount would buy a thousand names.
func payerName(names *ledger.Names, here charter.RegionID, p *ledger.Posting) string {
	if p.Counterparty.Region != here || p.Kind != ledger.Received && p.Kind != ledger.RefundReceived {
		return ""
	}
	return names.Of(p.Counterparty.Account)
}

var started = time.Now()

// A nameLimit is a token bucket for each account, so that new keys gain nothing.
type nameLimit struct {
	mu      sync.Mutex
	buckets map[charter.AccountID]nameBucket
}

type nameBucket struct {
	fullAt time.Duration
	// last is free to ask for again, as a wallet does between a form and its review.
	last charter.AccountID
}

func (n *nameLimit) allow(asker, named charter.AccountID, now time.Duration) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	bucket := n.buckets[asker]
	if bucket.last == named {
		return true
	}
	fullAt := max(bucket.fullAt, now) + nameEvery
	if fullAt-now > namesAtOnce*nameEvery {
		return false
	}
	if n.buckets == nil {
		n.buckets = map[charter.AccountID]nameBucket{}
	}
	n.buckets[asker] = nameBucket{fullAt, named}
	return true
}
