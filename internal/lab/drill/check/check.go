// Package check judges a drill's record against every promise.
//
// It was written from the promises and the public API, and imports nothing that
// decides about money. From the orders and their receipts it works out what each
// account's history must hold. It then demands that every line, balance and
// refusal that any client saw agrees with that, and that one order of all the
// steps in the network fits every history and every client's clock. Porcupine
// gives a second opinion on each account.
package check

import (
	"runtime"
	"sync"
	"sync/atomic"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A Result is the checker's judgement of one record.
type Result struct {
	Verdicts []Verdict
	Counts
}

// Counts are figures from the checker's own model.
type Counts struct {
	// WholeHistories counts the accounts whose every line was compared. The rest
	// are held to their exact final balance and number of lines.
	Accounts, WholeHistories, Lines int64
	// Credited and Refused count the exports of backlogs.
	Credited, Refused int64
	// These count members' exports.
	Exports, Imported, Refunded, Both, Neither int64
	CancelledImported, CancelledRefunded       int64
	SupplyDifference                           int64
}

// OK reports whether every promise held.
func (r Result) OK() bool {
	for _, verdict := range r.Verdicts {
		if verdict.Broken > 0 {
			return false
		}
	}
	return true
}

// Check judges a record, which must end with a final read of every account.
func Check(r *record.Record) Result {
	m := newModel(r)
	m.eachAccount(m.decideOrders)
	m.postOrders()
	m.postExports()
	m.postBacklogs()
	m.eachAccount(m.checkAccount)
	m.checkTimeline()
	m.checkFates()
	m.checkSupply()
	m.checkKnocks()
	m.checkScans()
	m.checkErrands()
	m.checkSplits()
	m.checkReadsWereAnswered()
	m.checkConfinements()
	m.checkAnswersUnderFaults()
	return Result{Verdicts: m.conclude(), Counts: m.counts}
}

// checkAccount compares all that was seen of one account with its postings.
func (m *model) checkAccount(a *account) {
	h := m.assembleHistory(a)
	m.checkFinalReads(a)
	m.checkLines(a, h)
	sights := m.checkReads(a, h)
	sights = append(sights, m.checkPages(a)...)
	sights = append(sights, m.checkFeeds(a)...)
	sights = append(sights, m.checkReceipts(a, h)...)
	m.placeSights(a, h, sights)
	m.checkPending(a, h)
	if !h.whole {
		m.checkGrowth(a, sights)
		m.checkMovements(a, h)
	}
	if h.whole {
		m.checkLinearizable(a, h, sights)
		atomic.AddInt64(&m.counts.WholeHistories, 1)
	}
}

// eachAccount visits the accounts on every core.
func (m *model) eachAccount(visit func(*account)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(m.accounts)); i = next.Add(1) - 1 {
				visit(m.accounts[i])
			}
		})
	}
	workers.Wait()
}
