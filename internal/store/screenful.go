package store

import (
	"bytes"
	"encoding/binary"
	"iter"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/cells"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/wire"
)

// A member's lines lie a page or more apart, and each says where the one before it is. So a home screen
// would be sixteen reads of the disk, one after another. Each node therefore keeps a file with a
// screenful for each account: a copy of its newest lines in closed volumes, in the cell of its slot.
//
//	screenful = account volume label:16 newest (previous cause line)*        numbers are varints
//
// The label is the start of the hash of that volume's, which stands for all history up to its end. So a screenful is true
// for ever in any store that has such a volume, and is ignored in any other, as after a restore. It is no
// part of the state, a backup or a copy, and one that is missing or out of date costs only time.
const (
	screenfulsFile = "screenfuls"
	// screenfulLines is what a wallet or a till opens with. So many fit if their memos average 35 bytes.
	screenfulLines = 16
	labelHashBytes = 16
)

// A line is a posting, and the place of its account's previous one.
type line struct {
	ledger.Posting
	previous place
}

// A screenful's lines are numbered from newest downwards. The zero value has none.
type screenful struct {
	account charter.AccountID
	newest  uint64
	lines   *wire.Reader
}

func beginScreenful(to []byte, account charter.AccountID, asOf volume.Label, newest uint64) []byte {
	hash := asOf.Hash()
	to = append(wire.AppendUvarints(to, uint64(account), asOf.Number), hash[:labelHashBytes]...)
	return binary.AppendUvarint(to, newest)
}

// append reports false, and appends nothing, if the line would overfill a cell.
func (l line) append(to []byte) ([]byte, bool) {
	because := cause{time: l.Time, order: l.Order, memo: l.Memo}
	l.Account = 0
	longer := appendLink(because.append(binary.AppendUvarint(to, uint64(l.previous))), 0, &l.Posting, 0, 0)
	if len(longer) > cells.RecordBytes {
		return to, false
	}
	return longer, true
}

// readScreenful returns the zero value unless the record is of that account, in the history that has those labels.
func readScreenful(record []byte, account charter.AccountID, labels []volume.Label) screenful {
	r := wire.NewReader(record)
	owner, number, label, newest := r.Uvarint(), r.Uvarint(), r.Take(labelHashBytes), r.Uvarint()
	if r.Err() != nil || owner != uint64(account) || number == 0 || number > uint64(len(labels)) {
		return screenful{}
	}
	if hash := labels[number-1].Hash(); !bytes.Equal(label, hash[:labelHashBytes]) {
		return screenful{}
	}
	return screenful{account, newest, r}
}

// take returns the line with a number, if it is there. Each call must ask for an older one than the last.
func (s *screenful) take(seq uint64) (l line, found bool) {
	for ; s.newest >= seq && s.lines.Len() > 0; s.newest-- {
		previous, because := place(s.lines.Uvarint()), readCause(s.lines)
		var stored link
		if stored.read(s.lines, 0); s.lines.Err() != nil {
			*s = screenful{}
			return line{}, false
		}
		l, found = line{stored.Posting, previous}, true
		l.Account, l.Seq, l.Time, l.Order, l.Memo = s.account, s.newest, because.time, because.order, because.memo
	}
	return l, found && l.Seq == seq
}

// ownScreenful is for the account whose chain was last asked for.
func (f *frozenBooks) ownScreenful() screenful {
	record, err := f.store.screenfuls.Get(f.knownSlot, f.aside)
	must(err)
	return readScreenful(record, f.knownAccount, f.labels)
}

// linesBack yields an account's lines from seq down to the first. A seq beyond the last means the last.
// On coming to the closed volumes it loads a screenful, if it may, and takes what it can from that.
func (r *reader) linesBack(account charter.AccountID, seq uint64, load func() screenful) iter.Seq[line] {
	return func(yield func(line) bool) {
		var kept screenful
		from := seq
		if count := r.chainOf(account).count; load != nil && seq > 0 && count-min(count, seq) < 2*screenfulLines {
			from = count // The index may lie in a volume that the screenful spares.
		}
		at, number := r.startOfWalk(account, from)
		for walk := (walk{first: at.page()}); number > 0; number-- {
			if load != nil && at.page() < volume.Last(r.labels).End {
				kept, load = load(), nil
			}
			l, found := kept.take(number)
			if !found {
				link := r.step(&walk, at, account)
				if l.previous = link.previous; number <= seq {
					l.Posting = r.complete(&link, number)
				}
			}
			if number <= seq && !yield(l) {
				return
			}
			at = l.previous
		}
	}
}
