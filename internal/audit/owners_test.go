package audit_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// An exact audit says that no money is missing, and not that it is in the right hands. A
// village keeps its own count of what each member owns, at home and in purses together.
type village struct {
	*disaster
	*rand.Rand
	members []ledgertest.Member
	owns    []charter.Amount
	// reserve is what each treasury has to stand in with.
	reserve charter.Amount
}

func newVillage(t *testing.T, seed uint64, reserve charter.Amount) *village {
	v := &village{disaster: &disaster{T: t, Network: ledgertest.NewDrawing(3, 0)}, Rand: rand.New(rand.NewPCG(seed, 0))}
	v.reserve = reserve
	for _, region := range v.Ledgers {
		if reserve > 0 {
			region.AsTrustees(order.Issue{Number: 1, Amount: reserve})
		}
		for i := range 2 {
			v.members = append(v.members, region.Member(fmt.Sprint("member ", region.ID, i), 100))
			v.owns = append(v.owns, 100)
		}
	}
	return v
}

// pockets returns a member's account and purses.
func (v *village) pockets(member int) []ledgertest.Member {
	pockets := []ledgertest.Member{v.members[member]}
	for _, region := range v.Ledgers {
		if _, found := region.View.Visitor(v.members[member].Address()); found {
			pockets = append(pockets, v.members[member].In(region))
		}
	}
	return pockets
}

func (v *village) anyPocket(member int) ledgertest.Member {
	pockets := v.pockets(member)
	return pockets[v.IntN(len(pockets))]
}

// trade moves money between regions only, since nothing can recall a local payment that is forgotten.
func (v *village) trade(orders int) {
	for range orders {
		payer, payee := v.IntN(len(v.members)), v.IntN(len(v.members))
		from, to := v.anyPocket(payer), v.anyPocket(payee)
		amount := charter.Amount(1 + v.IntN(30))
		switch kind := v.IntN(8); {
		case kind < 2:
			v.members[payer].Order(order.LoadPurse{Region: to.Region.ID, Amount: amount})
		case kind == 2:
			v.members[payer].Order(order.Standing{Region: to.Region.ID, Cap: 40, Low: amount, High: amount})
		case kind == 3:
			from.Order(order.SendHome{Region: from.Region.ID})
		case from.Region != to.Region && from.Pay(to, amount).Refusal == ledger.Accepted:
			v.owns[payer] -= amount
			v.owns[payee] += amount
		}
		v.Settle()
	}
}

// correctOneByOne takes the peers' confirmations in any order, and then lifts any fence.
func (v *village) correctOneByOne(lost *ledgertest.Region) {
	peers := slices.DeleteFunc(slices.Clone(v.Ledgers), func(r *ledgertest.Region) bool { return r == lost })
	v.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	for _, peer := range peers {
		plan := v.planFrom(lost, lost.Confirm(peer), peer.Confirm(lost))
		if len(plan.Unproved)+len(plan.Disputed) > 0 {
			v.Fatalf("no region lied, and the plan is %+v", plan)
		}
		for _, reconcile := range recovery.Orders(plan.Corrections, "fire") {
			v.order(lost, reconcile, ledger.Accepted)
		}
	}
	v.order(lost, order.Reconcile{Fence: lost.Fence().Number}, ledger.Accepted)
	v.Settle()
}

func (v *village) judge() {
	for member, want := range v.owns {
		var has charter.Amount
		for _, pocket := range v.pockets(member) {
			has += pocket.Balance()
		}
		if has != want {
			v.Errorf("member %v has %d, want %d", v.members[member].Address(), has, want)
		}
	}
	for _, region := range v.Ledgers {
		if held, found := region.Treasury().Balance(), v.deep(region); held != v.reserve || len(found) > 0 {
			v.Errorf("the treasury of region %d holds %d, and the audit finds %v", region.ID, held, found)
		}
	}
}

func TestAfterARestoreOrARollbackEachMemberHasWhatIsTheirs(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			v := newVillage(t, seed, 1000)
			lost := v.Ledgers[0]
			v.trade(v.IntN(10))
			backup := lost.Books.Clone()
			v.trade(24)
			if seed%2 == 0 {
				v.announce(v.restore(lost, backup)[0])
			} else {
				v.rollBack(lost, backup)
			}
			v.correctOneByOne(lost)
			v.judge()
		})
	}
}

// travel has members load purses in one region, spend much or all of them abroad, and ask for
// them home. The last request may not have left when it ends.
func (v *village) travel(in *ledgertest.Region, orders int) {
	for range orders {
		v.Settle()
		payer, payee := v.IntN(len(v.members)), v.IntN(len(v.members))
		from, to := v.anyPocket(payer), v.members[payee]
		amount := min(from.Balance(), charter.Amount(1+v.IntN(150)))
		switch kind := v.IntN(4); {
		case kind == 0:
			v.members[payer].Order(order.SendHome{Region: in.ID})
		case amount == 0:
		case kind == 1:
			from.Order(order.LoadPurse{Region: in.ID, Amount: amount})
		case from.Region != to.Region && from.Pay(to, amount).Refusal == ledger.Accepted:
			v.owns[payer] -= amount
			v.owns[payee] += amount
		}
	}
	v.Settle()
	v.members[v.IntN(len(v.members))].Order(order.SendHome{Region: in.ID})
}

func TestEachMemberHasWhatIsTheirsThoughTreasuriesAreEmptyAndConfirmationsLate(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			v := newVillage(t, seed, charter.Amount(seed%2*20))
			holder, lost := v.Ledgers[0], v.Ledgers[0]
			if seed >= 12 {
				lost = v.Ledgers[1] // A home, and not the purses' region.
			}
			v.travel(holder, 16)
			backup := lost.Books.Clone()
			v.travel(holder, 24)
			v.announce(v.restore(lost, backup)[0])
			// Its own place among its peers is where the fence is lifted.
			for _, at := range v.Perm(len(v.Ledgers)) {
				if peer := v.Ledgers[at]; peer == lost {
					v.reopen(lost)
				} else {
					v.correctFor(lost, peer)
				}
			}
			v.Settle()
			v.finish()
			v.judge()
		})
	}
}
