package raftlog

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/disktest"
)

// Each boot meets one failed sync, which may be in the opening itself. Whatever
// the next one finds in the log it may acknowledge, so the disk must hold that.
func TestWhatIsFoundAfterAFailedSyncSurvivesAPowerCut(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk := vfs.NewCrashableMem()
		cache := disktest.NewCache(disk)
		var before, after model
		for boot := range 20 {
			cache.FailSync(func(string) bool { return random.IntN(6) == 0 })
			l, err := Open(options(cache, random.Uint64()))
			if err == nil {
				if after.matches(l) {
					before = after
				}
				rebooted, err := Open(options(disk.CrashClone(vfs.CrashCloneCfg{}), 0))
				check(t, err)
				if !before.matches(l) || !before.matches(rebooted) {
					t.Fatalf("seed %d, boot %d: the log is sound in the cache: %t, and on the disk: %t",
						seed, boot, before.matches(l), before.matches(rebooted))
				}
			}
			for err == nil {
				var w *Write
				after, w = before.next(random)
				err = l.Write(w)
				if err == nil {
					before = after
					err = l.Tidy()
				}
			}
			if !errors.Is(err, syscall.EIO) {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if l != nil {
				check(t, l.Close())
			}
		}
	}
}
