package archive_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"path"
	"slices"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/archive"
	"kestrelsound.coop/islandline/internal/store/volume"
)

func (n *node) contentOf(path string) []byte {
	file := must(n.disk.Open(path))
	defer file.Close()
	return must(io.ReadAll(file))
}

func TestACopyShowsNothingOfItsVolume(t *testing.T) {
	n := newNode(t)
	plain := n.volume(1)
	n.tend()
	copied := n.contentOf(n.copyOf(1, "/a"))
	for piece := range slices.Chunk(plain, 8) {
		if bytes.Contains(copied, piece) {
			t.Fatalf("the copy has %x", piece)
		}
	}
	if !bytes.Equal(copied, n.contentOf(n.copyOf(1, "/b"))) {
		t.Error("two copies differ, so nodes that share a drive would keep replacing each other's")
	}
	label := n.books.Volumes()[0]
	if _, err := n.Read([]byte("another secret"), label, 0, volume.PageBytes, func([]byte) bool { return true }); err == nil {
		t.Error("it was read without the region's secret")
	}
}

func TestACopyThatWasAlteredWithCareIsNeitherBelievedNorKept(t *testing.T) {
	n := newNode(t)
	n.tend()
	name := n.copyOf(1, "/a")
	sound := n.contentOf(name)
	altered := slices.Clone(sound[:len(sound)-sha256.Size])
	altered[9] ^= 1
	sum := sha256.Sum256(append([]byte(path.Base(name)), altered...))
	n.overwrite(name, 0, append(altered, sum[:]...))
	if _, damaged, _ := archive.Verify(t.Context(), n.disk, "/a"); len(damaged) > 0 {
		t.Fatal("the test's checksum is not the archive's")
	}
	n.expect(oldest, nil)
	if n.tend(); !bytes.Equal(n.contentOf(name), sound) {
		t.Error("it was not made again")
	}
}

func TestByDefaultAVolumeStaysForAsLongAsAPayrollLooksBack(t *testing.T) {
	n := newNode(t, func(n *node) { n.keepsByAge = true })
	n.now = n.now.Add(399 * 24 * time.Hour)
	n.closeVolume()
	n.closeVolume()
	n.seal()
	n.tend()
	n.expect(nil, nil)
	n.now = n.now.Add(2 * 24 * time.Hour)
	n.tend()
	n.expect(oldest, nil) // The fourth ended when the fifth began.
}

func TestNoRuleTakesAnArchiveOutOfReachForALoss(t *testing.T) {
	n := newNode(t)
	n.tend()
	for _, dir := range dirs {
		must(0, n.disk.Rename(dir+"/islandline-archive", dir+"/away"))
	}
	for range 2 { // Before the node has noticed, and after.
		err := n.books.View(func(view *store.View) error {
			ledger.InReach(func() { view.Posting(0, 1) })
			return nil
		})
		if absent, _ := errors.AsType[volume.OutOfReach](err); !absent.Archived {
			t.Errorf("a read that may pass over lost history ended with %v", err)
		}
		n.Look()
	}
}
