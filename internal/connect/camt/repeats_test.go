package camt_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func TestTwoPayersShareNoEndToEndIDAcrossStatements(t *testing.T) {
	first := client.Line{Seq: 1, Amount: 5, Kind: client.KindReceived, Order: order.ID{1}, Counterparty: "skerry-2-abcd"}
	second := client.Line{Seq: 2, Amount: 7, Kind: client.KindReceived, Order: order.ID{1}, Counterparty: "skerry-3-efgh"}
	if id := entriesOf(t, statementOf(5, first))[0].EndToEnd; id == entriesOf(t, statementOf(7, second))[0].EndToEnd {
		t.Errorf("both payments have %s", id)
	}
}

func TestBothPartiesHaveOneNameForEachRowOfAnOrder(t *testing.T) {
	const payee = "skerry-2-abcd"
	paid := client.Line{Amount: -5, Kind: client.KindPaid, Order: order.ID{1}, Counterparty: payee}
	toAnother := paid
	toAnother.Counterparty = "skerry-3-efgh"
	payers := statementOf(-15, paid, toAnother, paid)
	received := client.Line{Amount: 5, Kind: client.KindReceived, Order: paid.Order, Counterparty: payers.Address}
	payees := statementOf(10, received, received)
	payees.Address = payee

	var names []string
	for _, entry := range append(entriesOf(t, payers), entriesOf(t, payees)...) {
		if names = append(names, entry.EndToEnd); entry.Order != paid.Order.String() {
			t.Errorf("an entry gives its order as %q", entry.Order)
		}
	}
	if names[0] == names[1] || names[0] == names[2] || !slices.Equal(names[3:], []string{names[0], names[2]}) {
		t.Errorf("the payer has %q, and the payee %q", names[:3], names[3:])
	}
}

func TestAPaymentFromBeforeLevel4KeepsItsEndToEndID(t *testing.T) {
	old := client.Line{Seq: 1, Amount: 5, Kind: client.KindReceived, Order: order.ID{1}, Counterparty: "skerry-2-abcd"}
	later := client.Line{Seq: 2, Amount: 5, Kind: client.KindReceived, Order: order.ID{2}, Counterparty: "skerry-2-abcd"}
	statement := statementOf(10, old, later)
	statement.BeforeLevel4 = func(line client.Line) bool { return line.Seq < 2 }
	if got := entriesOf(t, statement); got[0].EndToEnd != old.Order.String() || got[1].EndToEnd == later.Order.String() {
		t.Errorf("the entries are %+v", got)
	}
}
