// Package payrolls searches for a story in which a payroll pays someone twice, or shows an unpaid row as paid.
//
// Clerks run the real planner on real ledgers, and each may sleep or be killed before any read or order.
// The oracle knows only the manual, the clerks' files and the accounts' histories. It reads nothing of the ledger's runs.
// The command line and the node are played by this package, so their own code is not searched.
package payrolls

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

const (
	hour charter.Time = 60 * 60 * 1000
	day               = 24 * hour

	funds charter.Amount = 1_000_000_00
)

// A world is one story's.
type world struct {
	*ledgertest.Network
	random       *rand.Rand
	here, abroad *ledgertest.Region

	payer    ledgertest.Member
	traveler *ledgertest.Member  // the payer's home, if it is a purse
	replaced []ledgertest.Member // her earlier purses
	payees   []ledgertest.Member // The last has closed her account abroad, so her rows come back.

	periods  []*period
	commands []*command
	saved    []*order.Signed // all that a clerk has signed, which may be sent at any time
	drafts   []*order.Signed // all that was proposed, which may be approved at any time
	intents  map[order.ID]*intent
	payments []*payment

	backup     *ledgertest.Books
	restarts   [][]byte     // the amendment of each restore
	restoredAt charter.Time // the earliest that clocks have shown since the last restore
	skew       charter.Time
	setBacks   uint64
	takenBack  charter.Time

	lines   []string
	seen    Tally
	verdict error
}

// A Tally counts what stories have come upon, so that a search can show that it is not idle.
type Tally map[string]int

// Play plays a seed's story. Its error names the broken promise, and tells the story.
func Play(seed uint64) (Tally, error) {
	w := newWorld(seed)
	for range 30 + w.random.IntN(90) {
		if w.verdict == nil {
			w.move()
		}
	}
	for len(w.commands) > 0 {
		w.kill()
	}
	if w.verdict == nil {
		w.finish()
	}
	if w.verdict != nil {
		return w.seen, fmt.Errorf("%s\nseed %d: %w", strings.Join(w.lines, "\n"), seed, w.verdict)
	}
	return w.seen, nil
}

func newWorld(seed uint64) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), intents: map[order.ID]*intent{}, seen: Tally{}}
	w.Network = pick(w, []func(int) *ledgertest.Network{ledgertest.NewAtLevel3, ledgertest.New})(2)
	w.here, w.abroad = w.Ledgers[0], w.Ledgers[1]
	for i, region := range []*ledgertest.Region{w.here, w.here, w.here, w.abroad, w.abroad, w.abroad} {
		w.payees = append(w.payees, region.Member(payeeNames[i], 0))
	}
	w.abroad.AsRegistrars(order.Close{Account: w.payees[closedPayee].Account})
	kind := pick(w, []string{"firm", "treasury", "treasury", "purse"})
	switch kind {
	case "firm":
		w.payer = w.here.Member("firm", funds)
	case "treasury":
		w.here.AsTrustees(order.Issue{Number: w.here.View.Totals().NextIssue, Amount: funds})
		w.here.Unload([][]byte{w.SetTreasuryLimit(pick(w, []charter.Amount{60_00, funds}))})
		w.payer = w.here.Treasury()
	case "purse":
		w.traveler = new(w.abroad.Member("traveler", funds))
		w.loadPurse()
	}
	w.Settle()
	w.tell("a %s pays, at level %d", kind, w.here.Level())
	w.backUp()
	w.newPeriod()
	return w
}

func (w *world) loadPurse() {
	w.traveler.Order(order.LoadPurse{Region: w.here.ID, Amount: funds / 100})
	w.Settle()
	w.payer = w.traveler.In(w.here)
}

// finish sends all that is left, and then one clerk completes each payroll undisturbed.
func (w *world) finish() {
	for _, signed := range w.saved {
		w.submit(signed)
	}
	for _, draft := range w.drafts {
		w.approveDraft(draft)
	}
	w.settle()
	for _, period := range w.periods {
		w.complete(period)
	}
	w.judgeBalances()
	if w.restoredAt != 0 { // Nobody has booked the corrections.
		return
	}
	if report, err := audit.Deep(context.Background(), w.Founding, w.here.Books); err != nil || len(report.Findings) > 0 {
		w.fail("the deep audit finds %v: %v", report.Findings, err)
	}
}

func (w *world) tell(format string, args ...any) {
	if w.verdict == nil {
		w.lines = append(w.lines, fmt.Sprintf("%.400s", fmt.Sprintf(format, args...)))
	}
}

func (w *world) fail(format string, args ...any) {
	if w.verdict == nil {
		w.verdict = fmt.Errorf(format, args...)
	}
}

func (w *world) oneIn(n int) bool { return w.random.IntN(n) == 0 }

func pick[Item any](w *world, from []Item) Item { return from[w.random.IntN(len(from))] }

// pickRecent favours the last two.
func pickRecent[Item any](w *world, from []Item) Item {
	if w.oneIn(4) {
		return pick(w, from)
	}
	return pick(w, from[max(len(from)-2, 0):])
}
