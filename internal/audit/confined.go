package audit

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func (d *deep) confineKey(r *ruling, confine order.ConfineKey, signers []charter.Key) {
	d.forbid(r, r.by.purse != nil || r.Account == charter.Treasury, "the account may not choose its own keys")
	d.forbid(r, !slices.Contains(r.by.keys, confine.Key) || !slices.Contains(signers, confine.Key), "a key confines only itself")
	if !r.by.isConfined(confine.Key) {
		r.by.confined = append(r.by.confined, confine.Key)
	}
}

func (a *account) isConfined(key charter.Key) bool { return slices.Contains(a.confined, key) }

func (a *account) manages(key charter.Key) bool {
	return slices.Contains(a.keys, key) && !a.isConfined(key)
}

// checkConfined lets confined keys alone do nothing but pay under a limit.
func (d *deep) checkConfined(r *ruling, signers []charter.Key) {
	if len(r.by.confined) > 0 && r.Body.Kind() != order.KindConfineKey && !slices.ContainsFunc(signers, r.by.manages) {
		d.forbid(r, r.Body.Kind() != order.KindPay || r.by.limit.At(r.receipt.Time) == 0, "its key may only pay, and only under a daily limit")
	}
}
