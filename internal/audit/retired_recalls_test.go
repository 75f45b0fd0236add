package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

func TestARecallOfLevel1IsObeyedOnlyUntilThePursesRegionSwitches(t *testing.T) {
	for switched, left := range map[bool]charter.Amount{false: 0, true: 40} {
		d := goOnFrom(t, "a purse of 40, and a recall at sea")
		amendment := d.signSwitch()
		if switched {
			d.holm.Unload([][]byte{amendment})
		}
		d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))
		old, _ := d.oldPurse()
		d.holdsAndOwes("the old purse", old, left, 0)
		d.announce(amendment)
		d.Settle()
		d.travelsAgain(100, 100)
	}
}
