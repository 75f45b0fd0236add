package courier

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
)

// A link carries cargo one way. The caller sends hellos and frames without
// waiting, and gets an answer for each hello and a receipt for each frame, in
// order. A message is its kind, a four-byte length, and that many bytes.
const (
	kindHello = iota + 1
	kindAnswer
	kindFrame
	kindReceipt
	kindRest     // of the frame whose beginning the answer named
	kindFarewell // from a node that no longer leads, which names the one that does
)

// limits gives the most bytes that each kind of message may have. A kind that is
// not among them ends the call.
type limits map[byte]uint32

// maxListBytes is room for maxListed of the longest items that any message lists.
const maxListBytes = 64 * maxListed

// What each end of a call may send.
var (
	fromCaller   = limits{kindHello: maxListBytes, kindFrame: cargo.MaxFrameBytes, kindRest: cargo.MaxFrameBytes, kindBulletin: maxBulletinBytes}
	fromCalled   = limits{kindAnswer: maxListBytes, kindReceipt: 128, kindFarewell: binary.MaxVarintLen64}
	fromStranger = limits{kindHello: maxListBytes, kindFrame: maxAmendmentBytes}
)

// linkProtocol is agreed in the TLS handshake, so a later one is refused there.
const linkProtocol = "islandline-link/3"

// maxListed bounds each list in a hello or an answer. All are hints, so one
// that is cut short only costs some repeated cargo.
const maxListed = 4096

// A hello offers notices, and asks what the other end needs no more of.
type hello struct {
	offers []offer
	// asks are destinations that the caller has cargo for, beyond its own
	// streams to the other end.
	asks []charter.RegionID
}

// An offer names a statement.
type offer struct {
	kind   ledger.NoticeKind
	region charter.RegionID
	epoch  uint32
	number uint64
	digest uint32
}

// An interest is the reply to one offer.
type interest byte

const (
	haveIt   interest = iota
	sendIt            // it is new here
	askAgain          // it is new here, but another peer is sending it
)

type standing byte

const (
	welcome   standing = iota
	elsewhere          // this node does not lead: call the one that does
	stranger           // the caller's key is not in this node's charter
)

type answer struct {
	standing  standing
	leader    charter.NodeID
	charter   uint64 // amendments applied
	branch    uint64 // see branchOf
	interests []interest
	have      []cargo.Span     // at their destination
	held      []spool.HeldSpan // on their way there
	reach     []reach
	begun     beginning
	// swaps are those that the answerer holds. Only a call's first answer lists them, and older programs know of none.
	swaps []swapMark
	// leaders has a byte for each region of the charter: see [Courier.knownLeaders]. Only a first answer has any.
	leaders []byte
}

// A reach says how long ago a region could last pass cargo to another.
type reach struct {
	region charter.RegionID
	age    time.Duration
}

func writeMessage(to io.Writer, kind byte, body []byte) error {
	message := binary.BigEndian.AppendUint32(append(make([]byte, 0, 5+len(body)), kind), uint32(len(body)))
	// Each write is a TLS record, and a cut loses all of the record that it falls in.
	for record := range slices.Chunk(append(message, body...), turnBytes-recordOverhead) {
		if _, err := to.Write(record); err != nil {
			return err
		}
	}
	return nil
}

// readMessage returns as much of the body as came, even with an error.
func readMessage(from io.Reader, allowed limits) (kind byte, body []byte, err error) {
	if kind, body, err = readHead(from, allowed); err != nil {
		return 0, nil, err
	}
	n, err := io.ReadFull(from, body)
	return kind, body[:n], err
}

// readHead returns a message's kind, and room for its body.
func readHead(from io.Reader, allowed limits) (kind byte, body []byte, err error) {
	var head [5]byte
	if _, err := io.ReadFull(from, head[:]); err != nil {
		return 0, nil, err
	}
	length := binary.BigEndian.Uint32(head[1:])
	if limit, known := allowed[head[0]]; !known || length > limit {
		return 0, nil, fmt.Errorf("no message of kind %d and %d bytes may come from that end", head[0], length)
	}
	return head[0], make([]byte, length), nil
}

func (h hello) encode() []byte {
	body := appendList(nil, h.offers, func(to []byte, o offer) []byte {
		to = appendRegion(append(to, byte(o.kind)), o.region)
		to = binary.AppendUvarint(binary.AppendUvarint(to, uint64(o.epoch)), o.number)
		return binary.BigEndian.AppendUint32(to, o.digest)
	})
	return appendList(body, h.asks, appendRegion)
}

func parseHello(body []byte) (h hello, err error) {
	r := wire.NewReader(body)
	h.offers = readList(r, func() offer {
		return offer{readChoice(r, ledger.Statement, ledger.Statement), readRegion(r), uint32(readAtMost(r, math.MaxUint32)), r.Uvarint(), r.Uint32()}
	})
	h.asks = readList(r, func() charter.RegionID { return readRegion(r) })
	return h, r.Close()
}

func (a answer) encode() []byte {
	body := binary.AppendUvarint([]byte{byte(a.standing)}, uint64(a.leader))
	body = binary.AppendUvarint(body, a.charter)
	body = binary.AppendUvarint(body, a.branch)
	body = appendList(body, a.interests, func(to []byte, i interest) []byte { return append(to, byte(i)) })
	body = appendList(body, a.have, appendSpan)
	body = appendList(body, a.held, func(to []byte, span spool.HeldSpan) []byte {
		to = binary.AppendUvarint(appendSpan(to, span.Span), uint64(span.Sealer.Epoch))
		return binary.AppendUvarint(to, uint64(span.Sealer.Node))
	})
	body = appendList(body, a.reach, func(to []byte, r reach) []byte {
		return binary.AppendUvarint(appendRegion(to, r.region), uint64(r.age.Milliseconds()))
	})
	body = binary.BigEndian.AppendUint32(binary.AppendUvarint(body, a.begun.length), a.begun.checksum)
	if len(a.swaps)+len(a.leaders) > 0 {
		body = appendList(body, a.swaps, func(to []byte, mark swapMark) []byte { return binary.BigEndian.AppendUint32(to, uint32(mark)) })
	}
	if len(a.leaders) > 0 {
		body = wire.AppendBytes(body, a.leaders)
	}
	return body
}

func parseAnswer(body []byte) (a answer, err error) {
	r := wire.NewReader(body)
	a.standing = readChoice(r, welcome, stranger)
	a.leader = charter.NodeID(r.Uvarint())
	a.charter = r.Uvarint()
	a.branch = r.Uvarint()
	a.interests = readList(r, func() interest { return readChoice(r, haveIt, askAgain) })
	a.have = readList(r, func() cargo.Span { return readSpan(r) })
	a.held = readList(r, func() spool.HeldSpan {
		return spool.HeldSpan{Span: readSpan(r), Sealer: spool.Sealer{Epoch: uint32(readAtMost(r, math.MaxUint32)), Node: charter.NodeID(r.Uvarint())}}
	})
	a.reach = readList(r, func() reach {
		return reach{readRegion(r), time.Duration(readAtMost(r, math.MaxInt64/uint64(time.Millisecond))) * time.Millisecond}
	})
	a.begun = beginning{r.Uvarint(), r.Uint32()}
	if r.Len() > 0 {
		a.swaps = readList(r, func() swapMark { return swapMark(r.Uint32()) })
	}
	if r.Len() > 0 {
		a.leaders = r.Bytes(maxListed)
	}
	return a, r.Close()
}

func appendSpan(to []byte, span cargo.Span) []byte {
	to = appendRegion(appendRegion(to, span.Stream.Source), span.Stream.Destination)
	to = binary.AppendUvarint(append(to, byte(span.Stream.Kind)), span.Records.First)
	return binary.AppendUvarint(to, span.Records.Len())
}

func readSpan(r *wire.Reader) cargo.Span {
	stream := certificate.Stream{Source: readRegion(r), Destination: readRegion(r)}
	stream.Kind = readChoice(r, certificate.Exports, certificate.Controls)
	first, count := readAtMost(r, math.MaxInt64), readAtMost(r, math.MaxInt64)
	return cargo.Span{Stream: stream, Records: certificate.Interval{First: first, End: first + count}}
}

func encodeReceipt(result cargo.Delivery) (body []byte) {
	for _, count := range result.Counts() {
		body = binary.AppendUvarint(body, *count)
	}
	return body
}

func parseReceipt(body []byte) (result cargo.Delivery, err error) {
	r := wire.NewReader(body)
	for _, count := range result.Counts() {
		*count = readAtMost(r, math.MaxUint32)
	}
	result.Unanswered = min(result.Parcels, result.Early)
	return result, r.Close()
}

func appendList[Item any](to []byte, items []Item, appendItem func([]byte, Item) []byte) []byte {
	items = items[:min(len(items), maxListed)]
	to = binary.AppendUvarint(to, uint64(len(items)))
	for _, item := range items {
		to = appendItem(to, item)
	}
	return to
}

func readList[Item any](r *wire.Reader, readItem func() Item) (items []Item) {
	for range r.Count(maxListed) {
		items = append(items, readItem())
	}
	return items
}

func appendRegion(to []byte, region charter.RegionID) []byte {
	return binary.BigEndian.AppendUint16(to, uint16(region))
}

func readRegion(r *wire.Reader) charter.RegionID { return charter.RegionID(r.Uint16()) }

// readChoice reads one of a run of constants, so that no other value of their
// type ever reaches code that indexes or switches by it.
func readChoice[Choice ~uint8](r *wire.Reader, first, last Choice) Choice {
	choice := Choice(r.Byte())
	if choice < first || choice > last {
		r.Fail("%d is not a %T", choice, choice)
		return first
	}
	return choice
}

func readAtMost(r *wire.Reader, limit uint64) uint64 {
	value := r.Uvarint()
	if value > limit {
		r.Fail("%d is over %d", value, limit)
		return 0
	}
	return value
}
