package audit

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

const day = 24 * 60 * 60 * 1000

type invitation struct {
	name            string
	by              []charter.Key // its signers
	until           charter.Time  // zero for ever
	withdrawn, used bool
}

// administer is rule for the orders that keep accounts, and for the trustees'.
func (d *deep) administer(r *ruling, signers []charter.Key) {
	switch body := r.Body.(type) {
	case order.AddKey:
		d.addKey(r, body)
	case order.RevokeKey:
		d.forbid(r, !r.by.holds(body.Key), "the account had no such key")
		r.by.passBriefings()
		lost := r.by.spenders(body.Key)
		if d.mayBeDisowned(r.by, signers) {
			r.by.drop(body.Key)
			r.by.purse.disowned = append(r.by.purse.disowned, body.Key)
		} else {
			d.revokeAtHome(r.by, body.Key, d.past4, d.past5)
		}
		d.note(r, r.Account, ledger.KeyRevoked, body.Key.String())
		d.endGrantsBy(r, r.by, lost)
	case order.ConfineKey:
		d.confineKey(r, body, signers)
	case order.Open:
		r.number = r.receipt.Number
		d.checkOpensOnce(r, body.Members...)
		for i, member := range body.Members {
			d.open(r.number+uint64(i), member)
		}
	case order.Invite:
		d.invite(r, body, signers)
	case order.Withdraw:
		d.withdraw(r, body)
	case order.Enrol:
		d.enrol(r, body, d.invitationOf(r.ID, signers))
	case order.Recover:
		d.checkFirstSignature(r, body.Account, signers)
		d.recoverAccount(r, body)
	case order.Freeze:
		d.freeze(r, body)
	case order.Close:
		d.closeAccount(r, body)
	case order.SetBudget:
		d.inCare(r, body.Account).budget = body.Times
	case order.SetLimit:
		d.setLimit(r, body)
	case order.Propose:
		d.forbid(r, r.Account != charter.Treasury, "only a treasury has proposals")
		if draft, is := proposedRun(r.Order); is && d.past3 {
			d.takeTurn(r, run{charter.Treasury, draft.Run})
		}
	case order.GrantLimit:
		d.changeLimit(r, body.Account, certificate.Limit{Daily: body.Daily})
	case order.FileCards:
		for _, card := range body.Cards {
			d.inCare(r, card.Account)
		}
	case order.Note:
		if body.Errand != order.Search {
			d.inCare(r, body.Account)
		}
		if body.Errand == order.Statement {
			d.note(r, body.Account, ledger.Inspected, body.Text)
		}
		d.noteHandover(body, signers)
	case order.Letters:
		d.giveLetters(r, body, signers)
	case order.ClaimAccount:
		d.claimAccount(r, body, signers)
	case order.Suspend:
		d.suspend(r, body, signers)
	case order.Reinstate:
		d.reinstate(r, body)
	case order.Issue:
		d.issue(r, body)
	case order.SetCap:
		d.forbid(r, body.Source == d.report.Region || d.inForce.Region(body.Source) == nil, "there is no such other region")
		d.checkReplaces(r, uint64(body.Source), body.Replaces)
		d.noteLast(r, uint64(body.Source))
		d.setCap(r, body)
	case order.Reconcile:
		d.reconcile(r, body)
		d.stateCaps(r, body)
	default:
		d.forbid(r, true, "this audit knows no rule for it")
	}
}

func (d *deep) note(r *ruling, account charter.AccountID, event ledger.PostingKind, memo string) {
	r.post(ledger.Posting{Account: account, Kind: event, Counterparty: d.here(r.Account), Memo: memo})
}

func (d *deep) addKey(r *ruling, add order.AddKey) {
	d.maySpend(r)
	d.forbid(r, r.by.everHeld(add.Key), "the account had that key, or had revoked it")
	d.forbid(r, r.by.purse != nil || r.Account == charter.Treasury && !add.ReadOnly, "the account may not choose its own keys")
	r.by.passBriefings()
	if add.ReadOnly {
		r.by.readers = append(r.by.readers, add.Key)
	} else {
		r.by.keys = append(r.by.keys, add.Key)
	}
	if add.Confined && !add.ReadOnly {
		r.by.confined = append(r.by.confined, add.Key)
	}
	d.note(r, r.Account, ledger.KeyAdded, add.Key.String())
}

func (d *deep) invite(r *ruling, invite order.Invite, signers []charter.Key) {
	if d.invitations[invite.Invitation] != nil {
		d.find(UsedTwice, "the invitation of %q was made twice", invite.Name)
		return
	}
	invited := &invitation{name: invite.Name, by: signers}
	if invite.Days != 0 {
		invited.until = r.receipt.Time + charter.Time(invite.Days)*day
	}
	d.invitations[invite.Invitation] = invited
}

func (d *deep) withdraw(r *ruling, withdraw order.Withdraw) {
	invited := d.invitations[withdraw.Invitation]
	d.forbid(r, invited == nil || invited.used, "there was no such invitation, or it had been used")
	if invited != nil {
		invited.withdrawn = true
	}
}

// invitationOf returns the one that signed an enrolment under its own id, or nil.
func (d *deep) invitationOf(id order.ID, signers []charter.Key) *invitation {
	for _, key := range signers {
		if d.invitations[key] != nil && id == order.EnrolID(key) {
			return d.invitations[key]
		}
	}
	return nil
}

func (d *deep) enrol(r *ruling, enrol order.Enrol, invited *invitation) {
	r.number = r.receipt.Number
	if invited == nil {
		return // It has been reported as forged.
	}
	if invited.used {
		d.find(UsedTwice, "the invitation of %q opened a second account, %d", invited.name, r.number)
	}
	d.forbid(r, invited.withdrawn || invited.until != 0 && r.receipt.Time > invited.until, "the invitation had ended")
	home := d.serving()
	d.forbid(r, home == nil || charter.CountAmong(home.Registrars, invited.by) == 0, "the registrar who invited had left office")
	invited.used = true
	d.checkOpensOnce(r, order.Member{Key: enrol.Key})
	d.open(r.number, order.Member{Key: enrol.Key, Name: invited.name})
}

// inCare returns the account that registrars have acted on. If they may not, it
// returns one that belongs to nobody.
func (d *deep) inCare(r *ruling, id charter.AccountID) *account {
	if a := d.account(id); a != nil && id != charter.Treasury {
		return a
	}
	d.forbid(r, true, "it names no member's account")
	return new(account)
}

func (d *deep) recoverAccount(r *ruling, recovery order.Recover) {
	a := d.inCare(r, recovery.Account)
	d.forbid(r, a.everHeld(recovery.Key), "the account had that key, or had revoked it")
	d.checkReplaces(r, uint64(recovery.Account), recovery.Replaces)
	d.noteLast(r, uint64(recovery.Account))
	a.passBriefings()
	for _, key := range slices.Concat(a.keys, a.readers) {
		a.revoke(key)
	}
	a.keys = []charter.Key{recovery.Key}
	a.mustRecover = false
	if a.purse != nil {
		d.adoptPurse(r, a, recovery.Key)
		return
	}
	for _, region := range d.inForce.Regions {
		delete(d.allowances, allowanceKey{recovery.Account, region.ID})
	}
	if d.atLevel3() && a.limit.From > r.receipt.Time {
		a.limit.Raised, a.limit.From = 0, 0
		d.note(r, recovery.Account, ledger.LimitSet, a.limit.Memo(d.inForce.Currency))
	}
	d.note(r, recovery.Account, ledger.Recovered, recovery.Key.String())
}

func (d *deep) freeze(r *ruling, freeze order.Freeze) {
	a := d.inCare(r, freeze.Account)
	if freeze.Frozen {
		d.noteLast(r, uint64(freeze.Account))
	} else {
		d.checkReplaces(r, uint64(freeze.Account), freeze.Replaces)
		d.forbid(r, a.mustRecover, "a stop had left the account only revoked keys")
		a.thawedAt = r.receipt.Time
	}
	a.passBriefings()
	switch {
	case freeze.Frozen && !a.frozen:
		d.note(r, freeze.Account, ledger.Frozen, "")
	case !freeze.Frozen && a.frozen:
		d.note(r, freeze.Account, ledger.Thawed, "")
	}
	a.frozen = freeze.Frozen
}

func (d *deep) closeAccount(r *ruling, closing order.Close) {
	d.inCare(r, closing.Account).closed = true
	d.note(r, closing.Account, ledger.Closed, "")
}

func (d *deep) issue(r *ruling, issue order.Issue) {
	if d.issues[issue.Number] || issue.Number == 0 {
		d.find(UsedTwice, "issue number %d was used twice, or is zero", issue.Number)
	}
	d.issues[issue.Number] = true
	d.issued += issue.Amount
	r.post(ledger.Posting{Account: charter.Treasury, Kind: ledger.Issued, Amount: issue.Amount})
}
