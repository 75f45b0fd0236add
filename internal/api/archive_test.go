package api_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/store/archive"
	"kestrelsound.coop/islandline/order"
)

// archiveAndUnplug moves the first volume, which holds all history so far, to an archive that it then takes away.
func (r *region) archiveAndUnplug() {
	t := r.t
	drives, settings := filepath.Join(t.TempDir(), "drives"), archive.Settings{Keep: 1}
	for _, name := range []string{"a", "b", "c"} {
		settings.Dirs = append(settings.Dirs, filepath.Join(drives, name))
		must(0, os.MkdirAll(filepath.Join(drives, name, "islandline-archive"), 0o700))(t)
	}
	for id, config := range r.Configs {
		config.Archive, config.ArchiveAnywhere = settings, true
		r.Configs[id] = config
	}
	r.closeVolumes()
	holdings := r.Nodes[1].Store.Holdings
	number := uint64(1000)
	nodetest.Eventually(t, "the first volume to leave", func(context.Context) bool {
		number++
		r.Do(0, order.Issue{Number: number, Amount: 1}, r.Network.Trustees[:2]...)
		return must(holdings())(t).IsArchived(1)
	})
	must(0, os.Rename(drives, drives+"-away"))(t)
	nodetest.Eventually(t, "the node to notice", func(context.Context) bool { return slices.Contains(must(holdings())(t).OutOfReach(), 1) })
}

// loseScreenfuls leaves the first node as if it had been given a new disk since.
func (r *region) loseScreenfuls() {
	r.crash(1)
	must(0, os.Remove(filepath.Join(r.Configs[1].Dir().Store(), "screenfuls")))(r.t)
	r.restart(1)
	r.StartAll()
}

func TestWithTheArchiveOutOfReachAHomeScreenIsWhole(t *testing.T) {
	r := start(t)
	for range client.Screenful + 5 {
		r.give(alice, order.Pay{To: r.at(bob), Amount: 5})
	}
	r.archiveAndUnplug()
	idle := r.live(0, bob, r.Member(bob))
	if idle.readUpTo(idle.account.Seq); len(idle.lines) != client.Screenful || len(idle.skips) > 0 {
		t.Errorf("a screen with only old lines got %v and %v", idle.lines, idle.skips)
	}
	nodetest.Eventually(t, "a page that stops short", func(ctx context.Context) bool {
		page, err := r.as(bob).Pin(0).Once().History(ctx, bob, client.HistoryQuery{From: 1, NewestFirst: true, InReach: true})
		return err == nil && page.OutOfReach && len(page.Lines) == client.Screenful
	})
}

func TestWithTheArchiveOutOfReachScreensGoLiveAndRecentStatementsWork(t *testing.T) {
	r := start(t)
	r.archiveAndUnplug()
	r.loseScreenfuls()

	idle := r.live(0, bob, r.Member(bob))
	if len(idle.lines) > 0 || len(idle.skips) != 1 || idle.skips[0].Last != idle.account.Seq {
		t.Errorf("a screen with only old lines got %v and %v", idle.lines, idle.skips)
	}
	var paid client.Receipt
	for first := r.give(alice, order.Pay{To: r.at(0), Amount: 1}); paid.Time <= first.Time; {
		paid = r.give(alice, order.Pay{To: r.at(bob), Amount: 5})
	}
	idle.readUpTo(idle.account.Seq + 1)
	if fresh := r.live(0, bob, r.Member(bob)); len(fresh.lines) == 0 || fresh.lines[0].Seq != idle.account.Seq+1 {
		t.Errorf("a new screen got %v", fresh.lines)
	}
	nodetest.Eventually(t, "a recent statement", func(ctx context.Context) bool {
		page, err := r.as(bob).Pin(0).Once().History(ctx, bob, client.HistoryQuery{From: paid.Time})
		return err == nil && len(page.Lines) == 1
	})
	nodetest.Eventually(t, "a whole one to say what it lacks", func(ctx context.Context) bool {
		_, err := r.as(bob).Pin(0).Once().History(ctx, bob, client.HistoryQuery{})
		return err != nil && strings.Contains(err.Error(), "volume 1 of the region's history is in the archive")
	})
}
