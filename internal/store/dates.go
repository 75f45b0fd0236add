package store

import (
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"slices"
	"sort"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/wire"
)

// A date cuts the region's whole history in one place: after the last line or set-back that is
// dated before it. So each line is in just one of consecutive periods, both lines of a payment
// are in the same one, and a statement agrees with a report.
//
// A set-back that a later one undercuts has no row. So those that have are in the same order by time as by place.

// setBackKey puts the latest first.
func setBackKey(to charter.Time) []byte { return numberKey(setBackSpace, uint64(math.MaxInt64-to)) }

// setBacksUpTo yields the set-backs to a time or before it, newest first.
func (r *reader) setBacksUpTo(latest charter.Time) iter.Seq[ledger.SetBack] {
	return func(yield func(ledger.SetBack) bool) {
		for key, row := range scan(r.rows, setBackKey(latest), []byte{setBackSpace + 1}) {
			fields := wire.NewReader(slices.Concat(key[1:], row))
			back := ledger.SetBack{To: math.MaxInt64 - charter.Time(fields.Uint64()), Place: fields.Uvarint()}
			sound(fields, "a set-back of the time")
			if !yield(back) {
				return
			}
		}
	}
}

// datedUpTo returns the place of the last set-back to a time or before it, or nowhere.
func (r *reader) datedUpTo(latest charter.Time) place {
	for back := range r.setBacksUpTo(latest) {
		return place(back.Place)
	}
	return 0
}

func (b *books) NoteSetBack(back ledger.SetBack) {
	if back.Place == 0 {
		back.Place = uint64(b.head.history.end())
	}
	if b.datedUpTo(back.To) >= place(back.Place) {
		return
	}
	var undercut []ledger.SetBack
	for other := range b.setBacksUpTo(math.MaxInt64) {
		if other.To < back.To {
			break
		}
		if other.Place <= back.Place {
			undercut = append(undercut, other)
		}
	}
	for _, other := range undercut {
		b.replace(setBackKey(other.To), binary.AppendUvarint(nil, other.Place), nil)
	}
	b.insert(setBackKey(back.To), binary.AppendUvarint(nil, back.Place))
}

// Between returns the numbers of an account's first and last postings in the period
// from <= time < to, or zeros if there are none. Those that were made in a false future bear later times.
func (v *View) Between(account charter.AccountID, from, to charter.Time) (first, last uint64) {
	before, last := v.countBefore(account, from), v.countBefore(account, to)
	if before >= last {
		return 0, 0
	}
	return before + 1, last
}

// countBefore returns how many of an account's postings were made before a time.
func (v *View) countBefore(account charter.AccountID, at charter.Time) uint64 {
	count, cut := v.lastDatedBefore(account, at), v.books.datedUpTo(at-1)
	follows := func(i int) bool { return v.books.placeOf(account, count+1+uint64(i)) >= cut }
	rest := int(v.Postings(account) - count)
	if cut == 0 || rest == 0 || follows(0) {
		return count
	}
	return count + uint64(sort.Search(rest, follows))
}

// lastDatedBefore returns the number of the last posting that bears an earlier time, or zero.
// It needs no volume from before that time.
func (v *View) lastDatedBefore(account charter.AccountID, at charter.Time) (last uint64) {
	if at <= 0 {
		return 0
	}
	absent := unlessOutOfReach(func() { last = v.searchBack(account, at, 0) })
	if absent == nil {
		return last
	}
	for _, label := range v.Volumes()[absent.Volume-1:] {
		began := at
		if unlessOutOfReach(func() { began = v.books.timeFrom(label.End) }) != nil {
			continue
		}
		if began < at && v.Activated() { // Level 1 cuts each account by itself.
			return v.searchBack(account, at, place(label.End*pageBytes))
		}
		break
	}
	panic(failure{*absent})
}

// timeFrom returns the time of the first event from a page on, or the end of time.
func (r *reader) timeFrom(page uint64) charter.Time {
	for record := range r.play(page) {
		return r.causeAt(record.cause()).time
	}
	return math.MaxInt64
}

// searchBack is lastDatedBefore, given that all which lies below some place is earlier.
func (v *View) searchBack(account charter.AccountID, at charter.Time, floor place) uint64 {
	search := func(next place, end, length uint64) uint64 {
		for number := end; number > end-length; number-- {
			if next < floor {
				return number
			}
			link := v.books.linkAt(next, account)
			if v.books.causeAt(link.cause).time < at {
				return number
			}
			next = link.previous
		}
		return 0
	}
	chain := v.books.chain(account)
	if found := search(chain.last, chain.count, chain.count%stride); found > 0 {
		return found
	}
	var below uint64
	mayHold := func(b branch) bool {
		if b.last < floor {
			below = max(below, b.end)
		}
		return b.last >= floor && b.earliest < at
	}
	for b := range v.books.strides(account, true, mayHold) {
		return search(b.last, b.end, stride)
	}
	return below
}

// SetBacks returns those that have rows, newest first.
func (v *View) SetBacks() []ledger.SetBack {
	return slices.Collect(v.books.setBacksUpTo(math.MaxInt64))
}

// Timeline plays the whole history, so it also finds the set-backs of level 1, which have no rows.
// It fails only if ctx ends.
func (v *View) Timeline(ctx context.Context) (timeline ledger.Timeline, err error) {
	noted := v.SetBacks()
	slices.Reverse(noted)
	archived := v.books.placesOfSlices()
	var events uint64
	passSlices := func(end place) {
		for ; len(archived) > 0 && archived[0] < end; archived = archived[1:] {
			timeline.Slices = append(timeline.Slices, events)
		}
	}
	reach := func(at place) {
		for ; len(noted) > 0 && place(noted[0].Place) <= at; noted = noted[1:] {
			passSlices(place(noted[0].Place))
			timeline.Add(noted[0], events)
		}
		passSlices(at)
	}
	var last charter.Time
	for record := range v.books.play(volume.Beginning.End) {
		reach(record.at)
		at := v.books.causeAt(record.cause()).time
		if at < last {
			timeline.Add(ledger.SetBack{Place: uint64(record.at), To: at}, events)
		}
		if last, events = at, events+1; events%4096 == 0 && ctx.Err() != nil {
			break
		}
	}
	reach(math.MaxUint64)
	return timeline, ctx.Err()
}

// unlessOutOfReach runs a query, and returns the volume for want of which it stopped, if it did.
func unlessOutOfReach(query func()) (absent *volume.OutOfReach) {
	defer func() {
		cause := recover()
		failed, _ := cause.(failure)
		if found, ok := errors.AsType[volume.OutOfReach](failed.error); ok {
			absent = &found
		} else if cause != nil {
			panic(cause)
		}
	}()
	query()
	return nil
}
