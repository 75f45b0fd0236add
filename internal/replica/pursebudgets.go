package replica

import (
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/limit/budget"
	"kestrelsound.coop/islandline/order"
)

// A region can open 100,000 purses here for nothing, and each is an account with a
// budget. So all of one region's purses draw on a shared budget as well. One or two of them
// can spend it, so there is a reserve beside it for the payments of those who write little.

// poolOf returns the shared budget that an account draws on, if it is a purse. The cure
// for stolen keys begins a new one. A purse whose budget registrars have raised is
// vouched for, and draws on none.
func poolOf(l *ledger.Ledger, account charter.AccountID) (pool budget.Peer, pooled bool) {
	home := l.HomeOf(account)
	if home == 0 || l.Budget(account) > 1 {
		return budget.Peer{}, false
	}
	return budget.Peer{Region: home, Epoch: l.Charter().Region(home).FirstEpoch}, true
}

// ReserveTakes reports whether an order may go on though its purse's pool is spent. Only one
// at a time may, or a purse could send thousands while it still counted as light.
func (b *Budgets) ReserveTakes(l *ledger.Ledger, signed *order.Signed) bool {
	pool, pooled := poolOf(l, signed.Account)
	return pooled && b.isShopping(signed) && b.pools.MustWait(pool) && !b.reserves.MustWait(pool)
}

func (b *Budgets) isShopping(signed *order.Signed) bool {
	return signed.Body.Kind() == order.KindPay && b.accounts.IsLight(signed.Account)
}

// PoolWait returns how long an account must wait for the pool that it draws on, if any.
func (b *Budgets) PoolWait(l *ledger.Ledger, account charter.AccountID) time.Duration {
	pool, pooled := poolOf(l, account)
	if !pooled {
		return 0
	}
	return b.pools.Wait(pool)
}

// chargePool counts what a purse's order wrote, before the purse itself is charged. Once the pool is spent,
// only what the reserve takes, and orders that protect a purse, get in.
// Home can give cause for those without end, with a load to send
// back or a key to revoke, so they are charged to its cargo, under any keys that it may use.
func (b *Budgets) chargePool(l *ledger.Ledger, signed *order.Signed, share budget.Share, bytes uint64) {
	pool, pooled := poolOf(l, signed.Account)
	if !pooled {
		return
	}
	if b.isShopping(signed) && b.pools.MustWait(pool) {
		b.reserves.Charge(pool, bytes)
	}
	kind := signed.Body.Kind()
	causedByHome := kind == order.KindSendHome || kind == order.KindRevokeKey || kind == order.KindEndStanding
	if causedByHome && share == budget.Accepted && b.pools.MustWait(pool) {
		for epoch := pool.Epoch; epoch <= l.Charter().Region(pool.Region).Epoch; epoch++ {
			b.cargo.Charge(budget.Peer{Region: pool.Region, Epoch: epoch}, bytes)
		}
	}
	b.pools.Charge(pool, bytes)
}

// weightAbroad is how many times an account is charged for an order that sends something
// to another region. A member may have a purse in every region but home, and aim them
// all at one, where no account is charged. Together they then get one account's budget.
func weightAbroad(l *ledger.Ledger, account charter.AccountID) uint64 {
	if l.HomeOf(account) == 0 {
		return 1
	}
	return uint64(len(l.Charter().Regions) - 1)
}

// PoolSpenders returns the regions whose purses have used most of the budget that they share.
func (b *Budgets) PoolSpenders(held *charter.Charter) []charter.RegionID {
	return b.pools.Spenders(held)
}
