package replica

import (
	"testing"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestEachEntryOfARunBringsTheLedgerItsOwnElapsedTime(t *testing.T) {
	const dayMs = 24 * 60 * 60 * 1000
	invitation := fuzzed.Secret("invitation")
	invite := inTreasury(3, order.Invite{Invitation: invitation.Key(), Days: 1}, fuzzed.Regions[1].Registrars[0])
	enrolment := inTreasury(0, order.Enrol{Key: fuzzed.Secret("phone").Key()}, invitation).Order
	enrolment.ID = order.EnrolID(invitation.Key())
	enrol, _ := enrolment.Sign(invitation)

	results, err := loneReplica(t).Apply(consensus.Run{Index: 3, Entries: []consensus.Entry{
		{Index: 2, Time: 400 * dayMs, Elapsed: 0, Proposals: [][]byte{ProposeOrders(invite)}},
		{Index: 3, Time: 2 * dayMs, Elapsed: 2 * dayMs, Proposals: [][]byte{ProposeOrders(enrol)}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	if answer := results[1].([]Answer)[0]; answer.Receipt.Refusal != ledger.InvitationEnded {
		t.Errorf("two days into an invitation of one, the answer is %+v", answer)
	}
}
