package adversary

import (
	"context"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
)

// judgeSettlement brings in every boat, however old, and then nothing may be left to do.
func (w *world) judgeSettlement() {
	for _, late := range w.atSea {
		w.unload(late)
	}
	w.atSea = nil
	w.settle()
	for _, r := range w.regions {
		for _, peer := range r.View.Peers() {
			if peer.PendingCount > 0 || peer.Waiting > 0 {
				fail("exports between r%d and r%d never settle: %+v", r.ID, peer.Region, peer)
			}
			if len(r.Load(w.region(peer.Region).Region, kinds[:]...)) > 0 {
				fail("r%d sends cargo to r%d for ever", r.ID, peer.Region)
			}
		}
		report := audit.Statements(w.Founding, r.Notices())
		if !report.Settled || len(report.Findings) > 0 {
			fail("the audit of the statements at r%d says %+v", r.ID, report)
		}
	}
	w.judgeCrossings()
}

// judgeHistories runs the deep audit. Each region has done only what it was given good
// signatures for, so nothing may be found, whoever had the keys.
func (w *world) judgeHistories() {
	for _, r := range w.regions {
		r.open(w.Founding, r.Books)
		for _, found := range must(audit.Deep(context.Background(), w.Founding, r.Books)).Findings {
			fail("the deep audit of r%d finds: %s", r.ID, found.Text)
		}
	}
}

// isForgotten reports whether a restore has left a purse's home knowing nothing of it. The corrections
// teach it of any that it had put money in, so the purse must have had none of that.
func (w *world) isForgotten(in *region, purse ledger.Account) bool {
	known := slices.Contains(w.region(purse.Home.Region).View.Purses(purse.Home.Account), in.ID)
	loaded := slices.ContainsFunc(in.Books.Postings(purse.ID), func(line ledger.Posting) bool { return line.Kind == ledger.MovedIn })
	return w.burnt == purse.Home.Region && !known && !loaded && !slices.Contains(w.backup.Purses(purse.Home.Account), in.ID)
}

// judgePurses demands that each purse be as its home says, with no new word from its owner.
func (w *world) judgePurses() {
	for _, in := range w.regions {
		for _, purse := range slices.Collect(in.View.Accounts()) {
			if purse.Visitor() && !w.isForgotten(in, purse) {
				w.judgeKeys(in, purse)
			}
			for _, held := range in.View.Allowances(purse.ID) {
				w.judgeAllowance(in, held)
			}
		}
	}
}

func (w *world) judgeKeys(in *region, purse ledger.Account) {
	home := w.region(purse.Home.Region)
	owner, _ := home.Account(purse.Home.Account)
	spends := func(account ledger.Account, key charter.Key) bool {
		return slices.Contains(account.Keys, ledger.AccountKey{Key: key})
	}
	if purse.Retired {
		if slices.ContainsFunc(purse.Keys, func(held ledger.AccountKey) bool { return spends(purse, held.Key) }) {
			fail("a retired purse of %+v in r%d has a key", purse.Home, in.ID)
		}
		if w.hasFunded(home, purse.Home.Account, in.ID) && purse.Anchor == home.View.Deed(purse.Home.Account, in.ID).Anchor(purse.Home) {
			fail("the true purse of %+v in r%d is retired", purse.Home, in.ID)
		}
		return
	}
	if in.View.InDoubt(purse) {
		if w.hasFunded(home, purse.Home.Account, in.ID) {
			fail("the purse of %+v in r%d is still in doubt", purse.Home, in.ID)
		}
		return
	}
	if len(purse.Keys) == 0 {
		return // A recall has opened it, and no load has come.
	}
	for _, held := range purse.Keys {
		if spends(purse, held.Key) && !spends(owner, held.Key) {
			fail("the purse of %+v in r%d has a key that its home lacks", purse.Home, in.ID)
		}
	}
	for _, held := range owner.Keys {
		if spends(owner, held.Key) && !spends(purse, held.Key) && !w.revokedAt[purseName{purse.Home, in.ID}] && !w.restored {
			fail("the purse of %+v in r%d lacks a key of its home", purse.Home, in.ID)
		}
	}
	if purse.FrozenAtHome != owner.Frozen {
		fail("the purse of %+v in r%d is wrong about its home being frozen", purse.Home, in.ID)
	}
}

// hasFunded reports whether a purse is a member's own doing, and not just a thief's.
func (w *world) hasFunded(home *region, account charter.AccountID, in charter.RegionID) bool {
	for name := range w.made {
		if name.source != home.ID || name.destination != in || w.excused[name] {
			continue
		}
		export, _ := home.View.Export(in, name.index)
		if export.Record.Payer == account && export.Record.Purpose == certificate.Purse && export.State == ledger.Delivered {
			return true
		}
	}
	return slices.ContainsFunc(home.View.Standings(account), func(s ledger.Standing) bool { return s.Region == in })
}

func (w *world) backupHasStanding(account charter.AccountID, in charter.RegionID) bool {
	return slices.ContainsFunc(w.backup.Standings(account), func(s ledger.Standing) bool { return s.Region == in })
}

func (w *world) judgeAllowance(in *region, held ledger.Allowance) {
	given := ledger.Standing{Ended: true}
	for _, standing := range w.region(held.From.Region).View.Standings(held.From.Account) {
		if standing.Region == in.ID {
			given = standing
		}
	}
	switch {
	case held.From.Region == w.burnt && given.Region == 0 && !w.backupHasStanding(held.From.Account, in.ID): // Its home has forgotten it, and declines each request.
	case held.Ended && !given.Ended && !w.emptiedAt[purseName{held.From, in.ID}] && !w.restored:
		fail("r%d holds the allowance of %+v as ended, which nobody ordered", in.ID, held.From)
	case !held.Ended && (given.Ended || given.Low != held.Low || given.High != held.High):
		fail("r%d holds the allowance %+v, where its home has %+v", in.ID, held, given)
	}
}
