package node

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/datadir"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// Status is how one node sees things. It asks no other, so it may be behind.
type Status struct {
	Consensus consensus.Status
	Alarms    []Alarm
	// Warnings tell of a set-up that works today, and will cost something on a bad day.
	Warnings []Alarm
	Disk     datadir.Space
	Counts   Counts
	Writers  replica.Writers
	Holdings store.Holdings
	// ArchiveCopies has the count of each archived volume, by its number, if that is under three.
	ArchiveCopies map[uint64]int
}

// An Alarm needs an operator. docs/operate.md has a row for each code.
type Alarm struct{ Code, Text string }

// Counts are events since the node started.
type Counts struct {
	// Of the whole region, as this node applied them:
	Orders, Refused, Credited, RefusedImports uint64
	// Of this node:
	Busy, OverBudget, Duplicates, BadSlices, SignaturesChecked uint64
}

// Status returns how this node sees things.
func (n *Node) Status() Status {
	status := Status{Consensus: n.Consensus(), Counts: n.Counts(), Writers: n.Writers()}
	status.Disk = n.disk(status.Consensus.LogBytes)
	status.Holdings, _ = n.Store.Holdings() // A store that has stopped raises an alarm.
	status.Alarms = n.alarms(status.Disk)
	status.Warnings = n.warnings()
	n.reportLevels(&status)
	n.reportArchive(&status)
	return status
}

func (n *Node) warnings() (warnings []Alarm) {
	warn := func(code, text string) { warnings = append(warnings, Alarm{code, text}) }
	if n.config.WitnessDir == "" {
		warn("no_mark_device", "with no second device for the mark, the region needs all five nodes to restart after a blackout, or an operator")
	}
	n.BackupWarnings(warn)
	return warnings
}

// Consensus is the part of Status that is cheap enough for any caller.
func (n *Node) Consensus() consensus.Status { return n.explainDispute(n.runner.Status()) }

// IsLearner reports whether the node is a successor that has no vote yet.
func (n *Node) IsLearner() bool { return n.runner.IsLearner() }

// Lagging reports whether members would be served sooner by another node.
func (n *Node) Lagging() bool { return n.runner.Lagging() || n.Disputed() }

// Counts is another such part.
func (n *Node) Counts() Counts {
	applied := n.Stats()
	busy, overBudget := n.orders.Shed()
	duplicates, badSlices := n.imports.ScreenedOut()
	return Counts{
		Orders: applied.Orders, Refused: applied.Refused,
		Credited: applied.Credited, RefusedImports: applied.RefusedImports,
		Busy: busy, OverBudget: overBudget,
		Duplicates: applied.Duplicates + duplicates, BadSlices: badSlices,
		SignaturesChecked: applied.SignaturesChecked,
	}
}

func (n *Node) alarms(disk datadir.Space) (alarms []Alarm) {
	raise := func(code, format string, args ...any) {
		alarms = append(alarms, Alarm{code, fmt.Sprintf(format, args...)})
	}
	raiseClockAlarms(n.runner.Status(), raise)
	n.disputeAlarms(raise)
	n.sealAlarms(raise)
	agreement := n.runner.Status()
	for _, foreign := range agreement.ForeignPeers {
		alarms = append(alarms, foreignPeerAlarm(agreement.ClusterID, foreign))
	}
	if others := agreement.DivergedPeers; len(others) > 0 {
		raise("two_histories", "nodes %v have committed a different history from this node's, so payments may have been forgotten: keep every disk as it is", others)
	}
	if err := cmp.Or(n.config.WitnessErr, agreement.WitnessErr); err != nil {
		raise("mark_unusable", "this node may be unable to prove its disk current when it next starts: %v", err)
	}
	n.diskAlarms(disk, raise)
	n.BackupAlarms(raise)
	if aside := n.config.Dir().QuarantinedStores(); len(aside) > 0 {
		raise("store_set_aside", "a corrupt store was set aside in %s: check the disk, and delete that once this node has caught up", filepath.Base(aside[0]))
	}
	if kept := n.config.Dir().KeptLedgers(datadir.TooOld); len(kept) > 0 {
		raise("store_set_aside", "this node was away too long to tell whether the others have all that its ledger had, and has kept that in %s: "+
			"delete it, unless an operator has vouched for a disk or excused a node meanwhile", filepath.Base(kept[0]))
	}
	if kept := n.config.Dir().KeptLogs(); len(kept) > 0 {
		raise("store_set_aside", "this node has kept its old log in %s, in case its new ledger lacks some of that: "+
			"delete it once the node has caught up, unless a disk was vouched for or a node excused while it was away", filepath.Base(kept[0]))
	}
	if last := n.Stats().Meaningless; last != nil {
		raise("meaningless_entry", "the log held something that means nothing, and it was passed over: %v", last.Why)
	}
	held := n.Charter()
	if held.Region(n.Region()).Node(n.ID()) != nil && !n.CanSeal() && n.peers.Newest().Number == held.Number {
		raise("key_missing", "the charter names a key that this node does not hold: restart it if it has rotated since it started, and otherwise rotate it again")
	}
	if fence := n.Fence(); fence.Up {
		raise("fenced", "read-only since it was restored from a backup. If that was on other machines, stop these. Otherwise %s", nextStep(fence, agreement.ClusterID, n.Elapsed()))
	}
	if hold := n.Fence().Hold; hold.On() {
		raise("on_hold", "read-only since it was off for %s. If it has been restored on other machines, stop these. Otherwise run `islandline reopen`", roughly(hold.Outage))
	}
	err := n.ViewStale(func(view ledger.View) error {
		if rivals := view.Rivals(held); len(rivals) > 0 {
			raise("charter_forked", "the trustees signed an amendment %d that does not fit this region's charter, so other regions may hold another", rivals[0].Number)
		}
		n.swapAlarms(view, raise)
		n.suspensionAlarms(view, raise)
		n.budgetAlarms(view, raise)
		n.peerBudgetAlarms(raise)
		n.purseBudgetAlarms(raise)
		n.imports.Alarms(view, raise)
		for _, halt := range view.Halts() {
			raise("stream_halted", "the stream from %s to %s is halted: %s",
				held.RegionName(halt.Stream.Source), held.RegionName(halt.Stream.Destination), halt.Why)
		}
		if names := view.Withheld(held); len(names) > 0 {
			raise("unreconciled", "this region has lost some history, and sends no payment, refund or load to %s until the trustees have booked their corrections",
				strings.Join(names, ", "))
		}
		for _, peer := range view.Peers() {
			if view.HasHeld(peer.Region) {
				raise("exports_held", "payments to %s are held there by its cap on inflow", held.RegionName(peer.Region))
			}
			if peer.Waiting > 0 && peer.Uncounted {
				raise("cap_reached", "imports from %s wait until the trustees have booked the corrections with it, or renewed the cap: %d so far",
					held.RegionName(peer.Region), peer.Waiting)
			} else if peer.Waiting > 0 {
				raise("cap_reached", "imports from %s wait for room under its cap: %d so far", held.RegionName(peer.Region), peer.Waiting)
			} else if peer.NearCap() {
				raise("cap_near", "net inflow from %s is %s of a cap of %s",
					held.RegionName(peer.Region), held.Currency.Format(peer.Inflow), held.Currency.Format(peer.Cap))
			}
		}
		return nil
	})
	if err != nil {
		raise("store_failed", "the store could not be read: %v", err)
	}
	return alarms
}

func nextStep(fence *ledger.Fence, clusterID consensus.ClusterID, elapsed int64) string {
	switch {
	case fence.Unnumbered() && clusterID == 0:
		return "its founders must all be running, and meet"
	case fence.Unnumbered():
		return "its founders have met, and their leader has yet to number the fence"
	case fence.Generation == 0:
		return fmt.Sprintf("the trustees must first restart its streams for fence %d", fence.Number)
	case fence.WaitSeconds(elapsed) > 0:
		wait := time.Duration(fence.WaitSeconds(elapsed)) * time.Second
		return fmt.Sprintf("its former machines could still start and spend, so it must run for %v more before the trustees reconcile fence %d", wait, fence.Number)
	}
	return fmt.Sprintf("once every revocation, recovery and freeze since the backup is made again, the trustees must reconcile fence %d", fence.Number)
}
