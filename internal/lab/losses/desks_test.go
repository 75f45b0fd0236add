package losses

import (
	"testing"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

func TestSearchOrdersFromSeveralDesks(t *testing.T) {
	if knownbug.StillFails(t, "resend-undoes-an-order-from-another-machine", `an old order undoes a newer one`) {
		return
	}
	search(t, "desks")
}
