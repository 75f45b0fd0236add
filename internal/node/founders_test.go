package node_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// A branch is one run of amendments, all signed by the founding trustees.
type branch struct {
	network    *chartertest.Network
	held       *charter.Charter
	amendments [][]byte
}

func newBranch(network *chartertest.Network) *branch {
	return &branch{network: network, held: network.Charter}
}

func (b *branch) enact(t *testing.T, change charter.Amendment) []byte {
	t.Helper()
	document := b.network.Sign(b.held.Next(change).Draft())
	amended, err := b.held.Amend(document)
	if err != nil {
		t.Fatal(err)
	}
	b.held = amended
	b.amendments = append(slices.Clone(b.amendments), document)
	return document
}

func soleTrustee(network *chartertest.Network, name string) charter.Amendment {
	trustees := charter.Trustees{Keys: []charter.Key{network.Secret(name).Key()}, Quorum: 1}
	return charter.Amendment{Reason: name, Trustees: &trustees}
}

func verdictOn(t *testing.T, n *node.Node, amendment []byte) (verdict error) {
	nodetest.Eventually(t, "a verdict", func(ctx context.Context) bool {
		verdict = n.Notice(ctx, amendment)
		return !errors.Is(verdict, replica.ErrBusy) && !errors.Is(verdict, replica.ErrUnknown)
	})
	return verdict
}

func secondRegion(t *testing.T, network *chartertest.Network) charter.Region {
	added := network.NewRegion(2)
	for i := range added.Nodes {
		added.Nodes[i].Peer = nodetest.FreeAddress(t)
	}
	return added
}

func TestARestoredRegionTakesNoRivalToAnAmendmentThatItsHomesHold(t *testing.T) {
	region := village(t)
	backup := backUp(t, region)
	replacement := newBranch(region.Network).enact(t, soleTrustee(region.Network, "the successor"))
	region.StopAll()
	for _, config := range region.Configs {
		config.Amendments = [][]byte{replacement}
		restoreAsFounder(t, config, backup)
	}
	region.StartAll()

	through := region.Any().Node
	coup := newBranch(region.Network).enact(t, soleTrustee(region.Network, "the thief"))
	if verdictOn(t, through, coup) == nil || through.Charter().MadeBy().Reason != "the successor" {
		t.Errorf("the only trustee is now %s", through.Charter().MadeBy().Reason)
	}
	wantFenced(t, region, through)
}

func TestABackupWithARivalCharterIsNotRestored(t *testing.T) {
	region := village(t)
	submitToAll(t, region, newBranch(region.Network).enact(t, soleTrustee(region.Network, "the thief")))
	backup := backUp(t, region)
	region.StopAll()
	config := region.Configs[1]
	config.DataDir = t.TempDir()
	config.Amendments = [][]byte{newBranch(region.Network).enact(t, soleTrustee(region.Network, "the successor"))}
	if err := node.RestoreNode(config, bytes.NewReader(backup)); !errors.Is(err, charter.ErrForked) {
		t.Errorf("restoring one node got %v", err)
	}
	config.DataDir = t.TempDir()
	if _, _, err := node.RestoreRegion(config, bytes.NewReader(backup)); !errors.Is(err, charter.ErrForked) {
		t.Errorf("restoring the region got %v", err)
	}
}

// byAnotherRoute returns a backup whose charter says what the home's does, having had another registrar on its way.
func byAnotherRoute(t *testing.T) (backup []byte, config node.Config, genuine, rival *branch) {
	region := village(t)
	entry := *region.Network.Charter.Region(1)
	infiltrated := entry
	infiltrated.Registrars = append(slices.Clone(entry.Registrars), region.Network.Secret("the thief").Key())
	rival = newBranch(region.Network)
	submitToAll(t, region, rival.enact(t, charter.Amendment{Region: &infiltrated}))
	submitToAll(t, region, rival.enact(t, charter.Amendment{Region: &entry}))
	backup = backUp(t, region)
	region.StopAll()

	genuine = newBranch(region.Network)
	genuine.enact(t, charter.Amendment{Reason: "first"})
	genuine.enact(t, charter.Amendment{Reason: "second"})
	return backup, region.Configs[1], genuine, rival
}

func TestABackupWhoseCharterCameByAnotherRouteIsRestoredOnlyAfterAMend(t *testing.T) {
	backup, config, genuine, rival := byAnotherRoute(t)
	restore := func() error {
		config.DataDir = t.TempDir()
		config.Amendments = genuine.amendments
		_, _, err := node.RestoreRegion(config, bytes.NewReader(backup))
		return err
	}
	if err := restore(); !errors.Is(err, charter.ErrForked) {
		t.Errorf("before a mend it got %v", err)
	}
	genuine.enact(t, charter.Amendment{Mends: true})
	if err := restore(); !errors.Is(err, charter.ErrForked) {
		t.Errorf("after a mend of other branches it got %v", err)
	}
	genuine.enact(t, charter.Amendment{Mends: true, Rivals: genuine.held.RivalsWith(rival.held)})
	if err := restore(); err != nil {
		t.Errorf("after a mend that names it, it got %v", err)
	}
}

func TestTrusteesReplacedBeforeARegionWasFoundedCanDoNothingThere(t *testing.T) {
	network := nodetest.Network(t, 1)
	genuine := newBranch(network)
	genuine.enact(t, charter.Amendment{Region: new(secondRegion(t, network))})
	rival := *genuine
	genuine.enact(t, soleTrustee(network, "the successor"))
	region := nodetest.Found(t, network, 2, genuine.amendments...)

	issue := region.Sign(charter.Treasury, order.Issue{Number: 1, Amount: 1000}, network.Trustees[:2]...)
	if answer := region.Submit(issue); answer.Err == nil {
		t.Errorf("their issue got %+v", answer)
	}
	if verdictOn(t, region.Any().Node, rival.enact(t, soleTrustee(network, "the thief"))) == nil {
		t.Error("their rival was applied")
	}
}

// Both branches of a repaired fork end in one hash, so either is an up-to-date charter to give a new node.
func TestASuccessorInAnAddedRegionKeepsItsBooksThoughGivenTheOtherBranch(t *testing.T) {
	network := nodetest.Network(t, 1)
	added := secondRegion(t, network)
	first := *network.Charter.Region(1)
	first.Operators = append(slices.Clone(first.Operators), network.Secret("second operator").Key())
	own := newBranch(network)
	own.enact(t, charter.Amendment{Region: &first})
	own.enact(t, charter.Amendment{Region: &added})
	other := newBranch(network)
	other.enact(t, charter.Amendment{Region: &added})
	other.enact(t, charter.Amendment{Region: &first})
	region := nodetest.Found(t, network, 2, own.amendments...)
	enact := func(change charter.Amendment) {
		other.enact(t, change)
		if err := verdictOn(t, region.Nodes[1], own.enact(t, change)); err != nil {
			t.Fatal(err)
		}
	}
	enact(charter.Amendment{Mends: true})

	treasurer := network.Secret("second treasurer")
	added.Treasurers = append(slices.Clone(added.Treasurers), treasurer.Key())
	enact(charter.Amendment{Region: &added})
	region.Do(charter.Treasury, order.Issue{Number: 1, Amount: 1000}, network.Trustees[:2]...)
	region.Do(charter.Treasury, order.Open{Members: []order.Member{{Key: region.Member(1).Key()}}}, network.Regions[2].Registrars[0])
	spendAll := order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: 1000}
	region.Do(charter.Treasury, spendAll, treasurer)

	config := region.Configs[5]
	region.Stop(5)
	config.ID = 6
	config.Keys = network.NodeKeys("successor")
	added.Nodes = append(slices.Clone(added.Nodes[:4]), config.Keys.Public(6))
	added.Nodes[4].Peer = nodetest.FreeAddress(t)
	enact(charter.Amendment{Region: &added})
	config.Amendments = other.amendments
	config.HomeDir = t.TempDir()
	config.DataDir = t.TempDir()
	config.RunDir = t.TempDir()
	if err := config.Join(region.Nodes[1].Consensus().ClusterID); err != nil {
		t.Fatal(err)
	}
	region.Configs[6] = config
	successor := region.Start(6)
	if err := successor.WaitReady(nodetest.Patience(t)); err != nil {
		t.Fatal(err)
	}

	wantBalance(t, successor, 1, 1000)
	again := region.Sign(charter.Treasury, spendAll, network.Regions[2].Treasurer)
	var answer replica.Answer
	nodetest.Eventually(t, "an answer", func(ctx context.Context) bool {
		answer = successor.Submit(ctx, again)[0]
		return answer.Err == nil
	})
	if answer.Receipt.Refusal != ledger.InsufficientFunds {
		t.Errorf("a payment from the empty treasury got %+v", answer)
	}
}

// Its first entry may be the leader's own work, which no order has preceded.
func TestARegionThatIsAddedAfterARestartStarts(t *testing.T) {
	network := nodetest.Network(t, 1)
	genuine := newBranch(network)
	restarted := *network.Charter.Region(1)
	restarted.Generation++
	genuine.enact(t, charter.Amendment{Region: &restarted})
	genuine.enact(t, charter.Amendment{Region: new(secondRegion(t, network))})
	region := nodetest.Found(t, network, 2, genuine.amendments...)
	for _, n := range region.Nodes {
		nodetest.Eventually(t, "the work that the restart left", func(context.Context) (done bool) {
			_ = n.Store.Read(func(l *ledger.Ledger) { done = !l.Releasable() })
			return done
		})
	}
}
