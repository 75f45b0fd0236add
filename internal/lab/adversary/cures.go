package adversary

import (
	"fmt"
	"math"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// cure gives the amendment to all regions, or to one for the boats to spread. If the
// machines were taken too, the robbed region starts again from a backup.
func (t *thief) cure() {
	if t.chance(0.25) {
		t.restore(t.region(robbed), t.backup)
	}
	pick(t.dice, t.amend, t.announce)(t.Cure(robbed))
	t.curedBy = t.Charter.Number
	t.moves = append(t.moves, t.forgeStatement, t.sendAgain, t.spendPurse, t.spendPurse)
}

// clearUp follows the manual: corrections, the fence if there is one, and the caps. Only
// what the corrections leave to the trustees' judgement may have to be booked as a sum.
func (t *thief) clearUp() {
	proved := t.correct()
	if source := t.region(robbed); source.Fence().Up {
		t.reopen(source)
	}
	for _, r := range t.regions {
		t.takeBackFortunes(r)
	}
	t.setCaps(0)
	t.settle()
	t.forging = false

	report := audit.Statements(t.Founding, t.regions[0].Notices())
	for _, found := range report.Findings {
		if proved || found.Code != audit.UnbookedLoss {
			fail("after the corrections the audit finds: %s", found.Text)
		}
	}
	if report.Difference != 0 {
		// Two thefts may come to the same sum, and the same sum is not booked twice for the same reason.
		reason := fmt.Sprint("the theft before generation ", t.Charter.Region(robbed).Generation)
		t.asTrustees(t.region(robbed), order.Reconcile{Loss: report.Difference, Reason: reason})
	}
}

// correct makes every region's corrections, and reports whether none was left out as unproved.
func (t *thief) correct() (proved bool) {
	proved = true
	confirmed := t.confirmations()
	for _, r := range t.regions {
		plan := recovery.Corrections(t.Charter, r.ID, confirmed)
		t.log("r%d makes %d corrections, and leaves out %d", r.ID, len(plan.Corrections), len(plan.Unproved))
		for _, reconcile := range recovery.Orders(plan.Corrections, "theft") {
			t.asTrustees(r, reconcile)
		}
		proved = proved && len(plan.Unproved) == 0
	}
	confirmed = t.confirmations()
	for _, r := range t.regions {
		for _, again := range recovery.Corrections(t.Charter, r.ID, confirmed).Corrections {
			fail("r%d has made its corrections, and is told to make another: %+v", r.ID, again)
		}
	}
	return proved
}

// confirmations returns those of both ends of all trade with the robbed region.
func (t *thief) confirmations() *recovery.Confirmations {
	held := new(recovery.Confirmations)
	source := t.region(robbed)
	for _, peer := range t.regions[:robbed-1] {
		err := held.Add(t.Charter, slices.Concat(source.Confirm(peer.Region), peer.Confirm(source.Region)))
		if err != nil {
			fail("a true confirmation of the trade with r%d is not believed: %v", peer.ID, err)
		}
	}
	return held
}

// reopen lifts a fence. The backup may have forgotten changes of keys, so every member is given a new one.
func (w *world) reopen(restored *region) {
	w.asTrustees(restored, order.Reconcile{Fence: restored.Fence().Number})
	for _, member := range w.members {
		if member.Region == restored.ID {
			w.recover(member)
		}
	}
	w.settle()
}

// takeBackFortunes is for what a thief minted where there was no cap, and passed on. It
// could leave a region no room to hold any more.
func (w *world) takeBackFortunes(r *region) {
	const fortune = 1_000_000
	for _, account := range slices.Collect(r.View.Accounts()) {
		if excess := r.Balance(account.ID) - fortune; excess > 0 {
			taken := order.Correction{Account: account.ID, Amount: -excess}
			w.asTrustees(r, order.Reconcile{Corrections: []order.Correction{taken}, Loss: excess})
		}
	}
}

// cure recovers the member's account, or has the trustees dismiss the officers.
func (a *insider) cure() {
	a.judgeTopUps(0)
	officers := a.Regions[insiders]
	entry := *a.Charter.Region(insiders)
	switch a.role {
	case Member:
		a.recover(insidersAccount)
		return
	case Treasurer:
		officers.Treasurer = a.newSecret()
		entry.Treasurers = []charter.Key{officers.Treasurer.Key()}
		defer func() { a.announce(a.SetTreasuryLimit(charter.MaxAmount)) }() // The honest sign alone in these stories.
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
	a.liftLimits(home)
	a.settle()
	a.powerless = true
	for _, r := range a.regions {
		for _, secret := range a.secrets {
			for _, account := range append(r.View.AccountsOf(secret.Key(), math.MaxInt), charter.Treasury) {
				if r.MayRead(account, secret.Key()) {
					fail("after the cure, a stolen key may read account %d of r%d", account, r.ID)
				}
			}
		}
	}
}

// liftLimits undoes the daily limits that a thief has set, as a registrar can at once.
func (a *insider) liftLimits(home *region) {
	for _, account := range slices.Collect(home.View.Accounts()) {
		if !account.Visitor() && account.Limit.Daily != 0 {
			a.asRegistrars(home, order.GrantLimit{Account: account.ID})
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
