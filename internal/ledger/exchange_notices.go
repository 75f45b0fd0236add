package ledger

import (
	"cmp"
	"errors"
	"hash/crc32"
	"iter"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A Notice is something signed that verifies alone, and that any region may pass on.
type Notice struct {
	Kind   NoticeKind
	Region charter.RegionID // its author; zero for an amendment
	Epoch  uint32           // of its author's keys
	Number uint64           // of an amendment or a statement
	Digest uint32           // tells apart two statements of one number, which only a fork makes
	Raw    []byte
}

// A NoticeKind says what a notice is.
type NoticeKind uint8

// The kinds of notice.
const (
	Amendment NoticeKind = iota + 1
	Statement
	Swap
)

func (n *Notice) code(c *coder) {
	number(c, &n.Kind)
	number(c, &n.Region)
	number(c, &n.Epoch, &n.Digest)
	number(c, &n.Number)
	c.bytes(&n.Raw)
}

// key has no place for a statement's number: only the newest is kept.
// It sorts notices into the order in which to apply them: amendments, swaps, and statements.
func (n *Notice) key() []byte {
	switch n.Kind {
	case Statement:
		return key(uint64(n.Kind), uint64(n.Region))
	case Swap:
		return key(uint64(Amendment), uint64(n.Region), uint64(n.Epoch))
	}
	return key(uint64(n.Kind), uint64(n.Region), n.Number)
}

// NoticeOf describes a verified statement.
func NoticeOf(note certificate.Note, raw []byte) Notice {
	statement := note.(*certificate.Statement)
	return Notice{Statement, statement.Region, statement.Epoch, statement.Number, crc32.ChecksumIEEE(statement.Text()), raw}
}

// A ranking is a region's newest statement without its bytes, so that to weigh a small
// statement against a large one costs little.
type ranking struct {
	Notice
	// rivalled is set once another statement of that number has been compared with
	// it. That is evidence enough, and any more are not news.
	rivalled bool
	// waiting is what it says of this region's exports, if some wait under a cap.
	waiting waitingThere
}

func (r *ranking) code(c *coder) {
	r.Notice.code(c)
	c.flag(&r.rivalled)
	r.waiting.code(c)
}

// Holds reports whether that notice, or a later statement, is already held.
func (v View) Holds(notice Notice) bool {
	if notice.Kind != Statement {
		return v.Get(noticeTable, notice.key()) != nil
	}
	var held ranking
	if !v.get(rankTable, key(uint64(notice.Region)), &held) {
		return false
	}
	return held.rank(notice) > 0 || held.rank(notice) == 0 && (held.rivalled || held.Digest == notice.Digest)
}

// keepStatement returns the statement of that region's that was held until now. Of two
// with one number the first stays, or peers would swap them for ever.
func (l *Ledger) keepStatement(notice Notice, statement *certificate.Statement) []byte {
	var earlier Notice
	found := l.view.get(noticeTable, notice.key(), &earlier)
	var newest ranking
	l.view.get(rankTable, key(uint64(notice.Region)), &newest)
	newest.rivalled = true
	if !found || notice.rank(earlier) > 0 {
		l.put(noticeTable, notice.key(), &notice)
		newest = ranking{Notice: notice, waiting: waitingIn(statement.Pair(l.summary.Region))}
	}
	newest.Raw = nil
	l.put(rankTable, key(uint64(notice.Region)), &newest)
	return earlier.Raw
}

func (n *Notice) rank(other Notice) int {
	return cmp.Or(cmp.Compare(n.Epoch, other.Epoch), cmp.Compare(n.Number, other.Number))
}

// Notices yields all amendments and swaps, and then each region's newest statement, this
// region's own among them.
func (v View) Notices() iter.Seq[Notice] { return rows[Notice](v, noticeTable, nil, nil) }

// NewestStatements describes the statements among [View.Notices], without their bytes.
func (v View) NewestStatements() iter.Seq[Notice] {
	return func(yield func(Notice) bool) {
		for held := range rows[ranking](v, rankTable, nil, nil) {
			if !yield(held.Notice) {
				return
			}
		}
	}
}

// NoticesOf yields the notices of one kind and author, oldest first.
func (v View) NoticesOf(kind NoticeKind, region charter.RegionID) iter.Seq[Notice] {
	return under[Notice](v, noticeTable, key(uint64(kind), uint64(region)))
}

// ApplyNotice verifies and keeps an amendment, a swap, a statement or a line of one. This region's own
// statements come this way too, once three nodes have signed them.
func (l *Ledger) ApplyNotice(now charter.Time, raw []byte) (fresh bool, err error) {
	l.now = now
	if charter.IsAmendment(raw) {
		return l.amend(raw)
	}
	if charter.IsSwap(raw) {
		return l.takeSwap(raw)
	}
	if certificate.IsLine(raw) {
		return l.applyLine(raw)
	}
	note, err := certificate.OpenNotice(l.charter, raw)
	if err != nil {
		return false, err
	}
	notice := NoticeOf(note, raw)
	from := l.peer(notice.Region)
	switch {
	case l.view.Holds(notice), notice.Outdated(l.charter):
		return false, nil
	case l.home() == nil:
		return false, ErrEarly
	}
	statement := note.(*certificate.Statement)
	earlier := l.keepStatement(notice, statement)
	if from == nil {
		return true, l.takeOwnStatement(statement, raw)
	}
	from.LastHeard = now
	from.unsaved = true
	return true, l.takeBesideLine(from, statement, notice, earlier)
}

func (l *Ledger) amend(raw []byte) (fresh bool, err error) {
	amended, err := l.charter.Amend(raw)
	if errors.Is(err, charter.ErrForked) {
		l.keepRival(raw)
	}
	if errors.Is(err, charter.ErrAlreadyAmended) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := l.checkLevel(amended.NetworkLevel()); err != nil {
		return false, err
	}
	if err := l.checkDisplacement(amended); err != nil {
		return false, err
	}
	was := l.charter
	notice := Notice{Kind: Amendment, Number: amended.Number, Raw: raw}
	l.put(noticeTable, notice.key(), &notice)
	l.putCount(inForceTable, key(amended.Number), l.summary.Official)
	l.adopt(amended)
	l.swapAgain()
	amendment := amended.MadeBy()
	// The fence comes first: books that it shuts must write nothing in the new generation.
	l.noteRestart(amendment)
	l.meetPeers()
	l.followDismissals(was)
	l.followSuspensions()
	if amendment.Region != nil && was.Region(amendment.Region.ID) != nil {
		l.followKeys(was.Region(amendment.Region.ID), amendment.Fence != 0)
	}
	l.followSwitch()
	l.followNetworkCap()
	return true, nil
}

// InForceAfter gives an amendment its place in the history: it returns how many
// of the treasury's orders had been answered when the region applied it.
func (v View) InForceAfter(amendment uint64) (orders uint64) {
	orders, _ = v.count(inForceTable, key(amendment))
	return orders
}

// Charter returns the charter as amended. It verifies each amendment again, so
// prefer [Ledger.Charter].
func (v View) Charter() *charter.Charter {
	all := slices.Collect(v.charters())
	return v.withSwaps(all[len(all)-1])
}

// charters yields the founding charter, and the result of each amendment.
func (v View) charters() iter.Seq[*charter.Charter] {
	return func(yield func(*charter.Charter) bool) {
		current, err := charter.Read(v.Get(charterTable, key(0)))
		for _, amendment := range slices.Collect(v.NoticesOf(Amendment, 0)) {
			if err != nil {
				break
			}
			if !yield(current) {
				return
			}
			current, err = current.Amend(amendment.Raw)
		}
		if err != nil {
			broken("the charter held: %v", err)
		}
		yield(current)
	}
}
