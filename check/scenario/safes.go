package scenario

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// privateMemo is in the ledger, and must be in no file that leaves the nodes.
const privateMemo = "Jqx7Vw-Zk3fY for the midwife"

// safes looks into what is carried out of the building: backups that were cut short while nodes failed, and bundles for support.
func safes(t *trial) {
	r := t.Regions()[0]
	v := t.crowd.Visit(r)
	v.Must(v.Sign(v.Town.Rich[60], order.Pay{To: v.Town.Rich[0].Address, Amount: 1, Memo: privateMemo}))
	backup := t.NewFile("backup")
	add := []string{"backup", "make", backup, "--region", r.Name}
	t.Do(add...)
	t.trade(100)
	t.repeatUnderFaults(r, 15*time.Second, 0.5, func(t *trial) {
		made := t.cutShort(t.Office(), add...)
		verified := t.Run("backup", "verify", backup)
		t.Record.Expect(promise.Backups, verified.Exit == 0, "after %v, verify: %v", made, verified)
	})
	for name, content := range filesIn(os.DirFS(backup)) {
		t.Record.Expect(promise.Backups, !bytes.Contains(content, []byte(privateMemo)), "a memo can be read in the backup's %s", name)
	}
	t.finish()
	t.damageBackup(r)
	t.searchBundle(r)
	m := v.AnyMachine()
	t.searchBundle(r, "--home", m.Path(), "--log", t.Path("logs", m.Name+".log"))
}

// filesIn returns the content of each file, by its path.
func filesIn(tree fs.FS) map[string][]byte {
	files := map[string][]byte{}
	rig.Must(fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = fs.ReadFile(tree, path)
		}
		return err
	}))
	return files
}

// damageBackup demands that a new backup is refused under another key, and with one bit flipped in any of its files.
func (t *trial) damageBackup(r *rig.Region) {
	backup, otherKey := t.NewFile("backup"), t.NewFile("key")
	t.Do("backup", "make", backup, "--region", r.Name)
	t.Do("backup", "key", otherKey)
	result := t.Run("backup", "verify", backup, "--backup-key", otherKey)
	t.Record.Expect(promise.Backups, result.Exit != 0, "verify, under another key: %v", result)
	for name, content := range filesIn(os.DirFS(backup)) {
		if len(content) == 0 {
			continue
		}
		damaged, at := slices.Clone(content), t.IntN(len(content))
		damaged[at] ^= 1
		rig.Must(os.WriteFile(filepath.Join(backup, name), damaged, 0o600))
		result := t.Run("backup", "verify", backup)
		t.Record.Expect(promise.Backups, result.Exit != 0, "verify, with byte %d of %s damaged: %v", at, name, result)
		rig.Must(os.WriteFile(filepath.Join(backup, name), content, 0o600))
	}
	t.Do("backup", "verify", backup)
}

// searchBundle demands that a bundle has no officer's secret, no memo and no member's address.
func (t *trial) searchBundle(r *rig.Region, flags ...string) {
	file := t.NewFile("bundle") + ".zip"
	result := t.Run(append([]string{"doctor", "--dns", t.SpareAddress(0), "--bundle", file}, flags...)...)
	bundle, err := zip.OpenReader(file)
	if err != nil {
		rig.Fail("no bundle was written: %v", result)
	}
	defer bundle.Close()
	private := []string{privateMemo, "PRIVATE KEY"}
	for _, secret := range append(slices.Clone(t.Trustees), r.Operator, r.Registrar, r.Treasurer) {
		text, err := secret.MarshalText()
		rig.Must(err)
		private = append(private, string(text))
	}
	town := t.crowd.Towns[r.ID]
	for _, member := range slices.Concat(town.Rich, town.Poor) {
		private = append(private, t.written(member))
	}
	for name, content := range filesIn(bundle) {
		found := slices.DeleteFunc(slices.Clone(private), func(text string) bool { return !bytes.Contains(content, []byte(text)) })
		t.Record.Expect(promise.Bundles, len(found) == 0, "a bundle's %s has %q", name, found)
	}
}
