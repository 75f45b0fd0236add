package audit_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/store"
)

func TestABackupThatBringsItsOwnTrusteesIsNeitherVerifiedNorInstalled(t *testing.T) {
	n := trade()
	open := func(founding *charter.Charter) *store.Store {
		opened, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: founding, Region: 2, Memory: store.Tiny})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { opened.Close() })
		return opened
	}
	doctored := *n.Founding
	doctored.Trustees.Keys = slices.Clone(doctored.Trustees.Keys)
	doctored.Trustees.Keys[0] = n.Secret("keeper").Key() // One more would make the charter invalid.
	for _, inBackup := range []*charter.Charter{n.Founding, &doctored} {
		kept := open(inBackup)
		if err := kept.Apply(store.Position{Index: 1}, n.replayHolm); err != nil {
			t.Fatal(err)
		}
		genuine := inBackup == n.Founding
		if _, err := audit.Backup(t.Context(), n.Founding, backupOf(t, kept), t.TempDir()); (err == nil) != genuine {
			t.Errorf("verifying a backup, genuine %t: %v", genuine, err)
		}
		if _, err := open(n.Founding).Install(backupOf(t, kept)); (err == nil) != genuine {
			t.Errorf("installing a backup, genuine %t: %v", genuine, err)
		}
	}
}

func TestTheAuditFindsTwoAmendmentsOfOneNumber(t *testing.T) {
	n := trade()
	var amendments [][]byte
	for _, reason := range []string{"one", "another"} {
		amendments = append(amendments, n.Sign(n.Founding.Next(charter.Amendment{Reason: reason}).Draft()))
	}
	if got := codes(audit.Statements(n.Founding, amendments).Findings); !slices.Contains(got, audit.CharterForked) {
		t.Errorf("it finds %v", got)
	}
}
