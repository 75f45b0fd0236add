package node_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// openPurses has a region load so many purses, each with those keys, and returns their accounts.
func openPurses(t *testing.T, here *nodetest.Region, source *certificatetest.Source, home charter.RegionID, count int, keys ...charter.Key) (purses []charter.AccountID) {
	t.Helper()
	first := source.Size()
	for member := range charter.AccountID(count) {
		source.Export(certificatetest.FoundingLoad(home, certificate.Export{Payer: member + 1, Amount: 10_000, Purpose: certificate.Purse, Keys: keys}))
	}
	n := here.Any().Node
	if _, err := nodetest.Patient(n).Import(nodetest.Patience(t), source.Slice(first, source.Size())); err != nil {
		t.Fatal(err)
	}
	err := n.ViewStale(func(view ledger.View) error {
		for member := range charter.AccountID(count) {
			purse, _ := view.Visitor(charter.Address{Region: home, Account: member + 1})
			purses = append(purses, purse)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return purses
}

func TestOneRegionsPursesShareABudgetThatHoldsUpNobodyElse(t *testing.T) {
	t.Parallel()
	here := nodetest.Found(t, nodetest.Network(t, 3), 1)
	here.Populate(3, 1_000_000)
	secret, lost := here.Network.Secret("traveller"), here.Network.Secret("lost")
	captured := certificatetest.NewSource(here.Network, 2, 1, certificate.Exports)
	purses := openPurses(t, here, captured, 2, 201, secret.Key(), lost.Key())
	purses, shopper := purses[:200], purses[200]
	other := openPurses(t, here, certificatetest.NewSource(here.Network, 3, 1, certificate.Exports), 3, 1, secret.Key())[0]
	here.Do(purses[0], order.Pay{To: charter.Address{Region: 3, Account: 1}, Amount: 1}, secret)
	here.Do(purses[2], longPayroll(2), secret) // It is heavy, whatever becomes of those below.
	pretendDisks(t, here).leave(floor, consensus.Low, 1, 2, 3)

	// Each purse writes a small part of its own budget. Those that are admitted together
	// overdraw the shared one by so much that it stays spent while the test runs.
	for some := range slices.Chunk(purses, 40) {
		var payrolls []*order.Signed
		for _, purse := range some {
			payrolls = append(payrolls, here.Sign(purse, longPayroll(2), secret))
		}
		offer(t, here.Nodes[5], payrolls...)
	}
	small := order.Pay{To: charter.Address{Region: 1, Account: 2}, Amount: 1}
	mustWait(t, here, "a heavy purse's payment", here.Sign(purses[2], small, secret))
	mustWait(t, here, "one more purse's payroll", here.Sign(shopper, longPayroll(2), secret))
	both := offerOnce(t, here.Any().Node, here.Sign(shopper, small, secret), here.Sign(shopper, small, secret))
	if both[0].Err != nil || both[1].Err != replica.ErrBusy {
		t.Errorf("two payments at once, from a purse that has written nothing, get %+v", both)
	}
	if !warns(here.Nodes[5], "over_budget", "purses of members of r2") {
		t.Errorf("the alarms are %v", here.Nodes[5].Status().Alarms)
	}
	mustPass(t, here, "a member's payment", pay(here, 1, 2, 1))
	mustPass(t, here, "the payment of another region's traveller", here.Sign(other, small, secret))
	here.Do(charter.Treasury, order.SetBudget{Account: purses[1], Times: 2}, here.Network.Regions[1].Registrars...)
	mustPass(t, here, "the payment of one whom a registrar knows", here.Sign(purses[1], small, secret))
	for _, body := range []order.Body{order.RevokeKey{Key: lost.Key()}, order.Cancel{Destination: 3}, order.SendHome{Region: 1}} {
		mustPass(t, here, body.Kind().String(), here.Sign(purses[0], body, secret))
		mustWait(t, here, "another "+body.Kind().String(), here.Sign(purses[0], body, secret))
	}
}

// A member can have a purse in every other region, and have them all pay into one.
func TestAllOfAMembersPursesSendAbroadNoMoreThanOneAccountCan(t *testing.T) {
	t.Parallel()
	const regions = 9
	here := foundWithBudget(t, regions, 4*smallBudget)
	secret := here.Network.Secret("traveller")
	purses := openPurses(t, here, certificatetest.NewSource(here.Network, 2, 1, certificate.Exports), 2, 2, secret.Key())
	// accepted counts the payments that get in, twenty at a time, before the first must wait.
	accepted := func(payer charter.AccountID, key *charter.Secret, to charter.RegionID) (count int) {
		pay := order.Pay{To: charter.Address{Region: to, Account: 2}, Amount: 1, Memo: strings.Repeat("m", order.MaxMemoBytes)}
		for {
			batch := make([]*order.Signed, 20)
			for i := range batch {
				batch[i] = here.Sign(payer, pay, key)
			}
			answer := offer(t, here.Any().Node, batch...)[0]
			if _, over := errors.AsType[ingress.OverBudget](answer.Err); over {
				return count
			}
			if answer.Err != nil || answer.Receipt.Refusal != ledger.Accepted {
				t.Fatalf("a payment gets %+v", answer)
			}
			count += len(batch)
		}
	}
	byMember := accepted(1, here.Member(1), 2)
	if byPurse := accepted(purses[0], secret, 2); (regions-1)*(byPurse-20) > byMember {
		t.Errorf("an account sends %d payments abroad, and each of %d purses %d", byMember, regions-1, byPurse)
	}
	if locally := accepted(purses[1], secret, 1); locally < byMember {
		t.Errorf("a purse makes only %d payments where it is", locally)
	}
}
