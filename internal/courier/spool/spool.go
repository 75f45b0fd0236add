package spool

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

const (
	// BlockBytes is the least that a file costs on disk.
	BlockBytes = 4 << 10
	// heldName is a parcel's source, destination, kind, first index, end, charter, epoch and signer.
	heldName = "%d-%d-%d-%d-%d-%d-%d-%d.cargo"
	// MaxScattered bounds the intervals that are remembered of one relayed stream,
	// whose source may number its parcels as it likes. It is a megabyte of them.
	MaxScattered = 1 << 16
	// mostQuotas bounds the spool as a whole, however many sources there are.
	mostQuotas = 16
)

// A Spool keeps other regions' parcels, one to a file, until their destination
// has them. Nothing is synced: the source still has whatever is lost here.
// It has no clock or goroutine, so the simulation's relays use it too.
type Spool struct {
	files vfs.FS
	dir   string
	quota int64

	mu sync.Mutex
	// network is the newest charter that the spool has been shown. Nothing that it has spoiled is held.
	network *charter.Charter
	parcels map[certificate.Stream][]heldParcel
	// charged and lots are the bytes on disk, by source.
	charged map[charter.RegionID]map[queue]int64
	lots    map[charter.RegionID]map[Lot]int64
	total   int64
	held    map[Sealer]cargo.Spans
	arrived cargo.Spans // what destinations are known to have
	// receipted is what they have said by receipts since their last statements.
	receipted cargo.Spans
	// counted is the control that each source's newest statement says it has written.
	counted map[certificate.Stream]certificate.Interval
}

// A Sealer is the key of its source that signed a parcel's label. One stolen key can
// label junk, and a relay cannot see inside. So no sealer's parcel stands in for another's.
type Sealer struct {
	Epoch uint32
	Node  charter.NodeID
}

func SealerOf(parcel *cargo.Parcel) Sealer { return Sealer{parcel.Epoch, parcel.Signer} }

// A HeldSpan is records that one key has sealed.
type HeldSpan struct {
	cargo.Span
	Sealer Sealer
}

// A queue is what one key of a source has sealed for one destination.
type queue struct {
	Sealer      Sealer
	destination charter.RegionID
}

func (s HeldSpan) queue() queue { return queue{s.Sealer, s.Stream.Destination} }

// A Lot is what one key has sealed of a stream. Each is forwarded by itself, so that
// junk neither passes for another key's cargo nor makes it rest.
type Lot struct {
	Stream certificate.Stream
	Sealer Sealer
}

// Lot returns the lot that the span belongs to.
func (s HeldSpan) Lot() Lot { return Lot{s.Stream, s.Sealer} }

// AnyKey stands in a lot for every key of its source. No node has the number zero.
var AnyKey Sealer

// ControlFirst is the order in which a pair's streams travel and are taken in.
// A cancel behind its export would always lose. On a link, other exports may overtake.
var ControlFirst = [...]certificate.Kind{certificate.Controls, certificate.Exports}

type heldParcel struct {
	HeldSpan
	charter uint64 // as on its label
	bytes   int64
}

// Open returns the spool in dir, which keeps quota bytes for each source, and mostQuotas times that in all.
func Open(files vfs.FS, dir string, quota int64) (*Spool, error) {
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	names, err := files.List(dir)
	s := &Spool{
		files: files, dir: dir, quota: quota, held: make(map[Sealer]cargo.Spans), arrived: cargo.Spans{}, receipted: cargo.Spans{},
		parcels: make(map[certificate.Stream][]heldParcel), charged: make(map[charter.RegionID]map[queue]int64),
		lots: make(map[charter.RegionID]map[Lot]int64), counted: make(map[certificate.Stream]certificate.Interval),
	}
	var found []heldParcel
	for _, name := range names {
		var p heldParcel
		_, nameErr := fmt.Sscanf(name, heldName,
			&p.Stream.Source, &p.Stream.Destination, &p.Stream.Kind, &p.Records.First, &p.Records.End, &p.charter, &p.Sealer.Epoch, &p.Sealer.Node)
		if info, err := files.Stat(files.PathJoin(dir, name)); nameErr == nil && err == nil {
			p.bytes = InBlocks(info.Size())
			found = append(found, p)
		}
	}
	slices.SortFunc(found, func(a, b heldParcel) int { return cmp.Compare(a.Records.First, b.Records.First) })
	for _, parcel := range found {
		s.enter(parcel)
	}
	return s, err
}

func InBlocks(bytes int64) int64 { return max(1, (bytes+BlockBytes-1)/BlockBytes) * BlockBytes }

func (s *Spool) path(p heldParcel) string {
	return s.files.PathJoin(s.dir, fmt.Sprintf(heldName,
		p.Stream.Source, p.Stream.Destination, p.Stream.Kind, p.Records.First, p.Records.End, p.charter, p.Sealer.Epoch, p.Sealer.Node))
}

func (s *Spool) enter(parcel heldParcel) {
	s.parcels[parcel.Stream] = append(s.parcels[parcel.Stream], parcel)
	s.charge(parcel.HeldSpan, parcel.bytes)
	if s.held[parcel.Sealer] == nil {
		s.held[parcel.Sealer] = cargo.Spans{}
	}
	s.held[parcel.Sealer].Add(parcel.Span)
}

func (s *Spool) charge(span HeldSpan, bytes int64) {
	s.total += bytes
	tally(s.charged, span.Stream.Source, span.queue(), bytes)
	tally(s.lots, span.Stream.Source, span.Lot(), bytes)
}

// tally keeps no count that is zero.
func tally[Part comparable](bySource map[charter.RegionID]map[Part]int64, source charter.RegionID, part Part, bytes int64) {
	if bySource[source] == nil {
		bySource[source] = make(map[Part]int64)
	}
	bySource[source][part] += bytes
	if bySource[source][part] == 0 {
		delete(bySource[source], part)
	}
}

// Keep takes a parcel for another region than home. It must be of its stream's present
// generation, or a thief could leave junk in the place of the next one's cargo.
func (s *Spool) Keep(network *charter.Charter, home charter.RegionID, piece cargo.Piece) cargo.Delivery {
	return s.KeepWithin(s.quota, network, home, piece)
}

func (s *Spool) KeepWithin(quota int64, network *charter.Charter, home charter.RegionID, piece cargo.Piece) cargo.Delivery {
	parcel := piece.Parcel
	if parcel.Network != network.Network || network.Region(parcel.Stream.Destination) == nil || parcel.Stream.Source == home {
		return cargo.Delivery{Misaddressed: 1}
	}
	if err := parcel.Verify(network); err != nil {
		return Unverified(parcel, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteCharter(network)
	switch floor := floorOf(s.network, parcel.Stream); {
	case parcel.Records.End > certificate.Ceiling(floor):
		return cargo.Delivery{Forged: 1}
	case parcel.Records.First < floor:
		return asReceived(parcel)
	case parcel.Outdated(s.network):
		return cargo.Delivery{Unopened: 1}
	case !s.put(quota, piece):
		return cargo.Delivery{OverQuota: 1}
	default:
		return cargo.Delivery{Relayed: 1}
	}
}

// Unverified counts a parcel whose label did not verify. One by void keys comes on every late drive.
func Unverified(parcel *cargo.Parcel, why error) cargo.Delivery {
	if errors.Is(why, certificate.ErrVoidKeys) {
		return asReceived(parcel)
	}
	return cargo.Delivery{Forged: 1}
}

// asReceived counts a parcel of a closed generation, which nobody need carry any further.
func asReceived(parcel *cargo.Parcel) cargo.Delivery {
	return cargo.Delivery{Parcels: 1, Duplicates: parcel.Records.Len()}
}

// floorOf returns the first index of a stream's present generation.
func floorOf(network *charter.Charter, stream certificate.Stream) uint64 {
	source, destination := network.Region(stream.Source), network.Region(stream.Destination)
	if source == nil || destination == nil {
		return 0
	}
	return certificate.Floor(source.Generation + destination.Generation)
}

// Store writes a verified parcel unless its records are here under the same key, or have arrived,
// and reports false if there is no room.
func (s *Spool) Store(quota int64, piece cargo.Piece) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.put(quota, piece)
}

func (s *Spool) put(quota int64, piece cargo.Piece) bool {
	parcel := heldParcel{HeldSpan{piece.Parcel.Span, SealerOf(piece.Parcel)}, piece.Parcel.Charter, InBlocks(int64(len(piece.Frame)))}
	if s.held[parcel.Sealer].Covers(parcel.Span) || s.arrived.Covers(parcel.Span) {
		return true
	}
	if !s.makeRoom(quota, parcel) {
		return false
	}
	if s.write(s.path(parcel), piece.Frame) != nil {
		s.files.Remove(s.path(parcel))
		return false
	}
	s.enter(parcel)
	return true
}

func (s Sealer) compare(other Sealer) int {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.Node, other.Node))
}

func (s *Spool) write(path string, frame []byte) error {
	file, err := s.files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Clone(frame)) // A vfs.File may change what it is given.
	return errors.Join(err, file.Close())
}

// read returns nothing of a file that cannot be read.
func (s *Spool) read(parcel heldParcel) []byte {
	file, err := s.files.Open(s.path(parcel))
	if err != nil {
		return nil
	}
	defer file.Close()
	frame, _ := io.ReadAll(file)
	return frame
}
