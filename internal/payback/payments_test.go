package payback

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

var plain = client.Meaning{Purpose: client.PurposePayment}

func TestARequestAndARefundEachFindTheirOwnOfTwoEqualRows(t *testing.T) {
	id := order.ID{1}
	row := func(later int) client.About { return client.About{Payment: Name(id, later), Amount: 300} }
	got := Payments([]client.Line{
		{Seq: 1, Kind: client.KindPaid, Amount: -300, Counterparty: "bo", Order: id, Meaning: plain},
		{Seq: 2, Kind: client.KindPaid, Amount: -300, Counterparty: "bo", Order: id, Meaning: plain},
		{Seq: 3, Kind: client.KindRefundReceived, Amount: 300, Counterparty: "bo", Meaning: client.Meaning{Purpose: client.PurposeRefund, About: row(0)}},
		{Seq: 4, Kind: client.KindPaid, Amount: -1, Counterparty: "bo", Meaning: client.Meaning{Purpose: client.PurposeRequest, About: row(1)}},
	})
	if len(got) != 2 || got[0].Left != 300 || len(got[0].Asked) != 1 || got[1].Left != 0 || len(got[1].Asked) != 0 {
		t.Errorf("got %+v and %+v", got[0], got[1])
	}
}

func TestARefundThatACorrectionCreditedCounts(t *testing.T) {
	sent := client.ExportID{Source: 1, Destination: 2, Index: 7}
	got := Payments([]client.Line{
		{Seq: 1, Kind: client.KindExported, Amount: -50, Counterparty: "bo", Export: &sent, Meaning: plain},
		{Seq: 2, Kind: client.KindCorrected, Amount: 20, Counterparty: "treasury", Meaning: client.Meaning{
			Purpose: client.PurposeRefund, About: client.About{Payment: sent.String()},
			Corrects: client.Correction{Export: client.ExportID{Source: 2, Destination: 1}, Counterparty: "bo"},
		}},
	})
	if got[0].Left != 30 {
		t.Errorf("%d is left of 50, after a refund of 20", got[0].Left)
	}
}

func TestAnySumPaidToAPursesHomeMayHaveRepaidIt(t *testing.T) {
	for _, repaid := range []charter.Amount{10_00, 19_50, 19_51, 20_00, 100_00} {
		own := Payments([]client.Line{
			{Seq: 1, Kind: client.KindReceived, Amount: 19_50, Counterparty: "skerry-9", Order: order.ID{1}, Meaning: plain},
			{Seq: 2, Kind: client.KindPaid, Amount: -repaid, Counterparty: "holm-3", Order: order.ID{2}, Meaning: plain},
			{Seq: 3, Kind: client.KindPaid, Amount: -20_00, Counterparty: "voe-3", Order: order.ID{3}, Meaning: plain},
		})
		if found := own[0].Repayments(own, nil, Homes{"skerry-9": "holm"}); len(found) != 1 || found[0].Seq != 2 {
			t.Errorf("after %d, %d payments may have repaid it", repaid, len(found))
		}
	}
}
