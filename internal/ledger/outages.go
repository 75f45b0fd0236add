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
	if size <= to.floor() {
		return ""
	}
	var all []certificate.Outage
	for row := range rows[outage](v, outageTable, streamKey(to.Region, stream.Kind, to.floor()), streamKey(to.Region, stream.Kind, size)) {
		all = append(all, certificate.Outage(row))
	}
	return certificate.LastOutages(all)
}

// longest is the largest checkpoint that has brought anything of a stream. All the others
// agreed with it, so a new one need be compared with no other.
type longest struct {
	certificate.Checkpoint
	archived uint64
}

func (k *longest) code(c *coder) {
	number(c, &k.Size, &k.archived)
	c.text((*string)(&k.Outages))
}

func (v View) longest(from *Peer, kind certificate.Kind) (held longest, found bool) {
	v.get(longestTable, streamKey(from.Region, kind), &held)
	return held, held.Size > from.floor()
}

func (l *Ledger) keepIfLongest(from *peer, checkpoint certificate.Checkpoint, archived uint64) {
	if held, _ := l.view.longest(&from.Peer, checkpoint.Stream.Kind); checkpoint.Size > held.Size {
		l.put(longestTable, streamKey(from.Region, checkpoint.Stream.Kind), &longest{checkpoint, archived})
	}
}

// compareOutages returns a claim that the slice's outages contradict. If they cannot be
// compared, the slice must wait until it meets what is held, so that the roots can be.
func (v View) compareOutages(from *Peer, s *certificate.Slice, fresh []certificate.Interval) (*claim, error) {
	checkpoint := s.Checkpoint().Checkpoint
	held, found := v.longest(from, checkpoint.Stream.Kind)
	switch {
	case !found:
		return nil, nil
	case checkpoint.ForksFrom(held.Checkpoint):
		return &claim{certificate.Head{Size: min(held.Size, checkpoint.Size)}, held.archived}, nil
	case !checkpoint.Comparable(held.Checkpoint) && v.standsApart(from, s, fresh):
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
