package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// village returns a running region whose accounts 1 to 3 hold 1,000 each.
func village(t *testing.T) *nodetest.Region {
	t.Parallel()
	region := nodetest.Found(t, nodetest.Network(t, 2), 1)
	region.Populate(3, 1000)
	return region
}

func pay(region *nodetest.Region, from, to charter.AccountID, amount charter.Amount) *order.Signed {
	return region.Sign(from, order.Pay{To: charter.Address{Region: region.ID, Account: to}, Amount: amount}, region.Member(from))
}

func wantBalance(t *testing.T, through *node.Node, account charter.AccountID, want charter.Amount) {
	t.Helper()
	nodetest.Eventually(t, "a read", func(ctx context.Context) bool {
		return nil == through.Read(ctx, func(view *store.View) error {
			if got := view.Balance(account); got != want {
				t.Errorf("node %d says that account %d holds %d, want %d", through.ID(), account, got, want)
			}
			return nil
		})
	})
}

func TestAnOrderSentThroughEveryNodeAtOnceIsPaidOnce(t *testing.T) {
	region := village(t)
	payment := pay(region, 1, 2, 300)
	var senders sync.WaitGroup
	for _, through := range region.Nodes {
		senders.Go(func() { through.Submit(nodetest.Patience(t), payment) })
	}
	senders.Wait()
	if answer := region.Submit(payment); answer.Err != nil || answer.Receipt.Balance != 700 {
		t.Errorf("the retry got %+v", answer)
	}
	region.StopAll()
	region.StartAll()
	if answer := region.Submit(payment); answer.Err != nil || answer.Receipt.Balance != 700 {
		t.Errorf("after a restart the retry got %+v", answer)
	}
	for _, through := range region.Nodes {
		wantBalance(t, through, 2, 1300)
	}
}

func TestAForgedOrderMovesNothingAndLeavesItsIDUnused(t *testing.T) {
	region := village(t)
	genuine := pay(region, 1, 2, 5)
	forged, _ := genuine.With(order.Signer{Key: region.Member(1).Key()})
	stranger, _ := genuine.Sign(region.Member(2))
	elsewhere := genuine.Order
	elsewhere.Region = 2
	astray, _ := elsewhere.Sign(region.Member(1))

	for signed, want := range map[*order.Signed]error{forged: order.ErrSignature, stranger: ledger.ErrNotEntitled, astray: order.ErrWrongRegion} {
		if answer := region.Submit(signed); !errors.Is(answer.Err, want) {
			t.Errorf("got %v, want %v", answer.Err, want)
		}
	}
	wantBalance(t, region.Any().Node, 1, 1000)
	answers := region.Any().Submit(nodetest.Patience(t), forged, genuine, forged)
	if answers[0].Err == nil || answers[1].Err != nil || answers[1].Replayed || answers[2].Err == nil {
		t.Errorf("in one batch: %+v", answers)
	}
}

func TestInACrowdWithForgersEachOrderGetsItsOwnAnswer(t *testing.T) {
	region := village(t)
	var senders sync.WaitGroup
	for i := range 500 {
		signed, want := pay(region, 1, 2, 1), error(nil)
		if i%10 == 0 {
			signed.Signers[0].Signature[0]++
			want = order.ErrSignature
		}
		senders.Go(func() {
			if answer := nodetest.Patient(region.Nodes[1]).Submit(nodetest.Patience(t), signed)[0]; answer.Err != want {
				t.Errorf("order %d got %v, want %v", i, answer.Err, want)
			}
		})
	}
	senders.Wait()
	wantBalance(t, region.Nodes[2], 2, 1450)
}

func TestAPayerWhoIsRefusedOverAndOverIsSlowedButCanStillPay(t *testing.T) {
	region := withBudget(t, smallBudget)
	through, busy := region.Any().Node, 0
	for range 20 {
		overdrafts := make([]*order.Signed, 100)
		for i := range overdrafts {
			overdrafts[i] = pay(region, 1, 2, 5_000_000)
		}
		for _, answer := range through.Submit(nodetest.Patience(t), overdrafts...) {
			if errors.Is(answer.Err, replica.ErrBusy) {
				busy++
			}
		}
	}
	if busy < 1000 {
		t.Errorf("only %d of 2,000 overdrafts were turned away", busy)
	}
	for _, answer := range nodetest.Patient(through).Submit(nodetest.Patience(t), pay(region, 1, 2, 1), pay(region, 2, 1, 5_000_000)) {
		if answer.Err != nil {
			t.Errorf("a covered payment, or another member's order, got %v", answer.Err)
		}
	}
}

func TestANodeWithAnEmptyOrCorruptDiskCatchesUp(t *testing.T) {
	for name, damage := range map[string]func(dir string) error{
		"empty": os.RemoveAll,
		"corrupt": func(dir string) error {
			tables, _ := filepath.Glob(filepath.Join(dir, "store", "*.sst"))
			if len(tables) == 0 {
				return errors.New("no table to corrupt")
			}
			for _, name := range tables {
				if err := os.WriteFile(name, []byte("noise"), 0o600); err != nil {
					return err
				}
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			region := village(t)
			payment := pay(region, 1, 2, 300)
			region.Submit(payment)
			region.Stop(3)
			if err := damage(region.Configs[3].DataDir); err != nil {
				t.Fatal(err)
			}
			region.StartAll()
			wantBalance(t, region.Nodes[3], 2, 1300)
			if answer := nodetest.Patient(region.Nodes[3]).Submit(nodetest.Patience(t), payment)[0]; !answer.Replayed {
				t.Errorf("the retry got %+v", answer)
			}
		})
	}
}

func TestADiskThatHoldsALedgerCannotBeFoundedAgain(t *testing.T) {
	region := village(t)
	region.Stop(1)
	if node.Found(region.Configs[1]) == nil {
		t.Error("founded twice")
	}
}

// Its successor's charter no longer names it, so the two cannot speak.
func TestARunningLeaderIsReplaced(t *testing.T) {
	region := village(t)
	leader := region.Leader()
	amendment := hireSuccessor(t, region, leader)
	nodetest.Eventually(t, "the amendment", func(ctx context.Context) bool { return region.Any().Notice(ctx, amendment) == nil })
	successor := region.Start(6)
	nodetest.Eventually(t, "the successor's vote", func(context.Context) bool {
		status := successor.Status().Consensus
		return status.Ready && !status.Replacing
	})
}

func TestASuccessorIsDialledByTheRouteThatWasSetBeforeItsAmendment(t *testing.T) {
	region := village(t)
	amendment := hireSuccessor(t, region, 1)
	amended, err := charter.ReadAmendment(amendment)
	if err != nil {
		t.Fatal(err)
	}
	region.StopAll()
	successor := region.Configs[6]
	successor.Listen = nodetest.FreeAddress(t)
	delete(region.Configs, 6)
	for id, config := range region.Configs {
		config.Via = map[string]string{amended.Region.Node(6).Peer: successor.Listen}
		region.Configs[id] = config
	}
	region.StartAll()
	nodetest.Eventually(t, "the amendment", func(ctx context.Context) bool { return region.Any().Notice(ctx, amendment) == nil })
	region.Configs[6] = successor
	region.StartAll()
}

// hireSuccessor readies node 6 to take another's place, and returns the amendment.
func hireSuccessor(t *testing.T, region *nodetest.Region, leaver charter.NodeID) (amendment []byte) {
	network := region.Network
	entry := *network.Charter.Region(1)
	keys := network.NodeKeys("successor")
	entry.Nodes = slices.DeleteFunc(slices.Clone(entry.Nodes), func(n charter.Node) bool { return n.ID == leaver })
	entry.Nodes = append(entry.Nodes, keys.Public(6))
	entry.Nodes[4].Peer = nodetest.FreeAddress(t)
	amendment = network.Sign(network.Charter.Next(charter.Amendment{Region: &entry}).Draft())

	successor := region.Configs[leaver]
	successor.ID, successor.Keys, successor.DataDir, successor.Amendments = 6, keys, t.TempDir(), [][]byte{amendment}
	region.Configs[6] = successor
	delete(region.Configs, leaver)
	return amendment
}

func TestANodeIsReplacedByAmendmentEvenWhileAnotherIsAway(t *testing.T) {
	region := village(t)
	amendment := hireSuccessor(t, region, 1)
	region.Stop(1)
	region.Stop(2)
	nodetest.Eventually(t, "the amendment", func(ctx context.Context) bool { return region.Any().Notice(ctx, amendment) == nil })
	region.Start(6)
	nodetest.Eventually(t, "the successor's vote", func(context.Context) bool {
		return slices.Equal(region.Nodes[6].Status().Consensus.Voters, []uint64{2, 3, 4, 5, 6})
	})

	region.StartAll()
	region.Stop(3)
	region.Stop(4)
	region.Submit(pay(region, 1, 2, 7))
	wantBalance(t, region.Nodes[2], 2, 1007)
	nodetest.Eventually(t, "a statement that the successor helps to sign", func(ctx context.Context) bool {
		statement, err := region.Nodes[6].Statement(ctx)
		return err == nil && statement != nil
	})
}

func TestANodeThatMissedTheChangeOfItsOwnTLSKeyRejoins(t *testing.T) {
	region := village(t)
	region.Stop(1)
	keys, entry := region.Configs[1].Keys, *region.Network.Charter.Region(1)
	keys.Rotate()
	entry.Nodes = slices.Clone(entry.Nodes)
	entry.Nodes[0].TLSKey = keys.TLS[0].Key()
	amendment := region.Network.Sign(region.Network.Charter.Next(charter.Amendment{Region: &entry}).Draft())
	for _, n := range region.Nodes {
		nodetest.Eventually(t, "the amendment", func(ctx context.Context) bool { return n.Notice(ctx, amendment) == nil })
	}
	region.StartAll()
	wantBalance(t, region.Nodes[1], 1, 1000)
}

// carry takes all of one stream to its destination.
func carry(t *testing.T, from, to *nodetest.Region, kind certificate.Kind) ledger.Counts {
	t.Helper()
	counts, err := to.Any().Import(nodetest.Patience(t), cut(t, from, to, kind))
	if err != nil {
		t.Fatal(err)
	}
	return counts
}

// cut returns all of one stream as a slice.
func cut(t *testing.T, from, to *nodetest.Region, kind certificate.Kind) []byte {
	t.Helper()
	ctx, source := nodetest.Patience(t), from.Any().Node
	nodetest.CatchUp(t, source)
	checkpoints, err := nodetest.Patient(source).Certify(ctx, certificate.Stream{Source: from.ID, Destination: to.ID, Kind: kind})
	if err != nil {
		t.Fatal(err)
	}
	raw, _, err := source.Cut(checkpoints[0], certificate.Interval{End: checkpoints[0].Size})
	if err != nil {
		t.Fatal(err)
	}
	return raw
}

func TestMoneyCrossesOnceAndARefusalComesBack(t *testing.T) {
	home := village(t)
	away := nodetest.Found(t, home.Network, 2)
	away.Populate(1, 1000)
	home.Stop(4) // Three nodes are enough to certify.
	home.Stop(5)
	home.Do(1, order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: 100}, home.Member(1))
	home.Do(1, order.Pay{To: charter.Address{Region: 2, Account: 99}, Amount: 20}, home.Member(1))

	if counts := carry(t, home, away, certificate.Exports); counts != (ledger.Counts{Credited: 1, Refused: 1}) {
		t.Errorf("the first delivery: %+v", counts)
	}
	if counts := carry(t, home, away, certificate.Exports); counts != (ledger.Counts{Duplicates: 2}) {
		t.Errorf("the second delivery: %+v", counts)
	}
	carry(t, away, home, certificate.Controls)
	wantBalance(t, away.Any().Node, 1, 1100)
	wantBalance(t, home.Any().Node, 1, 900)

	statement, err := home.Any().Statement(nodetest.Patience(t))
	if err = errors.Join(err, away.Any().Notice(nodetest.Patience(t), statement)); err != nil {
		t.Errorf("the statement: %v", err)
	}
	if _, err := away.Any().Import(nodetest.Patience(t), statement); !errors.Is(err, replica.ErrBadCargo) {
		t.Errorf("something that is no slice: %v", err)
	}
}

func TestANodeSignsOnlyWhatItHasApplied(t *testing.T) {
	region := village(t)
	region.Do(1, order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: 100}, region.Member(1))
	signer := region.Any().Node
	wantBalance(t, signer, 1, 900)
	applied, _ := signer.Checkpoint(certificate.Stream{Source: 1, Destination: 2})
	if _, err := signer.SignCheckpoint(applied); err != nil {
		t.Fatal(err)
	}
	longer, forged := applied, applied
	longer.Size++
	forged.Root[0]++
	for _, checkpoint := range []certificate.Checkpoint{longer, forged} {
		if _, err := signer.SignCheckpoint(checkpoint); err == nil {
			t.Errorf("signed %+v", checkpoint)
		}
	}
	if _, err := signer.SignNotice([]byte("a statement that was never made\n")); err == nil {
		t.Error("signed a stranger's text")
	}
}
