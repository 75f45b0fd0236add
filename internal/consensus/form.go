package consensus

import (
	"encoding/binary"

	"kestrelsound.coop/islandline/internal/wire"
)

// A form is what a node tells the others of how it is doing.
type form struct {
	// recentMicros is its delay in the last tick, and usualMicros a moving average.
	recentMicros, usualMicros uint64
	// unfit is set on a node that is slow, stands aside, or has trouble with its disk.
	unfit bool
	// doubts is set on a follower that has run out of patience with this term's leader.
	doubts bool
	// belowFloor is set on a node whose vote may count as Lost: see floor.go.
	belowFloor bool
	// stalled is set on a node that takes no entries for now, whatever its room.
	stalled    bool
	room       Room
	handicap   Handicap
	spareBytes uint64
}

func (f form) append(data []byte) []byte {
	data = binary.AppendUvarint(data, f.recentMicros)
	data = binary.AppendUvarint(data, f.usualMicros)
	data = wire.AppendBool(data, f.unfit)
	data = wire.AppendBool(data, f.doubts)
	data = wire.AppendBool(data, f.belowFloor)
	data = wire.AppendBool(data, f.stalled)
	data = binary.AppendUvarint(data, f.spareBytes)
	return append(data, byte(f.room), byte(f.handicap))
}

func readForm(r *wire.Reader) form {
	return form{
		recentMicros: r.Uvarint(), usualMicros: r.Uvarint(), unfit: r.Bool(), doubts: r.Bool(),
		belowFloor: r.Bool(), stalled: r.Bool(), spareBytes: r.Uvarint(), room: Room(r.Byte()), handicap: Handicap(r.Byte()),
	}
}

// A stopwatch times tasks of one kind, which run one at a time, by the steady clock.
type stopwatch struct {
	began          int64
	running        bool
	spentMs, tasks int64 // since the last reading
}

func (s *stopwatch) start(now int64) {
	s.began = now
	s.running = true
}

func (s *stopwatch) stop(now int64) {
	s.running = false
	s.spentMs += now - s.began
	s.tasks++
}

// readMicros returns the mean time of the tasks since the last reading, or the age of
// one that is still running if that is more.
func (s *stopwatch) readMicros(now int64) int64 {
	micros := 1000 * s.spentMs / max(s.tasks, 1)
	if s.running {
		micros = max(micros, 1000*(now-s.began))
	}
	s.spentMs = 0
	s.tasks = 0
	return micros
}
