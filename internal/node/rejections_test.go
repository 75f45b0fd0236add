package node_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestARevokedKeyCannotWriteToTheLogAndStillGetsItsReceipts(t *testing.T) {
	region := village(t)
	stolen := charter.NewSecret()
	region.Do(1, order.AddKey{Key: stolen.Key()}, region.Member(1))
	early := region.Sign(1, order.Pay{To: charter.Address{Region: 1, Account: 2}, Amount: 1}, stolen)
	paid := region.Submit(early)
	region.Do(1, order.RevokeKey{Key: stolen.Key()}, region.Member(1))

	payroll := region.Sign(1, longPayroll(2), stolen)
	sameID := payroll.Order
	sameID.ID = early.ID
	underUsedID, _ := sameID.Sign(stolen)
	for id, n := range region.Nodes {
		wantBalance(t, n, 1, 999)
		before := n.Consensus().LogBytes
		answers := offer(t, n, payroll, underUsedID, early)
		if !errors.Is(answers[0].Err, ledger.ErrNotEntitled) || !errors.Is(answers[1].Err, ledger.ErrNotEntitled) {
			t.Errorf("node %d answers new orders with %+v", id, answers[:2])
		}
		if !answers[2].Replayed || answers[2].Receipt != paid.Receipt {
			t.Errorf("node %d answers a retry with %+v", id, answers[2])
		}
		wantBalance(t, n, 1, 999)
		if grown := int(n.Consensus().LogBytes - before); grown >= payroll.Size() {
			t.Fatalf("the log has grown by %d bytes", grown)
		}
	}
}

func TestEveryKeyThatAnAccountEverHadGetsItsReceiptsAndNoOtherDoes(t *testing.T) {
	region := village(t)
	var payments []*order.Signed
	for range 55 {
		phone := charter.NewSecret()
		region.Do(1, order.AddKey{Key: phone.Key()}, region.Member(1))
		payment := region.Sign(1, order.Pay{To: charter.Address{Region: 1, Account: 2}, Amount: 1}, phone)
		region.DoAll(payment)
		region.Do(1, order.RevokeKey{Key: phone.Key()}, region.Member(1))
		payments = append(payments, payment)
	}
	for i, payment := range payments {
		if answer := region.Submit(payment); !answer.Replayed {
			t.Errorf("the retry from phone %d gets %+v", i, answer)
		}
	}
	stranger := charter.NewSecret()
	guess, _ := payments[0].Order.Sign(stranger)
	theft := region.Sign(1, order.Pay{To: charter.Address{Region: 1, Account: 2}, Amount: 1}, stranger)
	for _, signed := range []*order.Signed{guess, theft} {
		if answer := region.Submit(signed); !errors.Is(answer.Err, ledger.ErrNotEntitled) {
			t.Errorf("a stranger gets %+v", answer)
		}
	}
	wantBalance(t, region.Any().Node, 1, 1000-55)
}
