package replica

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/consensus"
)

// rotated gives region 2 new checkpoint keys, and returns the amendment.
func rotated(t *testing.T, network *chartertest.Network) (amendment []byte) {
	entry := *network.Charter.Region(2)
	entry.Nodes = slices.Clone(entry.Nodes)
	for i, node := range entry.Nodes {
		secret, keys := network.Secret("rotated", node.ID), network.Regions[2].Nodes[node.ID]
		keys.Checkpoint, entry.Nodes[i].CheckpointKey = append(keys.Checkpoint, secret), secret.Key()
	}
	amendment = network.Sign(network.Charter.Next(charter.Amendment{Region: &entry}).Draft())
	amended, err := network.Charter.Amend(amendment)
	if err != nil {
		t.Fatal(err)
	}
	network.Charter = amended
	return amendment
}

func TestAVerdictDoesNotDependOnHowEarlyASliceWasVerified(t *testing.T) {
	network := chartertest.New("fuzz", 2)
	source := certificatetest.NewSource(network, 2, 1, certificate.Exports)
	source.Export(certificate.Export{Payer: 1, Amount: 3}, certificate.Export{Payer: 1, Amount: 4}, certificate.Export{Payer: 1, Amount: 5})
	underOldKeys, forged := source.Slice(0, 1), source.Slice(2, 3)
	forged[len(forged)-1]++
	amendment := rotated(t, network)
	statement := &certificate.Statement{
		Network: network.Charter.Network, Region: 2, Epoch: 1, Number: 1,
		Pairs: []certificate.Pair{{Peer: 1, ExportsMade: 3, Rotations: []certificate.Rotation{{Epoch: 1, Exports: 3}}}},
	}
	statement.Pairs[0].Vouched[certificate.Exports].Roots = []certificate.ShortRoot{certificate.Shorten(source.HeadAt(1).Root, "")}
	limit := statement.Seal(certificatetest.Sign(network, 2, statement))
	proposal := ProposeSlices(underOldKeys, source.Slice(1, 2), forged)

	early, late := loneReplica(t), loneReplica(t)
	for r, prepared := range map[*Replica][]any{early: {early.Prepare(proposal)}, late: nil} {
		results, err := r.Apply(consensus.Run{Index: 3, Entries: []consensus.Entry{
			{Index: 2, Proposals: [][]byte{ProposeNotice(amendment), ProposeNotice(limit)}},
			{Index: 3, Proposals: [][]byte{proposal}, Prepared: prepared},
		}})
		if err != nil {
			t.Fatal(err)
		}
		if got := results[2].([]Imported); got[0].Counts.Credited != 1 || got[1].Counts.Credited != 1 || got[2].Err == nil {
			t.Errorf("prepared %v: %+v", prepared != nil, got)
		}
	}
	if early.Store.Digest() != late.Store.Digest() {
		t.Error("the replicas differ")
	}
}

func TestScreeningVouchesOnlyForTheVeryBytesThatItSaw(t *testing.T) {
	r, source := loneReplica(t), certificatetest.NewSource(fuzzed, 2, 1, certificate.Exports)
	source.Export(certificate.Export{Payer: 1, Amount: 3, Memo: "eggs"}, certificate.Export{Payer: 1, Amount: 4, Memo: "fish"})
	genuine := source.Slice(0, 2)
	reused := slices.Clone(genuine)
	if _, _, err := r.Screen(reused); err != nil || len(r.screened.slices) != 1 {
		t.Fatalf("%d are kept: %v", len(r.screened.slices), err)
	}
	reused[len(reused)-1]++
	results, err := r.Apply(consensus.Run{Index: 2, Entries: []consensus.Entry{{Index: 2, Proposals: [][]byte{ProposeSlices(reused, genuine, genuine)}}}})
	if err != nil {
		t.Fatal(err)
	}
	if got := results[0].([]Imported); got[0].Err == nil || got[1].Counts.Credited != 2 || got[2].Counts.Duplicates != 2 || len(r.screened.slices) != 0 {
		t.Errorf("they came to %+v, and %d are still kept", got, len(r.screened.slices))
	}
}
