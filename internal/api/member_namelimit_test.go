package api

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
)

func TestAnAccountThatAsksWithoutRestIsToldFortyEightNamesADay(t *testing.T) {
	var limit nameLimit
	told := 0
	for minute := range 10 * 24 * 60 {
		if limit.allow(1, charter.AccountID(1+minute), time.Duration(1+minute)*time.Minute) {
			told++
		}
	}
	if want := namesAtOnce + 10*48 - 1; told != want {
		t.Errorf("in ten days it was told %d, want %d", told, want)
	}
}
