package outbox

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func TestAnOrderExpiresWithinTwoHoursUnlessItOnlyProtects(t *testing.T) {
	for _, now := range []charter.Time{5 * hour, 5*hour + 1, 6*hour - 1} {
		if got := defaultDeadline(now); got != 7*hour {
			t.Errorf("at %d the deadline is %d", now, got)
		}
	}
	never := Flags{NotAfter: Deadline{never: true}}
	if !(Flags{}).expiresByDefault(order.Pay{}) || never.expiresByDefault(order.Pay{}) || (Flags{}).expiresByDefault(order.RevokeKey{}) {
		t.Error("a payment expires unless told not to, and a revocation does not")
	}
}
