package drill

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

func TestAReportSaysWhenTheDrillWasStarved(t *testing.T) {
	orders := make([]record.Order, 200)
	says := func() string {
		for i := range orders {
			orders[i].Timed, orders[i].Due = true, 1
		}
		var text strings.Builder
		if err := (&Report{Latency: measure.Payments(orders, measure.Span{})}).WriteText(&text); err != nil {
			t.Fatal(err)
		}
		return text.String()
	}
	if orders[0].Pace, orders[1].Pace = record.Late, record.Unsent; strings.Contains(says(), "STARVED") {
		t.Errorf("for one payment in a hundred, it says %s", says())
	}
	if orders[2].Pace = record.Unsent; !strings.Contains(says(), "never sent 2, and came to 1 more than 100ms late") {
		t.Errorf("for more, it says %s", says())
	}
}
