package ledger

import (
	"errors"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// A few entries depend on old history: a refund on the payment that it gives back, and
// some cargo on slices that came before. If that lies in a closed volume, the entry must
// bring it along, as exhibits. So it means the same to all replicas, whichever volumes
// each of them holds.
//
// The refund of an import always needs an exhibit, since it names the payment's mark. That takes
// hashing an archived slice again, and the proposer can do so without holding up other payments.

// Wanted is the error of an entry that lacks an exhibit, and so has changed nothing.
// It lists all that the entry needs of closed volumes, as far as that is known yet.
type Wanted struct {
	postings []postingName
	tries    []earlierTry
	archived []uint64
}

type postingName struct {
	account charter.AccountID
	seq     uint64
}

func (*Wanted) Error() string { return "the entry depends on history that its proposer must bring" }

// Exhibits are parts of closed volumes.
type Exhibits struct {
	postings []markedPosting
	tries    []shownTry
	archived []archivedExhibit
}

// A markedPosting is a line with its export's mark, if it is [Imported].
type markedPosting struct {
	Posting
	mark uint64
}

type archivedExhibit struct {
	number uint64
	raw    []byte
}

// Exhibits reads what an entry wanted.
func (v View) Exhibits(wanted *Wanted) (exhibits Exhibits) {
	for _, name := range wanted.postings {
		if posting, found := v.Posting(name.account, name.seq); found {
			exhibits.postings = append(exhibits.postings, markedPosting{posting, v.markOf(&posting)})
		}
	}
	for _, number := range wanted.archived {
		exhibits.archived = append(exhibits.archived, archivedExhibit{number, v.Archived(number)})
	}
	for _, try := range wanted.tries {
		exhibits.tries = append(exhibits.tries, v.show(try))
	}
	return exhibits
}

// ComparedWith returns the slices of closed volumes that a run of a slice would now be compared with, or nil.
// It reads none of them.
func (v View) ComparedWith(s *certificate.Slice, run certificate.Interval) *Wanted {
	var closed []uint64
	kept := archive{View: v, mayOpen: func(number uint64) bool {
		if number < v.summary().ClosedArchive && !slices.Contains(closed, number) {
			closed = append(closed, number)
		}
		return false
	}}
	if kept.disputesEnds(s, run.End); closed == nil {
		return nil
	}
	return &Wanted{archived: closed}
}

// StrandedIn returns the slices of closed volumes that hold the stranded exports which some control records ask about, or nil.
func (v View) StrandedIn(s *certificate.Slice, run certificate.Interval) *Wanted {
	from, _ := v.Peer(s.Stream().Source)
	closedBelow := v.summary().ClosedArchive
	var closed []uint64
	var pieces pieceFinder
	for _, record := range s.Controls()[run.First-s.Records().First:][:run.Len()] {
		if request, asks := record.(certificate.CancelRequest); asks && request.Index < from.floor() {
			if held, arrived := pieces.with(v, from.Region, request.Index); arrived && held.archived < closedBelow && !slices.Contains(closed, held.archived) {
				closed = append(closed, held.archived)
			}
		}
	}
	if closed == nil {
		return nil
	}
	return &Wanted{archived: closed}
}

// AddSlices adds the archived slices among other exhibits, so that those who wanted them may share an entry.
// It leaves out any that is called lost, which one proposal may not say for another.
func (e *Exhibits) AddSlices(other Exhibits) {
	for _, shown := range other.archived {
		if len(shown.raw) > 0 && !slices.ContainsFunc(e.archived, func(held archivedExhibit) bool { return held.number == shown.number }) {
			e.archived = append(e.archived, shown)
		}
	}
}

// SliceBytes is the size of the archived slices among the exhibits.
func (e Exhibits) SliceBytes() (bytes uint64) {
	for _, shown := range e.archived {
		bytes += uint64(len(shown.raw))
	}
	return bytes
}

func (v View) markOf(line *Posting) uint64 {
	if line.Kind != Imported || v.PredatesOpening(line.Counterparty.Region, line.Index) {
		return 0
	}
	held, found := v.pieceWith(line.Counterparty.Region, certificate.Exports, line.Index)
	if !found {
		broken("export %d from region %d is not in the archive", line.Index, line.Counterparty.Region)
	}
	return v.archive().open(held.archived).MarkOf(line.Index)
}

// code leaves out what no rule asks of a posting.
func (e *Exhibits) code(c *coder) {
	list(c, &e.postings, func(p *markedPosting) {
		number(c, &p.Account, &p.Counterparty.Account)
		number(c, &p.Seq, &p.Index, &p.mark)
		number(c, &p.Kind)
		number(c, &p.Amount)
		number(c, &p.Counterparty.Region)
	})
	list(c, &e.archived, func(a *archivedExhibit) {
		number(c, &a.number)
		c.bytes(&a.raw)
	})
	if c.more(slices.ContainsFunc(e.postings, func(p markedPosting) bool { return p.Time != 0 || p.Explained })) {
		for i := range e.postings {
			number(c, &e.postings[i].Time)
		}
	}
	if c.more(slices.ContainsFunc(e.postings, func(p markedPosting) bool { return p.Explained })) {
		for i := range e.postings {
			p := &e.postings[i]
			c.flag(&p.Explained)
			c.fixed(p.Order[:])
			c.text(&p.Note)
		}
	}
	if c.more(len(e.tries) > 0) { // A payment wants no posting, so the parts before are empty.
		list(c, &e.tries, func(t *shownTry) { t.code(c) })
	}
}

// Bytes returns the exhibits as they go in the log.
func (e Exhibits) Bytes() []byte { return encoded(&e) }

// ParseExhibits undoes Bytes.
func ParseExhibits(raw []byte) (e Exhibits, err error) {
	c := coder{in: wire.NewReader(raw)}
	e.code(&c)
	if c.in.Close() != nil {
		return Exhibits{}, errors.New("exhibits that cannot be read")
	}
	return e, nil
}

// WithExhibits runs entry points that may use some exhibits.
//
// A slice can create money, so it counts only if it has the hash that the books kept. A
// receipt, or a posting that could be, is taken on the proposer's word, as is the signature on the order
// that wants it.
func (l *Ledger) WithExhibits(exhibits Exhibits, apply func()) {
	for _, shown := range exhibits.postings {
		if shown.Kind != Received || l.Exists(shown.Counterparty.Account) {
			l.exchange.exhibits.postings = append(l.exchange.exhibits.postings, shown)
		}
	}
	for _, shown := range exhibits.archived {
		if len(shown.raw) == 0 && l.Level() >= charter.GateLostSlices {
			l.exchange.exhibits.archived = append(l.exchange.exhibits.archived, archivedExhibit{number: shown.number}) // It is lost.
		} else if l.books.IsArchived(shown.number, shown.raw) {
			l.exchange.exhibits.archived = append(l.exchange.exhibits.archived, shown)
		}
	}
	l.exchange.exhibits.tries = exhibits.tries
	apply()
	l.exchange.exhibits = Exhibits{}
}

// postingAtHand returns a line of history from the open volume or the exhibits, or nil
// if there is no such line.
func (l *Ledger) postingAtHand(account charter.AccountID, seq uint64) (*markedPosting, error) {
	recent, found, closed := l.books.RecentPosting(account, seq)
	switch {
	case found && recent.Kind != Imported:
		return &markedPosting{Posting: recent}, nil
	case !found && !closed:
		return nil, nil
	}
	for _, shown := range l.exchange.exhibits.postings {
		if shown.Account == account && shown.Seq == seq {
			return &shown, nil
		}
	}
	return nil, &Wanted{postings: []postingName{{account, seq}}}
}

// archivedAtHand returns nil for a slice that is in neither the open volume nor the exhibits.
func (l *Ledger) archivedAtHand(number uint64) []byte {
	if number >= l.summary.ClosedArchive {
		return l.books.Archived(number)
	}
	for _, shown := range l.exchange.exhibits.archived {
		if shown.number == number {
			return shown.raw
		}
	}
	return nil
}

// need reports whether an entry may open an archived slice. An entry empties l.exchange.needed, asks
// about all that it will open, and then calls wanted, before it changes anything.
func (l *Ledger) need(archived uint64) (atHand bool) {
	if archived >= l.summary.ClosedArchive {
		return true
	}
	if !slices.Contains(l.exchange.needed, archived) {
		l.exchange.needed = append(l.exchange.needed, archived)
	}
	return l.archivedAtHand(archived) != nil
}

// wanted returns an error unless all that is needed is at hand.
func (l *Ledger) wanted() error {
	for _, archived := range l.exchange.needed {
		if l.archivedAtHand(archived) == nil {
			return &Wanted{archived: l.exchange.needed}
		}
	}
	return nil
}
