package audit

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func (d *deep) confineKey(r *ruling, confine order.ConfineKey, signers []charter.Key) {
	d.forbid(r, r.by.purse != nil || r.Account == charter.Treasury, "the account may not choose its own keys")
	d.forbid(r, !slices.Contains(r.by.keys, confine.Key) || !slices.Contains(signers, confine.Key), "a key confines only itself")
	if !r.by.isConfined(confine.Key) {
		r.by.passBriefings()
		r.by.confined = append(r.by.confined, confine.Key)
		if d.past5 {
			d.noteSurvivors(r.by, confine.Key, true)
		}
	}
}

// isConfined holds at a purse only if every word that it may have followed last says so. No line shows when that changed.
func (a *account) isConfined(key charter.Key) bool {
	if a.purse == nil {
		return slices.Contains(a.confined, key)
	}
	heard := &a.purse.heard
	frees := func(w *word) bool {
		return w.rank >= heard.rank && slices.Contains(w.keysOf(a), key) && !w.confines(key)
	}
	return heard.purse == a && heard.confines(key) && !frees(&a.purse.perhapsHeard) && !slices.ContainsFunc(a.purse.unheard, frees)
}

func (w *word) confines(key charter.Key) bool { return slices.Contains(w.confined, key) }

// mayMark reports whether a row may say what it does of a key's confinement, once the whole history has been read.
func (a *account) mayMark(held ledger.AccountKey) bool {
	if a.purse == nil {
		return held.Confined == a.isConfined(held.Key)
	}
	heard, perhaps := &a.purse.heard, &a.purse.perhapsHeard
	return held.Revoked || held.Confined == heard.confines(held.Key) || perhaps.rank >= heard.rank && held.Confined == perhaps.confines(held.Key)
}

// hidesConfinement reports whether a purse's last word leaves out a confined key, though the switch to level 4 has restated it.
func (d *deep) hidesConfinement(a *account, last certificate.VisitorChange) bool {
	return last.Confined != certificate.PlacesOf(last.Keys, a.isConfined) && d.view.HasRetiredOldPurses(a.row.ID)
}

func (a *account) manages(key charter.Key) bool {
	return slices.Contains(a.keys, key) && !a.isConfined(key)
}

// checkConfined lets confined keys alone do nothing but pay under a limit.
func (d *deep) checkConfined(r *ruling, signers []charter.Key) {
	if slices.ContainsFunc(signers, r.by.isConfined) && r.Body.Kind() != order.KindConfineKey && !slices.ContainsFunc(signers, r.by.manages) {
		d.forbid(r, r.Body.Kind() != order.KindPay || r.by.limit.At(r.receipt.Time) == 0, "its key may only pay, and only under a daily limit")
	}
}

// misstatesConfined lets a load mark no key, unless its id's hash shows that the network had switched to level 4.
func (a *account) misstatesConfined(load *certificate.Export) bool {
	return load.Confined() != certificate.PlacesOf(load.Keys, a.isConfined) && (load.Confined() != 0 || load.IDHash != 0)
}
