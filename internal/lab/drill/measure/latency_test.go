package measure

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

const start = record.Time(1e18)

// steadily returns a minute of payments, 100 a second, that each take as told.
func steadily(took func(due time.Duration) time.Duration) (orders []record.Order) {
	for due := time.Duration(0); due < time.Minute; due += 10 * time.Millisecond {
		o := record.Order{Timed: true, Reply: record.Reply{Answer: record.Applied}}
		o.Due, o.Sent, o.Done = start.Add(due), start.Add(due), start.Add(due+took(due))
		orders = append(orders, o)
	}
	return orders
}

// stalled answers at once, but for the while after one moment.
func stalled(at, while time.Duration) func(time.Duration) time.Duration {
	return func(due time.Duration) time.Duration {
		if due >= at && due < at+while {
			return at + while - due + time.Millisecond
		}
		return time.Millisecond
	}
}

func TestAStallAcrossARoundTimeShowsInTheWorstWindowAndTheGap(t *testing.T) {
	l := Payments(steadily(stalled(19900*time.Millisecond, 200*time.Millisecond)), Span{})
	if l.P99 != time.Millisecond || l.WorstWindowP99 != 101*time.Millisecond || l.LongestGap != 201*time.Millisecond {
		t.Errorf("p99 %v, worst window %v, gap %v", l.P99, l.WorstWindowP99, l.LongestGap)
	}
}

func TestLatencyCountsFromWhenAPaymentWasDue(t *testing.T) {
	orders := steadily(stalled(0, 0))
	for i := range orders {
		orders[i].Due = orders[i].Due.Add(-time.Second)
	}
	if l := Payments(orders, Span{}); l.P50 != 1001*time.Millisecond || l.LagP99 != time.Second {
		t.Errorf("p50 %v, lag %v", l.P50, l.LagP99)
	}
}

func TestNoAnswerAndAWrongRefusalAreInfinitelySlow(t *testing.T) {
	for name, reply := range map[string]record.Reply{
		"unknown":  {Answer: record.Unknown},
		"busy":     {Answer: record.Busy},
		"rejected": {Answer: record.Rejected, Code: record.NotEntitled},
		"wrong":    {Answer: record.Refused, Code: record.InsufficientFunds, Balance: 5},
	} {
		orders := steadily(stalled(0, 0))
		for i := range 7 {
			orders[i].Reply = reply
		}
		if l := Payments(orders, Span{}); l.Unanswered != 7 || l.P999 != Never || l.P99 == Never {
			t.Errorf("%s: %d unanswered, p99 %v, p99.9 %v", name, l.Unanswered, l.P99, l.P999)
		}
	}
}

func TestIdlenessIsNoGapAndReplaysDoNotCloseOne(t *testing.T) {
	orders := steadily(stalled(time.Second, time.Second))
	orders[150].Replayed, orders[150].Done = true, orders[150].Due
	if l := Payments(append(orders[:300], orders[5000:]...), Span{}); l.LongestGap != 1001*time.Millisecond {
		t.Errorf("the gap is %v", l.LongestGap)
	}
}

func TestASpanSelectsByDueTime(t *testing.T) {
	l := Payments(steadily(stalled(0, time.Second)), Span{From: start.Add(time.Second), Until: start.Add(3 * time.Second)})
	if l.Acknowledged != 200 || l.P999 != time.Millisecond || len(l.Seconds) != 2 {
		t.Errorf("%d payments in %d seconds, p99.9 %v", l.Acknowledged, len(l.Seconds), l.P999)
	}
}

func TestAReadIsTimedFromWhenItWasDueAndIsInfinitelySlowWithoutAnAnswer(t *testing.T) {
	reads := make([]record.Read, 200)
	for i := range reads {
		due := record.Time(1 + i)
		call := record.Call{Due: due, Sent: due.Add(time.Millisecond), Done: due.Add(3 * time.Millisecond)}
		reads[i] = record.Read{Call: call, Answered: i >= 3, Timed: true}
	}
	for from, want := range map[record.Time]ReadLatency{
		1: {Due: 200, Unanswered: 3, P99: Never},
		3: {Due: 198, Unanswered: 1, P99: 3 * time.Millisecond},
	} {
		if got := Reads(reads, Span{From: from}); got != want {
			t.Errorf("from %d: got %+v, want %+v", from, got, want)
		}
	}
}
