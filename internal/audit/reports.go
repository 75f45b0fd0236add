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

// A purse must report each revocation that it accepts, and no other. Its home may take a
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
		d.reports.heard[report.Home] = append(d.reports.heard[report.Home], reported{purse, key, signed.Keys()})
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
	told.Last = index
	d.reports.told[of] = told
	d.reports.unordered[string(signed.Content())] = true
}

// checkReported demands a report of a revocation that a purse has accepted.
func (d *deep) checkReported(r *ruling, signed *order.Signed) {
	if r.by.purse == nil || r.Body.Kind() != order.KindRevokeKey {
		return
	}
	content := string(signed.Content())
	if !d.reports.unordered[content] && d.inForce.NetworkLevel() >= charter.GatePursesReportHome {
		d.find(ForgedAccount, "the home of purse %d was not told of order %s, a revocation", r.Account, r.ID)
	}
	delete(d.reports.unordered, content)
}

// revokeAtHome keeps which keys a revoked one may still report.
func (d *deep) revokeAtHome(a *account, key charter.Key, level4 bool) {
	managed := a.manages(key)
	a.revoke(key)
	if managed && level4 && a.purse == nil {
		var left []charter.KeyHash
		for _, other := range a.keys {
			left = append(left, other.Hash())
		}
		d.reports.survivors[ledger.FormerKey{Account: a.row.ID, Key: key}] = left
	}
}

// checkObeyed demands a purse's report for a line that takes a member's key, or freezes her account, on no order.
func (d *deep) checkObeyed(a *account, p *ledger.Posting) {
	at := slices.IndexFunc(d.reports.heard[a.row.ID], func(r reported) bool {
		due := ledger.Posting{Account: p.Account, Time: p.Time, Kind: ledger.KeyRevoked, Counterparty: r.purse, Memo: r.key.String()}
		if a.needs(r.key) {
			due.Kind, due.Memo = ledger.Frozen, ledger.ReportedMemo
		}
		return sameLine(p, due) && slices.Contains(a.keys, r.key) && slices.ContainsFunc(r.signers, func(signer charter.Key) bool {
			return a.manages(signer) || slices.Contains(d.reports.survivors[ledger.FormerKey{Account: a.row.ID, Key: signer}], r.key.Hash())
		})
	})
	if at < 0 {
		d.unexplained(p)
		return
	}
	a.passBriefings()
	if p.Kind == ledger.Frozen {
		a.frozen, a.mustRecover = true, true
	} else {
		d.revokeAtHome(a, d.reports.heard[a.row.ID][at].key, true)
	}
}

// needs reports whether a spending key is the account's last, or the last that is not confined.
func (a *account) needs(key charter.Key) bool {
	return !slices.ContainsFunc(a.keys, func(other charter.Key) bool { return other != key && (a.manages(other) || !a.manages(key)) })
}

func (d *deep) reportsStand() bool {
	held := d.view.Reports()
	for of, r := range held {
		told := d.reports.told[of]
		if !bytes.Equal(r.Order, told.Order) || r.First != told.First || r.Last != told.Last || !d.wasDeclined(of, r) {
			return false
		}
	}
	return len(held) == len(d.reports.told) && len(d.reports.unordered) == 0 && maps.EqualFunc(d.view.Survivors(), d.reports.survivors, slices.Equal)
}

// wasDeclined passes a report that stands, since a halt may have come before its decline.
func (d *deep) wasDeclined(of ledger.ReportedKey, r ledger.Report) bool {
	if r.DeclinedAt == 0 {
		return true
	}
	decline, is := d.controlAt(of.Home.Region, r.DeclinedAt-1).(certificate.RevocationDecline)
	return is && decline.Home == of.Home.Account && decline.Key == of.Key && decline.Report >= r.First
}
