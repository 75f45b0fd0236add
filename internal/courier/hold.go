package courier

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

const (
	// blockBytes is the least that a file costs on disk.
	blockBytes = 4 << 10
	// heldName is a parcel's source, destination, kind, first index and end.
	heldName = "%d-%d-%d-%d-%d.cargo"
	// maxScattered bounds the intervals that are remembered of one relayed stream,
	// whose source may number its parcels as it likes. It is a megabyte of them.
	maxScattered = 1 << 16
)

// A hold keeps other regions' parcels, one to a file, until their destination
// has them. Nothing is synced: the source still has whatever is lost here.
type hold struct {
	dir   string
	quota int64

	mu      sync.Mutex
	parcels map[certificate.Stream][]heldParcel
	charged map[charter.RegionID]int64 // by source
	held    cargo.Spans
	arrived cargo.Spans // what destinations are known to have
	// receipted is what they have said by receipts since their last statements.
	receipted cargo.Spans
}

type heldParcel struct {
	cargo.Span
	bytes int64
}

func openHold(dir string, quota int64) (*hold, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	h := &hold{
		dir: dir, quota: quota, held: cargo.Spans{}, arrived: cargo.Spans{}, receipted: cargo.Spans{},
		parcels: make(map[certificate.Stream][]heldParcel), charged: make(map[charter.RegionID]int64),
	}
	for _, file := range files {
		var s cargo.Span
		_, nameErr := fmt.Sscanf(file.Name(), heldName,
			&s.Stream.Source, &s.Stream.Destination, &s.Stream.Kind, &s.Records.First, &s.Records.End)
		if info, err := file.Info(); nameErr == nil && err == nil {
			h.enter(heldParcel{s, inBlocks(info.Size())})
		}
	}
	return h, err
}

func inBlocks(bytes int64) int64 { return max(1, (bytes+blockBytes-1)/blockBytes) * blockBytes }

func (h *hold) path(s cargo.Span) string {
	return filepath.Join(h.dir, fmt.Sprintf(heldName,
		s.Stream.Source, s.Stream.Destination, s.Stream.Kind, s.Records.First, s.Records.End))
}

func (h *hold) enter(parcel heldParcel) {
	h.parcels[parcel.Stream] = append(h.parcels[parcel.Stream], parcel)
	h.charged[parcel.Stream.Source] += parcel.bytes
	h.held.Add(parcel.Span)
}

// keep stores a verified parcel unless its records are here or have arrived,
// and reports false if there is no room. Exports leave some for control.
func (h *hold) keep(span cargo.Span, frame []byte) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.held.Covers(span) || h.arrived.Covers(span) {
		return true
	}
	parcel, quota := heldParcel{span, inBlocks(int64(len(frame)))}, h.quota
	if span.Stream.Kind == certificate.Exports {
		quota -= quota / 8
	}
	if h.charged[span.Stream.Source]+parcel.bytes > quota {
		return false
	}
	if os.WriteFile(h.path(span), frame, 0o600) != nil {
		os.Remove(h.path(span))
		return false
	}
	h.enter(parcel)
	return true
}

// next returns the oldest parcel of a stream that is not covered by except.
func (h *hold) next(stream certificate.Stream, except cargo.Spans) (span cargo.Span, frame []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for {
		at := slices.IndexFunc(h.parcels[stream], func(p heldParcel) bool { return !except.Covers(p.Span) })
		if at < 0 {
			return cargo.Span{}, nil
		}
		span = h.parcels[stream][at].Span
		frame, _ = os.ReadFile(h.path(span))
		if piece, err := cargo.Parse(frame); err == nil && piece.Parcel != nil && piece.Parcel.Span == span {
			return span, frame
		}
		h.evict(stream, func(held cargo.Span) bool { return held == span })
	}
}

// noteArrived lets go of all that the spans cover, and takes none of it again.
// Only the destination's own word may be passed here.
func (h *hold) noteArrived(spans ...cargo.Span) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.arrived.Add(spans...)
	for i, span := range spans {
		if i == 0 || span.Stream != spans[i-1].Stream {
			h.evict(span.Stream, h.arrived.Covers)
			if known := h.arrived[span.Stream]; known != nil && known.Len() > maxScattered {
				delete(h.arrived, span.Stream)
			}
		}
	}
}

// noteReceipt is noteArrived for a parcel that its destination has just taken.
func (h *hold) noteReceipt(span cargo.Span) {
	h.mu.Lock()
	h.receipted.Add(span)
	if h.receipted[span.Stream].Len() > maxScattered {
		delete(h.receipted, span.Stream)
	}
	h.mu.Unlock()
	h.noteArrived(span)
}

// noteStatement believes a destination's newest statement in place of all that it said
// before, which bounds what is remembered. Receipts outlive one statement, since it
// may have been made before them.
func (h *hold) noteStatement(statement *certificate.Statement) {
	h.mu.Lock()
	maps.DeleteFunc(h.arrived, func(stream certificate.Stream, _ *certificate.Intervals) bool {
		return stream.Destination == statement.Region
	})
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

// dropClosed lets go of the parcels of closed generations, which no destination takes.
func (h *hold) dropClosed(network *charter.Charter) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, stream := range slices.Collect(maps.Keys(h.parcels)) {
		h.evict(stream, func(held cargo.Span) bool { return held.Records.First < floorOf(network, stream) })
	}
}

// drop lets go of one parcel, and would take its records again.
func (h *hold) drop(span cargo.Span) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.evict(span.Stream, func(held cargo.Span) bool { return held == span })
}

func (h *hold) evict(stream certificate.Stream, unwanted func(cargo.Span) bool) {
	parcels := h.parcels[stream]
	delete(h.parcels, stream)
	delete(h.held, stream)
	for _, parcel := range parcels {
		h.charged[stream.Source] -= parcel.bytes
		if unwanted(parcel.Span) {
			os.Remove(h.path(parcel.Span))
		} else {
			h.enter(parcel)
		}
	}
}

// streams returns the streams of which something is held.
func (h *hold) streams() []certificate.Stream {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.SortedFunc(maps.Keys(h.parcels), cargo.CompareStreams)
}

// streamsTo returns those of them that go one way, in no order. It is asked before
// every parcel on every link, and a relay holds thousands of streams.
func (h *hold) streamsTo(destination charter.RegionID, kind certificate.Kind) (streams []certificate.Stream) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for source := range h.charged {
		if stream := (certificate.Stream{Source: source, Destination: destination, Kind: kind}); h.parcels[stream] != nil {
			streams = append(streams, stream)
		}
	}
	return streams
}

// spans returns all that is held, control first.
func (h *hold) spans() []cargo.Span {
	h.mu.Lock()
	defer h.mu.Unlock()
	spans := h.held.List()
	slices.SortStableFunc(spans, func(a, b cargo.Span) int {
		return slices.Index(controlFirst[:], a.Stream.Kind) - slices.Index(controlFirst[:], b.Stream.Kind)
	})
	return spans
}

// needless returns what a caller need not bring here for these destinations:
// all that is held, and what has arrived of the caller's own.
func (h *hold) needless(caller charter.RegionID, destinations []charter.RegionID) []cargo.Span {
	h.mu.Lock()
	defer h.mu.Unlock()
	spans := h.held.List()
	for _, destination := range destinations {
		for _, kind := range controlFirst {
			stream := certificate.Stream{Source: caller, Destination: destination, Kind: kind}
			if arrived := h.arrived[stream]; arrived != nil {
				spans = append(spans, cargo.Spans{stream: arrived}.List()...)
			}
		}
	}
	return slices.DeleteFunc(spans, func(span cargo.Span) bool { return !slices.Contains(destinations, span.Stream.Destination) })
}

func (h *hold) bytes() (total int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, charged := range h.charged {
		total += charged
	}
	return total
}
