package api_test

import (
	"context"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// Two regions stand for the history that was lost, and for the one that goes on.
func TestSendDoesNotPayAgainWhatALostHistoryPaid(t *testing.T) {
	lost, r := start(t), start(seated{t})
	pay := order.Pay{To: r.at(bob), Amount: 1}
	kept, sent, submitted := order.NewID(), order.NewID(), order.NewID()
	must(r.as(alice).Send(r.ctx, alice, kept, pay))(t)
	must(lost.as(alice).Send(r.ctx, alice, sent, pay))(t)
	byHand := lost.Sign(alice, pay, lost.Member(alice)).Order
	byHand.ID = submitted
	must(lost.client.Submit(r.ctx, must(byHand.Sign(lost.Member(alice)))(t)))(t)
	ofAnEarlierRun := order.ID{15: 1}.Dated(time.Now())
	must(lost.as(alice).Send(r.ctx, alice, ofAnEarlierRun, pay))(t)

	fresh := order.NewID()
	r.restartStreams(t)
	for _, node := range r.Nodes {
		nodetest.Eventually(t, "the amendment", func(context.Context) bool { return node.Charter().Region(r.ID).Generation == 1 })
	}
	held := r.Any().Charter()
	updated := must(client.New(client.Config{Charter: held, Region: r.ID, Nodes: r.client.Nodes()}))(t)
	defer updated.Close()
	payer := updated.As(r.Member(alice))

	for _, id := range []order.ID{sent, submitted, ofAnEarlierRun} {
		nodetest.Eventually(t, "a definite answer", func(ctx context.Context) bool {
			receipt, err := payer.Send(ctx, alice, id, pay)
			if client.CodeOf(err) == client.CodeUnknown { // One attempt went unanswered.
				return false
			}
			refused(receipt, err)(t, client.CodeBeforeRestore)
			return true
		})
	}
	if !must(payer.Send(r.ctx, alice, kept, pay))(t).Replayed {
		t.Error("a payment that the books hold was made again")
	}
	for range 2 {
		must(payer.Send(r.ctx, alice, fresh, pay))(t)
		must(payer.InGeneration(1).Send(r.ctx, alice, order.ID{7}, pay))(t)
	}
	if got := r.account(alice).Balance; got != opening-3 {
		t.Errorf("three payments of 1 took %d", opening-got)
	}

	invitation := charter.NewSecret()
	must(updated.Send(r.ctx, charter.Treasury, order.NewID(), order.Invite{Invitation: invitation.Key()}, r.officers.Registrars[0]))(t)
	must(updated.Send(r.ctx, charter.Treasury, order.EnrolID(invitation.Key()), order.Enrol{Key: charter.NewSecret().Key()}, invitation))(t)
}
