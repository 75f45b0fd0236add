package audit_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func TestABackupWhoseHistoryIsNotTheOneSealedIsRefused(t *testing.T) {
	n := trade()
	for _, genuine := range []bool{true, false} {
		kept, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: n.Founding, Region: 2, Memory: store.Tiny})
		if err != nil {
			t.Fatal(err)
		}
		defer kept.Close()
		closing := kept.Apply(store.Position{Index: 1}, func(l *ledger.Ledger) {
			n.replayHolm(l)
			l.CloseVolume(1)
		})
		seal, _ := kept.OwnSeal(n.Founding)
		if !genuine {
			seal.Root[0]++
		}
		var sealing error
		applying := kept.Apply(store.Position{Index: 2}, func(l *ledger.Ledger) { sealing = l.ApplySeal(seal.Seal(n.Quorum(2, seal))) })
		if err := errors.Join(closing, sealing, applying); err != nil {
			t.Fatal(err)
		}
		_, err = audit.Backup(t.Context(), n.Founding, backupOf(t, kept), t.TempDir(), audit.Bookmarks{})
		if genuine && err != nil || !genuine && !errors.Is(err, store.ErrBrokenSeal) {
			t.Errorf("verifying a backup, genuine %t: %v", genuine, err)
		}
		if genuine {
			auditFromTheSeal(t, n, kept)
		}
	}
}

// auditFromTheSeal adds a payment to a store whose one volume is sealed, and a forged one.
func auditFromTheSeal(t *testing.T, n islands, kept *store.Store) {
	bookmarks := audit.Bookmarks{Dir: t.TempDir()}
	verify := func() (audit.DeepReport, error) {
		return audit.Backup(t.Context(), n.Founding, backupOf(t, kept), t.TempDir(), bookmarks)
	}
	apply := func(signed *order.Signed) {
		if err := kept.Apply(store.Position{Index: kept.Applied().Index + 1}, func(l *ledger.Ledger) { l.Apply(n.Now, signed) }); err != nil {
			t.Fatal(err)
		}
	}
	pay := order.Pay{To: n.holm.Treasury().Address(), Amount: 1}
	apply(n.holm.Sign(n.cai.Account, pay, n.cai.Secret))
	for after := range uint64(2) {
		if report, err := verify(); err != nil || len(report.Findings) > 0 || report.After != after || (report.Orders == 1) != (after == 1) {
			t.Errorf("the report is %+v, error %v", report, err)
		}
	}
	sound := backupOf(t, kept)
	forged, _ := n.holm.Sign(n.cai.Account, pay).With(order.Signer{Key: n.cai.Secret.Key()})
	apply(forged)
	if report, err := verify(); err != nil || !slices.Equal(codes(report.Findings), []audit.Code{audit.ForgedOrder}) {
		t.Errorf("with a forgery after the seal, the report is %+v, error %v", report, err)
	}
	_, bookmarking := audit.Backup(t.Context(), n.Founding, sound, t.TempDir(), bookmarks)
	if err := errors.Join(bookmarking, kept.DropVolume(1)); err != nil {
		t.Fatal(err)
	}
	if _, err := verify(); err == nil || !strings.Contains(err.Error(), "lacks volume 1") {
		t.Errorf("without the volume before the bookmark: %v", err)
	}
}
