package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
)

// Roots show a fork only where two slices meet. Across a gap it is shown by the
// outages that their checkpoints list: see [certificate.Outage].

type outage certificate.Outage

func (o *outage) code(c *coder) { number(c, &o.Index, &o.Downtime) }

// markOutage is called before a stream gets a record.
func (l *Ledger) markOutage(to *peer, kind certificate.Kind) {
	if to.downtime[kind] != l.summary.Downtime {
		to.downtime[kind] = l.summary.Downtime
		l.insert(outageTable, streamKey(to.Region, kind, to.sizes[kind]), &outage{to.sizes[kind], l.summary.Downtime})
	}
}

// Outages returns those that a checkpoint of one of this region's streams lists at a size.
func (v View) Outages(stream certificate.Stream, size uint64) certificate.Outages {
	to, _ := v.Peer(stream.Destination)
	return certificate.LastOutages(v.outagesBelow(&to, stream.Kind, size))
}

func (v View) outagesBelow(to *Peer, kind certificate.Kind, size uint64) (all []certificate.Outage) {
	if size <= to.floor() {
		return nil
	}
	for row := range rows[outage](v, outageTable, streamKey(to.Region, kind, to.floor()), streamKey(to.Region, kind, size)) {
		all = append(all, certificate.Outage(row))
	}
	return all
}

// longest is the largest checkpoint that has brought anything of a stream. All the others
// agreed with it, so a new one need be compared with no other. The largest that came under
// retired keys is kept apart, since a thief can make up what lies beyond its true records.
type longest struct {
	certificate.Checkpoint
	archived uint64
}

func (k *longest) code(c *coder) {
	number(c, &k.Size, &k.archived)
	c.text((*string)(&k.Outages))
}

// The keys under which a longest checkpoint came.
const (
	keysInForce uint64 = iota
	keysRetired
)

func (v View) longest(from *Peer, kind certificate.Kind, keys uint64) (held longest, found bool) {
	v.get(longestTable, streamKey(from.Region, kind, keys), &held)
	return held, held.Size > from.floor()
}

func (l *Ledger) keepIfLongest(from *peer, checkpoint certificate.Checkpoint, archived uint64) {
	keys := keysInForce
	if checkpoint.Epoch < from.epoch {
		keys = keysRetired
	}
	if held, _ := l.view.longest(&from.Peer, checkpoint.Stream.Kind, keys); checkpoint.Size > held.Size {
		l.put(longestTable, streamKey(from.Region, checkpoint.Stream.Kind, keys), &longest{checkpoint, archived})
	}
}

// compareOutages returns a claim that the slice's outages contradict. If they cannot be
// compared, the slice must wait until it meets what is held, so that the roots can be.
func (v View) compareOutages(from *Peer, s *certificate.Slice, fresh []certificate.Interval) (*claim, error) {
	checkpoint := s.Checkpoint().Checkpoint
	held, found := v.longest(from, checkpoint.Stream.Kind, keysInForce)
	if found && checkpoint.ForksFrom(held.Checkpoint) {
		return &claim{certificate.Head{Size: min(held.Size, checkpoint.Size)}, held.archived}, nil
	}
	doubtful := found && !checkpoint.Comparable(held.Checkpoint)
	// Retired keys halt nothing, but their list speaks until the keys in force have reached as far.
	if old, found := v.longest(from, checkpoint.Stream.Kind, keysRetired); found && old.Size > held.Size {
		doubtful = doubtful || !checkpoint.Comparable(old.Checkpoint) || checkpoint.ForksFrom(old.Checkpoint)
	}
	if doubtful && v.standsApart(from, s, fresh) {
		return nil, ErrAwaitsGap
	}
	return nil, nil
}

// standsApart reports whether a gap lies before a slice, and nothing of it is held.
func (v View) standsApart(from *Peer, s *certificate.Slice, fresh []certificate.Interval) bool {
	records := s.Records()
	if records.First == from.floor() || !slices.Equal(fresh, []certificate.Interval{records}) {
		return false
	}
	_, joins := v.pieceWith(from.Region, s.Stream().Kind, records.First-1)
	return !joins
}
