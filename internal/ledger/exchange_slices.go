package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// Why a genuine slice or notice was not taken in. Only ErrFork changes anything.
var (
	ErrMisaddressed = errors.New("the cargo is for another region")
	ErrHalted       = errors.New("the stream is halted until the trustees reconcile it")
	ErrRetiredKeys  = errors.New("the cargo goes beyond what its region's retired keys may certify")
	ErrEarly        = errors.New("the cargo depends on an amendment that has not arrived")
	ErrTooCostly    = errors.New("the slice is too much work for one entry, and must be taken in parts")
	ErrTooManyGaps  = errors.New("too much of the stream before the slice is missing; it will be taken once some of that has come")
	ErrAwaitsGap    = errors.New("the cargo cannot be matched with what is held, since its region has been off; it will be taken once what comes before it has")
	ErrFork         = errors.New("the cargo contradicts what is held, and its stream is now halted")

	ErrRetiredKeysDisagree = errors.New("the cargo is under retired keys, and contradicts what is held")
	ErrAwaitsStatement     = errors.New("the cargo is under retired keys, and can be taken once a statement by its region's new keys has come")
	ErrNotVouched          = errors.New("the cargo is under retired keys, and its region's new keys have yet to vouch for it; the region sends it again under those")
)

// Counts say what became of a slice's records.
type Counts struct{ Credited, Refused, Duplicates, Waiting, Control int }

// Add adds what became of further records.
func (c *Counts) Add(more Counts) {
	c.Credited += more.Credited
	c.Refused += more.Refused
	c.Duplicates += more.Duplicates
	c.Waiting += more.Waiting
	c.Control += more.Control
}

// ApplySlice verifies a slice from another region, and takes in what is new.
func (l *Ledger) ApplySlice(now charter.Time, raw []byte) (Counts, error) {
	if err := l.exchange.verifier.Slice(l.charter, raw, &l.exchange.slice); err != nil {
		return Counts{}, err
	}
	return l.ApplyVerified(now, &l.exchange.slice)
}

// ApplyVerified is ApplySlice for a slice that this very replica has verified,
// against a charter that the ledger gave it.
func (l *Ledger) ApplyVerified(now charter.Time, s *certificate.Slice) (counts Counts, err error) {
	if !l.HasEntropy() {
		return Counts{}, ErrNoEntropy
	}
	stream := s.Stream()
	from := l.peer(stream.Source)
	if from == nil {
		return Counts{}, ErrMisaddressed
	}
	l.now = now
	l.exchange.needed = nil
	fresh := slices.Collect(from.received[stream.Kind].Missing(s.Records()))
	found, err := l.view.examine(&l.summary, &from.Peer, s, fresh, &l.exchange.archive)
	if err != nil {
		return Counts{}, err
	}
	if err := l.canTake(from, s, found); err != nil {
		return Counts{}, err
	}
	if disputed := found.contradiction; disputed != nil {
		return Counts{}, l.halt(from, stream, disputed.why(), l.archivedAtHand(disputed.archived), s.Bytes())
	}
	counts.Duplicates = int(s.Records().Len())
	if len(found.fresh) == 0 {
		return counts, nil
	}

	archived := l.keep(from, s, found.fresh)
	for i, run := range found.fresh {
		counts.Duplicates -= int(run.Len())
		l.receive(from, stream.Kind, run)
		if stream.Kind == certificate.Exports {
			l.takeExports(from, s, run, archived, found.cancelled[i], &counts)
		} else if err := l.takeControls(from, s, run, &counts); err != nil {
			l.noteAllRevoked(from, s, found.fresh)
			return counts, l.halt(from, stream, err.Error(), s.Bytes())
		}
	}
	return counts, nil
}

// canTake says why this entry cannot act on a finding, if so.
func (l *Ledger) canTake(from *peer, s *certificate.Slice, found finding) error {
	var unaffordable error
	switch {
	case found.contradiction != nil:
		l.need(found.contradiction.archived)
	case len(found.fresh) > 0:
		unaffordable = l.canAfford(from, s, found.fresh)
		if unaffordable == nil {
			l.needForCancels(from, s, found.fresh)
		}
	}
	return cmp.Or(l.wanted(), unaffordable)
}

// A finding is what a slice means to the books.
type finding struct {
	fresh         []certificate.Interval // its runs that are new
	cancelled     [][]refusal            // in each of those, the exports refused before they came
	contradiction *claim
}

// examine looks for a fork even if no run is fresh, since a fork's records pass
// for duplicates.
func (v View) examine(home *summary, from *Peer, s *certificate.Slice, fresh []certificate.Interval, kept *archive) (finding, error) {
	checkpoint := s.Checkpoint()
	ahead := checkpoint.Size >= certificate.Floor(from.Generation+1)
	switch {
	case checkpoint.Stream.Destination != home.Region:
		return finding{}, ErrMisaddressed
	case home.Fence.Up:
		return finding{}, ErrFenced
	case home.Fence.Hold.On():
		return finding{}, ErrOnHold
	case ahead && checkpoint.Epoch < from.epoch:
		return finding{}, ErrRetiredKeys // They were retired before any generation to come.
	case ahead:
		return finding{}, ErrEarly
	case s.Records().First < from.floor():
		return finding{}, nil // A closed generation is as good as received.
	case from.haltedIn[checkpoint.Stream.Kind]:
		return finding{}, ErrHalted
	case from.retired(checkpoint.Checkpoint):
		return finding{}, ErrRetiredKeys
	case s.Level() > v.NetworkLevel(), v.awaitsSwitch(from, s):
		return finding{}, ErrEarly
	}
	cancelled := make([][]refusal, len(fresh))
	if checkpoint.Stream.Kind == certificate.Exports && from.early > 0 {
		for i, run := range fresh {
			cancelled[i] = slices.Collect(v.refusals(from.Region, run))
		}
	}
	found := finding{fresh, cancelled, v.contradiction(s, cancelled, kept)}
	var awaited error
	if found.contradiction == nil {
		found.contradiction, awaited = v.compareOutages(from, s, fresh)
	}
	if checkpoint.Epoch < from.epoch {
		if err := v.checkOlderKeys(from, s, found); err != nil {
			return finding{}, err
		}
	}
	if awaited != nil { // It comes last, or a forgery under retired keys would be kept waiting for ever.
		return finding{}, awaited
	}
	return found, nil
}

func (l *Ledger) takeControls(from *peer, s *certificate.Slice, run certificate.Interval, counts *Counts) error {
	var known absences
	for at := run.First; at < run.End; at++ {
		var err error
		switch record := s.Controls()[at-s.Records().First].(type) {
		case certificate.CancelRequest:
			err = l.answerCancel(from, at, record, &known, counts)
		case certificate.Outcome:
			err = l.settle(from, at, record)
		case certificate.Standing:
			l.holdAllowance(from, at, record)
		case certificate.TopUpRequest:
			l.answerTopUp(from, at, record)
		case certificate.TopUpDecline:
			l.endTopUp(from, record.Account, record.Request)
		case certificate.VisitorChange:
			l.changeVisitor(from, at, record)
		case certificate.RevocationReport:
			l.takeReport(from, at, record)
		case certificate.RevocationDecline:
			l.takeDecline(from, at, record)
		case certificate.KeylessReport:
			l.takeKeylessReport(from, record)
		case certificate.Recall:
			l.takeRecall(from, at, record)
		case certificate.SendHome, certificate.NothingLeft:
			l.takeLevel1Recall(from, at, record)
		case certificate.Switched:
			l.takeSwitched(from, at, record)
		case certificate.AllRestated:
			from.vouching.restatedBelow = at + 1
		}
		if err != nil {
			return fmt.Errorf("control record %d: %w", at, err)
		}
		counts.Control++
	}
	from.thawForgotten()
	return nil
}

// A Weight says whether a slice deserves a place in the log.
type Weight uint8

// Only a New slice, or one that Contradicts, would change anything.
const (
	Known Weight = iota
	New
	Contradicts
)

// Weigh says before consensus what applying a verified slice would do, or with
// what error it would be skipped. Fresh are its runs not yet held, divided so
// that each, cut out and applied alone, holds up payments only briefly.
func (v View) Weigh(s *certificate.Slice) (weight Weight, fresh []certificate.Interval, err error) {
	home := v.summary()
	from, found := v.Peer(s.Stream().Source)
	if !found {
		return Known, nil, ErrMisaddressed
	}
	examined, err := v.examine(&home, &from, s, v.notHeld(s), v.archive())
	runs := examined.fresh
	switch {
	case examined.contradiction != nil:
		return Contradicts, nil, nil
	case len(runs) == 0:
		return Known, nil, err
	}
	prices := v.pricer(&from, s)
	for _, run := range runs {
		fresh = prices.appendBites(fresh, run)
	}
	return New, fresh, nil
}
