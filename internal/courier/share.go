package courier

import (
	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
)

// Control records cost nothing to make, so they cannot simply go first. After each
// parcel of them, exports may send as many bytes. Those that have been cancelled stay
// behind, since the request may still be in the queue.

// leastTurn is the least that a parcel of exports counts for. Cancels can break the
// exports into crumbs, and each parcel has a checkpoint and a seal to carry.
const leastTurn = 16 << 10

// linkShare is how the link is being shared between the two kinds of stream.
type linkShare struct {
	// owed is how many bytes of exports may go before the next parcel of control.
	owed int
	// passed is, for each of this region's streams of exports, where to go on looking
	// for some that may overtake. So no cancelled export is read at every turn.
	passed map[certificate.Stream]uint64
}

// kinds returns the kinds of stream in the order in which they are now served.
func (s *linkShare) kinds() [2]certificate.Kind {
	if s.owed > 0 {
		return [...]certificate.Kind{certificate.Exports, certificate.Controls}
	}
	return spool.ControlFirst
}

func (s *linkShare) note(parcel sealed) {
	if parcel.Stream.Kind == certificate.Controls {
		s.owed = len(parcel.frame)
	} else {
		s.owed = max(s.owed-max(len(parcel.frame), leastTurn), 0)
	}
}

// overtakes reports whether a parcel of a stream would now leave ahead of control
// records that are ready to go the same way.
func (s *session) overtakes(stream certificate.Stream, own map[certificate.Stream]certificate.Interval) bool {
	if s.share.owed == 0 || stream.Kind != certificate.Exports {
		return false
	}
	control := stream
	control.Kind = certificate.Controls
	queued := own[control]
	return !queued.Empty() && queued.First < s.checkpoints[control].Size
}

// firstUncancelled returns the next run of the lacking exports that may overtake.
func (s *session) firstUncancelled(view ledger.View, lacking []cargo.Span) certificate.Interval {
	for _, span := range lacking {
		span.Records.First = max(span.Records.First, s.share.passed[span.Stream])
		if span.Records.Empty() {
			continue
		}
		run := view.Uncancelled(span.Stream.Destination, span.Records)
		s.share.passed[span.Stream] = run.First
		if !run.Empty() {
			return run
		}
	}
	return certificate.Interval{}
}
