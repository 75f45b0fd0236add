package scenario

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// A follower keeps a region's copy.
type follower struct {
	*service
	// All that the region acknowledged before the record.Time in copied is said to be in the copy.
	copied atomic.Int64
	stop   func()
}

func (t *trial) follow(r *rig.Region) *follower {
	t.Do("key", "new", "follower", "--no-passphrase")
	t.Do("backup", "allow", "follower", "--region", r.Name)
	return t.watch(r, serve(t.Office(), "backup", "follow", "copy", "--as", "follower", "--region", r.Name))
}

// followAsFounded starts the follower that the charter names, and waits until it has a copy. That is in copyOf.
func (t *trial) followAsFounded(r *rig.Region) *follower {
	t.Do("backup", "allow", "--region", r.Name)
	f := t.watch(r, serve(t.Office(), "backup", "follow", copyOf(r), "--as", r.Name+"-follower"))
	t.awaitCopy(f)
	return f
}

func copyOf(r *rig.Region) string { return "copy-of-" + r.Name }

// watch keeps asking how far a follower has got.
func (t *trial) watch(r *rig.Region, running *service) *follower {
	f := &follower{service: running}
	var stopped atomic.Bool
	var asking sync.WaitGroup
	asking.Go(func() {
		for machines, turn := r.Machines(), 0; !stopped.Load(); turn++ {
			var answer client.Copied
			asked := t.Record.Now()
			if machines[turn%len(machines)].Ask(3*time.Second, rig.Request{Path: "/v1/copied"}).Into(&answer) && answer.Copied {
				f.copied.Store(int64(asked))
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
	f.stop = func() {
		f.kill()
		stopped.Store(true)
		asking.Wait()
	}
	return f
}

func (t *trial) awaitCopy(f *follower) {
	since := t.Record.Now()
	kept := rig.Within(patience, func() bool { return record.Time(f.copied.Load()) > since })
	t.expect([]int{promise.Restore, promise.Follower}, kept, "the follower had not caught up %v after the last fault", patience)
}

// contradiction rolls all five disks back behind the follower, in a split, so that only the follower can know.
func contradiction(t *trial) {
	r, abroad := t.Regions()[0], t.Regions()[1]
	v := t.crowd.Visit(r)
	payer, payee := v.Open(1, float)[0], t.crowd.Visit(abroad).Open(1, 0)[0]
	f := t.follow(r)
	defer f.stop()
	t.trade(100)
	t.killSome(r)
	t.awaitCopy(f)
	t.payBesideAFrozenFollower(f, payer)
	t.settle()

	heal := t.cutLinks(r)
	images := t.imageAll(r)
	const secret = "a memo that only the copy holds"
	for range 50 {
		v.Must(v.Sign(payer, order.Pay{To: v.Town.Rich[0].Address, Amount: 1, Memo: secret}))
	}
	t.awaitCopy(f)
	t.Record.Expect(promise.Follower, !holdsText(t.Path("copy"), secret), "the follower's copy has a memo in the clear")
	t.rollBack(r, images)
	raised := rig.Within(time.Minute, func() bool { return raises(r.Leader(), "backup_contradicted") })
	t.Record.Expect(promise.Contradiction, raised, "no alarm within a minute of the rollback")
	heal()

	local := v.Insist(v.Sign(payer, order.Pay{To: v.Town.Rich[0].Address, Amount: 1}))
	t.Record.Expect(promise.Contradiction, local.Answer == record.Applied, "after the alarm, a local payment was told %s %s", local.Answer, local.Code)
	export := *v.Must(v.Sign(payer, order.Pay{To: payee.Address, Amount: 7})).Export
	for _, fault := range []func(*rig.Region){t.killAll, t.emptySome} {
		fault(r)
		t.wait(3, 3)
		held := v.Certificate(payer, export) == nil && t.summaryOf(abroad, payee).Balance == 0
		t.Record.Expect(promise.Contradiction, held, "an export was certified before an operator had looked")
	}
	for _, history := range []string{"copy/history-0001", "copy/history-0002"} {
		var result rig.Result
		sound := rig.Within(patience, func() bool {
			result = t.Run("backup", "verify", history)
			return result.Exit == 0
		})
		t.Record.Expect(promise.Contradiction, sound, "backup verify %s: %v", history, result)
	}
	t.Do("backup", "accept-loss", "--yes", "--region", r.Name)
	t.isWholeAgain(promise.Contradiction)
}

// payBesideAFrozenFollower demands that a payment neither waits for it, nor is then said to be copied.
func (t *trial) payBesideAFrozenFollower(f *follower, payer crowd.Member) {
	v := t.crowd.Visit(t.regionOf(payer))
	f.job.Signal(syscall.SIGSTOP)
	defer f.restart()
	t.wait(0.5, 0.5)
	answer := v.Insist(v.Sign(payer, order.Pay{To: v.Town.Rich[0].Address, Amount: 1}))
	t.Record.Expect(promise.Follower, answer.Answer == record.Applied, "with the follower frozen, a payment was told %s %s", answer.Answer, answer.Code)
	t.wait(5, 5)
	t.Record.Expect(promise.Follower, record.Time(f.copied.Load()) < answer.End, "a frozen follower was said to have copied a payment")
}

func holdsText(dir, text string) (found bool) {
	rig.Must(filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		content, _ := os.ReadFile(path) // It may be a directory, or have gone.
		found = found || bytes.Contains(content, []byte(text))
		return err
	}))
	return found
}
