// Package scenario has the stories of what befalls a network while its members trade.
package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
)

// A Scenario is a network, and what happens to it.
type Scenario struct {
	Name string
	// Heavy says that it needs all the cores, and so must be played alone.
	Heavy bool
	plan  rig.Plan
	// only is for faults that most promises do not claim to survive. See record.Record.Only.
	only []int
	play func(*trial)
}

var (
	one   = []string{"skerry"}
	two   = []string{"skerry", "holm"}
	three = []string{"skerry", "holm", "voe"}
	// twelve are more than a region keeps links to.
	twelve = []string{"skerry", "holm", "voe", "ayre", "brae", "clett", "firth", "geo", "hamar", "ness", "taing", "wick"}
	// shortLog makes a node that has been away need a snapshot.
	shortLog = map[string]any{"log_kib": 512}
	// smallFiles also has volumes of history closed, and new ones begun, within a scenario.
	smallFiles = map[string]any{"log_kib": 512, "volume_kib": 512}
	// tinyVolumes closes one every few seconds.
	tinyVolumes = map[string]any{"log_kib": 512, "volume_kib": 128}
	// smallFloor leaves a small disk room for a whole budget before it counts as low.
	smallFloor = map[string]any{"log_kib": 512, "disk_floor_mib": 8}
	// fullSize gives a node the caches that it has in service.
	fullSize = map[string]any{"small": false}
)

// shortTerm lets a restored region spend within a scenario, and not a day later.
const shortTerm = 20 * time.Second

// All lists the scenarios.
var All = []Scenario{
	{Name: "storm", plan: rig.Plan{Regions: three, Marks: one, Settings: shortLog}, play: storm},
	{Name: "gale", plan: rig.Plan{Regions: two, Marks: one, Settings: shortLog}, play: gale},
	{Name: "disks", plan: rig.Plan{Regions: two, Marks: one, Settings: shortLog}, play: disks},
	{Name: "replace", plan: rig.Plan{Regions: two, Marks: one, Settings: shortLog}, play: replace},
	{Name: "wrong-leaver", plan: rig.Plan{Regions: one, Marks: one}, play: wrongLeaver},
	{Name: "restarting-leaver", plan: rig.Plan{Regions: one, Marks: one}, play: restartingLeaver},
	{Name: "silent-leavers", plan: rig.Plan{Regions: one, Marks: one}, play: silentLeavers},
	{Name: "dismiss", plan: rig.Plan{Regions: two, Marks: one}, play: dismiss},
	{Name: "rotate", plan: rig.Plan{Regions: two, Settings: shortLog}, play: rotate},
	{Name: "relay", plan: rig.Plan{Regions: three, Settings: map[string]any{"relay_after_seconds": 2}}, play: relay},
	{Name: "restore", plan: rig.Plan{Regions: three, MaxOutage: shortTerm}, play: restore},
	{Name: "old-backup", plan: rig.Plan{Regions: three, MaxOutage: shortTerm}, play: oldBackup},
	{Name: "swapped-backup", plan: rig.Plan{Regions: three, MaxOutage: shortTerm}, play: swappedBackup},
	{Name: "archived-backup", plan: rig.Plan{Regions: three, MaxOutage: shortTerm, Settings: smallFiles}, play: archivedBackup},
	{Name: "early-return", plan: rig.Plan{Regions: three, MaxOutage: shortTerm}, play: earlyReturn},
	{Name: "old-backup-early-return", plan: rig.Plan{Regions: three, MaxOutage: shortTerm}, play: oldBackupEarlyReturn},
	{Name: "spent-load", plan: rig.Plan{Regions: two, MaxOutage: shortTerm}, play: spentLoad},
	{Name: "history-later", plan: rig.Plan{Regions: two, MaxOutage: shortTerm, Settings: smallFiles}, play: historyLater},
	{Name: "sites", plan: rig.Plan{Regions: two, Marks: one, MaxOutage: shortTerm, Settings: smallFiles}, play: sites},
	{Name: "sales", plan: rig.Plan{Regions: three}, play: sales},
	{Name: "daily-limits", plan: rig.Plan{Regions: two}, play: dailyLimits},
	{Name: "upgrade", plan: rig.Plan{Regions: two, Marks: one, Settings: shortLog, Build: rig.Previous}, play: upgrade},
	{Name: "upgrade-level-3", plan: rig.Plan{Regions: two, Marks: one, Settings: shortLog, Build: rig.Level3}, play: upgrade},
	{Name: "upgrade-level-1", plan: rig.Plan{Regions: two, Marks: one, Settings: shortLog, Build: rig.Level1}, play: upgrade},
	{Name: "odd-node", plan: rig.Plan{Regions: two}, play: oddNode},
	{Name: "treasury", plan: rig.Plan{Regions: two, TreasuryLimit: decimal(treasuryLimit)}, play: treasury},
	{Name: "payrolls", plan: rig.Plan{Regions: two}, play: payrolls},
	{Name: "spreadsheets", plan: rig.Plan{Regions: two}, play: spreadsheets},
	{Name: "statements", plan: rig.Plan{Regions: two}, play: statements},
	{Name: "passes", plan: rig.Plan{Regions: two}, play: passes},
	{Name: "safes", plan: rig.Plan{Regions: one, Settings: smallFiles}, play: safes},
	{Name: "desk", plan: rig.Plan{Regions: two, TwoRegistrars: true}, play: desk},
	{Name: "shops", plan: rig.Plan{Regions: two}, play: shops},
	{Name: "rolls", plan: rig.Plan{Regions: two, TwoRegistrars: true, Settings: smallFiles}, play: rolls},
	{Name: "stalls", plan: rig.Plan{Regions: two, InflowCap: decimal(inflowCap), TreasuryLimit: decimal(crowd.Supply)}, play: stalls},
	{Name: "mandates", plan: rig.Plan{Regions: two}, play: mandates},
	{Name: "late-orders", plan: rig.Plan{Regions: two}, play: lateOrders},
	{Name: "suspensions", plan: rig.Plan{Regions: two, TwoRegistrars: true}, play: suspensions},
	{Name: "spares", plan: rig.Plan{Regions: three, Marks: one, Settings: shortLog}, play: spares},
	{Name: "health", plan: rig.Plan{Regions: three}, play: health},
	{Name: "archive", plan: rig.Plan{Regions: two, Marks: one, Settings: tinyVolumes}, play: archive},
	{Name: "renewal", plan: rig.Plan{Regions: two}, play: renewal},
	{Name: "long-payrolls", plan: rig.Plan{Regions: two}, play: longPayrolls},
	{Name: "silent-nodes", plan: rig.Plan{Regions: one}, play: silentNodes},
	{Name: "archipelago", Heavy: true, plan: rig.Plan{Regions: twelve}, play: archipelago},
	{Name: "joining", plan: rig.Plan{Regions: two, Joiner: "voe", MaxOutage: shortTerm}, play: joining},
	{Name: "charter-fork", plan: rig.Plan{Regions: two}, play: charterFork},
	{Name: "lost-mark", plan: rig.Plan{Regions: one, Marks: one}, play: lostMark},
	{Name: "swallowing-relay", plan: rig.Plan{Regions: three, Settings: map[string]any{"relay_after_seconds": 2, "relay_quota_mib": 1}}, play: swallowingRelay},
	{Name: "raised-budget", plan: rig.Plan{Regions: one, TwoRegistrars: true, Settings: map[string]any{"budget_mib": 1}}, play: raisedBudget},
	{Name: "long-outage", plan: rig.Plan{Regions: two, Marks: one, MaxOutage: shortTerm}, play: longOutage},
	{Name: "budget", plan: rig.Plan{Regions: two, Settings: map[string]any{"budget_mib": 1}}, play: budget},
	{Name: "power-cuts", plan: rig.Plan{Regions: two, Marks: one, Settings: smallFiles}, play: powerCuts},
	{Name: "full-disks", plan: rig.Plan{Regions: two, Marks: one, Settings: shortLog}, play: fullDisks},
	{Name: "rot", plan: rig.Plan{Regions: two, Marks: one, Settings: smallFiles}, play: rot},
	{Name: "three-rotten-logs", plan: rig.Plan{Regions: one, Marks: one}, play: threeRottenLogs},
	{Name: "three-rotten-stores", plan: rig.Plan{Regions: one, Marks: one}, play: threeRottenStores},
	{Name: "slow-copy", plan: rig.Plan{Regions: one, Marks: one, Settings: shortLog}, play: slowCopy},
	{Name: "hostile", plan: rig.Plan{Regions: two, Marks: one}, play: hostile},
	{Name: "siege", Heavy: true, plan: rig.Plan{Regions: one, Settings: fullSize}, play: siege},
	{Name: "false-courier", plan: rig.Plan{Regions: three, Settings: map[string]any{"relay_after_seconds": 2}}, play: falseCourier},
	{Name: "steady", Heavy: true, plan: rig.Plan{Regions: one, Settings: fullSize}, play: steady},
	{Name: "market", Heavy: true, plan: rig.Plan{Regions: one}, play: market},
	{Name: "limbo", Heavy: true, plan: rig.Plan{Regions: two, Settings: fullSize}, play: limbo},
	{Name: "region-budget", Heavy: true, plan: rig.Plan{Regions: two, Settings: smallFloor}, play: regionBudget},
	{Name: "flood", Heavy: true, plan: rig.Plan{Regions: two, Settings: fullSize}, only: []int{promise.Flood}, play: flood},
	{Name: "theft", plan: rig.Plan{Regions: two}, only: []int{promise.RetiredKeys, promise.Cure}, play: theft},
	{Name: "stolen-purse", plan: rig.Plan{Regions: two}, only: []int{promise.Cure, promise.Revocation, promise.TruePurses}, play: stolenPurse},
	{Name: "revoked-keys", plan: rig.Plan{Followers: true, Regions: two, MaxOutage: shortTerm}, only: []int{promise.Revocation, promise.Restore}, play: revokedKeys},
	{Name: "revoked-abroad", plan: rig.Plan{Regions: two, MaxOutage: shortTerm}, only: []int{promise.Revocation, promise.Restore}, play: revokedAbroad},
	{Name: "fork", plan: rig.Plan{Regions: two}, only: []int{promise.Forks, promise.Status, promise.Corrections}, play: fork},
	{Name: "backup-after-rollback", plan: rig.Plan{Regions: one}, only: []int{promise.Restore, promise.Audits}, play: backupAfterRollback},
	{Name: "forgotten-sales", plan: rig.Plan{Regions: two}, only: []int{promise.Once, promise.PayrollsAndRefunds, promise.Corrections, promise.Adjustments}, play: forgottenSales},
	{Name: "sales-paid-again", plan: rig.Plan{Regions: two}, only: []int{promise.Once, promise.Corrections, promise.Adjustments}, play: salesPaidAgain},
	{Name: "sales-held", plan: rig.Plan{Regions: two}, only: []int{promise.Once, promise.Corrections, promise.Adjustments}, play: salesHeld},
	{Name: "debts", plan: rig.Plan{Regions: two}, only: []int{promise.Debts, promise.Adjustments, promise.Recalls, promise.KeptStops, promise.Corrections}, play: debts},
	{Name: "forgotten-webhooks", plan: rig.Plan{Regions: two}, only: []int{promise.ForgottenLines}, play: forgottenWebhooks},
	{Name: "registrars", plan: rig.Plan{Regions: two, TwoRegistrars: true}, only: []int{promise.Heirs, promise.SavedFiles}, play: registrars},
	{Name: "contradiction", plan: rig.Plan{Regions: two}, only: []int{promise.Follower, promise.Contradiction}, play: contradiction},
	{Name: "rival-rolls", plan: rig.Plan{Regions: one, TwoRegistrars: true}, only: []int{promise.Rolls, promise.Reports}, play: rivalRolls},
	{Name: "two-old-disks", plan: rig.Plan{Regions: one}, only: []int{promise.CatchesUp, promise.NeverLost}, play: twoOldDisks},
	{Name: "snapshot", plan: rig.Plan{Followers: true, Regions: one}, only: []int{promise.CatchesUp, promise.NeverLost}, play: snapshot},
	{Name: "older-snapshot", plan: rig.Plan{Regions: one}, only: []int{promise.CatchesUp, promise.NeverLost}, play: olderSnapshot},
	{Name: "greed", Heavy: true, plan: rig.Plan{Regions: two, Settings: fullSize}, only: []int{promise.NoStarving}, play: greed},
	{Name: "lure", plan: rig.Plan{Regions: one}, only: []int{promise.Pages}, play: lure},
	{Name: "migration", plan: rig.Plan{Regions: one}, only: []int{promise.Migration}, play: migration},
	{Name: "letters", plan: rig.Plan{Regions: three}, only: []int{promise.Letters}, play: letters},
	{Name: "wallet", plan: rig.Plan{Regions: one}, only: []int{promise.PINs, promise.AbandonedOrders}, play: wallet},
	{Name: "midnight", plan: rig.Plan{Regions: one}, only: []int{promise.Mandates}, play: midnight},
	{Name: "purse-reports", plan: rig.Plan{Regions: three}, only: []int{promise.PurseReports}, play: purseReports},
	{Name: "languages", plan: rig.Plan{Regions: one}, only: []int{promise.Languages}, play: languages},
	{Name: "silent-wallet", plan: rig.Plan{Regions: one}, only: []int{promise.SilentNodes}, play: silentWallet},
	{Name: "travel", plan: rig.Plan{Regions: two}, only: []int{promise.TruePages}, play: travel},
	{Name: "till", plan: rig.Plan{Regions: one}, only: []int{promise.Closings, promise.LiveTills}, play: till},
	{Name: "eras", plan: rig.Plan{Regions: one}, only: []int{promise.Eras}, play: eras},
	{Name: "passphrases", plan: rig.Plan{Regions: one}, only: []int{promise.Passphrases}, play: passphrases},
	{Name: "sticks", plan: rig.Plan{Regions: two}, only: []int{promise.Sticks}, play: sticks},
	{Name: "clerks", plan: rig.Plan{Regions: one, Marks: one}, only: []int{promise.Outbox, promise.PayrollsAndRefunds}, play: clerks},
}

// Run plays the scenario in a directory, and returns its record. It tells what it does as it goes.
func (s Scenario) Run(program, dir string, seed uint64, tell func(string)) *record.Record {
	r := record.New(s.Name, seed)
	r.Only = s.only
	network := rig.New(program, dir, s.plan, r)
	defer network.Close()
	t := &trial{Rand: rand.New(rand.NewPCG(seed, 0)), play: &play{Network: network, tell: tell}}
	failure := rig.Try(func() {
		network.Found()
		if s.plan.Followers { // The crowd's first orders need them.
			for _, region := range network.Regions() {
				founded := t.followAsFounded(region)
				defer founded.stop()
				t.followers = append(t.followers, founded)
			}
		}
		rig.Each(network.Regions(), func(region *rig.Region) { t.heals(region, "its founding") })
		t.crowd = crowd.New(network, seed)
		s.play(t)
	})
	if failure != nil {
		r.Abandoned = failure.Why
		t.say("abandoned: %s", failure.Why)
		if t.crowd != nil {
			rig.Try(t.readWhatIsLeft)
		}
	}
	if t.stopTrade(); t.crowd != nil {
		t.crowd.EndFeeds()
	}
	return r
}

// readWhatIsLeft reads the books of an abandoned run from the nodes that serve, so that its answers can be judged.
func (t *trial) readWhatIsLeft() {
	t.Board.HealAll()
	t.stopTrade()
	time.Sleep(10 * time.Second)
	t.inEach(func(t *trial, r *rig.Region) {
		t.hearAlarms(r)
		if serving := slices.DeleteFunc(r.Machines(), func(m *rig.Machine) bool { return !m.Ready() }); len(serving) > 0 {
			t.crowd.ReadBooks(r, serving)
		}
	})
}

// A play is what the goroutines of one run share.
type play struct {
	*rig.Network
	followers []*follower // of each region, if the plan founds them
	crowd     *crowd.Crowd
	tell      func(string)
	stops     []func()
}

// A trial is a play, with one goroutine's random choices.
type trial struct {
	*play
	*rand.Rand
}

func (t *trial) say(format string, args ...any) {
	t.tell(fmt.Sprintf("%6.1fs  %s", t.Record.Now().Seconds(), fmt.Sprintf(format, args...)))
}

// expect notes a step that several promises speak of.
func (t *trial) expect(promises []int, kept bool, format string, args ...any) bool {
	for _, number := range promises {
		t.Record.Expect(number, kept, format, args...)
	}
	return kept
}

// together runs storylines side by side.
func (t *trial) together(lines ...func(*trial)) {
	var steps []func()
	for _, line := range lines {
		own := &trial{t.play, rand.New(rand.NewPCG(t.Uint64(), 0))}
		steps = append(steps, func() { line(own) })
	}
	rig.Together(steps...)
}

// inEach runs one storyline in every region.
func (t *trial) inEach(line func(*trial, *rig.Region)) {
	var lines []func(*trial)
	for _, r := range t.Regions() {
		lines = append(lines, func(t *trial) { line(t, r) })
	}
	t.together(lines...)
}

// wait sleeps for some seconds, drawn between two bounds.
func (t *trial) wait(least, most float64) {
	time.Sleep(time.Duration((least + t.Float64()*(most-least)) * float64(time.Second)))
}

// shuffled returns a region's machines in a random order.
func (t *trial) shuffled(r *rig.Region) []*rig.Machine {
	machines := r.Machines()
	t.Shuffle(len(machines), func(a, b int) { machines[a], machines[b] = machines[b], machines[a] })
	return machines
}

// victims is shuffled, with the leader first more often than not.
func (t *trial) victims(r *rig.Region) []*rig.Machine {
	machines := t.shuffled(r)
	if t.IntN(3) > 0 {
		i := slices.Index(machines, r.Leader())
		machines[0], machines[i] = machines[i], machines[0]
	}
	return machines
}

// trade sets the crowd going. The first region is the busiest.
func (t *trial) trade(storiesPerSecond float64) {
	for i, r := range t.Regions() {
		living := func() *rig.Region { return t.Region(r.ID) }
		t.crowd.Follow(r)
		t.stops = append(t.stops, t.crowd.Trade(living, storiesPerSecond/float64(i+1)), t.crowd.Probe(living))
	}
	time.Sleep(2 * time.Second)
}

func (t *trial) stopTrade() { rig.Together(t.stops...) }

// patience is how long a region or a network has to recover once its faults have ended.
const patience = 90 * time.Second

// heals demands that all five nodes become ready, and ends the scenario if they do not.
func (t *trial) heals(r *rig.Region, after string, promises ...int) {
	healed := rig.Within(patience, r.Healthy)
	for _, number := range append(promises, promise.Heals) {
		if healed {
			t.Record.Expect(number, true, "%s healed after %s", r.Name, after)
		} else {
			t.Record.Expect(number, false, "%s had not healed %v after %s: %s", r.Name, patience, after, r.Describe())
		}
	}
	if !healed {
		rig.Fail("%s did not heal after %s", r.Name, after)
	}
}

// begin records a fault, which lasts until it is given an end.
func (t *trial) begin(r *rig.Region, fault record.Fault) *record.Fault {
	t.say("%s: %s", r.Name, fault.What)
	fault.Span, fault.Ledger = record.Span{Start: t.Record.Now(), End: record.Never}, r.Ledger
	record.Add(t.Record, &t.Record.Faults, &fault)
	return &fault
}

// harm records a fault from now until the region has healed. Do makes the fault, and ends it.
func (t *trial) harm(r *rig.Region, planned record.Fault, do func()) {
	fault := t.begin(r, planned)
	do()
	// That a fault costs no right answer, and loses no data, does not say that it ends.
	t.heals(r, fault.What, slices.DeleteFunc(slices.Clone(fault.Tries), func(number int) bool {
		return number == promise.NodeFaults || number == promise.NeverLost
	})...)
	time.Sleep(300 * time.Millisecond)
	fault.End = t.Record.Now()
}

// confine records that some machines can reach no majority while a step lasts.
func (t *trial) confine(machines []*rig.Machine, step func()) {
	cell := &record.Cell{Span: record.Span{Start: t.Record.Now()}, Ledger: machines[0].Region.Ledger, Nodes: ids(machines)}
	step()
	cell.End = t.Record.Now()
	record.Add(t.Record, &t.Record.Cells, cell)
}

func ids(machines []*rig.Machine) (nodes []charter.NodeID) {
	for _, m := range machines {
		nodes = append(nodes, m.Node)
	}
	return nodes
}

// cutOff stops all traffic between some machines and the rest of their region.
func (t *trial) cutOff(machines ...*rig.Machine) (heal func()) {
	return t.Board.Make(rig.Cut{Lossy: t.IntN(2) == 0, Stops: func(f rig.Flow) bool {
		return f.From.Region == f.To.Region && slices.Contains(machines, f.From) != slices.Contains(machines, f.To)
	}})
}

// cutLinks stops all traffic between a region and some others, or all others.
func (t *trial) cutLinks(r *rig.Region, from ...*rig.Region) (heal func()) {
	across := func(here, there *rig.Region) bool {
		return here == r && there != r && (len(from) == 0 || slices.Contains(from, there))
	}
	return t.Board.Make(rig.Cut{Lossy: true, Stops: func(f rig.Flow) bool {
		return across(f.From.Region, f.To.Region) || across(f.To.Region, f.From.Region)
	}})
}

// alone records that no courier calls at a region, whose links are cut, while a step lasts.
func (t *trial) alone(r *rig.Region, step func()) {
	time.Sleep(time.Second) // for what had just arrived
	split := &record.Split{Span: record.Span{Start: t.Record.Now()}, Region: r.ID}
	step()
	split.End = t.Record.Now()
	record.Add(t.Record, &t.Record.Splits, split)
}

// split cuts a region off from the world while a step lasts.
func (t *trial) split(r *rig.Region, step func()) {
	t.say("%s: its links are cut", r.Name)
	defer t.cutLinks(r)()
	t.alone(r, step)
	t.say("%s: its links are back", r.Name)
}

// finish ends every scenario: it lets all settle, reads the books from every node, and has them audited.
// The promises are those that say that this story settles.
func (t *trial) finish(promises ...int) {
	t.say("settling")
	t.stopTrade()
	t.inEach(func(t *trial, r *rig.Region) {
		t.heals(r, "the last fault")
		t.crowd.RetryTheDecided(r)
	})
	t.settle(promises...)
	t.say("reading the books")
	t.crowd.EndFeeds()
	t.inEach(func(t *trial, r *rig.Region) { t.crowd.ReadBooks(r, r.Machines()) })
	t.say("auditing")
	t.inEach((*trial).audit)
}

func (t *trial) hearAlarms(r *rig.Region) {
	for m, status := range r.Statuses() {
		alarms := slices.DeleteFunc(status.Alarms, func(a client.Alarm) bool {
			return !slices.Contains([]string{"stream_halted", "replicas_differ", "meaningless_entry", "charter_forked"}, a.Code)
		})
		t.Record.Expect(promise.NoFalseAlarms, len(alarms) == 0, "%s raises %+v", m.Name, alarms)
	}
}

func (t *trial) audit(r *rig.Region) {
	if t.hearAlarms(r); !t.Record.Settled {
		return
	}
	backup := t.NewFile("backup")
	for _, args := range [][]string{
		{"audit", "--settled", "--deep", "--wait", "--timeout", "90s", "--region", r.Name},
		{"backup", "make", backup, "--region", r.Name},
		{"backup", "verify", backup},
	} {
		result := t.Run(args...)
		t.Record.Expect(promise.Audits, result.Exit == 0, "%s %s of %s: %v", args[0], args[1], r.Name, result)
	}
}
