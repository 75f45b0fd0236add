package certificate_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

func TestEachRecordOfAPursesReportsSaysThatItNeedsLevel4(t *testing.T) {
	const newestOfLevel3 = 5 // An older program refuses a higher version as newer, and not as damaged.
	all := [][]byte{confiningGrant().Slice(0, 1)}
	for index := range reporting().Size() {
		all = append(all, reporting().Slice(index, index+1))
	}
	for i, raw := range all {
		if slice, err := certificate.Verify(network.Charter, raw); err != nil || slice.Level() != charter.Level4 || raw[1] <= newestOfLevel3 {
			t.Errorf("slice %d is of version %d, or is of another level: %v", i, raw[1], err)
		}
	}
}
