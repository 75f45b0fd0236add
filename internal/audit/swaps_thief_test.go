package audit_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

// A stolenKey is a checkpoint key of one of Skerry's machines.
type stolenKey struct {
	node   charter.NodeID
	secret *charter.Secret
}

// keysAgainst returns all that a region must not believe: the keys of idle spares, of nodes that were swapped out
// under amendments that it has, and those which such amendments have retired.
func (r *refit) keysAgainst(victim *ledgertest.Region) (ring []stolenKey) {
	heard := victim.Charter().Number
	named := r.entries[heard]
	for node := charter.NodeID(1); node <= r.lastNode; node++ {
		out := slices.ContainsFunc(r.swaps, func(s madeSwap) bool { return s.dead == node && s.heard <= heard })
		idle := r.isIdle(node) && victim.Charter().Region(1).Node(node) == nil
		for _, secret := range r.Regions[1].Nodes[node].Checkpoint {
			lists := func(entry charter.Region) bool {
				return entry.Machine(node) != nil && entry.Machine(node).CheckpointKey == secret.Key()
			}
			if out || idle || !lists(named) && slices.ContainsFunc(r.entries[:heard], lists) {
				ring = append(ring, stolenKey{node, secret})
			}
		}
	}
	return ring
}

// isIdle reports whether neither the trustees nor Skerry have ever put a machine in service.
func (r *refit) isIdle(node charter.NodeID) bool {
	return !slices.ContainsFunc(r.entries, func(entry charter.Region) bool { return entry.Node(node) != nil }) &&
		!slices.ContainsFunc(r.swaps, func(s madeSwap) bool { return s.spare == node })
}

// attack tries one region in the epochs around its present one, and in one other.
func (r *refit) attack() {
	victim := oneOfThese(r.dice, r.Ledgers...)
	ring, present := r.keysAgainst(victim), victim.Charter().Region(1).Epoch
	for _, epoch := range []uint32{present, present + 1, max(present, 1) - 1, r.dice.Uint32N(present + 1)} {
		if what := r.believes(victim, r.bestThree(ring, victim, epoch), epoch); what != "" {
			r.Fatalf("region %d believes %s of epoch %d by keys that are out of service", victim.ID, what, epoch)
		}
	}
}

// bestThree prefers the keys that a region has for the nodes of an epoch.
func (r *refit) bestThree(ring []stolenKey, victim *ledgertest.Region, epoch uint32) (three []stolenKey) {
	then := charter.Region{Nodes: victim.Charter().Region(1).NodesAt(epoch)}
	ring = slices.Clone(ring)
	r.dice.Shuffle(len(ring), func(i, j int) { ring[i], ring[j] = ring[j], ring[i] })
	for _, mustServe := range []bool{true, false} {
		for _, key := range ring {
			serves := then.Node(key.node) != nil && then.Node(key.node).CheckpointKey == key.secret.Key()
			if serves == mustServe && len(three) < charter.Majority && !slices.ContainsFunc(three, func(k stolenKey) bool { return k.node == key.node }) {
				three = append(three, key)
			}
		}
	}
	slices.SortFunc(three, func(a, b stolenKey) int { return int(a.node) - int(b.node) })
	return three
}

// believes gives a region a forged payment, statement and swap, and names the first that has any effect on the present.
func (r *refit) believes(victim *ledgertest.Region, three []stolenKey, epoch uint32) string {
	switch {
	case len(three) < charter.Majority:
	case victim != r.skerry && r.creditsForgery(victim, three, epoch):
		return "a payment"
	case r.keepsForgedStatement(victim, three, epoch):
		return "a statement"
	case r.followsForgedSwap(victim, three, epoch):
		return "a swap"
	}
	return ""
}

func (r *refit) signAs(three []stolenKey, epoch uint32, note certificate.Note) (quorum certificate.Quorum) {
	pretended := charter.Region{ID: 1, Epoch: epoch, Past: make([][]charter.Node, epoch)}
	for _, key := range three {
		pretended.Nodes = append(pretended.Nodes, charter.Node{ID: key.node, CheckpointKey: key.secret.Key()})
	}
	for i, key := range three {
		var err error
		if quorum[i], err = certificate.Sign(&charter.Charter{Network: r.Charter.Network, Regions: []charter.Region{pretended}}, note, key.node, r.Regions[1].Nodes[key.node]); err != nil {
			r.Fatal(err)
		}
	}
	return quorum
}

func (r *refit) creditsForgery(victim *ledgertest.Region, three []stolenKey, epoch uint32) bool {
	of := r.skerry.Stream(victim.ID, certificate.Exports)
	received := victim.View.Received(of)
	index := max(received.Prefix(), r.skerry.Size(of))
	leaves := ledgertest.CopiesOf((&certificate.Export{Payer: 1, Payee: 1, Amount: 5}).AppendLeaf(nil))
	root, _ := certificate.RootAt(leaves, index+2)
	checkpoint := certificate.Checkpoint{Network: r.Charter.Network, Stream: of, Epoch: epoch, Head: certificate.Head{Size: index + 2, Root: root}}
	raw, _, _ := certificate.CutSlice(leaves, certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: r.signAs(three, epoch, checkpoint)}, certificate.Interval{First: index + 1, End: index + 2})
	counts, _ := victim.Take(raw)
	return counts != ledger.Counts{} || len(victim.View.Halts()) > 0
}

func (r *refit) keepsForgedStatement(victim *ledgertest.Region, three []stolenKey, epoch uint32) bool {
	const number = 1 << 30
	statement := &certificate.Statement{Network: r.Charter.Network, Region: 1, Epoch: epoch, Number: number}
	_, _ = victim.Take(statement.Seal(r.signAs(three, epoch, statement)))
	for held := range victim.View.NoticesOf(ledger.Statement, 1) {
		if held.Number == number {
			return true
		}
	}
	return len(victim.View.Halts()) > 0
}

func (r *refit) followsForgedSwap(victim *ledgertest.Region, three []stolenKey, epoch uint32) bool {
	was := *victim.Charter().Region(1)
	swap := charter.Swap{Network: r.Charter.Network, Region: 1, Epoch: epoch + 1, Dead: 1, Spare: r.lastNode, Lineage: 9}
	if then := was.NodesAt(epoch); len(then) > 0 {
		swap.Dead = oneOfThese(r.dice, then...).ID
	}
	for _, entry := range r.entries[:victim.Charter().Number+1] {
		if entry.Epoch <= epoch && len(entry.Spares) > 0 {
			swap.Spare = oneOfThese(r.dice, entry.Spares...).ID
		}
	}
	signed, err := charter.Sign(swap.Draft(), three[0].secret, three[1].secret, three[2].secret)
	if err != nil {
		r.Fatal(err)
	}
	rivals := len(victim.View.RivalSwaps(victim.Charter()))
	_, _ = victim.Take(signed)
	return !sameNodes(victim.Charter().Region(1), &was) || len(victim.View.RivalSwaps(victim.Charter())) > rivals
}

func TestTheThiefOfSparesWouldBeBelievedWithThreeNodesKeys(t *testing.T) {
	t.Parallel()
	for what, forge := range map[string]func(*refit, *ledgertest.Region, []stolenKey, uint32) bool{
		"payment": (*refit).creditsForgery, "statement": (*refit).keepsForgedStatement, "swap": (*refit).followsForgedSwap,
	} {
		r := beginRefit(t, 0)
		var three []stolenKey
		for _, node := range r.home().Nodes[:charter.Majority] {
			three = append(three, stolenKey{node.ID, r.Regions[1].Nodes[node.ID].Checkpoint[0]})
		}
		if !forge(r, r.holm, three, r.home().Epoch) {
			t.Errorf("his %s is too poor a forgery to test anything", what)
		}
	}
}
