package certificate

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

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

	Issued, Balances charter.Amount
	// Carried is the net value that came in by closed generations of streams, and
	// by the trustees' corrections. Loss is what they have booked as gone for
	// good, or if negative, as held twice.
	Carried, Loss charter.Amount
	// History stands for every order that the region has answered: see [NextHistory].
	History Hash
	Pairs   []Pair // ascending by peer
	// Divisible is set from level 2. What is signed then has the root of a tree of the pairs in their place: see [CutLine].
	Divisible bool
	// Omitted is nil unless it is a line.
	Omitted *Omitted
}

// NextHistory adds an order, as it was signed, to a history that begins as zeros. Its signatures
// keep anyone from confirming a guess at it. The balance is left out, since its signers
// could find it by trying, and not all of them may know it.
func NextHistory(history Hash, answered charter.Time, refusal uint8, signed []byte) Hash {
	var stack [320]byte
	b := binary.BigEndian.AppendUint64(append(stack[:0], history[:]...), uint64(answered))
	return sha256.Sum256(append(append(b, refusal), signed...))
}

// A Pair is what a statement says about one other region. Its tallies are of
// the present generation of their streams.
type Pair struct {
	Peer       charter.RegionID
	Generation uint32
	Halted     bool // some stream between the two is

	// Towards the peer. An export is pending until it is known to have Arrived,
	// or is Refunded. Stranded is the value pending from closed generations.
	ExportsMade, ControlsMade   uint64 // the streams' sizes
	Exported, Arrived, Refunded Tally
	Stranded                    charter.Amount
	// Rotations ascend by epoch. They are the last change of keys in this generation, and
	// the earlier ones of whose time the peer may still lack something.
	Rotations []Rotation
	// Vouched says, by kind, what was written before the last of those that the peer may lack.
	Vouched [2]Vouched

	// From the peer. Of the exports received, some are Waiting under a cap, and
	// of those not received, some were RefusedEarly by a cancel request. A region
	// with very many gaps lists only some intervals, and counts the rest there too.
	ExportsReceived, ControlsReceived Intervals
	Imported, Refused                 Tally
	Waiting, RefusedEarly             uint64
	// Cap is the trustees' bound on inflow from the peer, or zero. A restored region learns it back from here.
	Cap charter.Amount
	// CapOrder is the trustees' signed order for that cap, without which a restored region does not believe it.
	CapOrder []byte
	// A mark says which history was received: it is that of the stream's root where
	// the last interval ends, or zero if nothing has come in this generation.
	ExportsMark, ControlsMark uint64
}

// A Rotation gives the sizes of the streams to a peer when the keys of an epoch
// took over, which is as far as older keys may certify.
type Rotation struct {
	Epoch             uint32
	Exports, Controls uint64
}

// MostRotations bounds those of one pair. It is enough to replace all five nodes
// three times while the peer hears nothing.
const MostRotations = 16

// MaxCapOrderBytes is room for an order that sets a cap, with all the signatures that one may have.
const MaxCapOrderBytes = 2 << 10

// Mark shortens a root to its first eight bytes, which tell histories apart.
func Mark(root Hash) uint64 { return binary.BigEndian.Uint64(root[:]) }

// Received returns what the pair acknowledges of one of the peer's streams.
func (p *Pair) Received(kind Kind) (records *Intervals, mark uint64) {
	if kind == Exports {
		return &p.ExportsReceived, p.ExportsMark
	}
	return &p.ControlsReceived, p.ControlsMark
}

// MostListed is how many intervals of one stream a statement about so many peers
// lists. That keeps it within a few hundred kilobytes, whatever gaps couriers
// have left. One too large to open would stop every node that made it.
func MostListed(peers int) int { return max(2, (1<<15)/2/max(1, peers)) }

// Pair returns what the statement says about a peer, or nil.
func (s *Statement) Pair(peer charter.RegionID) *Pair {
	at, found := slices.BinarySearchFunc(s.Pairs, peer, func(p Pair, peer charter.RegionID) int { return cmp.Compare(p.Peer, peer) })
	if !found {
		return nil
	}
	return &s.Pairs[at]
}

// Text implements [Note].
func (s *Statement) Text() []byte {
	if !s.Divisible {
		return noticeText(s.author(), "statement", s.append(nil))
	}
	root := s.pairsRoot()
	return noticeText(s.author(), "statement", append(s.appendHead([]byte{statementTag, divisibleVersion}), root[:]...))
}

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
	*s = *readStatement(r, b[1])
	return r.Close()
}

func (s *Statement) append(b []byte) []byte {
	version := byte(statementVersion)
	if s.Divisible {
		version = divisibleVersion
	}
	b = s.appendHead(append(b, statementTag, version))
	for i := range s.Pairs {
		b = s.Pairs[i].append(b)
	}
	return b
}

// appendHead ends with the number of pairs.
func (s *Statement) appendHead(b []byte) []byte {
	b = appendNumbers(s.author().append(b), s.Number, uint64(s.Made), uint64(s.Issued), uint64(s.Balances))
	b = binary.AppendVarint(binary.AppendVarint(b, int64(s.Carried)), int64(s.Loss))
	return appendNumbers(append(b, s.History[:]...), uint64(s.peers()))
}

// readStatementHead stops before the number of pairs.
func readStatementHead(r *wire.Reader) *Statement {
	by := readAuthor(r)
	s := &Statement{Network: by.network, Region: by.region, Epoch: by.epoch}
	s.Number, s.Made = r.Uvarint(), charter.Time(r.Uvarint())
	s.Issued, s.Balances = readAmount(r), readAmount(r)
	s.Carried, s.Loss = charter.Amount(r.Varint()), charter.Amount(r.Varint())
	s.History = readHash(r)
	return s
}

func readStatement(r *wire.Reader, version byte) *Statement {
	s := readStatementHead(r)
	s.Divisible = version == divisibleVersion
	peers := r.Count(math.MaxUint16)
	for i := range peers {
		pair := readPair(r, MostListed(peers))
		if r.Err() != nil || pair.Peer == s.Region || i > 0 && pair.Peer <= s.Pairs[i-1].Peer {
			r.Fail("the peers are not other regions, in order")
			break
		}
		s.Pairs = append(s.Pairs, pair)
	}
	return s
}

func (p *Pair) append(b []byte) []byte {
	b = wire.AppendBool(appendNumbers(b, uint64(p.Peer), uint64(p.Generation)), p.Halted)
	b = appendNumbers(b, p.ExportsMade, p.ControlsMade, uint64(p.Stranded), p.Waiting, p.RefusedEarly, uint64(p.Cap))
	b = wire.AppendBytes(b, p.CapOrder)
	b = appendNumbers(b, uint64(len(p.Rotations)))
	for _, rotation := range p.Rotations {
		b = appendNumbers(b, uint64(rotation.Epoch), rotation.Exports, rotation.Controls)
	}
	for _, vouched := range p.Vouched {
		b = vouched.append(b)
	}
	for _, tally := range []Tally{p.Exported, p.Arrived, p.Refunded, p.Imported, p.Refused} {
		b = tally.append(b)
	}
	b = p.ControlsReceived.append(p.ExportsReceived.append(b))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, p.ExportsMark), p.ControlsMark)
}

func readPair(r *wire.Reader, mostListed int) Pair {
	p := Pair{Peer: readRegion(r), Generation: uint32(readAtMost(r, maxSize>>GenerationLevel, "a generation")), Halted: r.Bool()}
	p.ExportsMade = readIndex(r)
	p.ControlsMade = readIndex(r)
	p.Stranded = readAmount(r)
	p.Waiting = readIndex(r)
	p.RefusedEarly = readIndex(r)
	p.Cap = readAmount(r)
	p.CapOrder = append([]byte(nil), r.Bytes(MaxCapOrderBytes)...)
	p.Rotations = readRotations(r, &p)
	p.Vouched[Exports] = readVouched(r, p.ExportsMade)
	p.Vouched[Controls] = readVouched(r, p.ControlsMade)
	for _, tally := range []*Tally{&p.Exported, &p.Arrived, &p.Refunded, &p.Imported, &p.Refused} {
		*tally = readTally(r)
	}
	p.ExportsReceived = readIntervals(r, mostListed)
	p.ControlsReceived = readIntervals(r, mostListed)
	p.ExportsMark = r.Uint64()
	p.ControlsMark = r.Uint64()
	highest := max(p.ExportsMade, p.ControlsMade, p.ExportsReceived.Last().End, p.ControlsReceived.Last().End)
	if highest >= Floor(p.Generation+1) {
		r.Fail("a stream of %d records in generation %d", highest, p.Generation)
	}
	return p
}

func readRotations(r *wire.Reader, of *Pair) (rotations []Rotation) {
	var last uint32
	for range r.Count(MostRotations) {
		rotation := Rotation{
			Epoch:    uint32(readAtMost(r, math.MaxUint32, "an epoch")),
			Exports:  readAtMost(r, of.ExportsMade, "a stream's size at a rotation"),
			Controls: readAtMost(r, of.ControlsMade, "a stream's size at a rotation"),
		}
		if rotation.Epoch <= last {
			r.Fail("the rotations are not in order")
			break
		}
		last = rotation.Epoch
		rotations = append(rotations, rotation)
	}
	return rotations
}
