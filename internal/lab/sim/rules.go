package sim

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// rules is a second opinion on what a region's members and officers have ordered.
// It learns from accepted orders alone, and holds later orders and lines to them.
type rules struct {
	*region
	revoked        map[heldKey]bool
	frozen, closed map[charter.AccountID]bool
	lastOrder      order.Body // of the proposal that is being followed, if it was accepted
	refunded       map[payment]charter.Amount
	// undo is what to take back if an export returns.
	undo   map[exportID]func()
	halted map[certificate.Stream]bool
	limits
}

type heldKey struct {
	account charter.AccountID
	key     charter.Key
}

type payment struct {
	account charter.AccountID
	line    uint64
}

func newRules(r *region) *rules {
	return &rules{
		region: r, revoked: map[heldKey]bool{}, frozen: map[charter.AccountID]bool{}, closed: map[charter.AccountID]bool{},
		refunded: map[payment]charter.Amount{}, undo: map[exportID]func(){}, limits: newLimits(),
	}
}

// followOrder comes before the lines that the order posted.
func (r *rules) followOrder(view *store.View, signed *order.Signed) {
	if r.revoked[heldKey{signed.Account, signed.Signers[0].Key}] {
		r.fail("r%d takes %+v from a revoked key", r.id, signed.Order)
	}
	r.lastOrder = signed.Body
	switch body := signed.Body.(type) {
	case order.AddKey:
		delete(r.revoked, heldKey{signed.Account, body.Key})
	case order.RevokeKey:
		r.revoked[heldKey{signed.Account, body.Key}] = true
	case order.Recover:
		r.followRecovery(view, signed.ID, body)
	case order.Freeze:
		r.frozen[body.Account] = body.Frozen
	case order.Close:
		r.closed[body.Account] = true
	case order.Refund:
		r.followRefund(view, payment{signed.Account, body.Posting}, body.Amount)
	case order.Standing:
		r.allowed[purse{signed.Account, body.Region}] = new(body.Cap)
	case order.EndStanding:
		r.allowed[purse{signed.Account, body.Region}] = new(charter.Amount)
	case order.SetCap:
		r.followCap(view, body)
	case order.Reconcile:
		r.followStatedCaps(view, body)
		r.followTakenBack(body)
	}
}

func (r *rules) followRecovery(view *store.View, id order.ID, recovery order.Recover) {
	for which := range devices {
		key := r.device(recovery.Account, which).Key()
		r.revoked[heldKey{recovery.Account, key}] = key != recovery.Key
	}
	if last := view.Before(recovery.Account, 0, 1); len(last) == 0 || last[0].Kind != ledger.Recovered || last[0].Order != id {
		r.fail("in r%d, the recovery of account %d is not in its history, which ends %+v", r.id, recovery.Account, last)
	}
}

func (r *rules) followRefund(view *store.View, of payment, amount charter.Amount) {
	r.refunded[of] += amount
	if original, _ := view.Posting(of.account, of.line); r.refunded[of] > original.Amount {
		r.fail("r%d has refunded %d of %+v", r.id, r.refunded[of], original)
	}
}

func (r *rules) followLine(view *store.View, line ledger.Posting) {
	r.checkOpen(line)
	r.notePurse(view, line.Account)
	if capped := r.caps[line.Counterparty.Region]; capped != nil {
		capped.follow(line)
	}
	switch id := (exportID{r.id, line.Counterparty.Region, line.Index}); {
	case line.Amount < 0 && r.frozen[line.Account] && line.Kind != ledger.Corrected, line.Kind == ledger.Received && r.closed[line.Account]:
		r.fail("in r%d, a frozen account pays or a closed one is paid: %+v", r.id, line)
	case line.Kind == ledger.Thawed && line.Memo == ledger.ThawedWithMemo && r.frozen[line.Account]:
		r.followSharedThaw(view, line)
	case line.Kind == ledger.KeyRevoked && line.Counterparty.Region != r.id && r.purseHomes[line.Account].Region == 0:
		r.followReport(line)
	case line.Kind == ledger.Exported:
		r.followExport(view, id)
	case line.Kind == ledger.Returned && r.undo[id] != nil:
		r.undo[id]()
	}
}

// followReport holds home to a revocation that one of the account's purses has told it of.
func (r *rules) followReport(line ledger.Posting) {
	var key charter.Key
	if err := key.UnmarshalText([]byte(line.Memo)); err != nil {
		r.fail("in r%d, a purse's report revokes no key: %+v", r.id, line)
	}
	r.revoked[heldKey{line.Account, key}] = true
	r.note("purse's report obeyed", line)
}

// followSharedThaw demands that a registrar has just thawed the same visitor's current purse, at level 3.
func (r *rules) followSharedThaw(view *store.View, line ledger.Posting) {
	thaw, isFreeze := r.lastOrder.(order.Freeze)
	current, _ := view.Visitor(r.purseHomes[line.Account])
	if !isFreeze || thaw.Frozen || thaw.Account != current || line.Index != uint64(current) {
		r.fail("in r%d, a purse is thawed by no order: %+v", r.id, line)
	}
	r.frozen[line.Account] = false
}

func (r *rules) notePurse(view *store.View, id charter.AccountID) {
	if account, _ := view.Account(id); account.Visitor() {
		if r.purseHomes == nil {
			r.purseHomes = map[charter.AccountID]charter.Address{}
		}
		r.purseHomes[id] = account.Home
	}
}

func (r *rules) followExport(view *store.View, id exportID) {
	export, _ := view.Export(id.destination, id.index)
	switch export.Record.Purpose {
	case certificate.Refund:
		r.undo[id] = func() { r.refunded[payment{export.Record.Payer, export.Refunds}] -= export.Record.Amount }
	case certificate.Grant:
		r.followGrant(id, export.Record)
	}
}
