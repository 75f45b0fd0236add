package sim

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCopyingARunningStoreFailsEveryTime(t *testing.T) {
	w := &world{}
	r := &region{world: w}
	running := &member{region: r, boot: &boot{}, disk: &disk{store: vfs.NewCrashableMem()}}
	w.regions, r.members = []*region{r}, []*member{running}
	w.photograph(running.disk.store.CrashClone(vfs.CrashCloneCfg{}))
	defer func() {
		if _, failed := recover().(violation); !failed {
			t.Error("it was copied, which fails only when Pebble happens to delete a table")
		}
	}()
	w.photograph(running.disk.store)
}
