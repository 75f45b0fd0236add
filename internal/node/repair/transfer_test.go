package repair

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/store"
)

func TestAPartMayTakeLongerThanASnapshotsLife(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reminded atomic.Bool
		slow := Peers{Life: t.Context(), Send: func(ctx context.Context, _ consensus.NodeID, request []byte, _ time.Duration) ([]byte, error) {
			if bytes.Equal(request[1:], store.StillCopying()) {
				reminded.Store(true)
				return nil, store.ErrTransferEnded
			}
			for range 3 {
				if time.Sleep(SnapshotLife); !reminded.Swap(false) {
					t.Error("the snapshot has expired")
				}
			}
			return nil, ctx.Err()
		}}
		if _, err := slow.Ask(2, []byte("a part")); err != nil {
			t.Error(err)
		}
	})
}
