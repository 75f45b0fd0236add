package courier

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"unsafe"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/ledger"
)

// A forger holds all of one region's keys, and signs anything. It knows nothing of
// any bug: it makes a sound value, and pushes fields at random to their edges. It
// finds the fields by reflection, so a new one is covered as soon as it is added.
type forger struct {
	*rand.Rand
	network    *chartertest.Network
	self       charter.RegionID
	streams    map[certificate.Stream]*certificatetest.Source
	statements uint64
	frames     int
}

// A false outcome or statement halts the forger's own streams, after which the victim
// reads no more of them. So those wait until this many frames have been sent.
const carefulFrames = 100

// forgeries has an entry for every kind of message. Hello is the last one that
// the victim sent, if any.
var forgeries = map[byte]func(f *forger, victim charter.RegionID, to hello) []byte{
	kindHello: func(f *forger, victim charter.RegionID, _ hello) []byte {
		return distorted(f, hello{
			offers: []offer{{kind: ledger.Statement, region: f.region(), number: f.statements}},
			asks:   []charter.RegionID{victim, f.region()},
		}).encode()
	},
	kindAnswer: func(f *forger, victim charter.RegionID, to hello) []byte {
		reply := answer{interests: slices.Repeat([]interest{sendIt}, len(to.offers)), reach: []reach{{region: f.region()}}, leaders: []byte{1, 5, 6}}
		for _, destination := range append(to.asks, f.self, f.self) {
			stream := certificate.Stream{Source: victim, Destination: destination}
			reply.have = append(reply.have, cargo.Span{Stream: stream, Records: certificate.Interval{End: 1}})
		}
		return distorted(f, reply).encode()
	},
	kindFrame: func(f *forger, victim charter.RegionID, _ hello) []byte { return f.frame(victim) },
	kindReceipt: func(f *forger, _ charter.RegionID, _ hello) []byte {
		return encodeReceipt(distorted(f, cargo.Delivery{Parcels: 1}))
	},
	kindFarewell: func(f *forger, _ charter.RegionID, _ hello) []byte { return binary.AppendUvarint(nil, f.edge()) },
	kindRest: func(f *forger, victim charter.RegionID, _ hello) []byte {
		frame := f.frame(victim)
		return frame[f.IntN(len(frame)):]
	},
}

func pick[Item any](f *forger, items ...Item) Item { return items[f.IntN(len(items))] }

func (f *forger) region() charter.RegionID { return pick(f, f.network.Charter.Regions...).ID }

// edge returns a small number, or one beside a power of two.
func (f *forger) edge() uint64 {
	power := uint64(1) << pick(f, 7, 8, 12, 16, 31, 32, certificate.GenerationLevel, 62, 63)
	return pick(f, f.Uint64N(6), f.Uint64N(6), power-1, power, math.MaxUint64)
}

// distorted changes up to two of a value's parts.
func distorted[Value any](f *forger, value Value) Value {
	for range f.IntN(3) {
		part := pick(f, partsOf(reflect.ValueOf(&value).Elem())...)
		switch {
		case part.CanUint():
			part.SetUint(f.edge())
		case part.CanInt():
			part.SetInt(int64(f.edge()))
		case part.Kind() == reflect.Bool:
			part.SetBool(!part.Bool())
		case part.Kind() == reflect.String:
			part.SetString(strings.Repeat("\x1b", pick(f, 1, certificate.MaxMemo, certificate.MaxMemo+1)))
		case part.Kind() == reflect.Slice:
			f.resize(part)
		default:
			part.SetZero()
		}
	}
	return value
}

// resize fills a list with copies of its first item.
func (f *forger) resize(list reflect.Value) {
	length := pick(f, 0, 1, certificate.MaxKeys, maxListed)
	resized := reflect.MakeSlice(list.Type(), length, length)
	for i := 0; i < length && list.Len() > 0; i++ {
		resized.Index(i).Set(list.Index(0))
	}
	list.Set(resized)
}

func partsOf(value reflect.Value) (parts []reflect.Value) {
	value = reflect.NewAt(value.Type(), unsafe.Pointer(value.UnsafeAddr())).Elem() // Unexported fields too.
	switch {
	case value.Type() == reflect.TypeFor[certificate.Intervals]():
		return nil // Only its methods make one that can be encoded.
	case value.Kind() == reflect.Struct:
		for i := range value.NumField() {
			parts = append(parts, partsOf(value.Field(i))...)
		}
		return parts
	case value.Kind() == reflect.Slice:
		for i := range min(value.Len(), 4) {
			parts = append(parts, partsOf(value.Index(i))...)
		}
	}
	return append(parts, value)
}

// frame returns a piece of cargo of any kind, for the victim or for it to relay.
func (f *forger) frame(victim charter.RegionID) []byte {
	to := pick(f, victim, victim, f.region())
	if to == f.self {
		to = victim
	}
	f.frames++
	reckless := f.frames > carefulFrames
	switch kind := f.IntN(8); {
	case kind == 0:
		draft := f.network.Charter.Next(charter.Amendment{Reason: "not the trustees'"}).Draft()
		signed, _ := charter.Sign(draft, f.network.Regions[f.self].Operator)
		return cargo.FrameNotice(signed)
	case kind <= 2 && reckless:
		return cargo.FrameNotice(f.statement())
	case kind <= 3:
		return f.relabel(f.parcel(to, certificate.Exports, f.export()))
	case kind <= 5:
		record := f.control()
		if _, judges := record.(certificate.Outcome); judges && !reckless {
			return f.frame(victim)
		}
		return f.parcel(to, certificate.Controls, record.AppendLeaf(nil))
	default:
		return f.parcel(to, certificate.Exports, f.export())
	}
}

func (f *forger) export() []byte {
	export := certificate.Export{Payer: 1, Payee: 2, Amount: 1, Purpose: certificate.Purpose(f.IntN(5)), Memo: "forged"}
	if export.Purpose == certificate.Purse || export.Purpose == certificate.Grant {
		export.Keys = []charter.Key{f.network.Secret("visitor").Key()}
	}
	export = distorted(f, export)
	return export.AppendLeaf(nil)
}

func (f *forger) control() certificate.Control {
	return pick[certificate.Control](f,
		distorted(f, certificate.CancelRequest{Amount: 1}),
		distorted(f, certificate.Outcome{Judged: certificate.Head{Size: 1}, Runs: []certificate.Run{{Count: 1}}}),
		distorted(f, certificate.Standing{Account: 1, Low: 1, High: 2}),
		distorted(f, certificate.TopUpRequest{Account: 1, Amount: 1}),
		distorted(f, certificate.TopUpDecline{Account: 1}),
		distorted(f, certificate.VisitorChange{Home: 1, Keys: []charter.Key{f.network.Secret("visitor").Key()}}),
		distorted(f, certificate.SendHome{Home: 1}))
}

func (f *forger) statement() []byte {
	f.statements++
	var pairs []certificate.Pair
	for _, region := range f.network.Charter.Regions {
		if region.ID != f.self {
			pairs = append(pairs, certificate.Pair{Peer: region.ID})
		}
	}
	gaps := pick(f, 0, 0, 1, certificate.MostListed(len(pairs)))
	scattered := &pairs[f.IntN(len(pairs))].ExportsReceived
	for i := range uint64(gaps) {
		scattered.Add(certificate.Interval{First: 2 * i, End: 2*i + 1})
	}
	statement := distorted(f, certificate.Statement{Number: f.statements, Pairs: pairs})
	statement.Network = f.network.Charter.Network // Or the keys would not sign.
	statement.Region = f.self
	statement.Epoch = 0
	return statement.Seal(certificatetest.Sign(f.network, f.self, &statement))
}

// parcel appends a record to one of the forger's streams, and seals it. A record
// that cannot be encoded becomes a frame of junk.
func (f *forger) parcel(to charter.RegionID, kind certificate.Kind, leaf []byte) []byte {
	stream := certificate.Stream{Source: f.self, Destination: to, Kind: kind}
	if f.streams[stream] == nil {
		f.streams[stream] = certificatetest.NewSource(f.network, f.self, to, kind)
	}
	source := f.streams[stream]
	index := source.Append(leaf)
	slice, _, err := certificate.CutSlice(source, source.Checkpoint(index+1), certificate.Interval{First: index, End: index + 1})
	if err != nil {
		return cargo.FrameNotice(leaf)
	}
	frame, _ := cargo.Seal(f.network.Charter, 1, f.network.Regions[f.self].Nodes[1], slice)
	return frame
}

// relabel signs a false label over a parcel, by the layout in package cargo's comment.
func (f *forger) relabel(frame []byte) []byte {
	piece, _ := cargo.Parse(frame)
	if piece.Parcel == nil {
		return frame
	}
	const headBytes = 18
	label := distorted(f, piece.Parcel.Label)
	var body []byte
	for _, field := range []any{
		label.Network, label.Stream, label.Records.First, uint16(label.Records.Len()), label.Charter, label.Epoch, uint64(label.Signer),
	} {
		body, _ = binary.Append(body, binary.BigEndian, field)
	}
	sealed := frame[headBytes+len(body)+sha256.Size+len(charter.Signature{}):]
	body = append(body, piece.Parcel.Digest[:]...)
	signature := f.network.Regions[f.self].Nodes[1].Checkpoint[0].Sign(append([]byte("islandline parcel v1\x00"), body...))
	relabelled := cargo.FrameNotice(slices.Concat(body, signature[:], sealed))
	relabelled[5] = frame[5]
	binary.BigEndian.PutUint32(relabelled[14:], crc32.Checksum(relabelled[:14], crc32.MakeTable(crc32.Castagnoli)))
	return relabelled
}
