package node_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// smallBudget is less than one long payroll, which then takes hours to refill.
const smallBudget = 100 << 10

func withBudget(t *testing.T, bytes uint64) *nodetest.Region {
	t.Parallel()
	return foundWithBudget(t, 2, bytes)
}

func foundWithBudget(t *testing.T, regions int, bytes uint64) *nodetest.Region {
	region := nodetest.Found(t, nodetest.Network(t, regions), 1)
	region.StopAll()
	for id, config := range region.Configs {
		config.BudgetBytes = bytes
		region.Configs[id] = config
	}
	region.StartAll()
	region.Populate(3, 1_000_000)
	return region
}

// longPayroll is about 150 kB. It is refused if its last payee is unknown.
func longPayroll(last charter.AccountID) order.PayMany {
	share := order.Share{To: 2, Amount: 1, Memo: strings.Repeat("w", order.MaxMemoBytes)}
	shares := slices.Repeat([]order.Share{share}, 1000)
	shares[999].To = last
	return order.PayMany{Shares: shares}
}

// offer gives orders to one node that is up to date, and outlasts an election.
func offer(t *testing.T, n *node.Node, orders ...*order.Signed) []replica.Answer {
	t.Helper()
	nodetest.CatchUp(t, n)
	return nodetest.Patient(n).Submit(nodetest.Patience(t), orders...)
}

// offerOnce is for orders that compete for a place, where a second try would get one.
func offerOnce(t *testing.T, n *node.Node, orders ...*order.Signed) []replica.Answer {
	t.Helper()
	nodetest.CatchUp(t, n)
	return n.Submit(nodetest.Patience(t), orders...)
}

func mustWait(t *testing.T, region *nodetest.Region, what string, signed *order.Signed) {
	t.Helper()
	for id, n := range region.Nodes {
		answer := offer(t, n, signed)[0]
		if over, ok := errors.AsType[ingress.OverBudget](answer.Err); !ok || over.Wait <= 0 {
			t.Fatalf("node %d answers %s with %+v", id, what, answer)
		}
	}
}

func mustPass(t *testing.T, region *nodetest.Region, what string, signed *order.Signed) {
	t.Helper()
	if answer := offer(t, region.Any().Node, signed)[0]; answer.Err != nil || answer.Receipt.Refusal != ledger.Accepted {
		t.Fatalf("%s gets %+v", what, answer)
	}
}

func TestAHeavyWriterWaitsAtEveryNodeUntilARegistrarRaisesItsBudget(t *testing.T) {
	region := withBudget(t, smallBudget)
	payroll := region.Sign(1, longPayroll(2), region.Member(1))
	mustPass(t, region, "the first payroll", payroll)
	next := pay(region, 1, 2, 1)
	mustWait(t, region, "the next payment", next)
	mustWait(t, region, "a new key", region.Sign(1, order.AddKey{Key: charter.NewSecret().Key()}, region.Member(1)))
	mustPass(t, region, "a retry", payroll)
	mustPass(t, region, "the payee's payment", pay(region, 2, 1, 1))
	address := region.Network.Charter.FormatAddress(charter.Address{Region: 1, Account: 1})
	if !warns(region.Any().Node, "over_budget", address) {
		t.Errorf("the alarms are %v", region.Any().Status().Alarms)
	}

	region.Do(charter.Treasury, order.SetBudget{Account: 1, Times: 20}, region.Network.Regions[1].Registrars...)
	for _, n := range region.Nodes {
		nodetest.CatchUp(t, n)
		if warns(n, "over_budget", address) {
			t.Errorf("after the raise: %v", n.Status().Alarms)
		}
	}
	mustPass(t, region, "the payment that waited", next)
}

func TestRetriesAreNotCharged(t *testing.T) {
	region := withBudget(t, 8*smallBudget)
	payroll := region.Sign(1, longPayroll(2), region.Member(1))
	for range 10 {
		region.Submit(payroll)
	}
	mustPass(t, region, "the next payment", pay(region, 1, 2, 1))
}

func TestRefusedPayrollsDoNotLockAnEmployerOutOfCoveredPayments(t *testing.T) {
	region := withBudget(t, smallBudget)
	region.Submit(region.Sign(1, longPayroll(99), region.Member(1)))
	late := pay(region, 1, 2, 1).Order
	late.NotAfter = 1
	expired, _ := late.Sign(region.Member(1))
	mustWait(t, region, "an expired payment", expired)
	mustWait(t, region, "an overdraft", pay(region, 1, 2, 2_000_000))
	mustWait(t, region, "a payment to nobody", pay(region, 1, 99, 1))
	mustWait(t, region, "the wrong payroll again", region.Sign(1, longPayroll(99), region.Member(1)))
	mustPass(t, region, "a covered payment", pay(region, 1, 2, 1))
	mustPass(t, region, "the corrected payroll", region.Sign(1, longPayroll(2), region.Member(1)))
}

func TestCancelsThatComeTooLateDoNotLockAPayerOutOfCoveredPayments(t *testing.T) {
	region := withBudget(t, smallBudget)
	var cancels []*order.Signed
	for index := range uint64(1000) { // None of these exports is pending.
		cancels = append(cancels, region.Sign(1, order.Cancel{Destination: 2, Index: index}, region.Member(1)))
	}
	for batch := range slices.Chunk(cancels, 100) {
		offer(t, region.Any().Node, batch...)
	}
	mustWait(t, region, "another cancel", region.Sign(1, order.Cancel{Destination: 2}, region.Member(1)))
	mustPass(t, region, "a covered payment", pay(region, 1, 2, 1))
}

func TestAThiefWhoSpendsTheBudgetDoesNotHoldTheOwnerUp(t *testing.T) {
	region := withBudget(t, smallBudget)
	stolen := region.Network.Secret("stolen")
	region.Do(1, order.AddKey{Key: stolen.Key()}, region.Member(1))
	region.Submit(region.Sign(1, longPayroll(99), stolen))
	region.Submit(region.Sign(1, longPayroll(2), charter.NewSecret(), stolen))
	small := order.Pay{To: charter.Address{Region: 1, Account: 2}, Amount: 1}
	mustWait(t, region, "the thief behind an alias", region.Sign(1, small, charter.NewSecret(), stolen))
	mustPass(t, region, "the owner's payment", pay(region, 1, 2, 1))
}

func TestAThiefsDebtDoesNotKeepTheOwnerFromAddingADeviceAfterARecovery(t *testing.T) {
	region := withBudget(t, smallBudget)
	region.Submit(region.Sign(1, longPayroll(99), region.Member(1)))
	region.Submit(region.Sign(1, longPayroll(2), region.Member(1)))
	phone := region.Network.Secret("new phone")
	region.Do(charter.Treasury, order.Recover{Account: 1, Key: phone.Key()}, region.Network.Regions[1].Registrars...)
	mustPass(t, region, "the owner's second device", region.Sign(1, order.AddKey{Key: charter.NewSecret().Key()}, phone))
}

func TestWhatProtectsAnAccountPassesOverBudgetButOnlyIfItTakesEffect(t *testing.T) {
	region := withBudget(t, smallBudget)
	member, lost := region.Member(1), region.Network.Secret("lost")
	region.Do(1, order.AddKey{Key: lost.Key()}, member)
	region.Do(1, order.Standing{Region: 2, Cap: 10, Low: 1, High: 2}, member)
	region.Do(1, order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: 1}, member)
	region.Do(1, longPayroll(2), member)
	for _, body := range []order.Body{order.RevokeKey{Key: lost.Key()}, order.EndStanding{Region: 2}, order.Cancel{Destination: 2}} {
		kind := body.Kind().String()
		late := region.Sign(1, body, member).Order
		late.NotAfter = 1
		expired, _ := late.Sign(member)
		mustWait(t, region, "an expired "+kind, expired)

		var copies []*order.Signed
		for range 20 {
			copies = append(copies, region.Sign(1, body, member))
		}
		answers := offerOnce(t, region.Any().Node, copies...)
		kept := slices.DeleteFunc(answers, func(answer replica.Answer) bool { return errors.Is(answer.Err, replica.ErrBusy) })
		if len(kept) != 1 || kept[0].Err != nil || kept[0].Receipt.Refusal != ledger.Accepted {
			t.Fatalf("of twenty orders to %s, these were let in: %+v", kind, kept)
		}
		mustWait(t, region, "another "+kind, region.Sign(1, body, member))
	}
}

func TestOneRegistrarCannotMakeRecoveriesOrFellowOfficersWait(t *testing.T) {
	region := withBudget(t, smallBudget)
	officers := region.Network.Regions[1]
	rogue, honest := officers.Registrars[0], officers.Registrars[1]
	member := order.Member{Name: strings.Repeat("x", order.MaxMemoBytes)}
	junk := region.Sign(charter.Treasury, order.Open{Members: slices.Repeat([]order.Member{member}, order.MaxList)}, rogue).Order
	junk.NotAfter = 1
	disguised, _ := junk.Sign(charter.NewSecret(), rogue)
	region.Submit(disguised)

	mustWait(t, region, "the rogue's thaw", region.Sign(charter.Treasury, order.Freeze{Account: 3}, rogue))
	for what, signed := range map[string]*order.Signed{
		"the rogue's freeze": region.Sign(charter.Treasury, order.Freeze{Account: 2, Frozen: true}, rogue),
		"a recovery":         region.Sign(charter.Treasury, order.Recover{Account: 1, Key: charter.NewSecret().Key()}, rogue, honest),
		"another registrar":  region.Sign(charter.Treasury, order.Close{Account: 3}, honest),
		"the treasurer":      region.Sign(charter.Treasury, order.Pay{To: charter.Address{Region: 1, Account: 1}, Amount: 1}, officers.Treasurer),
	} {
		if answer := offer(t, region.Any().Node, signed)[0]; answer.Err != nil {
			t.Errorf("%s gets %v", what, answer.Err)
		}
	}
}

func TestOneRegistrarCannotFillTheRoomThatRecoveriesNeed(t *testing.T) {
	region := withBudget(t, 0)
	registrars := region.Network.Regions[1].Registrars
	var orders []*order.Signed
	for range 600 {
		orders = append(orders, region.Sign(charter.Treasury, order.Freeze{Account: 3}, registrars[0], charter.NewSecret()))
	}
	orders = append(orders, region.Sign(charter.Treasury, order.Recover{Account: 1, Key: charter.NewSecret().Key()}, registrars...))
	if recovery := offerOnce(t, region.Any().Node, orders...)[600]; recovery.Err != nil {
		t.Errorf("the recovery gets %v", recovery.Err)
	}
}

func TestAMemberWithNoMoneyCannotSendAbroadWithoutEnd(t *testing.T) {
	region := withBudget(t, smallBudget)
	region.Do(1, order.LoadPurse{Region: 2, Amount: 1_000_000}, region.Member(1))
	var orders []*order.Signed
	for range 250 {
		orders = append(orders,
			region.Sign(1, order.Standing{Region: 2, Cap: 1, Low: 1, High: 2}, region.Member(1)),
			region.Sign(1, order.SendHome{Region: 2}, region.Member(1)))
	}
	offer(t, region.Any().Node, orders...)
	mustWait(t, region, "one more allowance", region.Sign(1, orders[0].Body, region.Member(1)))
	mustWait(t, region, "one more recall", region.Sign(1, orders[1].Body, region.Member(1)))
}

func TestNearAFullDiskTheHeaviestWriterWaitsFirst(t *testing.T) {
	region := withBudget(t, 20*smallBudget)
	disks := pretendDisks(t, region)
	region.Do(1, longPayroll(2), region.Member(1))
	mustPass(t, region, "with room to spare, the employer", pay(region, 1, 2, 1))
	disks.leave(floor*5/4, consensus.Low, 1, 2, 3)
	mustWait(t, region, "the employer", pay(region, 1, 2, 1))
	mustPass(t, region, "a shopper", pay(region, 3, 2, 1))
	disks.leave(100*floor, consensus.Ample, 1, 2, 3)
	mustPass(t, region, "with room again, the employer", pay(region, 1, 2, 1))
}

func TestBudgetsStayTightWhileANodeIsOutOfTouch(t *testing.T) {
	region := withBudget(t, 20*smallBudget)
	disks := pretendDisks(t, region)
	region.Do(1, longPayroll(2), region.Member(1))
	disks.leave(floor*5/4, consensus.Low, 1, 2, 3, 4, 5)
	mustWait(t, region, "the employer", pay(region, 1, 2, 1))
	for _, id := range []charter.NodeID{3, 4, 5} {
		region.Stop(id)
	}
	n := region.Nodes[1]
	nodetest.Eventually(t, "the node to lose touch", func(context.Context) bool { return !n.Consensus().RoomKnown })
	n.CheckRoom()
	if !warns(n, "over_budget", "budget for writing") {
		t.Errorf("its alarms are %v", n.Status().Alarms)
	}
}

func TestWritersWhoHaveTakenHalfTheRoomWaitBeforeTheDisksAreLow(t *testing.T) {
	const smallFloor = 64 << 10
	region := withBudget(t, 20*smallBudget)
	disks := pretendDisksWithFloor(t, region, smallFloor)
	region.Do(1, longPayroll(2), region.Member(1))
	leave := func(spare uint64, ids ...charter.NodeID) {
		for _, id := range ids {
			disks.free[id].Store(smallFloor + spare)
		}
	}
	await := func(what string, alarmed bool) {
		for _, n := range region.Nodes {
			nodetest.Eventually(t, what, func(context.Context) bool { return warns(n, "over_budget", "budget for writing") == alarmed })
		}
	}
	leave(100<<10, 1, 2, 3)
	await("budgets to shrink", true)
	mustWait(t, region, "the employer", pay(region, 1, 2, 1))
	mustPass(t, region, "a shopper", pay(region, 3, 2, 1))
	leave(1<<30, 3)
	await("budgets to follow the three disks that have room", false)
	mustPass(t, region, "the employer", pay(region, 1, 2, 1))
}
