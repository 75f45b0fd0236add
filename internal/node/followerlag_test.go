package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

func TestACopiedRevocationIsConfirmedAgainThoughTheFollowerLacksLaterOrders(t *testing.T) {
	f := newWitnessed(t)
	revocation := func() *order.Signed {
		stolen := charter.NewSecret().Key()
		f.Do(1, order.AddKey{Key: stolen}, f.Member(1))
		return f.Sign(1, order.RevokeKey{Key: stolen}, f.Member(1))
	}
	copied, uncopied := revocation(), revocation()
	f.whileFollowing(func() { f.ok(f.Submit(copied).Err) })
	f.catchUp()
	answerTo := func(signed *order.Signed) (answer replica.Answer) {
		nodetest.Eventually(t, "the order is found applied", func(ctx context.Context) bool {
			answer = f.Nodes[1].Submit(ctx, signed)[0]
			return answer.Receipt.Time != 0
		})
		return answer
	}
	if answerTo(uncopied).Err == nil {
		t.Error("the very next revocation was confirmed with the follower away")
	}
	if err := f.Nodes[1].ConfirmCopied(nodetest.Patience(t), copied, answerTo(copied).Receipt); err != nil {
		t.Errorf("a revocation that the follower has: %v", err)
	}
}

func TestAFollowerThatIsAlwaysBehindOnlyDelaysCheckpoints(t *testing.T) {
	f, exports := newWitnessed(t), uint64(0)
	nodetest.Eventually(t, "a checkpoint is released", func(ctx context.Context) bool {
		f.catchUp()
		f.Do(1, order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: 1}, f.Member(1))
		exports++
		nodetest.CatchUp(t, f.Nodes[1])
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		signed, err := f.Nodes[1].Certify(ctx, exportsAbroad)
		if err == nil || len(signed) > 0 && signed[0].Size >= exports {
			t.Fatal("an export that the follower lacks was certified")
		}
		return errors.Is(err, replica.ErrNotCopied) && len(signed) == 1 && signed[0].Size > 1
	})
}

func TestAFollowerWithRotInItsNoteAndItsLogStillFindsARollback(t *testing.T) {
	f := newWitnessed(t)
	f.Submit(pay(f.Region, 2, 3, 1))
	f.catchUp()
	rollBack := f.snapshot()
	f.exportAll(1)
	f.catchUp()
	f.ok(f.follower.Close())
	rollBack()
	history := filepath.Join(f.dir.Path, "history-0001")
	segments, _ := filepath.Glob(filepath.Join(history, "log", "*"))
	f.ok(rewrite(func(content []byte) []byte { content[20] ^= 1; return content })(segments[0]))
	f.ok(os.Truncate(filepath.Join(history, "reached.json"), 20))
	f.open()
	f.stepUntil("the follower claims a copy", func() bool { return f.Nodes[1].BackupStatus().Follower.Index > 0 })
	if !raises(f.Nodes[1], "backup_contradicted") {
		t.Error("the follower vouches for a region that has gone back")
	}
}

func TestANodeThatIsCutFromTheFollowersNodeHearsOfTheCopyFromTheLeader(t *testing.T) {
	f := newWitnessed(t)
	for from, to := range map[charter.NodeID]int{1: 1, 2: 0} {
		f.Stop(from)
		config := f.Configs[from]
		config.Via = map[string]string{f.Network.Charter.Region(1).Nodes[to].Peer: nodetest.FreeAddress(t)}
		f.Configs[from] = config
	}
	awaitOtherLeader := func() {
		nodetest.Eventually(t, "one of the others leads", func(context.Context) bool { return f.Nodes[3].Leader() > 2 })
	}
	awaitOtherLeader()
	f.Start(1)
	f.Start(2)
	f.stepUntil("node 2 knows that its log is copied", func() bool {
		if leader := f.Nodes[3].Leader(); leader == 1 || leader == 2 { // The other would be cut from the leader.
			f.Stop(leader)
			awaitOtherLeader()
			f.Start(leader)
		}
		return f.Nodes[2].AwaitFollower(t.Context(), 1, 0) == nil
	})
}
