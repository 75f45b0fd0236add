package api_test

import (
	"errors"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// crowd is more orders than one payer may have in a node's queue.
const crowd = 1000

func (r *region) payment(from charter.AccountID, amount charter.Amount) *order.Signed {
	return r.Sign(from, order.Pay{To: r.at(dave), Amount: amount}, r.Member(from))
}

// rush puts a crowd of orders and then one more in a single request, so that all
// want room at the same instant. It returns how many of the crowd were let in,
// and the last one's error.
func (r *region) rush(next func() *order.Signed, last *order.Signed) (admitted int, err error) {
	var orders []*order.Signed
	for range crowd {
		orders = append(orders, next())
	}
	results := r.client.Pin(0).Once().SubmitBatch(r.ctx, append(orders, last))
	busy := func(result client.Result) bool { return errors.Is(result.Err, client.ErrBusy) }
	return len(slices.DeleteFunc(results[:crowd:crowd], busy)), results[crowd].Err
}

func TestOnePayerTakesOnlyAShareOfTheQueue(t *testing.T) {
	r := start(t)
	invitation := r.Network.Secret("invitation")
	r.decree(order.Invite{Invitation: invitation.Key()}, r.officers.Registrars[0])
	enrolment := order.Order{
		Network: r.Network.Charter.Network, Region: r.ID, ID: order.EnrolID(invitation.Key()), Body: order.Enrol{Key: invitation.Key()},
	}
	alias := func() *charter.Secret { return r.Network.Secret(order.NewID()) }
	for name, next := range map[string]func() *order.Signed{
		"a member":                  func() *order.Signed { return r.payment(alice, 1) },
		"a newcomer behind aliases": func() *order.Signed { return must(enrolment.Sign(alias(), invitation))(t) },
		"a registrar behind aliases": func() *order.Signed {
			return r.Sign(charter.Treasury, order.Freeze{Account: carol}, alias(), r.officers.Registrars[0])
		},
	} {
		if admitted, err := r.rush(next, r.payment(bob, 1)); admitted > 512 || client.Declined(err) {
			t.Errorf("%s had %d orders let in, and another member got %v", name, admitted, err)
		}
	}
}

// Any till that has relayed a member's order knows the member's key.
func TestOthersCannotUseUpAMembersShareOfTheQueue(t *testing.T) {
	for name, junk := range map[string]func(*region) *order.Signed{
		"forged": func(r *region) *order.Signed {
			return must(r.payment(alice, 1).With(order.Signer{Key: r.Member(alice).Key()}))(r.t)
		},
		"replayed": func(r *region) *order.Signed {
			old := r.payment(alice, 1)
			must(r.client.Submit(r.ctx, old))(r.t)
			return old
		},
		"under an id that is taken": func(r *region) *order.Signed {
			old := r.payment(alice, 1)
			must(r.client.Submit(r.ctx, old))(r.t)
			other := old.Order
			other.Body = order.Pay{To: r.at(bob), Amount: 1}
			return must(other.Sign(r.Member(alice)))(r.t)
		},
		"signed by a revoked key": func(r *region) *order.Signed {
			stolen := r.Network.Secret("stolen")
			r.give(alice, order.AddKey{Key: stolen.Key()})
			r.give(alice, order.RevokeKey{Key: stolen.Key()})
			return r.Sign(alice, order.Pay{To: r.at(dave), Amount: 1}, stolen)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t)
			again, own := junk(r), r.payment(alice, 100)
			// The node may be taken in at first, and a busy machine may cost a try or two.
			for tries := 1; ; tries++ {
				_, err := r.rush(func() *order.Signed { return again }, own)
				if err == nil {
					break
				} else if tries == 20 {
					t.Fatalf("the member still gets %v", err)
				}
			}
			if balance := r.account(alice).Balance; balance < opening-101 {
				t.Errorf("the balance is %d", balance)
			}
		})
	}
}

func TestRefusalsCannotFillTheDisk(t *testing.T) {
	r := startFrugal(t)
	for name, c := range map[string]struct {
		payer charter.AccountID
		body  order.Body
	}{
		"overdrafts":            {alice, order.Pay{To: r.at(dave), Amount: 2 * opening}},
		"payments to no payee":  {bob, order.Pay{To: r.at(99), Amount: 1}},
		"cancels of no exports": {carol, order.Cancel{Destination: 2}},
	} {
		before := r.Nodes[1].Counts().Refused
		for range 6 {
			r.rush(func() *order.Signed { return r.Sign(c.payer, c.body, r.Member(c.payer)) }, r.payment(dave, 1))
		}
		// The budget is 128 KiB, and a full share may have been let in just under it.
		if kept := r.Nodes[1].Counts().Refused - before; kept == 0 || kept > 1500 {
			t.Errorf("%d of %d %s are on disk", kept, 6*crowd, name)
		}
	}
}

// A thief who has spent a key's share of refusals must not outlast its recovery.
func TestRefusalsToAStolenKeyDoNotStopItsOwner(t *testing.T) {
	r := startFrugal(t)
	stolen := r.Network.Secret("stolen")
	r.give(alice, order.AddKey{Key: stolen.Key()})
	for range 4 {
		r.rush(func() *order.Signed { return r.Sign(alice, order.Pay{To: r.at(99), Amount: 1}, stolen) }, r.payment(dave, 1))
	}
	owner := r.as(alice).Pin(0)
	must(owner.Send(r.ctx, alice, order.NewID(), order.RevokeKey{Key: stolen.Key()}))(t)
	must(owner.Send(r.ctx, alice, order.NewID(), order.Pay{To: r.at(bob), Amount: 1}))(t)
}

func TestAThiefsOrdersCannotCrowdOutTheRevocationOfHisKey(t *testing.T) {
	r := start(t)
	for name, body := range map[string]order.Body{
		"payments":    order.Pay{To: r.at(99), Amount: 1},
		"revocations": order.RevokeKey{Key: r.Member(bob).Key()},
	} {
		stolen := r.Network.Secret(name)
		r.give(alice, order.AddKey{Key: stolen.Key()})
		revocation := r.Sign(alice, order.RevokeKey{Key: stolen.Key()}, r.Member(alice))
		_, err := r.rush(func() *order.Signed { return r.Sign(alice, body, stolen) }, revocation)
		if err != nil {
			t.Errorf("behind the thief's %s, the owner gets %v", name, err)
		}
	}
}
