package node

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
)

// Status is how one node sees things. It asks no other, so it may be behind.
type Status struct {
	Consensus consensus.Status
	Alarms    []Alarm
	// Warnings tell of a set-up that works today, and will cost something on a bad day.
	Warnings []Alarm
	Disk     Disk
	Counts   Counts
	Writers  Writers
	Holdings store.Holdings
}

// An Alarm needs an operator. The runbook has a section for each code.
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
	status := Status{Consensus: n.Consensus(), Counts: n.Counts(), Writers: n.writers.read()}
	status.Disk = n.disk(status.Consensus.LogBytes)
	status.Holdings, _ = n.Store.Holdings() // A store that has stopped raises an alarm.
	status.Alarms = n.alarms(status.Disk)
	status.Warnings = n.warnings()
	n.reportLevels(&status)
	return status
}

func (n *Node) warnings() (warnings []Alarm) {
	warn := func(code, text string) { warnings = append(warnings, Alarm{code, text}) }
	if n.config.MarkDir == "" {
		warn("no_mark_device", "with no second device for the mark, the region needs all five nodes to restart after a blackout, or an operator")
	}
	n.backupWarnings(warn)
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
	counts := n.counts.read()
	counts.SignaturesChecked = n.verifier.SignaturesChecked()
	return counts
}

func (n *Node) alarms(disk Disk) (alarms []Alarm) {
	raise := func(code, format string, args ...any) {
		alarms = append(alarms, Alarm{code, fmt.Sprintf(format, args...)})
	}
	raiseClockAlarms(n.runner.Status(), raise)
	n.disputeAlarms(raise)
	n.sealAlarms(raise)
	agreement := n.runner.Status()
	for _, foreigner := range agreement.Foreigners {
		alarms = append(alarms, foreignerAlarm(agreement.Lineage, foreigner))
	}
	if others := agreement.OtherHistories; len(others) > 0 {
		raise("two_histories", "nodes %v have committed a different history from this node's, so payments may have been forgotten: keep every disk as it is", others)
	}
	if err := cmp.Or(n.config.MarkErr, agreement.MarkErr); err != nil {
		raise("mark_unusable", "this node may be unable to prove its disk current when it next starts: %v", err)
	}
	n.diskAlarms(disk, raise)
	n.backupAlarms(raise)
	if aside, _ := filepath.Glob(n.config.path(asidePrefix + "*")); len(aside) > 0 {
		raise("store_set_aside", "a corrupt store was set aside in %s: check the disk, and delete that once this node has caught up", filepath.Base(aside[0]))
	}
	if kept := n.config.keptLedgers(keptPrefix); len(kept) > 0 {
		raise("store_set_aside", "this node was away too long to tell whether the others have all that its ledger had, and has kept that in %s: "+
			"delete it, unless an operator has vouched for a disk or excused a node meanwhile", filepath.Base(kept[0]))
	}
	if kept, _ := filepath.Glob(n.config.path(keptLogPrefix + "*")); len(kept) > 0 {
		raise("store_set_aside", "this node has kept its old log in %s, in case its new ledger lacks some of that: "+
			"delete it once the node has caught up, unless a disk was vouched for or a node excused while it was away", filepath.Base(kept[0]))
	}
	if last := n.counts.meaningless.Load(); last != nil {
		raise("meaningless_entry", "the log held something that means nothing, and it was passed over: %v", last.Why)
	}
	held := n.Charter()
	if held.Region(n.region).Node(n.id) != nil && !n.CanSeal() && n.peers.Newest().Number == held.Number {
		raise("key_missing", "the charter names a key that this node does not hold: restart it if it has rotated since it started, and otherwise rotate it again")
	}
	if fence := n.fence.Load(); fence.Up {
		raise("fenced", "read-only since it was restored from a backup. If that was on other machines, stop these. Otherwise %s", nextStep(fence, agreement.Lineage, n.Elapsed()))
	}
	if hold := n.fence.Load().Hold; hold.On() {
		raise("on_hold", "read-only since it was off for %s. If it has been restored on other machines, stop these. Otherwise run `islandline reopen`", roughly(hold.Outage))
	}
	err := n.Glance(func(view ledger.View) error {
		if rivals := view.Rivals(held); len(rivals) > 0 {
			raise("charter_forked", "the trustees signed an amendment %d that does not fit this region's charter, so other regions may hold another", rivals[0].Number)
		}
		n.budgetAlarms(view, raise)
		n.peerBudgetAlarms(raise)
		n.purseBudgetAlarms(raise)
		n.heldUpAlarms(view, raise)
		for _, halt := range view.Halts() {
			raise("stream_halted", "the stream from %s to %s is halted: %s",
				held.RegionName(halt.Stream.Source), held.RegionName(halt.Stream.Destination), halt.Why)
		}
		for _, peer := range view.Peers() {
			if peer.Waiting > 0 {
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

func nextStep(fence *ledger.Fence, lineage consensus.Lineage, elapsed int64) string {
	switch {
	case fence.Unnumbered() && lineage == 0:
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

type counters struct {
	orders, refused, credited, refusedImports, busy, overBudget, duplicates, badSlices atomic.Uint64

	meaningless atomic.Pointer[Meaningless] // the last that was applied
}

// note counts the results of an applied run.
func (c *counters) note(results []any) {
	var orders, refused uint64
	for _, result := range results {
		switch result := result.(type) {
		case []Answer:
			for i := range result {
				if answer := &result[i]; answer.Err == nil && !answer.Replayed {
					orders++
					if answer.Receipt.Refusal != ledger.Accepted {
						refused++
					}
				} else if answer.Err == ledger.ErrNoRule {
					c.meaningless.Store(&Meaningless{answer.Err})
				}
			}
		case Meaningless:
			c.meaningless.Store(&result)
		case []Imported:
			for _, imported := range result {
				c.credited.Add(uint64(imported.Counts.Credited))
				c.refusedImports.Add(uint64(imported.Counts.Refused))
				c.duplicates.Add(uint64(imported.Counts.Duplicates))
			}
		}
	}
	c.orders.Add(orders)
	c.refused.Add(refused)
}

func (c *counters) screenedOut(duplicates int, err error) {
	c.duplicates.Add(uint64(duplicates))
	if errors.Is(err, ErrBadCargo) {
		c.badSlices.Add(1)
	}
}

func (c *counters) read() Counts {
	return Counts{
		Orders: c.orders.Load(), Refused: c.refused.Load(),
		Credited: c.credited.Load(), RefusedImports: c.refusedImports.Load(),
		Busy: c.busy.Load(), OverBudget: c.overBudget.Load(),
		Duplicates: c.duplicates.Load(), BadSlices: c.badSlices.Load(),
	}
}
