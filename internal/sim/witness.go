package sim

import (
	"bytes"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/store"
)

// A witness is a sixth replica that never fails. It applies each entry alone,
// as soon as any node does, and so knows what every node must come to hold.
type witness struct {
	*node.Replica
	region  *region
	entries []witnessed // those with proposals, by index
	// seen is the furthest that any node has applied.
	seen     uint64
	accounts []tally
}

type witnessed struct {
	consensus.Entry
	after store.Digest
}

// A tally is an account's balance as its history gives it.
type tally struct {
	id      charter.AccountID
	lines   uint64
	balance charter.Amount
}

func newWitness(r *region, fs vfs.FS) *witness {
	w := &witness{Replica: r.openReplica(fs, 0, nil), region: r}
	w.entries = []witnessed{{after: w.Store.Digest()}}
	return w
}

// watched is a node's replica, with the witness looking on.
type watched struct {
	*node.Replica
	member *member
}

func (w watched) Apply(run consensus.Run) ([]any, error) {
	m, witness := w.member, w.member.witness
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
	if want := witness.entries[witness.upTo(run.Index)-1].after; err == nil && w.Store.Digest() != want {
		m.fail("P9: %v differs from the other replicas at entry %d", m, run.Index)
	}
	return results, err
}

func sameEntry(a, b consensus.Entry) bool {
	return a.Index == b.Index && a.Time == b.Time && slices.EqualFunc(a.Proposals, b.Proposals, bytes.Equal)
}

// upTo returns how many of the entries witnessed are at or below an index.
func (w *witness) upTo(index uint64) int {
	return sort.Search(len(w.entries), func(i int) bool { return w.entries[i].Index > index })
}

func (w *witness) apply(entry consensus.Entry) {
	_, err := w.Apply(consensus.Run{Entries: []consensus.Entry{entry}, Index: entry.Index})
	w.region.must(err, "the witness")
	w.entries = append(w.entries, witnessed{entry, w.Store.Digest()})
	w.look(w.followHistory)
	w.region.checkConservation()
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
		}
		if view.Balance(id) != account.balance {
			r.fail("P5: in r%d, account %d holds %d, and its history says %d", r.id, id, view.Balance(id), account.balance)
		}
	}
}

// crossings follows all money that enters the network or leaves a region, from
// the lines of members' histories alone.
type crossings struct {
	exports          map[exportID]*crossing
	issued, inFlight charter.Amount
	// abandoned is set once a region has been restored from a backup. Money is
	// then lost or doubled, and it is for the audit to say how much.
	abandoned bool
}

type exportID struct {
	source, destination charter.RegionID
	index               uint64
}

type crossing struct {
	amount             charter.Amount
	payee              charter.AccountID
	imported, returned bool
}

func (r *region) cross(line ledger.Posting) {
	books, other := &r.books, line.Counterparty.Region
	switch {
	case books.abandoned:
	case line.Kind == ledger.Issued:
		books.issued += line.Amount
	case line.Amount == 0 || other == r.id:
	case line.Kind == ledger.Exported:
		id := exportID{r.id, other, line.Index}
		if books.exports[id] != nil {
			r.fail("P3: two exports are %+v", id)
		}
		books.exports[id] = &crossing{amount: -line.Amount, payee: line.Counterparty.Account}
		books.inFlight -= line.Amount
	case line.Kind == ledger.Returned:
		r.land(exportID{r.id, other, line.Index}, line).returned = true
		r.note("export returned")
	default:
		r.land(exportID{other, r.id, line.Index}, line).imported = true
		r.note("export imported")
	}
}

func (r *region) land(id exportID, line ledger.Posting) *crossing {
	export := r.books.exports[id]
	if export == nil || export.imported || export.returned || export.amount != line.Amount {
		r.fail("P3, P4: r%d posts %+v for export %+v, which was %+v", r.id, line, id, export)
	}
	r.books.inFlight -= line.Amount
	return export
}

func (w *world) checkConservation() {
	held := w.books.inFlight
	for _, r := range w.regions {
		for _, account := range r.witness.accounts {
			held += account.balance
		}
	}
	if held != w.books.issued && !w.books.abandoned {
		w.fail("P8: balances and money in flight come to %d, and %d was issued", held, w.books.issued)
	}
}
