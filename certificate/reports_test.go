package certificate_test

import (
	"reflect"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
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

func TestAReportThatSaysWhatWasHeardNeedsLevel5(t *testing.T) {
	const newestOfLevel4 = 8
	report := certificate.RevocationReport{Home: 7, Order: []byte("any bytes"), Heard: 300}
	source := certificatetest.NewSource(network, 1, 2, certificate.Controls)
	source.Control(report)
	raw := source.Slice(0, 1)
	slice, err := certificate.Verify(network.Charter, raw)
	if err != nil || slice.Level() != charter.Level5 || raw[1] <= newestOfLevel4 || !reflect.DeepEqual(slice.Controls()[0], report) {
		t.Errorf("the slice is of version %d, is of another level, or has another record: %v", raw[1], err)
	}
}
