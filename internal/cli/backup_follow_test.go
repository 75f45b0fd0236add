package cli

import (
	"context"
	"testing"

	"kestrelsound.coop/islandline/charter"
)

func TestAFollowerWaitsLongerOnlyWhileNoNodeAnswers(t *testing.T) {
	var patience pollPatience
	usual := patience.timeout()
	timeOut := func(nodes int) {
		for range nodes {
			patience.note(context.DeadlineExceeded, true)
		}
	}
	for range 10 {
		if timeOut(3); patience.timeout() != usual {
			t.Fatalf("after passing three silent nodes it waits %v", patience.timeout())
		}
		patience.note(nil, false)
	}
	if timeOut(charter.RegionSize); patience.timeout() != 2*usual {
		t.Errorf("once every node has timed out it waits %v", patience.timeout())
	}
}
