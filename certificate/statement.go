package certificate

import (
	"math"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// A Statement is a region's books at one entry of its log. Together the
// regions' statements audit the supply. Each also acknowledges what its region
// has received, and stays outside the streams so that it needs no answer.
type Statement struct {
	Network charter.NetworkID
	Region  charter.RegionID
	Epoch   uint32
	Number  uint64 // a later statement has a higher one
	Made    charter.Time

	Issued, Balances, WrittenOff charter.Amount
	Pairs                        []Pair // ascending by peer
}

// A Pair is what a statement says about one other region.
type Pair struct {
	Peer charter.RegionID

	// Towards the peer. An export is pending until it is closed, either as
	// Arrived or as Refunded.
	Exports, Controls           Head
	Exported, Arrived, Refunded Tally
	Closed                      Intervals

	// From the peer.
	Imported, Refused         Tally
	Decided, ControlsReceived Intervals
}

// Pair returns what the statement says about a peer, or nil.
func (s *Statement) Pair(peer charter.RegionID) *Pair {
	for i := range s.Pairs {
		if s.Pairs[i].Peer == peer {
			return &s.Pairs[i]
		}
	}
	return nil
}

// Text implements [Note].
func (s *Statement) Text() []byte { return noticeText(s.author(), "statement", s.append(nil)) }

func (s *Statement) author() author { return author{s.Network, s.Region, s.Epoch} }

// Seal returns the signed statement as it travels.
func (s *Statement) Seal(q Quorum) []byte { return q.append(s.append(nil)) }

// AppendBinary appends the statement without signatures. It never fails.
func (s *Statement) AppendBinary(b []byte) ([]byte, error) { return s.append(b), nil }

// UnmarshalBinary reads what AppendBinary wrote.
func (s *Statement) UnmarshalBinary(b []byte) error {
	r, err := readTagged(b, statementTag, MaxNoticeBytes)
	if err != nil {
		return err
	}
	*s = *readStatement(r)
	return r.Close()
}

func (s *Statement) append(b []byte) []byte {
	b = s.author().append(append(b, statementTag, version))
	b = appendNumbers(b, s.Number, uint64(s.Made), uint64(s.Issued), uint64(s.Balances), uint64(s.WrittenOff))
	b = appendNumbers(b, uint64(len(s.Pairs)))
	for i := range s.Pairs {
		b = s.Pairs[i].append(b)
	}
	return b
}

func readStatement(r *wire.Reader) *Statement {
	by := readAuthor(r)
	s := &Statement{Network: by.network, Region: by.region, Epoch: by.epoch}
	s.Number, s.Made = r.Uvarint(), charter.Time(r.Uvarint())
	s.Issued, s.Balances, s.WrittenOff = charter.Amount(r.Uvarint()), charter.Amount(r.Uvarint()), charter.Amount(r.Uvarint())
	for i := range r.Count(math.MaxUint16) {
		pair := readPair(r)
		if r.Err() != nil || pair.Peer == s.Region || i > 0 && pair.Peer <= s.Pairs[i-1].Peer {
			r.Fail("the peers are not other regions, in order")
			break
		}
		s.Pairs = append(s.Pairs, pair)
	}
	return s
}

func (p *Pair) append(b []byte) []byte {
	b = appendNumbers(b, uint64(p.Peer))
	b = p.Controls.append(p.Exports.append(b))
	for _, tally := range []Tally{p.Exported, p.Arrived, p.Refunded, p.Imported, p.Refused} {
		b = tally.append(b)
	}
	for _, set := range []*Intervals{&p.Closed, &p.Decided, &p.ControlsReceived} {
		b = set.append(b)
	}
	return b
}

func readPair(r *wire.Reader) Pair {
	p := Pair{Peer: readRegion(r), Exports: readHead(r), Controls: readHead(r)}
	for _, tally := range []*Tally{&p.Exported, &p.Arrived, &p.Refunded, &p.Imported, &p.Refused} {
		*tally = readTally(r)
	}
	for _, set := range []*Intervals{&p.Closed, &p.Decided, &p.ControlsReceived} {
		*set = readIntervals(r)
	}
	return p
}
