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

// kinds returns the kinds of stream in the order in which they are now served.
func (r *rota) kinds() [2]certificate.Kind {
	if r.owed > 0 {
		return [...]certificate.Kind{certificate.Exports, certificate.Controls}
	}
	return spool.ControlFirst
}

func (r *rota) noteOwn(parcel sealed) {
	if parcel.Stream.Kind == certificate.Controls {
		r.owed = len(parcel.frame)
	} else {
		r.owed = max(r.owed-max(len(parcel.frame), leastTurn), 0)
	}
}

// overtakes reports whether a parcel of a stream would now leave ahead of control
// records that are ready to go the same way.
func (s *session) overtakes(stream certificate.Stream, own map[certificate.Stream]certificate.Interval) bool {
	if s.rota.owed == 0 || stream.Kind != certificate.Exports {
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
		span.Records.First = max(span.Records.First, s.passed[span.Stream])
		if span.Records.Empty() {
			continue
		}
		run := view.Uncancelled(span.Stream.Destination, span.Records)
		s.passed[span.Stream] = run.First
		if !run.Empty() {
			return run
		}
	}
	return certificate.Interval{}
}
