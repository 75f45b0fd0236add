package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A purse cannot tell its member from a thief: either may revoke the other's key. So it reports each revocation
// to its home, the one place that sees them all, and bars the key meanwhile. This file is the purse's side.

// reportTable has a [Report] under a purse's home address and the key that was revoked.
const reportTable Table = 87

// A Report is a revocation that was made at a purse here. While it stands, no purse of that address is given the key.
type Report struct {
	Order       []byte
	First, Last uint64 // the indexes of the control records that told of it
	// DeclinedAt is the rank of home's refusal to obey, or zero. A cure of home voids that.
	DeclinedAt uint64
	Heard      uint64 // as in [certificate.RevocationReport]
}

func (r *Report) code(c *coder) {
	c.bytes(&r.Order)
	number(c, &r.First, &r.Last, &r.DeclinedAt)
	if c.more(r.Heard != 0) {
		number(c, &r.Heard)
	}
}

func reportKey(home charter.Address, revoked charter.Key) []byte {
	return append(addressKey(home), revoked[:]...)
}

// standingReport returns the report that bars a key from an address's purses, if any.
func (l *Ledger) standingReport(home *peer, of charter.Address, key charter.Key) (r Report, stands bool) {
	found := l.view.get(reportTable, reportKey(of, key), &r)
	return r, found && r.DeclinedAt <= home.doubtedBelow
}

// isReported reports whether a word may not give a key, because of a report. One from before a cure may come from
// a purse that the thief made up. It counts only if home's new keys say that its signer is, or was, the member's.
func (l *Ledger) isReported(home *peer, purse *Account, key charter.Key, w word) bool {
	r, stands := l.standingReport(home, purse.Home, key)
	if !stands || r.First >= home.vouching.robbedBelow {
		return stands
	}
	signed, err := order.Parse(r.Order)
	if err != nil {
		broken("the report of a revocation: %v", err)
	}
	return anySigner(signed, func(signer charter.Key) bool {
		return slices.Contains(w.keys, signer) || slices.Contains(w.revoked, signer.Hash()) || l.view.isRevokedAtHome(&home.Peer, purse.FirstPurse(), signer.Hash())
	})
}

func (l *Ledger) pursesReport() bool { return l.NetworkLevel() >= charter.GatePursesReportHome }

// reportRevocation must come before the order takes effect, since a key may revoke itself.
func (l *Ledger) reportRevocation(purse *Account, signed *order.Signed, revoked charter.Key) {
	if !l.pursesReport() {
		return
	}
	home := l.peer(purse.Home.Region)
	r := Report{Order: l.linkOf(signed, 1), First: home.sizes[certificate.Controls]}
	if l.NetworkLevel() >= charter.GateReportsSayWhatWasHeard {
		r.Heard = purse.keysAsOf + 1
		// This report replaces any earlier one, which home may yet lose. Words that came in between showed her no key of his.
		if earlier, stands := l.standingReport(home, purse.Home, revoked); stands && earlier.Heard != 0 && earlier.First >= home.vouching.robbedBelow {
			r.Heard = min(r.Heard, earlier.Heard)
		}
	}
	l.sendReport(home, purse.Home, revoked, r)
}

// reportUnknownKey is for a key that the purse does not have: its word may be at sea, or it may only read at home.
func (l *Ledger) reportUnknownKey(purse *Account, signed *order.Signed, revoked charter.Key) {
	home := l.peer(purse.Home.Region)
	if l.Level() >= charter.GateRevocationsStand && !l.view.isRevokedAtHome(&home.Peer, purse.FirstPurse(), revoked.Hash()) {
		l.reportRevocation(purse, signed, revoked)
	}
}

func (l *Ledger) sendReport(home *peer, of charter.Address, revoked charter.Key, r Report) {
	r.Last = l.tell(home, certificate.RevocationReport{Home: of.Account, Order: r.Order, Heard: r.Heard})
	l.put(reportTable, reportKey(of, revoked), &r)
}

// answerChange follows a visitor change that was not outranked. Each new generation brings one for
// every purse, so a report that was lost with the last, or that home has forgotten, goes again.
func (l *Ledger) answerChange(home *peer, purse *Account, listed []charter.Key) {
	if !l.pursesReport() {
		return
	}
	for _, key := range listed {
		if r, stands := l.standingReport(home, purse.Home, key); stands && r.Last < home.floor() {
			l.sendReport(home, purse.Home, key, r)
		}
	}
	// After a restore a stop may have revoked the key, and knew nothing of the keys that it had added.
	for _, held := range purse.Keys {
		if !held.Revoked || home.vouching.forgotBelow == 0 {
			continue
		}
		if r, stands := l.standingReport(home, purse.Home, held.Key); stands && r.Heard != 0 && r.Last < home.vouching.forgotBelow {
			l.sendReport(home, purse.Home, held.Key, r)
		}
	}
	if !purse.Retired && !slices.ContainsFunc(listed, purse.spends) {
		l.tell(home, certificate.KeylessReport{Home: purse.Home.Account, Anchor: purse.Anchor})
	}
}

// takeDecline lifts a bar, and the visitor change that follows it gives the key. If
// that has overtaken it, the report goes once more, to draw another.
func (l *Ledger) takeDecline(home *peer, at uint64, decline certificate.RevocationDecline) {
	of := charter.Address{Region: home.Region, Account: decline.Home}
	r, stands := l.standingReport(home, of, decline.Key)
	if !stands || decline.Report < r.First || decline.Report > r.Last {
		return
	}
	r.DeclinedAt = at + 1
	if l.currentPurse(of).keysAsOf > r.DeclinedAt {
		l.sendReport(home, of, decline.Key, r)
	} else {
		l.put(reportTable, reportKey(of, decline.Key), &r)
	}
}

// A ReportedKey is one that a purse of some address has revoked.
type ReportedKey struct {
	Home charter.Address
	Key  charter.Key
}

// Reports reads them all.
func (v View) Reports() map[ReportedKey]Report {
	all := map[ReportedKey]Report{}
	for row, value := range v.Scan(reportTable, nil, nil) {
		parts, revoked := partsBeforeKey(reportTable, row, 2)
		var r Report
		decode(reportTable, value, &r)
		all[ReportedKey{charter.Address{Region: narrow[charter.RegionID](parts[0]), Account: narrow[charter.AccountID](parts[1])}, revoked}] = r
	}
	return all
}

// partsBeforeKey splits the name of a row that is filed under some numbers and a member's key.
func partsBeforeKey(t Table, row []byte, numbers int) (parts []uint64, last charter.Key) {
	end := max(len(row)-len(last), 0)
	copy(last[:], row[end:])
	return keyParts(t, row[:end], numbers), last
}
