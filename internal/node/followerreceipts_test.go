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

func TestNoOrderThatMayTakeARightAwayIsConfirmedBeforeItIsCopied(t *testing.T) {
	f, invitation := newWitnessed(t), charter.NewSecret().Key()
	registrars := f.Network.Regions[1].Registrars
	f.Do(charter.Treasury, order.Invite{Invitation: invitation, Name: "Ann"}, registrars[0])
	lent := charter.NewSecret()
	f.Do(1, order.AddKey{Key: lent.Key()}, f.Member(1))
	for _, signed := range []*order.Signed{
		f.Sign(1, order.ConfineKey{Key: lent.Key()}, lent),
		f.Sign(charter.Treasury, order.SetBudget{Account: 1, Times: 1}, registrars[0]),
		f.Sign(1, order.SetLimit{Daily: 20}, f.Member(1)),
		f.Sign(charter.Treasury, order.GrantLimit{Account: 1, Daily: 10}, registrars[0]),
		f.Sign(1, order.Standing{Region: 2, Cap: 10, Low: 1, High: 5}, f.Member(1)),
		f.Sign(1, order.EndStanding{Region: 2}, f.Member(1)),
		f.Sign(1, order.SendHome{Region: 2}, f.Member(1)),
		f.Sign(charter.Treasury, order.Withdraw{Invitation: invitation}, registrars[0]),
		f.Sign(charter.Treasury, order.Withdrawal(1), registrars[0]),
	} {
		nodetest.Eventually(t, "an answer to "+signed.Body.Kind().String(), func(ctx context.Context) bool {
			answer := f.Nodes[2].Submit(ctx, signed, pay(f.Region, 2, 3, 1))[0]
			if answer.Err == nil {
				t.Fatalf("while the follower was away, %s got %+v", signed.Body.Kind(), answer.Receipt)
			}
			return answer.Receipt.Time != 0
		})
		f.whileFollowing(func() { f.ok(f.Submit(signed).Err) })
	}
}
