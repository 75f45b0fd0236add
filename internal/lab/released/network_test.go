package released

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/order"
)

// stopped unpacks a network in which region 1 was restored, and has made two of its four corrections, or from level 4 all.
// Four members have purses abroad. Two recalls, a load and two payments are on the drive.
func stopped(t *testing.T, release string) (*Network, Notes) {
	t.Parallel()
	archive, err := zip.OpenReader("testdata/" + release + "/network.zip")
	Check(t, err)
	defer archive.Close()
	dir := t.TempDir()
	Check(t, os.CopyFS(dir, archive))

	text, err := os.ReadFile(filepath.Join(dir, NotesFile))
	Check(t, err)
	var notes Notes
	Check(t, json.Unmarshal(text, &notes))
	founding, err := charter.Read(notes.Founding)
	Check(t, err)
	return At(t, dir, founding, notes.Stopped.Add(time.Minute)), notes
}

func (n *Network) belowFloor() bool { return n.Charter.NetworkLevel() < charter.Floor }

func wantHandedOver(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, node.ErrBelowFloor) {
		t.Errorf("books from below the floor were not left to 0.3: %v", err)
	}
}

func wantSound(t *testing.T, report audit.DeepReport, digest uint64) {
	t.Helper()
	if got := uint64(report.Snapshot.Digest); got != digest {
		t.Errorf("the digest is %016x, and the release's was %016x", got, digest)
	}
	if len(report.Snapshot.Volumes) == 0 {
		t.Error("no volume is closed")
	}
	sameLines(t, "the deep audit finds", findings(report), nil)
}

func TestEachDisksUnappliedLogLeadsToTheReleasesDigest(t *testing.T) {
	eachRelease(t, replayDisks)
}

func replayDisks(t *testing.T, release string) {
	network, notes := stopped(t, release)
	for _, port := range network.Ports {
		for _, config := range port.Configs {
			want := notes.Digests[config.Region]
			if uint64(Salvage(t, config, node.StoreOnly).Snapshot.Digest) == want {
				t.Errorf("%s has no unapplied log", config.DataDir)
			}
			if network.belowFloor() {
				_, err := node.Salvage(config, t.TempDir(), node.WholeLog, io.Discard)
				wantHandedOver(t, err)
				continue
			}
			wantSound(t, Salvage(t, config, node.WholeLog), want)
		}
	}
}

func TestTheReleasesBackupPassesTheDeepAuditAndRestoresANode(t *testing.T) {
	eachRelease(t, restoreBackup)
}

func restoreBackup(t *testing.T, release string) {
	network, notes := stopped(t, release)
	text, err := os.ReadFile(filepath.Join(network.Dir, BackupKeyFile))
	Check(t, err)
	key, err := backup.ParseKey(text)
	Check(t, err)
	newest, err := backup.Dir{FS: vfs.Default, Path: filepath.Join(network.Dir, BackupDir), Key: key}.Newest()
	Check(t, err)

	whole := newest.Whole()
	defer whole.Close()
	report, err := audit.Backup(t.Context(), network.Charter, whole, t.TempDir())
	Check(t, err)
	wantSound(t, report, notes.BackupDigest)

	config := network.Ports[1].Configs[0]
	Check(t, os.RemoveAll(config.DataDir))
	again := newest.Whole()
	defer again.Close()
	if network.belowFloor() {
		wantHandedOver(t, node.RestoreNode(config, again))
		return
	}
	Check(t, node.RestoreNode(config, again))
	wantSound(t, Salvage(t, config, node.StoreOnly), notes.BackupDigest)
}

func TestAStoppedNetworkGoesOnAsItDidUnderTheRelease(t *testing.T) {
	eachRelease(t, resume)
}

func resume(t *testing.T, release string) {
	network, notes := stopped(t, release)
	if network.belowFloor() {
		config := network.Ports[0].Configs[0]
		before := Salvage(t, config, node.StoreOnly).Snapshot.Digest
		_, err := node.Open(config)
		wantHandedOver(t, err)
		wantSound(t, Salvage(t, config, node.StoreOnly), uint64(before))
		return
	}
	for _, port := range network.Ports {
		port.Start()
	}
	sameLines(t, "the story ends", network.Resume(notes.Orders), notes.Ending)
	network.markReconciled()
	sameLines(t, "the books say", network.Books(), booksOnceResumed)
}

// markReconciled ends the recovery of region 1. From level 2 no purse goes home until then.
func (n *Network) markReconciled() {
	if !n.Charter.Switched() {
		return
	}
	mark := order.Reconcile{Reconciled: []order.Pair{{Peer: 2, Generation: 1}}}
	unsigned := order.Order{Network: n.Charter.Network, Region: 1, ID: order.NewID(), Body: mark, Generation: 1}
	signed, err := unsigned.Sign(n.Trustees[:2]...)
	Check(n.t, err)
	Check(n.t, n.Submit(signed).Err)
	n.Settle()
}

var booksOnceResumed = []string{
	"in region 1 Treasury has 500", "in region 1 Ada has 507", "in region 1 Ben has 987", "in region 1 Dan has 1000",
	"in region 1 the purse of account 2 has 100",
	"in region 2 Treasury has 500", "in region 2 Cai has 1073", "in region 2 Eve has 923", "in region 2 Fay has 1000",
	"in region 2 the purse of account 1 has 410",
}
