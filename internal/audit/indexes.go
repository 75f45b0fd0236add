package audit

import (
	"cmp"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// checkIndexes holds to the history the rows by which the region will route money and judge
// keys. Whoever keeps a backup could change one, and wait for a restore.
func (d *deep) checkIndexes() {
	held := d.view.Indexes()
	demand := func(agrees bool, what string) {
		if !agrees {
			d.find(ForgedAccount, "the record of %s is not what the history makes it", what)
		}
	}
	demand(maps.EqualFunc(held.Visitors, d.purses, func(id charter.AccountID, a *account) bool { return id == a.row.ID }), "whose purse is which")
	demand(d.pursesStand(held), "which purses are retired, and what they have admitted or heard")
	demand(maps.Equal(held.Forgotten, d.forgotten), "forgotten numbers")
	demand(maps.Equal(held.Debts, d.debts()), "debts to the treasury")
	demand(maps.Equal(held.CameHome, d.cameHome), "what purses have sent home")
	demand(maps.Equal(held.Corrected, d.corrected), "corrected exports")
	demand(d.forgottenIDsStand(), "the ids of forgotten exports")
	demand(maps.Equal(held.Forgeries, d.forgeries) && maps.Equal(held.Amends, d.amends), "what was booked for thefts")
	demand(d.keyHistoriesStand(held.KeyHistories), "the keys that purses' homes have known")
	homes := d.homelands()
	demand(d.namedKeysStand(held.NamedKeys, homes), "the keys that purses' homes have revoked")
	demand(d.memoriesStand(homes), "what purses remember for their homes")
	demand(d.reportsStand(), "the revocations that purses report")
	demand(d.giversStand(), "which key gave what")
	demand(d.pastsStand(), "which regions were restored or robbed")
	demand(!slices.ContainsFunc(held.Standings, d.exceedsItsTerms), "standing allowances")
	demand(maps.EqualFunc(held.Invitations, d.invitations, func(withdrawn bool, i *invitation) bool { return withdrawn == i.withdrawn }), "invitations")
	demand(maps.EqualFunc(held.Stops, d.stops, func(lost uint64, named uint32) bool { return lost <= uint64(named) }), "stops")
	demand(!slices.ContainsFunc(d.accounts, misplacesCure), "what purses spent before a cure")
	demand(d.refundsStand(), "refunds")
	demand(maps.Equal(d.view.ReturnedPayments(), d.returned), "payments that came back")
	demand(d.lettersStand(), "members' letters")
	demand(d.suspensionsStand(), "suspensions")
	demand(d.runsStand(), "payrolls' runs")
	demand(d.mandatesStand(), "mandates")
	demand(d.casesStand(), "cases")
	demand(d.salesStand(), "sales")
	demand(d.ownPursesStand(), "payments between one member's purses")
	demand(d.capsStand(), "caps")
	demand(!slices.ContainsFunc(d.accounts, d.forgetsARevocation), "revoked keys")
	demand(!slices.ContainsFunc(d.accounts, d.lacksAPurse), "where members have purses")
}

// pastsStand holds to the charter the bounds by which the books judge a peer's word on keys.
func (d *deep) pastsStand() bool {
	for _, region := range d.newest().Regions {
		if region.ID == d.report.Region {
			continue
		}
		peer, _ := d.view.Peer(region.ID)
		var held Past
		held.ForgotBelow, held.RobbedBelow, held.doubtedBelow = peer.Past()
		if held != PastOf(d.newest(), region.ID, d.report.Region) {
			return false
		}
	}
	return true
}

// exceedsItsTerms lets an allowance have less left than its lines show, since corrections count against it too.
func (d *deep) exceedsItsTerms(s ledger.Standing) bool {
	terms := d.allowances[allowanceKey{s.Account, s.Region}]
	return !s.Ended && (terms == nil || s.High != terms.high || s.Alone != terms.alone || s.Cap-s.Granted > terms.left)
}

func (d *deep) refundsStand() bool {
	for of, had := range d.refundsHad {
		if d.view.RefundedBy(of.destination, of.index, of.mark, of.payer) != had {
			return false
		}
	}
	for part, charged := range d.chargedParts {
		if d.view.ChargedPart(part.of.asFiled(), part.name) != charged {
			return false
		}
	}
	for sale, refunded := range d.refunded {
		if d.view.Refunded(sale.payee, sale.source, sale.number, sale.mark) < min(refunded, charter.MaxAmount) {
			return false
		}
	}
	return true
}

// A purseExport is one that a purse made, and that was delivered in a region other than its home.
type purseExport struct {
	ledger.ExportID
	outcome uint64
	own     certificate.PurseNumber // as the outcome would name the payee, were it the same member's purse
}

// ownPursesStand reports whether the books note just those exports whose signed outcomes name the payer's own purse.
func (d *deep) ownPursesStand() bool {
	slices.SortFunc(d.purseExports, func(a, b purseExport) int { // So that each slice is opened about once.
		return cmp.Or(cmp.Compare(a.Destination, b.Destination), cmp.Compare(a.outcome, b.outcome))
	})
	named := map[ledger.ExportID]bool{}
	for _, e := range d.purseExports {
		outcome, _ := d.controlAt(e.Destination, e.outcome).(certificate.Outcome)
		if _, decided := outcome.VerdictOn(e.Index); !decided {
			return false
		}
		if slices.Contains(outcome.Purses, e.own) {
			named[e.ExportID] = true
		}
	}
	return maps.Equal(d.view.OwnPursePayments(), named)
}

// capWasRecalled reports whether a cap is tighter than the history's, and is in a statement that the region signed.
func (d *deep) capWasRecalled(peer ledger.Peer) bool {
	if ordered := d.caps[peer.Region]; peer.Cap == 0 || ordered != 0 && ordered < peer.Cap {
		return false
	}
	for lost := range d.view.LostStatements() {
		for _, known := range d.charters { // Its keys may have been made void since.
			note, _ := certificate.OpenNotice(known, lost.Raw)
			if s, signed := note.(*certificate.Statement); signed && s.Region == d.report.Region {
				if pair := s.Pair(peer.Region); pair != nil && pair.Cap == peer.Cap {
					return true
				}
			}
		}
	}
	return false
}

func (d *deep) forgetsARevocation(a account) bool {
	for _, was := range a.revoked {
		if !d.view.RevokedForEver(a.row.ID, was.key) {
			return true
		}
	}
	return false
}

// lacksAPurse reports whether a revocation would fail to follow an account to one of its purses.
func (d *deep) lacksAPurse(a account) bool {
	if a.row.ID == charter.Treasury || len(a.briefings) == 0 {
		return false
	}
	listed := d.view.Purses(a.row.ID)
	return slices.ContainsFunc(a.briefings, func(b *briefing) bool { return b.begun && !slices.Contains(listed, b.peer) })
}
