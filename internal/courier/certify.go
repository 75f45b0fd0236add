package courier

import (
	"context"
	"maps"
	"time"

	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
)

// linger is the least time between two checkpoints for one peer. The first
// export after a lull leaves at once, and those behind it share a parcel.
const linger = 200 * time.Millisecond

// A round of checkpoints costs about leastParcelBytes, and may have signingShare of the terminal.
const (
	leastParcelBytes = 1550
	signingShare     = 0.05
	// Where that would keep a payee waiting for longer than longestTurn, they may have hurriedShare.
	longestTurn  = 2 * time.Second
	hurriedShare = 0.5
)

// A signingPace paces all links together. Each new checkpoint ends in a part-filled
// parcel, which costs much the same however little it holds.
type signingPace struct{ thrifty, hurried *rate.Limiter }

func newSigningPace(config Config) signingPace {
	at := func(share float64) *rate.Limiter {
		return rate.NewLimiter(rate.Every(config.timeToSend(leastParcelBytes, share)), 16)
	}
	return signingPace{at(signingShare), at(hurriedShare)}
}

// book returns the wait for a turn.
func (p signingPace) book(now time.Time) time.Duration {
	turn := p.thrifty.ReserveN(now, 1)
	if wait := turn.DelayFrom(now); wait <= longestTurn {
		return wait
	}
	turn.CancelAt(now)
	return max(longestTurn, p.hurried.ReserveN(now, 1).DelayFrom(now))
}

// ownLacking returns the first records that the peer lacks in each of this
// region's streams, and has them certified when their turn has come. A pair's
// two streams are certified together, so no export leaves ahead of its cancel.
func (s *session) ownLacking(now time.Time) (map[certificate.Stream]certificate.Interval, error) {
	own, err := s.firstLacking()
	if err != nil {
		return nil, err
	}
	uncertified := make(map[charter.RegionID][]cargo.Span)
	for stream, records := range own {
		if records.First >= s.checkpoints[stream].Size {
			uncertified[stream.Destination] = append(uncertified[stream.Destination], cargo.Span{Stream: stream, Records: records})
		}
	}
	var due []cargo.Span
	for region, spans := range uncertified {
		if s.mayCertify(now, region) {
			due = append(due, spans...)
		}
	}
	if len(due) == 0 {
		return own, nil
	}
	uncopied := s.renewCheckpoints(due...)
	if err := s.unlessUncopied(uncopied); err != nil {
		return nil, err
	} else if uncopied != nil {
		for _, span := range due { // What has a checkpoint gets as long to leave as this wait took.
			s.destinations[span.Stream.Destination].signedAt = time.Now().Add(time.Since(now))
		}
	}
	return s.firstLacking() // What came meanwhile would otherwise need a parcel of its own.
}

// hurryCancels has control certified out of turn if it holds a request to cancel
// one of these exports, which would otherwise leave first under an older checkpoint.
func (s *session) hurryCancels(exports cargo.Span, own map[certificate.Stream]certificate.Interval) (hurried bool, err error) {
	control := cargo.Span{Stream: exports.Stream}
	control.Stream.Kind = certificate.Controls
	control.Records = own[control.Stream]
	control.Records.First = max(control.Records.First, s.checkpoints[control.Stream].Size)
	if exports.Stream == control.Stream || control.Records.Empty() {
		return false, nil
	}
	err = s.node.ViewStale(func(view ledger.View) error {
		control.Records.End = view.Size(control.Stream) // More may be lacking beyond a gap.
		hurried = view.AsksToCancel(control.Stream.Destination, control.Records, exports.Records)
		return nil
	})
	if !hurried {
		return false, err
	}
	return true, s.renewCheckpoints(control)
}

func (s *session) renewCheckpoints(spans ...cargo.Span) error {
	ctx, cancel := context.WithTimeout(s.ctx, leastPatience)
	defer cancel()
	signed, err := s.certify(ctx, spans)
	maps.Copy(s.checkpoints, signed)
	return err
}

func (s *session) firstLacking() (map[certificate.Stream]certificate.Interval, error) {
	own := make(map[certificate.Stream]certificate.Interval)
	return own, s.node.ViewStale(func(view ledger.View) error {
		for region, to := range s.destinations {
			if !to.open {
				continue
			}
			for _, kind := range spool.ControlFirst {
				stream := certificate.Stream{Source: s.node.Region(), Destination: region, Kind: kind}
				unsettled := unsettledIn(view, stream)
				lacking := s.sent.Lacking(unsettled)
				if len(lacking) == 0 || to.leavesOut(lacking[0], unsettled[0].Records.First) || s.gathersOutcomes(view, lacking) {
					continue
				}
				next := lacking[0].Records
				if s.overtakes(stream, own) {
					next = s.firstUncancelled(view, lacking)
				}
				if !next.Empty() {
					own[stream] = next
				}
			}
		}
		return nil
	})
}

// mayCertify books a turn for a destination's next checkpoints, and reports
// whether it has come. Records that gather meanwhile travel for almost nothing.
func (s *session) mayCertify(now time.Time, region charter.RegionID) bool {
	to, gap := s.destinations[region], linger
	if region != s.peer.region && !to.prompt {
		// Each parcel takes a block of the relay's quota, so they come ever less often in a long window.
		gap = min(now.Sub(s.began)/4, s.config.RelayAfter/2)
		gap = max(gap, s.routes.grace/2)
	}
	booked := s.peer.signAt
	if booked[region].IsZero() {
		if !s.reached(now, to.signedAt.Add(gap)) {
			return false
		}
		s.bookTurn(now, s.peer, region)
	}
	if !s.reached(now, booked[region]) {
		return false
	}
	to.signedAt = now
	delete(booked, region)
	return true
}

// bookTurn may be called only by the peer's keeper.
func (c *Courier) bookTurn(now time.Time, p *peer, destination charter.RegionID) {
	p.signAt[destination] = now.Add(c.signing.book(now))
}
