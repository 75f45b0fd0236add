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
		_, err = audit.Backup(t.Context(), n.Founding, backupOf(t, kept), t.TempDir())
		if genuine && err != nil || !genuine && !errors.Is(err, store.ErrBrokenSeal) {
			t.Errorf("verifying a backup, genuine %t: %v", genuine, err)
		}
		if !genuine {
			continue
		}
		forged, _ := n.holm.Sign(n.cai.Account, order.Pay{To: n.holm.Treasury().Address(), Amount: 1}).With(order.Signer{Key: n.cai.Secret.Key()})
		if err := kept.Apply(store.Position{Index: 3}, func(l *ledger.Ledger) { l.Apply(n.Now, forged) }); err != nil {
			t.Fatal(err)
		}
		report, err := audit.Backup(t.Context(), n.Founding, backupOf(t, kept), t.TempDir())
		if err != nil || !slices.Equal(codes(report.Findings), []audit.Code{audit.ForgedOrder}) {
			t.Errorf("with a forgery after the seal, the report is %+v, error %v", report, err)
		}
		if err := kept.DropVolume(1); err != nil {
			t.Fatal(err)
		}
		_, err = audit.Backup(t.Context(), n.Founding, backupOf(t, kept), t.TempDir())
		if err == nil || !strings.Contains(err.Error(), "lacks volume 1") {
			t.Errorf("verifying a backup without its sealed volume: %v", err)
		}
	}
}
