package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// archive has volumes leave for three drives while nodes fail. The drives then go out of reach, and old orders come again.
// One dies and is replaced, and in the end the other two are lost.
func archive(t *trial) {
	r := t.Regions()[0]
	v := t.crowd.Visit(r)
	payer, payee := v.Open(1, float)[0], v.Open(1, 0)[0]
	const secret = "a memo that no drive may show"
	old := v.Sign(payer, order.Pay{To: payee.Address, Amount: 70, Memo: secret})
	undated := v.SignAs(payer.Address, order.ID{15: 1}, 0, order.Pay{To: payee.Address, Amount: 71}, payer.Secret)
	v.Must(old)
	v.Must(undated)
	t.trade(150)
	drives := t.setUpArchive(r)
	t.amidst(r, "volumes leave for the archive", promise.Archive, func(*rig.Region) {
		t.repeatUnderFaults(r, 15*time.Second, 0)
		t.awaitArchived(r)
	})
	for _, drive := range drives {
		t.Record.Expect(promise.Archive, !holdsText(drive, secret), "a drive of the archive shows a memo")
	}

	t.amidst(r, "the archive is out of reach", promise.Archive, func(*rig.Region) {
		for _, drive := range drives {
			rig.Must(os.Rename(drive, drive+"-away"))
		}
		t.killSome(r)
		t.emptySome(r)
		for _, m := range r.Machines() {
			v.Once(old, m, crowd.Patience)
			v.Once(undated, m, crowd.Patience)
		}
		t.crowd.RetryTheDecided(r)
		t.Record.Expect(promise.Archive, t.crosses(t.Regions()[1], r) && t.crosses(r, t.Regions()[1]), "with the archive out of reach, trade stopped")
		left := t.summaryOf(r, payer).Balance
		t.Record.Expect(promise.Archive, left == float-141, "two old payments of 141 in all were sent again, and have taken %d", float-left)
		for _, drive := range drives[:2] {
			rig.Must(os.Rename(drive+"-away", drive))
		}
	})

	t.amidst(r, "a drive of the archive is replaced, and the others are then lost", promise.Archive, func(*rig.Region) {
		t.stopTrade()
		rig.Must(os.Mkdir(drives[2], 0o700))
		t.Do("archive", "init", drives[2])
		t.killSome(r)
		var verified rig.Result
		refilled := rig.Within(patience, func() bool {
			verified = t.Run("archive", "verify", drives[2])
			return verified.Exit == 0 && hasAllOf(drives[2], drives[0]) && hasAllOf(drives[2], drives[1])
		})
		t.Record.Expect(promise.Archive, refilled, "a new drive was not filled from the others: %v", verified)
		for _, drive := range drives[:2] {
			rig.Must(os.Rename(drive, drive+"-lost"))
		}
	})
	for _, s := range []*crowd.Sent{old, undated} {
		answer := v.Insist(s)
		t.Record.Expect(promise.Archive, answer.Answer == record.Applied, "with one copy in reach, an old payment was told %s %s", answer.Answer, answer.Code)
	}
	t.finish(promise.Archive)
}

// archivedBackup is restore, where the lost machines and their successors put two histories' volumes in one archive.
func archivedBackup(t *trial) {
	t.restore(func(r *rig.Region) {
		t.setUpArchive(r)
		t.awaitArchived(r)
	}, stayOff)
	t.Record.Expect(promise.Archive, t.Record.Settled, "a region that was restored beside its archive did not settle")
}

func (t *trial) setUpArchive(r *rig.Region) (drives []string) {
	for i := range 3 {
		drives = append(drives, t.NewFile("archive"))
		rig.Must(os.Mkdir(drives[i], 0o700))
		t.Do("archive", "init", drives[i])
	}
	for _, m := range t.shuffled(r) {
		m.Configure(map[string]any{"archive": map[string]any{"dirs": drives, "keep_volumes": 1}})
		t.install(m, rig.Current, promise.Archive)
	}
	return drives
}

// awaitArchived waits until no node has the first three volumes.
func (t *trial) awaitArchived(r *rig.Region) {
	gone := rig.Within(patience, func() bool {
		kept, _ := filepath.Glob(t.Path("homes", r.Name+"-*/data/store/volumes/0000000[1-3].vol"))
		return len(kept) == 0
	})
	if !t.Record.Expect(promise.Archive, gone, "old volumes never left the nodes") {
		rig.Fail("nothing was archived")
	}
}

// hasAllOf reports whether a drive has a file for each volume that another has.
func hasAllOf(drive, other string) bool {
	files, _ := filepath.Glob(other + "/islandline-archive/[0-9]*-*")
	return !slices.ContainsFunc(files, func(file string) bool {
		copies, _ := filepath.Glob(drive + "/islandline-archive/" + filepath.Base(file)[:8] + "-*")
		return len(copies) == 0
	})
}
