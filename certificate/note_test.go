package certificate_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

// signAs signs whatever it is given with a node's first key, as a thief would.
func signAs(region charter.RegionID, node charter.NodeID, n certificate.Note) certificate.Signature {
	return certificate.Signature{Node: node, Bytes: network.Regions[region].Nodes[node].Checkpoint[0].Sign(n.Text())}
}

func TestOnlyThreeDistinctNodesOfTheSourceCertify(t *testing.T) {
	source := payments(5)
	checkpoint := source.Checkpoint(5).Checkpoint
	one, two, five := signAs(1, 1, checkpoint), signAs(1, 2, checkpoint), signAs(1, 5, checkpoint)
	var verifier certificate.Verifier
	if err := verifier.Checkpoint(network.Charter, certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: certificate.Quorum{one, two, five}}); err != nil {
		t.Fatal(err)
	}
	for name, quorum := range map[string]certificate.Quorum{
		"two signatures":           {one, two, {Node: 3}},
		"one node twice":           {one, two, two},
		"one node, first and last": {one, two, one},
		"one node under two names": {one, two, {Node: 3, Bytes: two.Bytes}},
		"the destination's node":   {one, two, signAs(2, 3, checkpoint)},
		"a node that never was":    {one, two, {Node: 6, Bytes: five.Bytes}},
		"another size":             {one, two, signAs(1, 3, source.Checkpoint(4).Checkpoint)},
	} {
		raw := source.SliceUnder(certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: quorum}, 0, 5)
		if err := verifier.Slice(network.Charter, raw, new(certificate.Slice)); !errors.Is(err, certificate.ErrNoQuorum) {
			t.Errorf("verifying %s: %v", name, err)
		}
		if _, err := certificate.Combine(network.Charter, checkpoint, quorum[:]...); !errors.Is(err, certificate.ErrNoQuorum) {
			t.Errorf("combining %s: %v", name, err)
		}
	}
}

func TestCombiningPassesOverBadSignatures(t *testing.T) {
	checkpoint := payments(5).Checkpoint(5).Checkpoint
	one, four, five := signAs(1, 1, checkpoint), signAs(1, 4, checkpoint), signAs(1, 5, checkpoint)
	quorum, err := certificate.Combine(network.Charter, checkpoint, five, certificate.Signature{Node: 1}, five, four, one)
	if err != nil || quorum != (certificate.Quorum{one, four, five}) {
		t.Errorf("got %v (%v)", quorum, err)
	}
}

// rotated returns the charter after node 1 of region 1 has changed its keys.
func rotated(t *testing.T) *charter.Charter {
	region := *network.Charter.Region(1)
	region.Nodes = slices.Clone(region.Nodes)
	region.Nodes[0] = network.NodeKeys("rotated").Public(1)
	amended, err := network.Charter.Preview(network.Charter.Next(charter.Amendment{Region: &region}))
	if err != nil {
		t.Fatal(err)
	}
	return amended
}

func TestEachEpochHasItsOwnKeys(t *testing.T) {
	amended, old := rotated(t), payments(5).Checkpoint(5)
	next := certificate.SignedCheckpoint{Checkpoint: old.Checkpoint}
	next.Epoch++
	fresh, err := certificate.Sign(amended, next.Checkpoint, 1, network.NodeKeys("rotated"))
	next.Quorum = certificate.Quorum{fresh, signAs(1, 2, next), signAs(1, 3, next)}
	var verifier certificate.Verifier
	if err := errors.Join(err, verifier.Checkpoint(amended, old), verifier.Checkpoint(amended, next)); err != nil {
		t.Fatal(err)
	}
	if err := verifier.Checkpoint(network.Charter, next); !errors.Is(err, certificate.ErrUnknownSigner) {
		t.Errorf("without the amendment: %v", err)
	}
	retired, mixed := next, next
	retired.Quorum[0], mixed.Quorum[2] = signAs(1, 1, next), old.Quorum[2]
	if verifier.Checkpoint(amended, retired) == nil || verifier.Checkpoint(amended, mixed) == nil {
		t.Error("the old epoch spoke for the new")
	}
	if _, err := certificate.Sign(amended, next.Checkpoint, 1, network.Regions[1].Nodes[1]); err == nil {
		t.Error("signed without the epoch's secret")
	}
}

func TestAVerifierChecksACheckpointOnceForEachCharter(t *testing.T) {
	checkpoint := payments(5).Checkpoint(5)
	var verifier certificate.Verifier
	for range 3 {
		if err := verifier.Checkpoint(network.Charter, checkpoint); err != nil || verifier.SignaturesChecked() != 3 {
			t.Fatalf("%d signatures checked (%v)", verifier.SignaturesChecked(), err)
		}
	}
	other := chartertest.New("another", 3).Charter
	if err := verifier.Checkpoint(other, checkpoint); !errors.Is(err, certificate.ErrWrongNetwork) {
		t.Errorf("in another network: %v", err)
	}
	other.Network = network.Charter.Network
	if err := verifier.Checkpoint(other, checkpoint); !errors.Is(err, certificate.ErrNoQuorum) {
		t.Errorf("under other keys: %v", err)
	}
}

func TestACheckpointIsASignedNote(t *testing.T) {
	checkpoint := payments(5).Checkpoint(5)
	var verifiers []note.Verifier
	for _, node := range network.Charter.Region(1).Nodes {
		key, _ := note.NewEd25519VerifierKey(fmt.Sprint("islandline/1/", node.ID), node.CheckpointKey[:])
		verifier, _ := note.NewVerifier(key)
		verifiers = append(verifiers, verifier)
	}
	text, err := checkpoint.Note(network.Charter)
	if err != nil {
		t.Fatal(err)
	}
	if opened, err := note.Open(text, note.VerifierList(verifiers...)); err != nil || len(opened.Sigs) != 3 {
		t.Errorf("%s: %v", text, err)
	}
}
