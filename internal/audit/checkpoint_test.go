package audit_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// sealingStore returns an empty store of Holm's, and a function that adds a sealed volume to it.
func sealingStore(t *testing.T, n islands) (*store.Store, func(entry func(*ledger.Ledger))) {
	ok := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	kept, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: n.Founding, Region: 2, Memory: store.Tiny})
	ok(err)
	t.Cleanup(func() { kept.Close() })
	return kept, func(entry func(*ledger.Ledger)) {
		ok(kept.Apply(store.Position{Index: kept.Applied().Index + 1}, func(l *ledger.Ledger) {
			entry(l)
			l.CloseVolume(l.OpenVolume())
		}))
		seal, _ := kept.OwnSeal(n.Founding)
		ok(kept.Apply(store.Position{Index: kept.Applied().Index + 1}, func(l *ledger.Ledger) { err = l.ApplySeal(seal.Seal(n.Quorum(2, seal))) }))
		ok(err)
	}
}

// An office audits one store of Holm's again and again.
type office struct {
	*testing.T
	islands
	kept        *store.Store
	addVolume   func(entry func(*ledger.Ledger))
	checkpoints audit.Checkpoints
}

// newOffice has audited the first volume.
func newOffice(t *testing.T) *office {
	o := &office{T: t, islands: trade(), checkpoints: audit.Checkpoints{Dir: filepath.Join(t.TempDir(), "audited"), Secret: "ours"}}
	o.kept, o.addVolume = sealingStore(t, o.islands)
	o.addVolume(o.replayHolm)
	o.want(nil, 0)
	return o
}

func (o *office) file() string { return filepath.Join(o.checkpoints.Dir, "2.checkpoint") }

func (o *office) decrypted() []byte {
	saved, err := os.ReadFile(o.file())
	o.ok(err)
	var plain bytes.Buffer
	_, err = audit.DecryptCheckpoint(o.checkpoints, &plain, bytes.NewReader(saved))
	o.ok(err)
	return plain.Bytes()
}

func (o *office) payment() *order.Signed {
	return o.holm.Sign(o.cai.Account, order.Pay{To: o.holm.Treasury().Address(), Amount: 1}, o.cai.Secret)
}

func (o *office) pay(l *ledger.Ledger) { l.Apply(o.Now, o.payment()) }

func (o *office) ok(err error) {
	o.Helper()
	if err != nil {
		o.Fatal(err)
	}
}

// apply adds to the open volume.
func (o *office) apply(entry func(*ledger.Ledger)) {
	o.ok(o.kept.Apply(store.Position{Index: o.kept.Applied().Index + 1}, entry))
}

func (o *office) audit(without store.Held) (audit.DeepReport, error) {
	snapshot, err := o.kept.Snapshot()
	o.ok(err)
	defer snapshot.Close()
	var increment bytes.Buffer
	o.ok(snapshot.WriteIncrement(&increment, without, nil))
	return o.checkpoints.Backup(o.Context(), o.Founding, &increment, without, o.TempDir())
}

// want also demands the report of an audit from the beginning.
func (o *office) want(without store.Held, carriedOn uint64, findings ...audit.Code) audit.DeepReport {
	o.Helper()
	got, err := o.audit(without)
	if err != nil || got.CarriedOnFrom != carriedOn || !slices.Equal(codes(got.Findings), findings) {
		o.Fatalf("the report is %+v, error %v", got, err)
	}
	whole, err := audit.Backup(o.Context(), o.Founding, backupOf(o.T, o.kept), o.TempDir())
	o.ok(err)
	whole.CarriedOnFrom, whole.CheckedEarlier, whole.UnusableCheckpoint, whole.Snapshot = got.CarriedOnFrom, got.CheckedEarlier, got.UnusableCheckpoint, got.Snapshot
	if !reflect.DeepEqual(got, whole) {
		o.Fatalf("the report is %+v, and from the beginning %+v", got, whole)
	}
	return got
}

func TestADeepAuditNeedsNoVolumeFromBeforeItsLastSeal(t *testing.T) {
	o := newOffice(t)
	for closed := uint64(1); closed <= 3; closed++ {
		if passed := o.checkpoints.Passed(2); uint64(len(passed)) != closed {
			t.Fatalf("it has passed %d volumes of %d", len(passed), closed)
		}
		for range 2 { // The second checkpoint lies some pages into the open volume.
			o.want(o.checkpoints.Passed(2), closed)
			for range 40 {
				o.apply(o.pay)
			}
		}
		o.addVolume(o.pay)
		o.want(o.checkpoints.Passed(2), closed)
	}
}

func TestADeepAuditThatFindsSomethingKeepsItsLastCheckpoint(t *testing.T) {
	o := newOffice(t)
	forged, _ := o.holm.Sign(o.cai.Account, o.payment().Body).With(order.Signer{Key: o.cai.Secret.Key()})
	o.addVolume(func(l *ledger.Ledger) { l.Apply(o.Now, forged) })
	o.want(o.checkpoints.Passed(2), 1, audit.ForgedOrder)
	o.want(nil, 0, audit.ForgedOrder)
	o.want(o.checkpoints.Passed(2), 1, audit.ForgedOrder)
}

func TestADeepAuditCarriesOnOnlyFromASealThatItHasChecked(t *testing.T) {
	overwrite := func(change func([]byte) []byte) func(*office) {
		return func(o *office) {
			saved, err := os.ReadFile(o.file())
			o.ok(err)
			o.ok(os.WriteFile(o.file(), change(saved), 0o600))
		}
	}
	// rewrite changes what lies under the encryption.
	rewrite := func(change func([]byte) []byte) func(*office) {
		return func(o *office) {
			var changed bytes.Buffer
			o.ok(audit.EncryptCheckpoint(o.checkpoints, &changed, bytes.NewReader(change(o.decrypted()))))
			o.ok(os.WriteFile(o.file(), changed.Bytes(), 0o600))
		}
	}
	// fork audits one history, and leaves the office with another.
	fork := func(audited, other func(*office)) func(*office) {
		return func(o *office) {
			audited(o)
			o.want(nil, 1)
			o.kept, o.addVolume = sealingStore(o.T, o.islands)
			o.addVolume(o.replayHolm)
			other(o)
		}
	}
	pay, seal := func(o *office) { o.apply(o.pay) }, func(o *office) { o.addVolume(o.pay) }
	for name, c := range map[string]struct {
		spoil func(*office)
		why   string
	}{
		"a changed extract": {rewrite(func(b []byte) []byte { b[0] ^= 1; return b }), "damaged"},
		"a changed state":   {rewrite(func(b []byte) []byte { b[len(b)-100] ^= 1; return b }), "damaged"},
		"half a file":       {rewrite(func(b []byte) []byte { return b[:len(b)/2] }), "damaged"},
		"an empty file":     {rewrite(func([]byte) []byte { return nil }), "damaged"},
		"another version's": {rewrite(func(b []byte) []byte {
			b = b[:len(b)-sha256.Size]
			b[len(b)-1] ^= 1
			checksum := sha256.Sum256(b)
			return append(b, checksum[:]...)
		}), "another version"},
		"another key's":       {func(o *office) { o.checkpoints.Secret = "theirs" }, "another key"},
		"one in the clear":    {func(o *office) { o.ok(os.WriteFile(o.file(), o.decrypted(), 0o600)) }, "another key"},
		"changed ciphertext":  {overwrite(func(b []byte) []byte { b[len(b)/2] ^= 1; return b }), "damaged"},
		"half the ciphertext": {overwrite(func(b []byte) []byte { return b[:len(b)/2] }), "damaged"},
		"older books":         {fork(pay, func(*office) {}), "older"},
		"another open volume": {fork(pay, pay), "another history"},
		"another seal":        {fork(seal, seal), "another history"},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOffice(t)
			c.spoil(o)
			if report, err := o.audit(o.checkpoints.Passed(2)); !errors.Is(err, audit.LacksVolume(1)) || !strings.Contains(report.UnusableCheckpoint, c.why) {
				t.Errorf("without the old volumes the report is %+v, error %v", report, err)
			}
			if report := o.want(nil, 0); !strings.Contains(report.UnusableCheckpoint, c.why) {
				t.Errorf("it began again because %q", report.UnusableCheckpoint)
			}
			o.want(o.checkpoints.Passed(2), uint64(len(o.kept.Volumes())))
		})
	}
}

func TestACheckpointShowsNoMemberWithoutItsSecret(t *testing.T) {
	o := newOffice(t)
	saved, err := os.ReadFile(o.file())
	o.ok(err)
	if key := o.cai.Secret.Key(); bytes.Contains(saved, key[:]) || !bytes.Contains(o.decrypted(), key[:]) {
		t.Error("Cai's key must be in the checkpoint, and only under its encryption")
	}
}

func TestADeepAuditThatCannotSaveItsCheckpointStillReports(t *testing.T) {
	o := newOffice(t)
	o.checkpoints.Dir = filepath.Join(o.file(), "under a file")
	if report, err := o.audit(nil); err != nil || report.Orders == 0 || report.Unsaved == nil {
		t.Errorf("the report is %+v, error %v", report, err)
	}
}
