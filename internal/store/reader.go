package store

import (
	"iter"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
)

// A reader reads rows and the tape, for the open books and frozen ones alike.
type reader struct {
	rows    rows
	head    *head
	keysOf  func(charter.AccountID) []ledger.AccountKey
	chainOf func(charter.AccountID) chain

	// Neighbouring reads mostly want the same page and cause.
	pageNumber uint64
	page       []byte
	causePlace place
	cause      cause
}

func tableKey(table ledger.Table, key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), byte(table)), key...)
}

func (r *reader) Get(table ledger.Table, key []byte) []byte {
	return r.rows.get(tableKey(table, key), nil)
}

func (r *reader) Scan(table ledger.Table, from, to []byte) iter.Seq2[[]byte, []byte] {
	end := tableKey(table, to)
	if to == nil {
		end[0]++
	}
	return func(yield func(key, value []byte) bool) {
		for key, value := range scan(r.rows, tableKey(table, from), end) {
			if !yield(key[1:], value) {
				return
			}
		}
	}
}

func (r *reader) Archived(number uint64) []byte {
	return r.rows.get(numberKey(archiveSpace, number), nil)
}

// bytesAt returns the rest of a page, which lasts until the next is read.
func (r *reader) bytesAt(at place) []byte {
	page := r.head.tape.open
	if number := at.page(); number != r.head.tape.number {
		if number != r.pageNumber {
			r.pageNumber, r.page = number, r.rows.get(numberKey(pageSpace, number), r.page[:0])
		}
		page = r.page
	}
	if at.offset() >= len(page) {
		corrupt("the tape has no place %d", at)
	}
	return page[at.offset():]
}

func (r *reader) causeAt(at place) cause {
	if at != r.causePlace {
		record := wire.NewReader(r.bytesAt(at))
		found := readCause(record)
		sound(record, "a cause")
		r.causePlace, r.cause = at, found
	}
	return r.cause
}

func (r *reader) linkAt(at place, account charter.AccountID) (l link) {
	record := wire.NewReader(r.bytesAt(at))
	l.read(record, at)
	sound(record, "a posting")
	if l.Account != account || l.previous >= at {
		corrupt("the chain of account %d is broken at %d", account, at)
	}
	return l
}

// complete returns a link's posting in full.
func (r *reader) complete(l *link, seq uint64) ledger.Posting {
	posting, cause := l.Posting, r.causeAt(l.cause)
	posting.Seq, posting.Time, posting.Order, posting.Memo = seq, cause.time, cause.order, cause.memo
	return posting
}

// A record is a posting or a receipt, met while playing the tape.
type record struct {
	at        place
	isReceipt bool
	link      link
	stub      stub
}

// play yields the records from a place to the end. Each lasts one step.
func (r *reader) play(from place) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		for _, page := range scan(r.rows, numberKey(pageSpace, from.page()), []byte{pageSpace + 1}) {
			if !playPage(page, from, yield) {
				return
			}
			from = place(from.page()+1) * pageBytes
		}
		if from.page() != r.head.tape.number {
			corrupt("the tape has %d pages, not %d", from.page(), r.head.tape.number)
		}
		playPage(r.head.tape.open, from, yield)
	}
}

func playPage(page []byte, from place, yield func(*record) bool) bool {
	r := wire.NewReader(page)
	r.Take(from.offset())
	for next := new(record); r.Len() > 0; {
		next.at = place(from.page()*pageBytes) + place(len(page)-r.Len())
		tag := page[len(page)-r.Len()]
		switch next.isReceipt = tag == receiptTag; {
		case tag >= postingTag:
			next.link.read(r, next.at)
		case next.isReceipt:
			next.stub.read(r, next.at)
		default:
			readCause(r)
			continue
		}
		if r.Err() == nil && !yield(next) {
			return false
		}
	}
	sound(r, "a page of the tape")
	return true
}
