package agreement

import (
	"reflect"
	"testing"
)

func TestAReportComesThroughInBinaryWholeOrNotAtAll(t *testing.T) {
	full := Report{Build: "0.4.0+1", Digests: []Digest{{1, 1 << 63}, {1 << 40, 2}}, Donors: []NodeID{2, 3}, Mixed: []NodeID{1 << 31}, Independent: true}
	for field, value := range reflect.ValueOf(full).Fields() {
		if value.IsZero() {
			t.Errorf("the example lacks %s", field.Name)
		}
	}
	for _, sent := range []Report{{}, full} {
		data, _ := sent.AppendBinary(nil)
		var got Report
		if err := got.UnmarshalBinary(data); err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("%+v came as %+v, %v", sent, got, err)
		}
		for end := range data {
			if got.UnmarshalBinary(data[:end]) == nil {
				t.Errorf("%d of its %d bytes were taken for %+v", end, len(data), got)
			}
		}
	}
}

func TestOnlyAPeerThatLastReportedThisBuildSharesIt(t *testing.T) {
	tally := New(1, "new")
	unheard := tally.SharesBuild(2)
	tally.Hear(2, Report{Build: "new"})
	upgraded := tally.SharesBuild(2)
	tally.Hear(2, Report{Build: "old"})
	if rolledBack := tally.SharesBuild(2); unheard || !upgraded || rolledBack {
		t.Errorf("unheard %t, upgraded %t, rolled back %t", unheard, upgraded, rolledBack)
	}
}
