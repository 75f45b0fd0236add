package measure

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/order"
)

func TestAPhonesLatencyIsItsScanAndItsTapWithoutItsThinking(t *testing.T) {
	due := record.Time(time.Hour)
	o := record.Order{Timed: true, Thought: 4 * time.Second, Lag: time.Millisecond, Reply: record.Reply{Answer: record.Applied}}
	o.Call = record.Call{Due: due, Sent: due.Add(4030 * time.Millisecond), Done: due.Add(4050 * time.Millisecond)}
	l := Payments([]record.Order{o}, Span{})
	if l.P99 != 50*time.Millisecond || l.LagP99 != time.Millisecond || l.LongestGap != 20*time.Millisecond {
		t.Errorf("%+v", l)
	}
}

func TestASaleIsTimedFromTheTapToItsOwnTill(t *testing.T) {
	stall := record.Account{Region: 1, Account: 7}
	line := record.Line{Kind: record.PaymentLine, Amount: 5, Order: order.ID{1}}
	r := &record.Record{
		Visits: []record.Visit{{Payee: stall, Order: line.Order, Sale: true, Tapped: 100, WentHome: true}},
		// The stallholder's own home screen is no till.
		Feeds: []record.Feed{{Account: stall, Lines: []record.Line{line}, Arrived: []record.Time{130}}},
	}
	if s := Phones(r, Span{}); s.TillP99 != Never || s.Unshown != 1 || s.HomeP99 != Never {
		t.Errorf("with no till: %+v", s)
	}
	r.Feeds[0].Till = true
	if s := Phones(r, Span{}); s.TillP99 != 30 || s.Unshown != 0 {
		t.Errorf("with a till: %+v", s)
	}
}

func TestAFaultExcusesOnlyTheFeedsOfTheNodeThatItStruck(t *testing.T) {
	r := &record.Record{
		Faults: []record.Fault{{Region: 1, Struck: []record.Node{2}, From: 10, Until: 20}},
		Drops: []record.Drop{
			{Region: 1, Node: 2, From: 9, Until: 25},
			{Region: 1, Node: 3, From: 11, Until: 12},
			{Region: 2, Node: 2, From: 11, Until: 12},
			{Region: 1, Node: 2, From: 21, Until: 22},
		},
	}
	if dropped := FeedsDropped(r, 0, 100); dropped != 3 {
		t.Errorf("%d were counted", dropped)
	}
}
