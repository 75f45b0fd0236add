package ledger

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// A Recorded is a released.Entry.
type Recorded struct {
	Time, Elapsed, Outage, TakenBack int64
	SetBacks, Restarts               uint64
	Proposal                         []byte
	Restore                          bool
}

// A Recording is the last entry of a log. A copy of it goes its own way, as a backup does.
type Recording struct {
	id, bytes int
	test      string
}

const (
	mostBytesInALog  = 200 << 10
	mostCallsOfATest = 6000
)

var (
	recorder  sync.Mutex
	recorded  = map[string]int{}
	lastID    int
	testName  = regexp.MustCompile(`(\w+?)(?:_test)?\.(Test\w+)|(sim)\.(Run)$`)
	recordsTo = sync.OnceValue(func() *json.Encoder {
		file, err := os.CreateTemp(os.Getenv("RECORDINGS"), "*.json")
		if err != nil {
			panic(err)
		}
		return json.NewEncoder(file)
	})
)

func callingTest() string {
	callers := make([]uintptr, 64)
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers)])
	for frame, more := frames.Next(); more; frame, more = frames.Next() {
		if match := testName.FindStringSubmatch(frame.Function); match != nil {
			return match[1] + match[3] + "." + match[2] + match[4]
		}
	}
	return "unnamed"
}

// Begin starts the log of a new region.
func (r *Recording) Begin(founding *charter.Charter, region charter.RegionID) {
	*r = Recording{test: callingTest()}
	r.write(map[string]any{"Name": r.test, "Founding": founding.Draft(), "Region": region})
}

// Add adds an entry, unless the log has ended.
func (r *Recording) Add(entry Recorded) {
	if r.id != 0 {
		r.bytes += len(entry.Proposal)
		r.write(map[string]any{"Entry": entry})
	}
}

func (r *Recording) write(fields map[string]any) {
	recorder.Lock()
	defer recorder.Unlock()
	if recorded[r.test]++; recorded[r.test] > mostCallsOfATest || r.bytes > mostBytesInALog {
		r.id = 0
		return
	}
	lastID++
	fields["ID"], fields["Parent"], r.id = lastID, r.id, lastID
	if err := recordsTo().Encode(fields); err != nil {
		panic(err)
	}
}

func (l *Ledger) recording() *Recording {
	if books, ok := l.books.(interface{ Recording() *Recording }); ok {
		return books.Recording()
	}
	return new(Recording)
}

// recordProposal records a call of an entry point as the proposal that would cause it.
func (l *Ledger) recordProposal(now charter.Time, kind byte, payload ...[]byte) {
	proposal := append([]byte{kind}, slices.Concat(payload...)...)
	if shown := l.exchange.exhibits; len(shown.postings)+len(shown.tries)+len(shown.archived) > 0 {
		proposal = append(wire.AppendBytes([]byte{9}, shown.Bytes()), proposal...)
	}
	l.recording().Add(Recorded{
		Time: int64(now), Elapsed: l.elapsed, TakenBack: int64(l.takenBack), SetBacks: uint64(max(l.era, 1) - 1), Proposal: proposal,
		Restarts: uint64(l.era - l.draftEra),
	})
}

func eightBytes(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

func levelPayload(level charter.Level) []byte {
	return fmt.Appendf(nil, "newer format: level %d\n", level)
}

func notesPayload(was, next FollowerNote) []byte {
	payload, _ := binary.Append(nil, binary.BigEndian, [2]FollowerNote{was, next})
	return payload
}

func behindLength(raw []byte) []byte { return wire.AppendBytes(nil, raw) }

func (l *Ledger) releasePayload(sources Sources, lost []uint64) []byte {
	var listed []byte
	for _, region := range l.charter.Regions {
		if sources(region.ID) {
			listed = binary.BigEndian.AppendUint16(listed, uint16(region.ID))
		}
	}
	switch count := len(listed) / 2; {
	case count < len(l.charter.Regions):
		return wire.AppendUvarints(append(wire.AppendUvarints([]byte{3}, uint64(count)), listed...), lost...)
	case len(lost) > 0:
		return wire.AppendUvarints([]byte{1}, lost...)
	}
	return nil
}

func swapPayload(dead, spare charter.NodeID, lineage uint64) []byte {
	return wire.AppendUvarints(nil, uint64(dead), uint64(spare), lineage)
}

func followersPayload(was, next Follower) []byte {
	payload, _ := json.Marshal([2]Follower{was, next})
	return payload
}

func pausePayload(afterChanges uint64, paused bool, peers []charter.RegionID) []byte {
	payload := wire.AppendBool(binary.AppendUvarint(nil, afterChanges), paused)
	for _, peer := range peers {
		payload = binary.BigEndian.AppendUint16(payload, uint16(peer))
	}
	return payload
}
