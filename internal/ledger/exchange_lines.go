package ledger

import (
	"cmp"
	"fmt"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// In a large network a peer may send only its statement's line about this region. That acts as the
// statement would, and is kept while it is newer than the whole one. It is never passed on.

const lineTable Table = 124 // region: its newest line

// OpenLine verifies a line, which must be about home, and describes it as it would the whole statement.
func OpenLine(network *charter.Charter, home charter.RegionID, raw []byte) (*certificate.Statement, Notice, error) {
	line, err := certificate.OpenLine(network, raw)
	if err != nil {
		return nil, Notice{}, err
	}
	if line.Pair(home) == nil {
		return nil, Notice{}, fmt.Errorf("%w: the line is about another region", certificate.ErrMalformed)
	}
	return line, NoticeOf(line, raw), nil
}

// HoldsLine reports whether a line, or a later one, is already held, by itself or in its statement.
func (v View) HoldsLine(line Notice) bool {
	held, found := v.lineOf(line.Region)
	return v.Holds(line) || found && held.rank(line) >= 0
}

func (v View) lineOf(region charter.RegionID) (line ranking, found bool) {
	return line, v.get(lineTable, key(uint64(region)), &line)
}

// newestWord returns a peer's line, or else its statement, or nil.
func (v View) newestWord(peer charter.RegionID) []byte {
	if line, found := v.lineOf(peer); found {
		return line.Raw
	}
	whole, _ := first(v.NoticesOf(Statement, peer))
	return whole.Raw
}

// SaidBy returns the newest that a peer has stated of this region, or nil.
func (v View) SaidBy(peer charter.RegionID) *certificate.Pair {
	if statement := reopen(v.newestWord(peer)); statement != nil {
		return statement.Pair(v.Region())
	}
	return nil
}

// reopen reads a statement or a line that was kept, and returns nil for none.
func reopen(raw []byte) *certificate.Statement {
	if certificate.IsLine(raw) {
		line, _ := certificate.ReopenLine(raw)
		return line
	}
	note, _ := certificate.ReopenNotice(raw)
	statement, _ := note.(*certificate.Statement)
	return statement
}

func (l *Ledger) applyLine(raw []byte) (fresh bool, err error) {
	line, notice, err := OpenLine(l.charter, l.summary.Region, raw)
	if err != nil || l.view.HoldsLine(notice) || notice.Outdated(l.charter) {
		return false, err
	}
	from := l.peer(notice.Region)
	if from == nil {
		return false, ErrEarly
	}
	earlier := l.view.newestWord(from.Region)
	l.put(lineTable, key(uint64(from.Region)), &ranking{Notice: notice, waiting: waitingIn(line.Pair(l.summary.Region))})
	from.LastHeard = l.now
	from.unsaved = true
	return true, l.takeStatement(from, line, raw, earlier)
}

// takeBesideLine takes a whole statement, which may be older than the line that is held.
// It then has nothing to teach, unless the two cannot be of one history.
func (l *Ledger) takeBesideLine(from *peer, statement *certificate.Statement, notice Notice, earlier []byte) error {
	line, found := l.view.lineOf(from.Region)
	if !found {
		return l.takeStatement(from, statement, notice.Raw, earlier)
	}
	forked := l.compareStatements(from, statement, notice.Raw, line.Raw)
	if line.rank(notice) > 0 {
		return forked
	}
	l.books.Delete(lineTable, key(uint64(from.Region)))
	return cmp.Or(forked, l.takeStatement(from, statement, notice.Raw, earlier))
}

// compareStatements halts the stream to a peer whose two words cannot be of one history.
func (l *Ledger) compareStatements(from *peer, statement *certificate.Statement, raw, earlier []byte) error {
	pair, held := statement.Pair(l.summary.Region), reopen(earlier)
	if pair == nil || pair.Generation != from.Generation || l.summary.Fence.Up || held == nil || !statement.ForksFrom(held) {
		return nil
	}
	return l.halt(from, l.streamTo(from, certificate.Exports), "its destination signed two statements that cannot be of one history", earlier, raw)
}
