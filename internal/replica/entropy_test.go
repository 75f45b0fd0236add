package replica

import (
	"bytes"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/order"
)

// exportsHead applies proposals, and returns the head of the exports that they made.
func exportsHead(t *testing.T, r *Replica, proposals ...[]byte) certificate.Head {
	if err := applyNext(r, proposals...); err != nil {
		t.Fatal(err)
	}
	checkpoint, err := r.Checkpoint(certificate.Stream{Source: 1, Destination: 2})
	if err != nil {
		t.Fatal(err)
	}
	return checkpoint.Head
}

func TestSecretsFollowFromTheLogAndFromNothingPublic(t *testing.T) {
	orders := ProposeOrders(
		inTreasury(1, order.Issue{Number: 1, Amount: 100}, fuzzed.Trustees...),
		inTreasury(2, order.Pay{To: charter.Address{Region: 2}, Amount: 5}, fuzzed.Regions[1].Treasurer))
	proposer, follower, stranger := emptyReplica(t), emptyReplica(t), emptyReplica(t)
	logged := proposer.WithEntropy(orders)
	late := follower.WithEntropy(orders)
	head := exportsHead(t, proposer, logged, late)
	if head.Size != 1 || exportsHead(t, follower, logged, late) != head {
		t.Errorf("two replicas of one log do not both have %v", head)
	}
	if exportsHead(t, stranger, stranger.WithEntropy(orders)) == head {
		t.Error("the charter and the orders are enough to work out the secret")
	}
}

func TestOnceThereIsEntropyOnlyAmendmentsBringMore(t *testing.T) {
	r := loneReplica(t)
	orders := ProposeOrders(inTreasury(3, order.Issue{Number: 2, Amount: 1}, fuzzed.Trustees...))
	if !bytes.Equal(r.WithEntropy(orders), orders) {
		t.Error("every order pays for entropy")
	}
	var proposed []byte
	amendment := fuzzed.Sign(fuzzed.Charter.Next(charter.Amendment{Trustees: &fuzzed.Charter.Trustees}).Draft())
	r.OfferNotice(amendment, func(proposal []byte, _ consensus.Lane, _ func(any, error)) { proposed = proposal }, func(error) {})
	if entropy, rest := SplitEntropy(proposed); entropy == nil || !bytes.Equal(rest, ProposeNotice(amendment)) {
		t.Error("an amendment, which may begin a generation, brings no entropy")
	}
}
