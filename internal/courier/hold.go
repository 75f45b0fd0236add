package courier

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

const (
	// blockBytes is the least that a file costs on disk.
	blockBytes = 4 << 10
	// heldName is a parcel's source, destination, kind, first index, end, charter, epoch and signer.
	heldName = "%d-%d-%d-%d-%d-%d-%d-%d.cargo"
	// maxScattered bounds the intervals that are remembered of one relayed stream,
	// whose source may number its parcels as it likes. It is a megabyte of them.
	maxScattered = 1 << 16
	// mostQuotas bounds the hold as a whole, however many sources there are.
	mostQuotas = 16
)

// A Hold keeps other regions' parcels, one to a file, until their destination
// has them. Nothing is synced: the source still has whatever is lost here.
// It has no clock or goroutine, so the simulation's relays use it too.
type Hold struct {
	files vfs.FS
	dir   string
	quota int64

	mu      sync.Mutex
	parcels map[certificate.Stream][]heldParcel
	// charged is by source.
	charged map[charter.RegionID]map[queue]int64
	total   int64
	held    map[sealer]cargo.Spans
	arrived cargo.Spans // what destinations are known to have
	// receipted is what they have said by receipts since their last statements.
	receipted cargo.Spans
	// counted is the control that each source's newest statement says it has written.
	counted map[certificate.Stream]certificate.Interval
}

// A sealer is the key of its source that signed a parcel's label. One stolen key can
// label junk, and a relay cannot see inside. So no sealer's parcel stands in for another's.
type sealer struct {
	epoch uint32
	node  charter.NodeID
}

func sealerOf(parcel *cargo.Parcel) sealer { return sealer{parcel.Epoch, parcel.Signer} }

// A heldSpan is records that one key has sealed.
type heldSpan struct {
	cargo.Span
	sealer sealer
}

// A queue is what one key of a source has sealed for one destination.
type queue struct {
	sealer      sealer
	destination charter.RegionID
}

func (s heldSpan) queue() queue { return queue{s.sealer, s.Stream.Destination} }

type heldParcel struct {
	heldSpan
	charter uint64 // as on its label
	bytes   int64
}

// OpenHold returns the hold in dir, which keeps quota bytes for each source, and mostQuotas times that in all.
func OpenHold(files vfs.FS, dir string, quota int64) (*Hold, error) {
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	names, err := files.List(dir)
	h := &Hold{
		files: files, dir: dir, quota: quota, held: make(map[sealer]cargo.Spans), arrived: cargo.Spans{}, receipted: cargo.Spans{},
		parcels: make(map[certificate.Stream][]heldParcel), charged: make(map[charter.RegionID]map[queue]int64),
		counted: make(map[certificate.Stream]certificate.Interval),
	}
	var found []heldParcel
	for _, name := range names {
		var p heldParcel
		_, nameErr := fmt.Sscanf(name, heldName,
			&p.Stream.Source, &p.Stream.Destination, &p.Stream.Kind, &p.Records.First, &p.Records.End, &p.charter, &p.sealer.epoch, &p.sealer.node)
		if info, err := files.Stat(files.PathJoin(dir, name)); nameErr == nil && err == nil {
			p.bytes = inBlocks(info.Size())
			found = append(found, p)
		}
	}
	slices.SortFunc(found, func(a, b heldParcel) int { return cmp.Compare(a.Records.First, b.Records.First) })
	for _, parcel := range found {
		h.enter(parcel)
	}
	return h, err
}

func inBlocks(bytes int64) int64 { return max(1, (bytes+blockBytes-1)/blockBytes) * blockBytes }

func (h *Hold) path(p heldParcel) string {
	return h.files.PathJoin(h.dir, fmt.Sprintf(heldName,
		p.Stream.Source, p.Stream.Destination, p.Stream.Kind, p.Records.First, p.Records.End, p.charter, p.sealer.epoch, p.sealer.node))
}

func (h *Hold) enter(parcel heldParcel) {
	h.parcels[parcel.Stream] = append(h.parcels[parcel.Stream], parcel)
	h.charge(parcel.heldSpan, parcel.bytes)
	if h.held[parcel.sealer] == nil {
		h.held[parcel.sealer] = cargo.Spans{}
	}
	h.held[parcel.sealer].Add(parcel.Span)
}

func (h *Hold) charge(span heldSpan, bytes int64) {
	queues := h.charged[span.Stream.Source]
	if queues == nil {
		queues = make(map[queue]int64)
		h.charged[span.Stream.Source] = queues
	}
	h.total += bytes
	queues[span.queue()] += bytes
	if queues[span.queue()] == 0 {
		delete(queues, span.queue())
	}
}

// Keep takes a parcel for another region than home. It must be of its stream's present
// generation, or a thief could leave junk in the place of the next one's cargo.
func (h *Hold) Keep(network *charter.Charter, home charter.RegionID, piece cargo.Piece) cargo.Delivery {
	return h.keepWithin(h.quota, network, home, piece)
}

func (h *Hold) keepWithin(quota int64, network *charter.Charter, home charter.RegionID, piece cargo.Piece) cargo.Delivery {
	parcel := piece.Parcel
	if parcel.Network != network.Network || network.Region(parcel.Stream.Destination) == nil || parcel.Stream.Source == home {
		return cargo.Delivery{Misaddressed: 1}
	}
	if err := parcel.Verify(network); err != nil {
		return unverified(parcel, err)
	}
	switch {
	case parcel.Records.End > certificate.Ceiling(floorOf(network, parcel.Stream)):
		return cargo.Delivery{Forged: 1}
	case parcel.Outdated(network):
		return cargo.Delivery{Unopened: 1}
	case !h.storeWithin(quota, piece):
		return cargo.Delivery{OverQuota: 1}
	default:
		return cargo.Delivery{Relayed: 1}
	}
}

// floorOf returns the first index of a stream's present generation.
func floorOf(network *charter.Charter, stream certificate.Stream) uint64 {
	source, destination := network.Region(stream.Source), network.Region(stream.Destination)
	if source == nil || destination == nil {
		return 0
	}
	return certificate.Floor(source.Generation + destination.Generation)
}

// storeWithin writes a verified parcel unless its records are here under the same key, or have arrived,
// and reports false if there is no room.
func (h *Hold) storeWithin(quota int64, piece cargo.Piece) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	parcel := heldParcel{heldSpan{piece.Parcel.Span, sealerOf(piece.Parcel)}, piece.Parcel.Charter, inBlocks(int64(len(piece.Frame)))}
	if h.held[parcel.sealer].Covers(parcel.Span) || h.arrived.Covers(parcel.Span) {
		return true
	}
	if !h.makeRoom(quota, parcel) {
		return false
	}
	if h.write(h.path(parcel), piece.Frame) != nil {
		h.files.Remove(h.path(parcel))
		return false
	}
	h.enter(parcel)
	return true
}

// makeRoom keeps a source within its quota, of which exports leave some for control, and the
// hold within its own. Where that is short, the source that holds most gives way.
func (h *Hold) makeRoom(quota int64, parcel heldParcel) bool {
	whole := mostQuotas * quota
	if parcel.Stream.Kind == certificate.Exports {
		quota = forExports(quota)
	}
	queues := h.charged[parcel.Stream.Source]
	for sum(queues)+parcel.bytes > quota || h.total+parcel.bytes > whole {
		if sum(queues)+parcel.bytes <= quota && h.shortenSourceOver(sum(queues)+parcel.bytes) {
			continue
		}
		loser, found := queueToShorten(queues, parcel)
		if !found {
			return false
		}
		victim := h.newestIn(parcel.Stream.Source, loser)
		// It may hold the cancels of exports that other keys have sealed, so those go first.
		if h.lacksCounted(victim.Span, victim.sealer) {
			exports := certificate.Stream{Source: parcel.Stream.Source, Destination: loser.destination, Kind: certificate.Exports}
			if parcel.Stream == exports {
				return false
			}
			if held := h.parcels[exports]; len(held) > 0 {
				victim = held[len(held)-1]
			}
		}
		h.evict(victim.Stream, func(held heldParcel) bool { return held == victim })
	}
	return true
}

// shortenSourceOver drops a parcel of the source that holds most, if that is over so many bytes.
// It takes the last of its exports before any control, so that none is left without its cancel.
func (h *Hold) shortenSourceOver(bytes int64) bool {
	var largest charter.RegionID
	for _, source := range slices.Sorted(maps.Keys(h.charged)) {
		if held := sum(h.charged[source]); held > bytes {
			largest, bytes = source, held
		}
	}
	if largest == 0 {
		return false
	}
	loser, _ := queueToShorten(h.charged[largest], heldParcel{})
	victim := h.newestIn(largest, loser)
	exports := h.parcels[certificate.Stream{Source: largest, Destination: loser.destination, Kind: certificate.Exports}]
	if victim.Stream.Kind == certificate.Controls && len(exports) > 0 {
		victim = exports[len(exports)-1]
	}
	h.evict(victim.Stream, func(held heldParcel) bool { return held == victim })
	return true
}

func forExports(quota int64) int64 { return quota - quota/8 }

// isCrowded reports whether a parcel might be refused, or displace another.
func (h *Hold) isCrowded(quota int64, piece cargo.Piece) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	bytes := inBlocks(int64(len(piece.Frame)))
	return sum(h.charged[piece.Parcel.Stream.Source])+bytes > forExports(quota) || h.total+bytes > mostQuotas*quota
}

// lacksCounted reports whether a span has control that is sure to exist, and is neither known to have
// arrived nor held under a key other than except. One stolen key can label any span, but cannot sign a statement.
func (h *Hold) lacksCounted(span cargo.Span, except sealer) bool {
	counted := h.counted[span.Stream]
	span.Records.First = max(span.Records.First, counted.First)
	span.Records.End = min(span.Records.End, counted.End)
	if span.Records.Empty() {
		return false
	}
	have := cargo.Spans{}
	have.Add(spansOf(h.arrived, span.Stream)...)
	for by, held := range h.held {
		if by != except {
			have.Add(spansOf(held, span.Stream)...)
		}
	}
	return !have.Covers(span)
}

// lacksAnyCounted is lacksCounted for several spans, under whatever key.
func (h *Hold) lacksAnyCounted(spans []cargo.Span) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(spans, func(span cargo.Span) bool { return h.lacksCounted(span, anyKey) })
}

func spansOf(all cargo.Spans, stream certificate.Stream) []cargo.Span {
	if all[stream] == nil {
		return nil
	}
	return cargo.Spans{stream: all[stream]}.List()
}

// queueToShorten picks the key that holds most, and then its longest queue. So junk, or cargo
// for a region that nobody reaches, may use all that is spare, and never what another needs.
func queueToShorten(queues map[queue]int64, newcomer heldParcel) (longest queue, found bool) {
	own := newcomer.queue()
	bySealer := map[sealer]int64{}
	for q, bytes := range queues {
		bySealer[q.sealer] += bytes
	}
	sorted := slices.SortedFunc(maps.Keys(queues), func(a, b queue) int {
		return cmp.Or(cmp.Compare(bySealer[b.sealer], bySealer[a.sealer]), cmp.Compare(queues[b], queues[a]),
			cmp.Compare(a.destination, b.destination), a.sealer.compare(b.sealer))
	})
	for _, q := range sorted {
		if bySealer[q.sealer] > bySealer[own.sealer]+newcomer.bytes || q.sealer == own.sealer && queues[q] > queues[own]+newcomer.bytes {
			return q, true
		}
	}
	return queue{}, false
}

func (s sealer) compare(other sealer) int {
	return cmp.Or(cmp.Compare(s.epoch, other.epoch), cmp.Compare(s.node, other.node))
}

// newestIn takes exports first, so that none is left without its cancel. No queue is empty.
func (h *Hold) newestIn(source charter.RegionID, from queue) heldParcel {
	for _, kind := range slices.Backward(controlFirst[:]) {
		stream := certificate.Stream{Source: source, Destination: from.destination, Kind: kind}
		for _, newest := range slices.Backward(h.parcels[stream]) {
			if newest.sealer == from.sealer {
				return newest
			}
		}
	}
	return heldParcel{}
}

func sum(queues map[queue]int64) (total int64) {
	for _, bytes := range queues {
		total += bytes
	}
	return total
}

func (h *Hold) write(path string, frame []byte) error {
	file, err := h.files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Clone(frame)) // A vfs.File may change what it is given.
	return errors.Join(err, file.Close())
}

// read returns nothing of a file that cannot be read.
func (h *Hold) read(parcel heldParcel) []byte {
	file, err := h.files.Open(h.path(parcel))
	if err != nil {
		return nil
	}
	defer file.Close()
	frame, _ := io.ReadAll(file)
	return frame
}

// Next returns the oldest parcel of a stream that is not covered by except.
func (h *Hold) Next(stream certificate.Stream, except cargo.Spans) (span cargo.Span, frame []byte) {
	found, frame := h.next(stream, func(held heldSpan) bool { return !except.Covers(held.Span) })
	return found.Span, frame
}

// next returns the oldest parcel of a stream that is wanted, or no frame.
func (h *Hold) next(stream certificate.Stream, wanted func(heldSpan) bool) (span heldSpan, frame []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for {
		at := slices.IndexFunc(h.parcels[stream], func(p heldParcel) bool { return wanted(p.heldSpan) })
		if at < 0 {
			return heldSpan{}, nil
		}
		parcel := h.parcels[stream][at]
		frame = h.read(parcel)
		if piece, err := cargo.Parse(frame); err == nil && piece.Parcel != nil && piece.Parcel.Span == parcel.Span {
			return parcel.heldSpan, frame
		}
		h.evict(stream, func(held heldParcel) bool { return held == parcel })
	}
}

// has reports whether next would find a parcel.
func (h *Hold) has(stream certificate.Stream, wanted func(heldSpan) bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(h.parcels[stream], func(p heldParcel) bool { return wanted(p.heldSpan) })
}

// noteArrived lets go of all that the spans cover, and takes none of it again.
// Only the destination's own word may be passed here.
func (h *Hold) noteArrived(spans ...cargo.Span) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.arrived.Add(spans...)
	for i, span := range spans {
		if i == 0 || span.Stream != spans[i-1].Stream {
			h.evict(span.Stream, func(held heldParcel) bool { return h.arrived.Covers(held.Span) })
			if known := h.arrived[span.Stream]; known != nil && known.Len() > maxScattered {
				delete(h.arrived, span.Stream)
			}
		}
	}
}

// noteReceipt is noteArrived for a parcel that its destination has just taken.
func (h *Hold) noteReceipt(span cargo.Span) {
	h.mu.Lock()
	h.receipted.Add(span)
	if h.receipted[span.Stream].Len() > maxScattered {
		delete(h.receipted, span.Stream)
	}
	h.mu.Unlock()
	h.noteArrived(span)
}

// NoteStatement believes a destination's newest statement in place of all that it said
// before, which bounds what is remembered. Receipts outlive one statement, since it
// may have been made before them.
func (h *Hold) NoteStatement(statement *certificate.Statement) {
	h.mu.Lock()
	maps.DeleteFunc(h.arrived, func(stream certificate.Stream, _ *certificate.Intervals) bool {
		return stream.Destination == statement.Region
	})
	for _, with := range statement.Pairs {
		control := certificate.Stream{Source: statement.Region, Destination: with.Peer, Kind: certificate.Controls}
		h.counted[control] = certificate.Interval{First: certificate.Floor(with.Generation), End: with.ControlsMade}
	}
	known := cargo.Acknowledged(statement)
	for stream, records := range h.receipted {
		if stream.Destination == statement.Region {
			known = append(known, cargo.Spans{stream: records}.List()...)
			delete(h.receipted, stream)
		}
	}
	h.mu.Unlock()
	h.noteArrived(known...)
}

// DropUseless lets go of the parcels that amendments have spoiled: those of closed
// generations, and those that their destination may no longer open. Otherwise their source
// would be told that they are held, and never seal them afresh.
func (h *Hold) DropUseless(network *charter.Charter) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, stream := range slices.Collect(maps.Keys(h.parcels)) {
		h.evict(stream, func(held heldParcel) bool {
			label := cargo.Label{Span: held.Span, Charter: held.charter}
			return held.Records.First < floorOf(network, stream) || label.Outdated(network)
		})
	}
}

// drop lets go of one parcel, and would take its records again.
func (h *Hold) drop(span heldSpan) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.evict(span.Stream, func(held heldParcel) bool { return held.heldSpan == span })
}

func (h *Hold) evict(stream certificate.Stream, unwanted func(heldParcel) bool) {
	parcels := h.parcels[stream]
	delete(h.parcels, stream)
	for _, spans := range h.held {
		delete(spans, stream)
	}
	for _, parcel := range parcels {
		h.charge(parcel.heldSpan, -parcel.bytes)
		if unwanted(parcel) {
			h.files.Remove(h.path(parcel))
		} else {
			h.enter(parcel)
		}
	}
}

// streams returns the streams of which something is held, control first.
func (h *Hold) streams() []certificate.Stream {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.SortedFunc(maps.Keys(h.parcels), func(a, b certificate.Stream) int {
		return cmp.Or(compareKinds(a, b), cargo.CompareStreams(a, b))
	})
}

// compareKinds puts control before exports.
func compareKinds(a, b certificate.Stream) int {
	return slices.Index(controlFirst[:], a.Kind) - slices.Index(controlFirst[:], b.Kind)
}

// sourcesFor returns the regions whose cargo for a destination is held, in no order. It is
// asked before every parcel on every link, and a relay holds thousands of streams.
func (h *Hold) sourcesFor(destination charter.RegionID) (sources []charter.RegionID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for source, queues := range h.charged {
		for q := range queues {
			if q.destination == destination {
				sources = append(sources, source)
				break
			}
		}
	}
	return sources
}

func (h *Hold) hasFrom(source charter.RegionID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.charged[source]) > 0
}

// oldest returns the first index of a stream that is held under each key.
func (h *Hold) oldest(stream certificate.Stream) map[sealer]uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	firsts := map[sealer]uint64{}
	for by, spans := range h.held {
		if spans[stream] == nil {
			continue
		}
		for records := range spans[stream].All() {
			firsts[by] = records.First
			break
		}
	}
	return firsts
}

// Spans returns all that is held, control first.
func (h *Hold) Spans() []cargo.Span {
	h.mu.Lock()
	defer h.mu.Unlock()
	all := cargo.Spans{}
	for _, spans := range h.held {
		all.Add(spans.List()...)
	}
	spans := all.List()
	slices.SortStableFunc(spans, func(a, b cargo.Span) int { return compareKinds(a.Stream, b.Stream) })
	return spans
}

// heldFor returns what is held for these destinations. An answer may have no room for it all, and
// what it leaves out is sent again. So every lot's first span comes before any lot's second, and
// among equals the caller's own cargo comes first.
func (h *Hold) heldFor(caller charter.RegionID, destinations []charter.RegionID) (held []heldSpan) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var own, others []heldSpan
	rank := map[heldSpan]int{}
	listed := map[lot]int{}
	for _, by := range slices.SortedFunc(maps.Keys(h.held), sealer.compare) {
		for _, span := range h.held[by].List() {
			if !slices.Contains(destinations, span.Stream.Destination) {
				continue
			}
			rank[heldSpan{span, by}] = listed[lot{span.Stream, by}]
			listed[lot{span.Stream, by}]++
			if span.Stream.Source == caller {
				own = append(own, heldSpan{span, by})
			} else {
				others = append(others, heldSpan{span, by})
			}
		}
	}
	held = slices.Concat(own, others)
	slices.SortStableFunc(held, func(a, b heldSpan) int { return cmp.Compare(rank[a], rank[b]) })
	return held
}

// arrivedFrom returns what these destinations are known to have of a source's.
func (h *Hold) arrivedFrom(source charter.RegionID, destinations []charter.RegionID) (spans []cargo.Span) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, destination := range destinations {
		for _, kind := range controlFirst {
			stream := certificate.Stream{Source: source, Destination: destination, Kind: kind}
			spans = append(spans, spansOf(h.arrived, stream)...)
		}
	}
	return spans
}

func (h *Hold) bytes() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.total
}
