package store

import (
	"encoding/binary"
	"iter"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
)

// stride is how many of an account's postings lie between marks, and so the
// longest walk back to any one of them.
const stride = 64

// A chain is the end of one account's history.
type chain struct {
	count   uint64
	balance charter.Amount
	mark    // of the postings since the last full stride
}

// A mark leads into a stride of postings. Clocks step back, so its times are
// the extremes and not the ends.
type mark struct {
	last             place
	earliest, latest charter.Time
}

func (c *chain) extend(at place, time charter.Time, balance charter.Amount) {
	if c.count%stride == 0 {
		c.earliest, c.latest = time, time
	}
	c.count, c.balance = c.count+1, balance
	c.mark = mark{last: at, earliest: min(c.earliest, time), latest: max(c.latest, time)}
}

// markKey names the mark of the stride that holds an account's posting seq.
func markKey(account charter.AccountID, seq uint64) []byte {
	key := binary.BigEndian.AppendUint32(append(make([]byte, 0, 13), markSpace), uint32(account))
	return binary.BigEndian.AppendUint64(key, strideEnd(seq)/stride)
}

func strideEnd(seq uint64) uint64 { return (seq + stride - 1) / stride * stride }

func (m mark) append(to []byte) []byte {
	to = binary.AppendUvarint(binary.AppendUvarint(to, uint64(m.last)), uint64(m.earliest))
	return binary.AppendUvarint(to, uint64(m.latest-m.earliest))
}

func readMark(r *wire.Reader) mark {
	m := mark{last: place(r.Uvarint()), earliest: charter.Time(r.Uvarint())}
	m.latest = m.earliest + charter.Time(r.Uvarint())
	sound(r, "a mark")
	return m
}

// backFrom yields an account's postings from seq down to the first. A seq
// beyond the last means the last.
func (r *reader) backFrom(account charter.AccountID, seq uint64) iter.Seq[ledger.Posting] {
	return func(yield func(ledger.Posting) bool) {
		chain := r.chainOf(account)
		at, number := chain.last, chain.count
		if seq == 0 {
			return
		} else if seq < number && strideEnd(seq) < number {
			at, number = readMark(wire.NewReader(r.rows.get(markKey(account, seq), nil))).last, strideEnd(seq)
		}
		for ; number > 0; number-- {
			link := r.linkAt(at, account)
			if number <= seq && !yield(r.complete(&link, number)) {
				return
			}
			at = link.previous
		}
	}
}

// Posting returns one of an account's postings, which are numbered from 1.
func (r *reader) Posting(account charter.AccountID, seq uint64) (ledger.Posting, bool) {
	for posting := range r.backFrom(account, seq) {
		if posting.Seq == seq {
			return posting, true
		}
		break
	}
	return ledger.Posting{}, false
}
