package record

import (
	"slices"
	"sync"
)

const (
	maxSurprises = 20
	blockEntries = 1 << 14
)

// A Recorder gathers a Record from many goroutines. The zero value is ready.
type Recorder struct {
	orders   pile[Order]
	reads    pile[Read]
	accounts pile[AccountRead]

	mu     sync.Mutex
	record Record
}

// A pile grows by blocks, so that adding to it never stops to copy gigabytes.
type pile[T any] struct {
	mu     sync.Mutex
	blocks [][]T
}

func (p *pile[T]) add(entry T) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.blocks) == 0 || len(p.blocks[len(p.blocks)-1]) == blockEntries {
		p.blocks = append(p.blocks, make([]T, 0, blockEntries))
	}
	last := &p.blocks[len(p.blocks)-1]
	*last = append(*last, entry)
}

// moveTo empties the pile onto the end of all.
func (p *pile[T]) moveTo(all []T) []T {
	p.mu.Lock()
	defer p.mu.Unlock()
	all = slices.Grow(all, len(p.blocks)*blockEntries)
	for _, block := range p.blocks {
		all = append(all, block...)
	}
	p.blocks = nil
	return all
}

// Record returns what has been recorded so far, to be read and not changed.
// It may copy everything, so it is not for use while latency is measured.
func (r *Recorder) Record() *Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.gather()
}

// Take is like Record, but forgets what it returns.
func (r *Recorder) Take() *Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	taken := r.gather()
	r.record = Record{}
	return taken
}

func (r *Recorder) gather() *Record {
	r.record.Orders = r.orders.moveTo(r.record.Orders)
	r.record.Reads = r.reads.moveTo(r.record.Reads)
	r.record.Accounts = r.accounts.moveTo(r.record.Accounts)
	soFar := r.record
	return &soFar
}

// Openings is a cheap way to learn which regions have members.
func (r *Recorder) Openings() []Opening {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.record.Openings
}

// Merge adds what another process recorded.
func (r *Recorder) Merge(other *Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Merge(other)
}

func add[T any](r *Recorder, to *[]T, entries ...T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*to = append(*to, entries...)
}

func (r *Recorder) AddOrder(o Order)             { r.orders.add(o) }
func (r *Recorder) AddRead(read Read)            { r.reads.add(read) }
func (r *Recorder) AddAccountRead(a AccountRead) { r.accounts.add(a) }
func (r *Recorder) AddOpening(o Opening)         { add(r, &r.record.Openings, o) }
func (r *Recorder) AddIssue(i Issue)             { add(r, &r.record.Issues, i) }
func (r *Recorder) AddBacklog(b Backlog)         { add(r, &r.record.Backlogs, b) }
func (r *Recorder) AddPage(p Page)               { add(r, &r.record.Pages, p) }
func (r *Recorder) AddFeed(f Feed)               { add(r, &r.record.Feeds, f) }
func (r *Recorder) AddExportRead(e ExportRead)   { add(r, &r.record.Exports, e) }
func (r *Recorder) AddKnock(k Knock)             { add(r, &r.record.Knocks, k) }
func (r *Recorder) AddErrand(e Errand)           { add(r, &r.record.Errands, e) }
func (r *Recorder) AddOutcomes(o ...Outcome)     { add(r, &r.record.Outcomes, o...) }
func (r *Recorder) AddVisit(v Visit)             { add(r, &r.record.Visits, v) }
func (r *Recorder) AddPayeeRead(p PayeeRead)     { add(r, &r.record.Payees, p) }
func (r *Recorder) AddCharterRead(c CharterRead) { add(r, &r.record.Charters, c) }
func (r *Recorder) AddDrop(d Drop)               { add(r, &r.record.Drops, d) }
func (r *Recorder) AddFault(f Fault)             { add(r, &r.record.Faults, f) }
func (r *Recorder) AddSplit(s Split)             { add(r, &r.record.Splits, s) }
func (r *Recorder) AddIncident(text string)      { add(r, &r.record.Incidents, text) }
func (r *Recorder) Expect(e ...Expectation)      { add(r, &r.record.Expectations, e...) }

// AddSurprise keeps the text of an error that no Code describes.
func (r *Recorder) AddSurprise(text string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.record.Surprises) < maxSurprises {
		r.record.Surprises = append(r.record.Surprises, text)
	}
}
