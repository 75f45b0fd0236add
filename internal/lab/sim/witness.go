package sim

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// A witness is a sixth replica that never fails. It applies each proposal alone,
// as soon as any node does, and so knows what every node must answer and come to hold.
type witness struct {
	*replica.Replica
	region  *region
	entries []witnessed // those with proposals, by index
	// seen is the furthest that any node has applied.
	seen     uint64
	accounts []tally
	errands  map[string]*errand // by proposal
	rules    *rules
	// lineage is zero until an order has been applied.
	lineage consensus.ClusterID
}

type witnessed struct {
	consensus.Entry
	results []any
	after   store.Digest
}

// A tally is an account's balance as its history gives it.
type tally struct {
	id      charter.AccountID
	lines   uint64
	balance charter.Amount
}

func newWitness(r *region, fs vfs.FS) *witness {
	w := &witness{Replica: r.openReplica(fs, 0, nil), region: r, errands: map[string]*errand{}, rules: newRules(r)}
	w.entries = []witnessed{{after: w.Store.Digest()}}
	w.look(w.followHistory)
	return w
}

// watched is a node's replica, with the witness looking on.
type watched struct {
	*replica.Replica
	member *member
}

func (w watched) Apply(run consensus.Run) ([]any, error) {
	m, witness := w.member, w.member.witness
	witness.followLineage(m, run)
	from := w.Store.Applied().Index
	known := witness.entries[witness.upTo(from):witness.upTo(run.Index)]
	for i, entry := range run.Entries {
		if entry.Index > witness.seen {
			witness.apply(entry)
			m.checkCommit(entry)
		} else if i >= len(known) || !sameEntry(entry, known[i].Entry) {
			m.fail("P1: %v applies an entry at %d other than the one committed", m, entry.Index)
		}
	}
	witness.seen = max(witness.seen, run.Index)
	results, err := w.Replica.Apply(run)
	if err == nil && !m.astray {
		m.checkAgreement(witness.entries[witness.upTo(from):witness.upTo(run.Index)], results)
	}
	return results, err
}

// checkAgreement compares a run that the node has just applied with the witness's.
func (m *member) checkAgreement(run []witnessed, results []any) {
	index := m.boot.Store.Applied().Index
	if m.boot.Store.Digest() != m.witness.digestAt(index) {
		m.fail("P9: %v differs from the other replicas at entry %d", m, index)
	}
	for _, entry := range run {
		for i, want := range entry.results {
			if want, isOrder := want.([]replica.Answer); isOrder && !slices.EqualFunc(want, results[i].([]replica.Answer), sameAnswer) {
				m.fail("P9: at entry %d %v answers %+v, and the other replicas %+v", entry.Index, m, results[i], want)
			}
		}
		results = results[len(entry.results):]
	}
}

// sameAnswer compares errors by their words, since each replica makes its own value
// of one that names a fence.
func sameAnswer(a, b replica.Answer) bool {
	return a.Receipt == b.Receipt && a.Replayed == b.Replayed && fmt.Sprint(a.Err) == fmt.Sprint(b.Err)
}

func sameEntry(a, b consensus.Entry) bool {
	return a.Index == b.Index && a.Time == b.Time && a.Elapsed == b.Elapsed && a.Outage == b.Outage &&
		a.SetBacks == b.SetBacks && a.Restarts == b.Restarts && a.TakenBack == b.TakenBack && slices.EqualFunc(a.Proposals, b.Proposals, bytes.Equal)
}

// upTo returns how many of the entries witnessed are at or below an index.
func (w *witness) upTo(index uint64) int {
	return sort.Search(len(w.entries), func(i int) bool { return w.entries[i].Index > index })
}

func (w *witness) digestAt(index uint64) store.Digest { return w.entries[w.upTo(index)-1].after }

func (w *witness) apply(entry consensus.Entry) {
	w.region.judgeTime(entry, w.entries[len(w.entries)-1].Entry)
	if entry.Outage > 0 {
		bare := entry
		bare.Proposals, bare.Prepared = nil, nil
		_, err := w.Apply(consensus.Run{Entries: []consensus.Entry{bare}, Index: entry.Index})
		w.region.must(err, "the witness")
		w.region.after(second/4, w.reopen)
	}
	var results []any
	for _, proposal := range entry.Proposals {
		fence := w.fence()
		alone := consensus.Entry{
			Index: entry.Index, Time: entry.Time, Elapsed: entry.Elapsed, SetBacks: entry.SetBacks, Restarts: entry.Restarts, TakenBack: entry.TakenBack,
			Proposals: [][]byte{proposal},
		}
		result, err := w.Apply(consensus.Run{Entries: []consensus.Entry{alone}, Index: entry.Index})
		w.region.must(err, "the witness")
		results = append(results, result[0])
		w.region.checkCharter()
		w.look(func(view *store.View) {
			if answers, isOrder := result[0].([]replica.Answer); isOrder && replica.WantedBy(answers) == nil {
				_, orders := replica.SplitEntropy(proposal)
				_, orders, _ = replica.SplitExhibits(orders)
				w.judgeDeadline(entry, orders, answers[0])
				w.followOrder(view, orders, answers[0], fence)
			}
			w.followHistory(view)
			w.rules.lastOrder = nil
			w.rules.checkCaps(view)
			if w.region.forked != nil {
				w.rules.followHalts(view)
			}
		})
		w.region.checkConservation()
	}
	w.entries = append(w.entries, witnessed{entry, results, w.Store.Digest()})
}

func (w *witness) followOrder(view *store.View, proposal []byte, answer replica.Answer, fence ledger.Fence) {
	if e := w.errands[string(proposal)]; e != nil {
		if _, longAgo := answer.Err.(ledger.AnsweredLongAgo); longAgo {
			w.region.note("old receipt recalled")
		}
		e.rule(w.Recall(e.signed, answer), fence)
	}
	if answer.Err != nil || answer.Replayed {
		return
	}
	signed, _, err := order.Next(proposal[1:])
	w.region.must(err, "the witness")
	w.region.checkTrustees(signed)
	if answer.Receipt.Refusal == ledger.Accepted {
		w.rules.followOrder(view, signed)
	}
}

// reopen is the operator's word after a long outage, given until the region has taken it.
func (w *witness) reopen() {
	r := w.region
	if r.witness != w {
		return
	}
	if hold := w.fence().Hold; hold.On() {
		r.anyMember().propose(replica.ProposeReopen(hold), consensus.Urgent, func(any) { r.note("region reopened") })
		r.after(second/4, w.reopen)
	}
}

func (w *witness) fence() (fence ledger.Fence) {
	w.region.must(w.Store.Read(func(l *ledger.Ledger) { fence = l.Fence() }), "the witness")
	return fence
}

func (w *witness) look(at func(*store.View)) {
	w.region.must(w.Store.View(func(view *store.View) error {
		at(view)
		return nil
	}), "the witness")
}

// followHistory reads the lines that an entry added. They must follow on without
// a gap, and explain every balance.
func (w *witness) followHistory(view *store.View) {
	r := w.region
	if view.Totals().Accounts > len(w.accounts) {
		for _, account := range slices.Collect(view.Accounts())[len(w.accounts):] {
			w.accounts = append(w.accounts, tally{id: account.ID})
		}
	}
	for i := range w.accounts {
		id, account := w.accounts[i].id, &w.accounts[i]
		for account.lines < view.Postings(id) {
			line := view.After(id, account.lines, 1)[0]
			account.lines++
			account.balance += line.Amount
			if line.Seq != account.lines || line.Balance != account.balance || line.Balance < 0 {
				r.fail("P5, P7: in r%d, line %d of account %d should leave %d, and is %+v", r.id, account.lines, id, account.balance, line)
			}
			r.cross(line)
			w.rules.followLine(view, line)
		}
		if view.Balance(id) != account.balance {
			r.fail("P5: in r%d, account %d holds %d, and its history says %d", r.id, id, view.Balance(id), account.balance)
		}
	}
}
