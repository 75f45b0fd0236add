package audit

import (
	"bytes"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A purse must report each revocation that it accepts, and none that it was not given. Its home may take a
// key on such a report only if a key that had the right signed it.

type reports struct {
	heard     map[charter.AccountID][]reported       // in the archive, and validly signed
	told      map[ledger.ReportedKey]ledger.Report   // this region's own, as its rows must have them
	unordered map[string]bool                        // the contents of those that the history has yet to reach
	survivors map[ledger.FormerKey][]charter.KeyHash // of each key that could manage its account
}

func newReports() reports {
	return reports{map[charter.AccountID][]reported{}, map[ledger.ReportedKey]ledger.Report{}, map[string]bool{}, map[ledger.FormerKey][]charter.KeyHash{}}
}

type reported struct {
	purse   charter.Address
	key     charter.Key
	signers []charter.Key
	ranked  bool // so it may take the keys that the key added too
}

// revocationIn returns the order that a report carries, if that is a revocation which was signed for some region.
func (d *deep) revocationIn(report certificate.RevocationReport, region charter.RegionID) (*order.Signed, charter.Key, bool) {
	signed, err := order.Parse(report.Order)
	if err != nil || signed.CheckFor(d.inForce.Network, region) != nil {
		return nil, charter.Key{}, false
	}
	revoke, revokes := signed.Body.(order.RevokeKey)
	return signed, revoke.Key, revokes && signed.Verify() == nil
}

func (d *deep) hearReport(source charter.RegionID, report certificate.RevocationReport) {
	if signed, key, sound := d.revocationIn(report, source); sound {
		purse := charter.Address{Region: source, Account: signed.Account}
		d.reports.heard[report.Home] = append(d.reports.heard[report.Home], reported{purse, key, signed.Keys(), report.Heard != 0})
	}
}

func (d *deep) noteToldReport(peer charter.RegionID, index uint64, report certificate.RevocationReport) {
	home := charter.Address{Region: peer, Account: report.Home}
	signed, key, sound := d.revocationIn(report, d.report.Region)
	if !sound || d.row(signed.Account) == nil || d.row(signed.Account).row.Home != home {
		d.find(ForgedAccount, "region %d was told of a revocation that no purse of its account %d made", peer, report.Home)
		return
	}
	of := ledger.ReportedKey{Home: home, Key: key}
	told := d.reports.told[of]
	if !bytes.Equal(told.Order, report.Order) {
		told = ledger.Report{Order: report.Order, First: index}
	}
	told.Last, told.Heard = index, report.Heard
	d.reports.told[of] = told
	d.reports.unordered[string(signed.Content())] = true
}

// checkReported demands a report of a revocation that a purse has accepted. From level 5 it allows one of a key that the purse did not know.
func (d *deep) checkReported(r *ruling, signed *order.Signed) {
	accepted := r.receipt.Refusal == ledger.Accepted
	if r.by.purse == nil || r.Body.Kind() != order.KindRevokeKey || !accepted && !(d.past5 && r.receipt.Refusal == ledger.UnknownKey) {
		return
	}
	content := string(signed.Content())
	if accepted && !d.reports.unordered[content] && d.inForce.NetworkLevel() >= charter.GatePursesReportHome {
		d.find(ForgedAccount, "the home of purse %d was not told of order %s, a revocation", r.Account, r.ID)
	}
	delete(d.reports.unordered, content)
}

// revokeAtHome keeps which keys a revoked one may still report.
func (d *deep) revokeAtHome(a *account, key charter.Key, level4, level5 bool) {
	managed := a.manages(key)
	a.revoke(key)
	if managed && level4 && a.purse == nil {
		d.noteSurvivors(a, key, level5)
	}
}

func (d *deep) noteSurvivors(a *account, former charter.Key, withReaders bool) {
	var left []charter.KeyHash
	for _, other := range slices.Concat(a.keys, a.readers) {
		if other != former && (withReaders || slices.Contains(a.keys, other)) {
			left = append(left, other.Hash())
		}
	}
	d.reports.survivors[ledger.FormerKey{Account: a.row.ID, Key: former}] = left
}

// hadSay reports whether a report's signer manages the account, or did while the reported key was beside it.
func (d *deep) hadSay(a *account, r reported) bool {
	return slices.ContainsFunc(r.signers, func(signer charter.Key) bool {
		left, managed := d.reports.survivors[ledger.FormerKey{Account: a.row.ID, Key: signer}]
		outlivedIt := !a.holds(r.key) && slices.Contains(d.reports.survivors[ledger.FormerKey{Account: a.row.ID, Key: r.key}], signer.Hash())
		return a.manages(signer) || slices.Contains(left, r.key.Hash()) || managed && (outlivedIt || signer == r.key && a.holds(signer))
	})
}

// checkObeyed demands a purse's report for a line that takes a member's key, or freezes her account, on no order.
func (d *deep) checkObeyed(a *account, p *ledger.Posting) {
	if a.takeDue(p) {
		return
	}
	line := func(kind ledger.PostingKind, memo string) ledger.Posting {
		return ledger.Posting{Account: p.Account, Time: p.Time, Kind: kind, Counterparty: p.Counterparty, Memo: memo}
	}
	var key charter.Key
	_ = key.UnmarshalText([]byte(p.Memo)) // If it is no key, the memo will not be the one due.
	level5, freeze := d.level5At(p.Time), line(ledger.Frozen, ledger.ReportedMemo)
	calledFor := slices.ContainsFunc(d.reports.heard[a.row.ID], func(r reported) bool {
		switch {
		case r.purse != p.Counterparty || !d.hadSay(a, r):
			return false
		case sameLine(p, freeze): // Below level 5 that stands in for the loss of the last key.
			return slices.Contains(a.keys, r.key) && a.needs(r.key)
		case !sameLine(p, line(ledger.KeyRevoked, key.String())) || !a.holds(key):
			return false
		case !level5:
			return key == r.key && slices.Contains(a.keys, key) && !a.needs(key)
		}
		return key == r.key || r.ranked && d.comesFrom(a, key, r.key)
	})
	if !calledFor {
		d.unexplained(p)
		return
	}
	a.passBriefings()
	if p.Kind == ledger.Frozen {
		a.frozen, a.mustRecover = true, true
		return
	}
	if a.needs(key) && !a.mustRecover {
		a.frozen, a.mustRecover = true, true
		a.due = append(a.due, freeze)
	}
	lost := a.spenders(key)
	d.revokeAtHome(a, key, true, level5)
	if level5 && d.endGrants(a, lost, p.Time) {
		a.due = append(a.due, line(ledger.LimitSet, a.limit.Memo(d.inForce.Currency)))
	}
}

func (a *account) takeDue(p *ledger.Posting) bool {
	at := slices.IndexFunc(a.due, func(due ledger.Posting) bool { return sameLine(p, due) })
	if at >= 0 {
		a.due = slices.Delete(a.due, at, at+1)
	}
	return at >= 0
}

// needs reports whether a spending key is the account's last, or the last that is not confined.
func (a *account) needs(key charter.Key) bool {
	return !slices.ContainsFunc(a.keys, func(other charter.Key) bool { return other != key && (a.manages(other) || !a.manages(key)) })
}

func (d *deep) reportsStand() bool {
	held := d.view.Reports()
	for of, r := range held {
		told := d.reports.told[of]
		if !bytes.Equal(r.Order, told.Order) || r.First != told.First || r.Last != told.Last || r.Heard != told.Heard || !d.wasDeclined(of, r) {
			return false
		}
	}
	return len(held) == len(d.reports.told) && len(d.reports.unordered) == 0 && maps.EqualFunc(d.view.Survivors(), d.reports.survivors, sameHashes)
}

func sameHashes(a, b []charter.KeyHash) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

// wasDeclined passes a report that stands, since a halt may have come before its decline.
func (d *deep) wasDeclined(of ledger.ReportedKey, r ledger.Report) bool {
	if r.DeclinedAt == 0 {
		return true
	}
	decline, is := d.controlAt(of.Home.Region, r.DeclinedAt-1).(certificate.RevocationDecline)
	return is && decline.Home == of.Home.Account && decline.Key == of.Key && decline.Report >= r.First
}
