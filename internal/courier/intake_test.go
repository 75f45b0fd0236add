package courier

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/certificate"
)

func TestOnlyAFewFullSlicesAreInFlightButManyLoneCertificates(t *testing.T) {
	for records, want := range map[uint64]int{certificate.MaxRecords: fullSlicesInFlight, 1: 128} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			in, admitted := newIntake(), -1
			for err := error(nil); err == nil; admitted++ {
				_, err = in.admit(ctx, 8*int(records), certificate.Interval{End: records})
			}
			if admitted != want {
				t.Errorf("%d slices of %d records are in flight, and not %d", admitted, records, want)
			}
		})
	}
}
