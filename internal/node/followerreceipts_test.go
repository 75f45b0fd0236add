package node_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

func TestAConfirmedRevocationOutlastsARestoreFromTheFollower(t *testing.T) {
	f, stolen := newWitnessed(t), charter.NewSecret()
	f.Do(1, order.AddKey{Key: stolen.Key()}, f.Member(1))
	revocation := f.Sign(1, order.RevokeKey{Key: stolen.Key()}, f.Member(1))
	nodetest.Eventually(t, "a payment beside the revocation is answered", func(ctx context.Context) bool {
		answers := f.Nodes[2].Submit(ctx, revocation, pay(f.Region, 2, 3, 1))
		if answers[0].Err == nil {
			t.Fatal("the revocation was confirmed while the follower was away")
		}
		return answers[1].Err == nil && errors.Is(answers[0].Err, replica.ErrUnknown) && answers[0].Receipt.Time != 0
	})
	wantRevoked := func(when string) {
		nodetest.CatchUp(t, f.Nodes[2])
		f.ok(f.Nodes[2].ViewStale(func(view ledger.View) error {
			if account, _ := view.Account(1); !slices.Contains(account.Keys, ledger.AccountKey{Key: stolen.Key(), Revoked: true}) {
				t.Errorf("%s, the key is not revoked", when)
			}
			return nil
		}))
	}
	wantRevoked("before it is confirmed")
	f.whileFollowing(func() { f.ok(f.Submit(revocation).Err) })

	f.StopAll()
	histories, err := f.dir.Histories()
	f.ok(err)
	copied, err := histories[0].Newest()
	f.ok(err)
	for _, config := range f.Configs {
		f.ok(os.RemoveAll(config.DataDir))
		base := copied.Whole()
		_, _, err := node.RestoreFollowed(config, base, copied.Replay)
		f.ok(errors.Join(err, base.Close()))
	}
	f.StartAll()
	wantRevoked("after the restore")
}
