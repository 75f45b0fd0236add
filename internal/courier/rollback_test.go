package courier

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/store"
)

// whileDown stops all five machines, does something to each, and starts them.
func (i *island) whileDown(do func(node charter.NodeID)) {
	for node := range i.Configs {
		i.stop(node)
		do(node)
	}
	i.StartAll()
	for node := range i.Nodes {
		i.openCourier(node)
	}
}

// snapshot returns a function that puts the whole island back as it is now.
func (i *island) snapshot() (rollBack func()) {
	kept := i.t.TempDir()
	copyOf := func(node charter.NodeID) string { return filepath.Join(kept, strconv.Itoa(int(node))) }
	i.whileDown(func(node charter.NodeID) { check(i.t, os.CopyFS(copyOf(node), os.DirFS(i.Configs[node].DataDir))) })
	return func() {
		i.whileDown(func(node charter.NodeID) {
			config := i.Configs[node]
			config.DataDir, config.RunDir = copyOf(node), i.t.TempDir()
			i.Configs[node] = config
		})
	}
}

// sail carries all that one island has to send to another.
func sail(from, to *island) {
	frames := framesOf(from.load())
	nodetest.Eventually(to.t, "an unload", func(ctx context.Context) bool {
		_, err := to.leader().Unload(ctx, bytes.NewReader(frames))
		return err == nil
	})
}

// settleBySea leaves two islands with nothing more to send each other.
func settleBySea(a, b *island) {
	for range 2 {
		sail(a, b)
		sail(b, a)
	}
}

func (i *island) awaitHalt(with *island) {
	i.t.Helper()
	i.await("a halt", func(view *store.View) bool { peer, _ := view.Peer(with.ID); return peer.Halted() })
}

// Away's statement comes first, as it may on any link, and acknowledges index 0.
func TestAnIndexSpentAgainHaltsBothEndsOfALink(t *testing.T) {
	home, away := pair(t)
	rollBack := home.snapshot()
	home.export(away.ID, 1, randomMemo)
	settleBySea(home, away)
	rollBack()
	home.export(away.ID, 1, randomMemo)
	sail(away, home)

	window(true, home, away)
	home.awaitHalt(away)
	away.awaitHalt(home)
}

// Neither of west's streams has forked. It has only forgotten an outcome that it
// acknowledged, and that nobody will send again.
func TestARegionIsShownTheStatementThatItForgotThroughARelay(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 3, 3, Config{RelayAfter: 200 * time.Millisecond})
	west, middle, east := islands[0], islands[1], islands[2]
	west.export(east.ID, 1, noMemo)
	rollBack := west.snapshot()
	settleBySea(west, east)
	rollBack()

	window(true, west, middle)
	window(true, middle, east)
	west.awaitHalt(east)
	east.awaitHalt(west)
}
