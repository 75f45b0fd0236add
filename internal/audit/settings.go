package audit

import (
	"cmp"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// settings are what an order that arrives late must not undo, from level 4.
type settings struct {
	seen map[order.Setting]order.Seen
	// barred has the keys that were revoked before they were added, and under the treasury's number and withdrawn, the invitations.
	barred map[barredKey]bool
}

type barredKey struct {
	account   charter.AccountID
	key       charter.Key
	withdrawn bool
}

func (d *deep) settingOf(r *ruling) order.Setting {
	setting, _ := r.Setting()
	setting.Account = d.firstPurse(setting.Account)
	return setting
}

// isOutdated reports whether an order names a version of its setting that was not the present one.
func (d *deep) isOutdated(r *ruling) bool {
	return !r.Seen.IsZero() && r.Seen != cmp.Or(d.settings.seen[d.settingOf(r)], order.NeverSet)
}

// checkNotLate is for an order that was carried out.
func (d *deep) checkNotLate(r *ruling) {
	d.forbid(r, !r.Seen.IsZero() && !d.past4, "it needs level 4")
	d.forbid(r, d.isOutdated(r), "what its signer saw had changed")
	switch body := r.Body.(type) {
	case order.AddKey:
		d.forbid(r, d.settings.barred[barredKey{account: r.Account, key: body.Key}], "the key had been revoked beforehand")
	case order.Recover:
		d.forbid(r, d.past5 && d.settings.barred[barredKey{account: body.Account, key: body.Key}] && !d.inCare(r, body.Account).row.Visitor(), "the key had been revoked beforehand")
	case order.Invite:
		d.forbid(r, d.settings.barred[barredKey{key: body.Invitation, withdrawn: true}], "the invitation had been withdrawn beforehand")
	}
}

// noteSettings is for every order, since a stop counts though it found nothing to stop.
func (d *deep) noteSettings(r *ruling) {
	switch refusal := r.receipt.Refusal; {
	case !d.past4:
	case r.Outdates() && (refusal == ledger.Accepted || refusal == ledger.NoStanding || refusal == ledger.NoPurse || refusal == ledger.NoMandate):
		d.settings.seen[d.settingOf(r)] = r.SeenAfter(r.receipt.Time)
	case refusal == ledger.UnknownKey:
		if revoke, is := r.Body.(order.RevokeKey); is {
			d.settings.barred[barredKey{account: r.Account, key: revoke.Key}] = true
		}
	case refusal == ledger.UnknownInvitation:
		if withdraw, is := r.Body.(order.Withdraw); is {
			d.settings.barred[barredKey{key: withdraw.Invitation, withdrawn: true}] = true
		}
	}
}
