package adversary

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// cure gives the amendment to one region, and leaves the boats to spread it. If the
// machines were taken too, the robbed region starts again from a backup.
func (t *thief) cure() {
	if t.chance(0.25) {
		t.restore(t.region(robbed), t.backup)
	}
	t.amend(t.Cure(robbed))
	t.curedBy = t.Charter.Number
}

func (t *thief) clearUp() {
	if source := t.region(robbed); source.Fence().Up {
		t.reopen(source)
	}
	for _, r := range t.regions {
		t.takeBackFortunes(r)
	}
	t.setCaps(0)
	t.settle()
	t.forging = false
	t.bookLoss()
}

// reopen corrects what a restored region has forgotten, and lifts its fence.
func (t *thief) reopen(restored *region) {
	var held audit.Confirmations
	for _, peer := range t.regions {
		if peer != restored {
			must(0, held.Add(t.Charter, slices.Concat(restored.Confirm(peer.Region), peer.Confirm(restored.Region))))
		}
	}
	plan := audit.Corrections(t.Charter, robbed, &held)
	for _, reconcile := range audit.Orders(plan.Corrections, "restored") {
		t.asTrustees(restored, reconcile)
	}
	t.asTrustees(restored, order.Reconcile{Fence: restored.Fence().Number})
	// The backup may have forgotten changes of keys, so every member is given a new one.
	for _, member := range t.members {
		if member.Region == robbed {
			t.recover(member)
		}
	}
	t.settle()
}

// takeBackFortunes is for what a thief minted where there was no cap. It could leave
// a region no room to hold any more.
func (w *world) takeBackFortunes(r *region) {
	const fortune = 1_000_000
	for _, account := range slices.Collect(r.View.Accounts()) {
		if excess := r.Balance(account.ID) - fortune; excess > 0 {
			w.asTrustees(r, order.Reconcile{Corrections: []order.Correction{{Account: account.ID, Amount: -excess}}})
		}
	}
}

// bookLoss books what the audit shows of the forgeries. It may show nothing else.
func (w *world) bookLoss() {
	report := audit.Statements(w.Founding, w.regions[0].Notices())
	for _, found := range report.Findings {
		if found.Code != audit.UnbookedLoss {
			fail("after the cure the audit finds: %s", found.Text)
		}
	}
	if report.Difference != 0 {
		w.asTrustees(w.region(robbed), order.Reconcile{Loss: report.Difference, Reason: "theft"})
	}
}

// cure recovers the member's account, or has the trustees dismiss the officers.
func (a *insider) cure() {
	officers := a.Regions[insiders]
	entry := *a.Charter.Region(insiders)
	switch a.role {
	case Member:
		a.recover(insidersAccount)
		return
	case Treasurer:
		officers.Treasurer = a.newSecret()
		entry.Treasurers = []charter.Key{officers.Treasurer.Key()}
	case Registrar:
		officers.Registrars = []*charter.Secret{a.newSecret(), officers.Registrars[1]}
	case Registrars:
		officers.Registrars = []*charter.Secret{a.newSecret(), a.newSecret()}
	}
	entry.Registrars = []charter.Key{officers.Registrars[0].Key(), officers.Registrars[1].Key()}
	a.announce(a.Amend(entry))
}

// clearUp undoes what the books show of an officer's work. From then on no key of the
// adversary's may do or read anything.
func (a *insider) clearUp() {
	home := a.region(insiders)
	if a.role == Registrar || a.role == Registrars {
		a.undoRegistrars(home)
	}
	if a.role == Treasurer {
		treasury, _ := home.Account(charter.Treasury)
		for _, reader := range treasury.Keys {
			if a.holds(reader.Key) && !reader.Revoked {
				a.as(charter.Address{Region: insiders}, order.RevokeKey{Key: reader.Key})
			}
		}
	}
	a.settle()
	a.powerless = true
	for _, r := range a.regions {
		for _, secret := range a.secrets {
			for _, account := range append(r.View.AccountsOf(secret.Key()), charter.Treasury) {
				if r.MayRead(account, secret.Key()) {
					fail("after the cure, a stolen key may read account %d of r%d", account, r.ID)
				}
			}
		}
	}
}

func (a *insider) undoRegistrars(home *region) {
	for _, account := range slices.Collect(home.View.Accounts()) {
		address := charter.Address{Region: insiders, Account: account.ID}
		taken := slices.ContainsFunc(account.Keys, func(held ledger.AccountKey) bool { return a.holds(held.Key) })
		lockedOut := a.keys[address] != nil && !home.MayRead(account.ID, a.keys[address].Key())
		if !account.Visitor() && account.ID != charter.Treasury && (taken || lockedOut) {
			a.recover(address)
		}
		if account.Frozen {
			a.asRegistrars(home, order.Freeze{Account: account.ID})
		}
	}
}
