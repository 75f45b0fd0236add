package ledger

import (
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A claim is a root that a source has signed for, and where the proof of that
// is archived. The edges of every piece are claims, so once a stream has no
// gaps, all its pieces are known to be of one history. A claim beyond a gap
// waits for the slice that reaches it, and meanwhile only outages are compared.
type claim struct {
	certificate.Head
	archived uint64
}

func (k *claim) code(c *coder) {
	number(c, &k.Size, &k.archived)
	c.fixed(k.Root[:])
}

func (k *claim) why() string {
	return fmt.Sprintf("its source signed two different histories of the first %d records", k.Size)
}

func (l *Ledger) putClaim(stream certificate.Stream, k claim) {
	l.put(claimTable, streamKey(stream.Source, stream.Kind, k.Size), &k)
}

// contradiction returns a claim that cannot be true if the slice is.
func (v View) contradiction(s *certificate.Slice, cancelled [][]refusal, kept *archive) *claim {
	source, kind, records := s.Stream().Source, s.Stream().Kind, s.Records()
	for held := range rows[claim](v, claimTable, streamKey(source, kind, records.First), streamKey(source, kind, records.End+1)) {
		if s.Contradicts(held.Head) {
			return &held
		}
	}
	if disputed := v.cancelContradiction(s, slices.Concat(cancelled...)); disputed != nil {
		return disputed
	}
	return kept.disputesEnds(s, records.End)
}

// disputesEnds compares what is held with a slice's checkpoint, and with its root at the end of some of its records.
func (a *archive) disputesEnds(s *certificate.Slice, end uint64) *claim {
	source, kind := s.Stream().Source, s.Stream().Kind
	// A checkpoint that is held has been through the rest of these checks.
	var held claim
	if a.get(claimTable, streamKey(source, kind, s.Checkpoint().Size), &held) {
		if s.Contradicts(held.Head) {
			return &held
		}
		return nil
	}
	if disputed := a.disputes(source, kind, s.Checkpoint().Head); disputed != nil || end == s.Checkpoint().Size {
		return disputed
	}
	root, _ := s.RootAt(end)
	return a.disputes(source, kind, certificate.Head{Size: end, Root: root})
}

// cancelContradiction compares exports with the requests that cancelled them.
func (v View) cancelContradiction(s *certificate.Slice, cancelled []refusal) *claim {
	for _, early := range cancelled {
		if head := (certificate.Head{Size: early.index + 1, Root: early.root}); s.Contradicts(head) {
			request, _ := v.pieceWith(s.Stream().Source, certificate.Controls, early.request)
			return &claim{head, request.archived}
		}
	}
	return nil
}

// disputes returns what is held against a head, if anything. An entry may believe
// a nil only if it wants no exhibit.
func (a *archive) disputes(source charter.RegionID, kind certificate.Kind, head certificate.Head) *claim {
	var held claim
	if !a.get(claimTable, streamKey(source, kind, head.Size), &held) {
		within, found := a.pieceWith(source, kind, head.Size)
		if !found || !a.mayOpen(within.archived) {
			return nil
		}
		held.Size, held.archived = head.Size, within.archived
		held.Root, _ = a.open(within.archived).RootAt(head.Size)
	}
	if held.Head == head {
		return nil
	}
	return &held
}

// A Halt is a stream that stopped because two signed things disagree. Nothing
// reopens it but a new generation, which only the trustees can begin.
type Halt struct {
	Stream certificate.Stream
	Time   charter.Time
	Why    string
	// Evidence is slices and notices as they came. With only one, the other side
	// of the disagreement is this region's own stream.
	Evidence [][]byte
}

func (h *Halt) code(c *coder) {
	number(c, &h.Stream.Source, &h.Stream.Destination)
	number(c, &h.Stream.Kind)
	number(c, &h.Time)
	c.text(&h.Why)
	list(c, &h.Evidence, c.bytes)
}

func haltKey(stream certificate.Stream) []byte {
	return key(uint64(stream.Source), uint64(stream.Destination), uint64(stream.Kind))
}

// halt stops a stream from a peer, or both streams to it, and keeps the first evidence.
func (l *Ledger) halt(p *peer, stream certificate.Stream, why string, evidence ...[]byte) error {
	halted := &p.haltedOut
	if stream.Source == p.Region {
		halted = &p.haltedIn[stream.Kind]
	}
	if !*halted {
		l.put(haltTable, haltKey(stream), &Halt{stream, l.now, why, evidence})
	}
	// If an old halt made a statement due, two regions that contradict each other would swap statements for ever.
	if !*halted {
		l.changed(p)
	}
	*halted = true
	return fmt.Errorf("%w: %s", ErrFork, why)
}

// Halts returns the halted streams.
func (v View) Halts() []Halt { return slices.Collect(rows[Halt](v, haltTable, nil, nil)) }
