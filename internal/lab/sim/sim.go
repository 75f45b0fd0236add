// Package sim runs a whole network on one goroutine, with a fake clock, network
// and disks under the production ledger, store, consensus and cargo code.
//
// A seed decides everything: the settings, what members do, what fails and when,
// and the fate of every boat. So a failure can be replayed exactly.
//
// A run has two acts. In the storm, members trade while things break, and each
// region's witness checks every entry as it is first applied. In the calm, all
// is mended, and everything must settle and add up. Then a forger has a try.
// Some runs go on to worse: spares are swapped in, one replica goes astray, a whole region is rolled
// back unawares, or one is lost and restored from a backup. Some end in a
// run of such losses, which the trustees correct, some with old disks under all nodes but one,
// and some with an ordeal, which a region need not come through so long as it loses nothing.
package sim

import (
	"container/heap"
	"context"
	"crypto/sha256"
	"fmt"
	"hash/fnv"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

// Times are milliseconds since the run began.
const (
	second = 1000
	day    = 24 * 60 * 60 * second
	// epoch is what a correct wall clock reads at the start: 1 January 2027.
	epoch = 1798761600 * second
)

// An Outcome says how a run went.
type Outcome struct {
	// Failure is the first promise broken, or nil.
	Failure error
	// Seen counts what happened, by name, to show that the run tested something.
	Seen map[string]int
	// Fingerprint is the same whenever the run is.
	Fingerprint uint64
}

// A world is one run.
type world struct {
	*rand.Rand
	// entropy is for the nodes' secrets, which decide nothing in a story.
	entropy  *rand.ChaCha8
	settings settings
	network  *chartertest.Network
	// charter is the trustees' own copy, with every amendment that they have signed.
	charter    *charter.Charter
	amendments [][]byte
	editions   []edition                       // by number
	secrets    map[charter.Key]*charter.Secret // members'
	regions    []*region

	now     int64
	leapt   int64 // how much longer than that has passed on wall clocks
	agenda  agenda
	calm    bool
	crowded bool
	// upgrades is set if the network begins at the floor.
	upgrades bool
	// inOrdeal is set for a run's last act, which has an operator of its own.
	inOrdeal bool
	// upkeepHeld keeps nodes from fetching any history that they may go without.
	upkeepHeld bool
	// rotted is set once any volume or id file has been made to rot.
	rotted bool
	// volumeBytes is the length at which a leader closes a volume.
	volumeBytes int64
	errands     []*errand
	books       crossings
	// rejections are of orders that no errand looks after.
	rejections []rejection
	// forked is the region that was rolled back, until its streams begin afresh.
	forked *region
	// wreck is the first drive that sank.
	wreck []byte
	attic []*relic

	follower *follower

	trace   io.Writer
	outcome Outcome
}

// Run plays the seed's story. If trace is not nil, it tells the story there.
func Run(seed uint64, trace io.Writer) (outcome Outcome) {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), trace: trace, books: newCrossings()}
	w.entropy = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed)))
	w.outcome.Seen = map[string]int{}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			w.outcome.Failure = cause
		default:
			w.outcome.Failure = fmt.Errorf("at %d ms: panic: %v\n%s", w.now, cause, debug.Stack())
		}
		w.dismantle()
		outcome = w.outcome
	}()
	w.settings = w.chooseSettings()
	w.planClaims(seed)
	w.planTills(seed)
	w.planLimits(seed)
	w.planMandates(seed)
	w.planSuspensions(seed)
	w.planUpgrade(seed)
	w.tell("seed %d: %+v", seed, w.settings)
	w.planVolumes(seed)
	w.found()
	w.planCrowds(seed)
	w.planFollower(seed)
	w.storm()
	w.settle()
	w.follower.judge(seed)
	w.resendRefused()
	w.salvage()
	if w.settings.TriesClocks {
		w.anyRegion().tryClocks()
	}
	w.judge()
	w.audit()
	w.forge()
	if swapsSpares(seed) {
		w.regions[0].swapSpares()
	}
	if w.settings.ChangesShifts {
		w.anyRegion().changeShifts()
		w.anyRegion().replaceLivingAndDead()
	}
	if len(w.regions) >= 3 && w.chance(25) {
		w.relayThroughChange()
	}
	if w.settings.ReplacesDisks {
		w.anyRegion().replaceAllDisks()
	}
	if w.settings.Strays {
		w.anyRegion().anyMember().stray()
	}
	if w.settings.Forks {
		w.anyRegion().fork()
	}
	if w.regions[0].kept != nil {
		w.regions[0].loseAndRestore()
	}
	if w.chance(recoveryChance) {
		w.recoverByHand()
	} else if !w.settings.Strays && !w.settings.Forks && w.regions[0].kept == nil && w.chance(30) {
		w.anyRegion().rollBackMany()
	} else if w.chance(ordealPercent) {
		w.anyRegion().ordeal()
	} else if w.chance(50) {
		w.anyRegion().sendAnExpiredOrderLate()
	}
	return w.outcome
}

// A violation ends a run.
type violation struct{ error }

func (w *world) fail(format string, args ...any) {
	panic(violation{fmt.Errorf("at %d ms: %s", w.now, fmt.Sprintf(format, args...))})
}

func (w *world) must(err error, doing string) {
	if err != nil {
		w.fail("%s: %v", doing, err)
	}
}

// note counts an event, and tells of it.
func (w *world) note(event string, details ...any) {
	w.outcome.Seen[event]++
	hash := fnv.New64a()
	fmt.Fprint(hash, w.outcome.Fingerprint, w.now, event)
	w.outcome.Fingerprint = hash.Sum64()
	w.tell("%s %v", event, details)
}

func (w *world) tell(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%8d  %s\n", w.now, fmt.Sprintf(format, args...))
	}
}

// A narrator puts a node's log into the story.
type narrator struct {
	slog.Handler
	of *member
}

func (n narrator) Enabled(_ context.Context, level slog.Level) bool {
	return n.of.trace != nil && level >= slog.LevelInfo
}

func (n narrator) Handle(_ context.Context, record slog.Record) error {
	var attrs []slog.Attr
	for attr := range record.Attrs {
		attrs = append(attrs, attr)
	}
	n.of.tell("    %v: %s %v", n.of, record.Message, attrs)
	return nil
}

func (w *world) chance(percent int) bool { return w.IntN(100) < percent }

func (w *world) between(least, most int64) int64 { return least + w.Int64N(most-least+1) }

func pick[Item any](w *world, items ...Item) Item { return items[w.IntN(len(items))] }

// after puts something on the agenda.
func (w *world) after(delay int64, do func()) {
	w.agenda.added++
	heap.Push(&w.agenda, event{w.now + delay, w.agenda.added, do})
}

// often repeats something at random intervals, until the storm ends.
func (w *world) often(meanGap int64, do func()) {
	w.after(w.between(0, 2*meanGap), func() {
		if !w.calm {
			do()
			w.often(meanGap, do)
		}
	})
}

// pass lets time pass.
func (w *world) pass(duration int64) {
	end := w.now + duration
	for len(w.agenda.events) > 0 && w.agenda.events[0].at <= end {
		next := heap.Pop(&w.agenda).(event)
		w.now = next.at
		next.do()
	}
	w.now = end
}

// until lets time pass until something holds, and reports whether it came to.
func (w *world) until(limit int64, holds func() bool) bool {
	for deadline := w.now + limit; !holds(); w.pass(second / 4) {
		if w.now > deadline {
			return false
		}
	}
	return true
}

type event struct {
	at    int64
	order uint64
	do    func()
}

type agenda struct {
	events []event
	added  uint64
}

func (a *agenda) Len() int      { return len(a.events) }
func (a *agenda) Swap(i, j int) { a.events[i], a.events[j] = a.events[j], a.events[i] }
func (a *agenda) Push(e any)    { a.events = append(a.events, e.(event)) }

func (a *agenda) Less(i, j int) bool {
	x, y := &a.events[i], &a.events[j]
	return x.at < y.at || x.at == y.at && x.order < y.order
}

func (a *agenda) Pop() any {
	last := a.events[len(a.events)-1]
	a.events = a.events[:len(a.events)-1]
	return last
}
