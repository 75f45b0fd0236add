package store

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
	"kestrelsound.coop/islandline/order"
)

// The line of a plain import has a short form, which is written with no branch. It leaves its time and
// source to a cause in the same page, and keeps its own memo, so one read gives all of it.
//
//	tag:1 head:5 account:4 payer:4 previous amount balance memo
//
// Numbers are little-endian. From its lowest bit, the head has the cause's offset in the page, the index
// less the cause's, three widths of one to eight bytes, and the memo's length.
const (
	offsetBits, rowBits, widthBits, memoBits = 12, 12, 3, 7

	rowShift    = offsetBits
	widthsShift = rowShift + rowBits
	memoShift   = widthsShift + 3*widthBits
	headBytes   = (memoShift + memoBits) / 8

	shortFixedBytes = 1 + headBytes + 4 + 4
)

// isShort reports whether the short form can say all of a line.
func isShort(p *ledger.Posting) bool {
	return p.Kind == ledger.Imported && p.Explained && p.Note == "" && p.Order == order.ID{} &&
		p.Counterparty.Region != 0 && len(p.Memo) < 1<<memoBits
}

// becauseOfImports sees that the last cause in the history log suits a short line.
func (b *books) becauseOfImports(p *ledger.Posting) {
	last := &b.lastCause
	if b.head.cause.page() != b.head.history.number || p.Time != last.time || p.Counterparty.Region != last.source || p.Index-last.first >= 1<<rowBits {
		b.writeCause(cause{time: p.Time, source: p.Counterparty.Region, first: p.Index})
	}
}

// extraBytes returns how many a number needs beyond the first.
func extraBytes(number uint64) uint64 { return uint64(bits.Len64(number|1)-1) / 8 & 7 }

// appendShortLine writes each number as eight bytes, and the next over those that it does not need.
func appendShortLine(to []byte, p *ledger.Posting, causeOffset int, row, back uint64) []byte {
	const room = shortFixedBytes + 3*8
	start := len(to)
	to = slices.Grow(to, room)
	line := (*[room]byte)(to[start : start+room])
	backWidth, amountWidth, balanceWidth := extraBytes(back), extraBytes(uint64(p.Amount)), extraBytes(uint64(p.Balance))
	widths := backWidth | amountWidth<<widthBits | balanceWidth<<(2*widthBits)
	head := uint64(causeOffset) | row<<rowShift | widths<<widthsShift | uint64(len(p.Memo))<<memoShift
	binary.LittleEndian.PutUint64(line[:], shortLineTag|head<<8)
	binary.LittleEndian.PutUint64(line[1+headBytes:], uint64(p.Account)|uint64(p.Counterparty.Account)<<32)
	binary.LittleEndian.PutUint64(line[shortFixedBytes:], back)
	binary.LittleEndian.PutUint64(line[shortFixedBytes+1+backWidth:], uint64(p.Amount))
	binary.LittleEndian.PutUint64(line[shortFixedBytes+2+backWidth+amountWidth:], uint64(p.Balance))
	return append(to[:start+shortFixedBytes+3+int(backWidth+amountWidth+balanceWidth)], p.Memo...)
}

// readShort follows the tag. It leaves the source, and what to add to the index, to the cause.
func (l *link) readShort(r *wire.Reader, at place) {
	head := readLittleEndian(r, headBytes)
	field := func(shift, bits int) uint64 { return head >> shift & (1<<bits - 1) }
	number := func(nth int) uint64 { return readLittleEndian(r, 1+int(field(widthsShift+nth*widthBits, widthBits))) }
	l.Posting = ledger.Posting{Kind: ledger.Imported, Explained: true, Index: field(rowShift, rowBits)}
	l.cause = at - place(at.offset()) + place(field(0, offsetBits))
	l.Account = charter.AccountID(readLittleEndian(r, 4))
	l.Counterparty.Account = charter.AccountID(readLittleEndian(r, 4))
	l.previous = at - place(number(0))
	l.Amount = charter.Amount(number(1))
	l.Balance = charter.Amount(number(2))
	l.memo = r.Take(int(field(memoShift, memoBits)))
}

func readLittleEndian(r *wire.Reader, bytes int) (number uint64) {
	for i, digit := range r.Take(bytes) {
		number |= uint64(digit) << (8 * i)
	}
	return number
}
