// Package disputetest makes the ledgers of real processes differ, some of them the previous release's.
package disputetest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/releasetest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/localnet/localnettest"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// A region is halfway through an upgrade. It has a payer, who begins with 1000, and a payee.
type region struct {
	*localnet.Region
	t            *testing.T
	network      *localnet.Network
	programs     []string // by node
	secret       *charter.Secret
	payer, payee charter.AccountID
}

func upgrading(t *testing.T, upgraded int) *region {
	t.Parallel()
	r := &region{t: t, secret: charter.NewSecret()}
	program, err := localnet.Build(t.Context(), t.TempDir())
	r.must(err)
	r.network, err = localnet.Create(localnet.Plan{Dir: t.TempDir(), Regions: localnet.Regions(1), Level: charter.Level3})
	r.must(err)
	t.Cleanup(func() { r.must(r.network.Close()) })
	t.Cleanup(func() { localnettest.Explain(t, r.network) })
	r.Region = r.network.Regions[0]
	for i, node := range r.Nodes {
		if i == upgraded {
			program = releasetest.ProgramOf(t, 3)
		}
		r.programs = append(r.programs, program)
		r.start(node)
	}
	r.must(r.network.Start(nodetest.Patience(t)))
	r.payer, err = r.Populate(nodetest.Patience(t), []charter.Key{r.secret.Key(), charter.NewSecret().Key()}, 1000)
	r.must(err)
	r.payee = r.payer + 1
	return r
}

func (r *region) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *region) start(node *localnet.Node) {
	r.network.Binary = r.programs[node.ID-1]
	r.must(node.Start())
}

func (r *region) payment(amount charter.Amount) order.Pay {
	return order.Pay{To: charter.Address{Region: r.ID, Account: r.payee}, Amount: amount}
}

func (r *region) pay(amount charter.Amount) {
	_, err := r.Client().As(r.secret).Send(nodetest.Patience(r.t), r.payer, order.NewID(), r.payment(amount))
	r.must(err)
}

// plant restarts each of some nodes with the same payment of 1, which is in no log.
func (r *region) plant(nodes ...*localnet.Node) {
	signed := r.unlogged()
	for _, node := range nodes {
		r.awaitBalance(node, 1000)
		r.must(node.Stop())
		r.spoil(node, signed)
		r.start(node)
	}
}

func (r *region) unlogged() *order.Signed {
	unlogged := order.Order{Network: r.network.Charter.Network, Region: r.ID, Account: r.payer, ID: order.NewID(), Body: r.payment(1)}
	signed, err := unlogged.Sign(r.secret)
	r.must(err)
	return signed
}

// spoil gives an order to the ledger of a node that is stopped.
func (r *region) spoil(node *localnet.Node, signed *order.Signed) {
	books, err := store.Open(store.Config{Dir: filepath.Join(node.DataDir(), "store"), Charter: r.network.Charter, Region: r.ID})
	r.must(err)
	var rejected error
	err = books.Apply(books.Applied(), func(l *ledger.Ledger) { _, _, rejected = l.Apply(1, signed) })
	r.must(errors.Join(err, rejected, books.Close()))
}

func (r *region) balance(ctx context.Context, node *localnet.Node) (charter.Amount, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	account, err := node.Client().Once().As(r.secret).Account(ctx, r.payer)
	return account.Balance, err
}

func (r *region) awaitBalance(node *localnet.Node, want charter.Amount) {
	r.t.Helper()
	nodetest.Eventually(r.t, "the right balance from "+node.String(), func(ctx context.Context) bool {
		balance, err := r.balance(ctx, node)
		return err == nil && balance == want
	})
}

// operate runs a command of this release as the region's operator.
func (r *region) operate(args ...string) (string, error) {
	command := exec.Command(r.programs[0], args...)
	command.Env = append(os.Environ(), "ISLANDLINE_DIR="+r.network.Dir)
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestAnUpgradedNodeThatDiffersFromThePreviousReleaseWaitsForItsOperator(t *testing.T) {
	r := upgrading(t, 1)
	odd := r.Nodes[0]
	r.plant(odd)
	nodetest.Eventually(t, "status to name the cure", func(context.Context) bool {
		status, _ := r.operate("status")
		return strings.Contains(status, "islandline recopy 1")
	})
	r.pay(5)
	if balance, err := r.balance(t.Context(), odd); err == nil {
		t.Errorf("the odd node gives a balance of %d", balance)
	}
	if output, err := r.operate("recopy", "1", "--from", "1", "--yes"); err == nil || !strings.Contains(output, "not another node") {
		t.Errorf("told to copy itself: %v: %s", err, output)
	}
	if output, err := r.operate("recopy", "1", "--yes"); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	r.awaitBalance(odd, 995)
}

func TestNodesOfThePreviousReleaseThatDifferGetNoQuorumUntilTheyAreEmptied(t *testing.T) {
	r := upgrading(t, 3)
	old := r.Nodes[3:]
	r.plant(old...)
	for _, odd := range old {
		nodetest.Eventually(t, "the difference to be found", func(context.Context) bool {
			status, _ := r.operate("status")
			return strings.Contains(status, fmt.Sprint("differs from node ", odd.ID))
		})
		nodetest.Eventually(t, "the odd node to fall silent", func(ctx context.Context) bool {
			_, err := r.balance(ctx, odd)
			return err != nil && ctx.Err() == nil
		})
	}
	r.pay(5)
	for _, odd := range old {
		if balance, err := r.balance(t.Context(), odd); err == nil {
			t.Errorf("%v gives a balance of %d", odd, balance)
		}
		r.must(errors.Join(odd.Stop(), os.RemoveAll(odd.DataDir())))
	}
	for _, odd := range old {
		r.start(odd)
		r.awaitBalance(odd, 995)
	}
}

func TestANodeThatDiffersDoesNotAnswerWronglyOnceItIsPutBackOnThePreviousRelease(t *testing.T) {
	r := upgrading(t, 1)
	odd := r.Nodes[0]
	r.plant(odd)
	nodetest.Eventually(t, "the node to stop", func(context.Context) bool {
		status, _ := r.operate("status")
		return strings.Contains(status, "islandline recopy 1")
	})
	r.must(odd.Stop())
	r.network.Binary = releasetest.ProgramOf(t, 3)
	r.must(odd.Start())
	r.pay(5)
	nodetest.Eventually(t, "an answer", func(ctx context.Context) bool {
		balance, err := r.balance(ctx, odd)
		if err == nil && balance != 995 {
			t.Fatalf("the odd node gives a balance of %d", balance)
		} else if err != nil {
			r.operate("recopy", "1", "--yes") // It is refused until the node has started.
		}
		return err == nil
	})
	if kept, _ := filepath.Glob(filepath.Join(odd.DataDir(), "disputed-ledger-*")); len(kept) != 1 {
		t.Errorf("it has kept %v as evidence", kept)
	}
}

func TestTheLastOldNodeWaitsForItsOperatorIfItDiffersAndIsThenUpgraded(t *testing.T) {
	r := upgrading(t, 4)
	odd := r.Nodes[4]
	r.plant(odd)
	nodetest.Eventually(t, "the difference to be found", func(context.Context) bool {
		status, _ := r.operate("status")
		return strings.Contains(status, "differs from node 5")
	})
	r.must(odd.Stop())
	r.programs[4] = r.programs[0]
	r.start(odd)
	nodetest.Eventually(t, "status to name the cure", func(context.Context) bool {
		status, _ := r.operate("status")
		if strings.Contains(status, "ledger_replaced") {
			t.Fatalf("it took the others' ledger by itself:\n%s", status)
		}
		return strings.Contains(status, "have run different builds")
	})
	if output, err := r.operate("recopy", "5", "--yes"); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	r.awaitBalance(odd, 1000)
}

func TestAnOperatorCanBreakATieInFavourOfThePreviousRelease(t *testing.T) {
	r := upgrading(t, 3)
	for _, node := range r.Nodes {
		r.awaitBalance(node, 1000)
	}
	for _, node := range r.Nodes {
		r.must(node.Stop())
	}
	shared := r.unlogged()
	r.spoil(r.Nodes[0], shared)
	r.spoil(r.Nodes[1], shared)
	r.spoil(r.Nodes[2], r.unlogged())
	for _, node := range r.Nodes {
		r.start(node)
	}
	nodetest.Eventually(t, "the tie to be found", func(context.Context) bool {
		status, _ := r.operate("status")
		return strings.Count(status, "waiting: for three nodes to agree") == 5
	})
	if output, err := r.operate("recopy", "3", "--from", "4", "--yes"); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	r.awaitBalance(r.Nodes[2], 1000)
	r.pay(5)
	r.awaitBalance(r.Nodes[3], 995)
}

func TestAnOperatorCanOverruleThreeUpgradedNodesInFavourOfThePreviousRelease(t *testing.T) {
	r := upgrading(t, 3)
	r.plant(r.Nodes[3:]...)
	for _, old := range r.Nodes[3:] {
		nodetest.Eventually(t, "an old node to be shunned", func(ctx context.Context) bool {
			status, _ := r.operate("status")
			_, err := r.balance(ctx, old)
			return err != nil && strings.Contains(status, fmt.Sprint("differs from node ", old.ID))
		})
	}
	r.pay(5)
	for _, wrong := range r.Nodes[:3] {
		nodetest.Eventually(t, "the word to be taken", func(context.Context) bool {
			_, err := r.operate("recopy", fmt.Sprint(wrong.ID), "--from", "4", "--yes")
			return err == nil
		})
		r.awaitBalance(wrong, 994)
	}
}
