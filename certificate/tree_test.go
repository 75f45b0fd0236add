package certificate_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
)

// reference builds the same tree with the library that transparency logs use.
func reference(t *testing.T, source *certificatetest.Source) *testonly.Tree {
	tree := testonly.New(rfc6962.DefaultHasher)
	err := source.Leaves(0, source.Size(), func(leaf []byte) bool {
		tree.AppendData(slices.Concat(referenceSalt(source, tree.Size()), leaf))
		return true
	})
	if err != nil {
		t.Fatal(err)
	}
	return tree
}

func TestRootsAreThoseOfRFC6962(t *testing.T) {
	source := payments(600)
	tree := reference(t, source)
	for size := range source.Size() + 1 {
		want := certificate.Head{Size: size, Root: certificate.Hash(tree.HashAt(size))}
		frontier, err := certificate.NewFrontier(source, size)
		if err != nil || frontier.Head() != want || source.HeadAt(size) != want {
			t.Fatalf("at size %d: frontier %v, storage %v, want %v (%v)", size, frontier.Head(), source.HeadAt(size), want, err)
		}
	}
	if source.Head() != source.HeadAt(600) {
		t.Error("appending gave another root")
	}
}

func TestALoneCertificateCarriesItsAuditPath(t *testing.T) {
	source := payments(77)
	tree, checkpoint := reference(t, source), source.Checkpoint(77)
	for index := range source.Size() {
		path, err := tree.InclusionProof(index, 77)
		if err != nil || !bytes.Contains(source.SliceUnder(checkpoint, index, index+1), slices.Concat(path...)) {
			t.Fatalf("certificate %d lacks its audit path (%v)", index, err)
		}
	}
}

func TestEveryRunOfEverySmallStreamVerifiesAndKnowsItsRoots(t *testing.T) {
	source := payments(70)
	tree := reference(t, source)
	var verifier certificate.Verifier
	var slice certificate.Slice
	for size := uint64(1); size <= 70; size++ {
		checkpoint := source.Checkpoint(size)
		for first := range size {
			for end := first + 1; end <= size; end++ {
				if err := verifier.Slice(network.Charter, source.SliceUnder(checkpoint, first, end), &slice); err != nil {
					t.Fatalf("%v of %d: %v", span(first, end), size, err)
				}
				for _, at := range []uint64{first - 1, first, (first + end) / 2, end, end + 1, size} {
					root, proved := slice.RootAt(at)
					if proved != (first <= at && at <= end || at == size) || proved && root != certificate.Hash(tree.HashAt(at)) {
						t.Fatalf("%v of %d: root at %d is %v, %v", span(first, end), size, at, root, proved)
					}
				}
			}
		}
	}
}

func TestAStoredFrontierCarriesOn(t *testing.T) {
	source := payments(100)
	var frontier certificate.Frontier
	source.Leaves(0, 100, func(leaf []byte) bool {
		stored, _ := frontier.AppendBinary(nil)
		if frontier.UnmarshalBinary(stored[:len(stored)-1]) == nil || frontier.UnmarshalBinary(stored) != nil {
			t.Fatalf("the frontier of size %d is misread", frontier.Size())
		}
		frontier.Append(certificate.NewSalter(secretOf(source)), leaf, func(certificate.Subtree, certificate.Hash) {})
		return true
	})
	if frontier.Head() != source.Head() {
		t.Errorf("got %v, want %v", frontier.Head(), source.Head())
	}
}

var errDisk = errors.New("the disk failed")

type lostHashes struct{ certificate.Storage }

func (lostHashes) Kept(certificate.Subtree) (certificate.Hash, error) {
	return certificate.Hash{}, errDisk
}

type lostLeaves struct{ certificate.Storage }

func (s lostLeaves) Leaves(first, end uint64, visit func([]byte) bool) error {
	return s.Storage.Leaves(first, end-1, visit)
}

func TestRootsAreRightInAnyOrderAndReadNoLeafThatWasNoted(t *testing.T) {
	source := payments(70)
	tree := reference(t, source)
	var roots certificate.Roots
	for _, size := range rand.Perm(71) {
		if root, err := roots.At(source, uint64(size)); err != nil || root != certificate.Hash(tree.HashAt(uint64(size))) {
			t.Fatalf("the root at %d is %v (%v)", size, root, err)
		}
	}
	roots.Forget()
	secret, _ := source.Secret(0)
	salter, next := certificate.NewSalter(secret), uint64(32)
	_ = source.Leaves(next, 60, func(leaf []byte) bool {
		roots.Note(salter, next, leaf)
		next++
		return true
	})
	for size := uint64(60); size > 32; size-- {
		if root, err := roots.At(lostLeaves{source}, size); err != nil || root != certificate.Hash(tree.HashAt(size)) {
			t.Fatalf("from noted leaves, the root at %d is %v (%v)", size, root, err)
		}
	}
}

type lostSecret struct{ certificate.Storage }

func (lostSecret) Secret(uint32) (certificate.Secret, error) { return certificate.Secret{}, errDisk }

func TestBrokenStorageGivesAnErrorAndNoSlice(t *testing.T) {
	source := payments(100)
	for _, storage := range []certificate.Storage{lostHashes{source}, lostLeaves{source}, lostSecret{source}} {
		if _, _, err := certificate.CutSlice(storage, source.Checkpoint(100), span(40, 50)); err == nil {
			t.Errorf("%T gave a slice", storage)
		}
		if _, err := certificate.RootAt(storage, 99); err == nil {
			t.Errorf("%T gave a root", storage)
		}
	}
}
