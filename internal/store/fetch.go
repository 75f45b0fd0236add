package store

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// A quiet account's postings lie a page or more apart, and each says where the one before it is. In an old region
// they are seldom in memory, so a home screen is sixteen reads of the disk, one after another. A view that
// can pause asks for such pages, and leaves its core to others until they have come. See journal/old-regions.md.

// mostPauses come before a page is waited for after all: the disk is stalled, or will not be asked ahead.
const mostPauses = 100

// abandoned is the panic with which a query unwinds when its pause fails.
type abandoned struct{ error }

// Pausing runs read. A query of history that would wait for the disk calls pause instead, as often as need be.
// If that fails, so does Pausing, and the query does not return.
func (v *View) Pausing(pause func() error, read func(*View) error) (err error) {
	if pages, ok := v.books.pages.(askable); ok {
		v.books.fetcher = &fetcher{reader: &v.books.reader, disk: pages, pause: pause}
	}
	defer func() {
		v.books.fetcher = nil
		switch cause := recover().(type) {
		case nil:
		case abandoned:
			err = cause.error
		default:
			panic(cause)
		}
	}()
	return read(v)
}

type askable interface {
	Ask(page uint64) volume.Presence
}

// A fetcher brings pages into memory for a reader. It changes no answer.
type fetcher struct {
	*reader
	disk  askable
	pause func() error
}

// A trail is some of an account's postings, from one at a known place backwards.
type trail struct {
	at     place
	left   uint64
	pauses int // since its last step
	// run is how many pages it lies in, if it is dense and they have yet to be asked for.
	run uint64
}

func (f *fetcher) ask(at place) volume.Presence {
	if page := at.page(); page != f.pageNumber {
		return f.disk.Ask(page)
	}
	return volume.Here
}

// fetch returns when the postings from first up to one at some place are in memory. The index says
// where each stride ends, so all strides are followed at once, and a thousand postings take as long as 64.
func (f *fetcher) fetch(account charter.AccountID, first uint64, at place, number uint64) {
	from := func(at place, end uint64) *trail {
		return &trail{at: at, left: end - max((end-1)/stride*stride, first-1)}
	}
	trails := []*trail{from(at, number)}
	f.pages.Close() // Any number of readers may be waiting for their first pause to end.
	f.wait()
	if before := number - trails[0].left; before >= first {
		unlessOutOfReach(func() {
			for found := range f.strides(account, true, func(b branch) bool { return b.end >= first && b.end-b.postings < before }) {
				trails = append(trails, from(found.last, found.end))
			}
		})
	}
	noteDense(trails)
	for {
		if trails = slices.DeleteFunc(trails, func(t *trail) bool { return f.follow(account, t) }); len(trails) == 0 {
			return
		}
		f.wait()
	}
}

// noteDense goes by where the next trail begins, and takes the last to be like the one before.
func noteDense(trails []*trail) {
	for i, next := range trails[1:] {
		t := trails[i]
		if t.run = t.at.page() - next.at.page(); t.run > t.left*denseGap {
			t.run = 0
		}
		next.run = t.run
	}
}

// follow goes on until it must wait. It leaves a volume that is not on this disk to the reader.
func (f *fetcher) follow(account charter.AccountID, t *trail) (ended bool) {
	for ; t.left > 0; t.left-- {
		switch presence := f.ask(t.at); {
		case presence == volume.Elsewhere:
			return true
		case presence == volume.Coming && t.pauses < mostPauses:
			f.pages.ExpectBefore(t.at.page(), t.run)
			t.run = 0
			t.pauses++
			return false
		}
		t.at, t.pauses = f.linkAt(t.at, account).previous, 0
	}
	return true
}

func (f *fetcher) wait() {
	if err := f.pause(); err != nil {
		panic(abandoned{err})
	}
}
