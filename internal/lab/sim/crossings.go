package sim

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// crossings follows all money that enters the network or leaves a region, from
// the lines of members' histories alone.
type crossings struct {
	exports          map[exportID]*crossing
	issued, inFlight charter.Amount
	// stricken are the regions that have forgotten their past, until the loss is booked. Their money
	// is lost or doubled, and it is for the audit to say how much. Trade among the others is still followed.
	stricken map[charter.RegionID]bool
}

func newCrossings() crossings {
	return crossings{exports: map[exportID]*crossing{}, stricken: map[charter.RegionID]bool{}}
}

func (c *crossings) anyStricken() bool { return len(c.stricken) > 0 }

// strike stops following a region's trade, as it is about to forget some.
func (c *crossings) strike(id charter.RegionID) {
	c.stricken[id] = true
	for key, export := range c.exports {
		if key.source != id && key.destination != id {
			continue
		}
		delete(c.exports, key)
		if !export.imported && !export.returned {
			c.inFlight -= export.amount
		}
	}
}

type exportID struct {
	source, destination charter.RegionID
	index               uint64
}

type crossing struct {
	amount             charter.Amount
	payee              charter.AccountID // the treasury also stands for a purse, which its holder numbers
	imported, returned bool
}

func (r *region) cross(line ledger.Posting) {
	books, other := &r.books, line.Counterparty.Region
	switch {
	case line.Kind == ledger.Issued:
		books.issued += line.Amount
	case isHeldTwiceRepaid(line):
		r.loss -= line.Amount
		r.note("held twice no longer", -line.Amount)
	case line.Amount == 0 || other == r.id:
	case books.stricken[r.id] || books.stricken[other]:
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
		export := r.land(exportID{other, r.id, line.Index}, line)
		if export.imported = true; export.payee != charter.Treasury && export.payee != line.Account {
			r.fail("P3: r%d credits %+v for an export to account %d", r.id, line, export.payee)
		}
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
	if held != w.books.issued-w.lost() && !w.books.anyStricken() {
		w.fail("P8: balances and money in flight come to %d, and %d was issued, of which %d is lost", held, w.books.issued, w.lost())
	}
}
