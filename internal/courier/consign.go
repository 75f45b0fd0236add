package courier

import (
	"errors"
	"maps"
	"slices"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
)

// consignments is how far a session has got with parcels.
type consignments struct {
	// destinations are the peer itself, and those that it is to relay for.
	destinations     map[charter.RegionID]*destination
	began, reviewDue time.Time
	controlSentAt    time.Time // of this region's, for the peer itself
	// cleared is what the peer needs no more of. Sent adds what is on its way.
	cleared, sent cargo.Spans
	checkpoints   map[certificate.Stream]certificate.SignedCheckpoint
	setbacks      map[certificate.Stream]setback
	partlyTaken   map[certificate.Stream]setback // when to offer again what the peer took only in part
	flows         map[charter.RegionID]*flow     // by source
	forwarded     map[spool.Lot]*forwarding
	sentBytes     int // of parcels
	// passed is, for each of this region's streams of exports, where to go on looking
	// for some that may overtake. So no cancelled export is read at every turn.
	passed map[certificate.Stream]uint64
	// announced is how much of each stream of control needs no further statement to count it.
	announced map[certificate.Stream]uint64
	rota      rota
	openTurns []turn // oldest first
	toReseal  []charter.RegionID
}

type destination struct {
	open bool // the peer has said what it has
	role

	signedAt time.Time
	// servedAt is when cargo first had its turn after the peer's last answer, or zero if it has yet to.
	servedAt time.Time
}

// A setback rests a stream whose parcel the peer skipped, for longer each time.
type setback struct {
	until time.Time
	rest  time.Duration
}

// lengthen begins another rest, unless one is under way.
func (b *setback) lengthen(now time.Time, first time.Duration) bool {
	if b.until.After(now) {
		return false
	}
	b.rest = min(max(2*b.rest, first), 10*time.Minute)
	b.until = now.Add(b.rest)
	return true
}

func newConsignments(now time.Time) consignments {
	return consignments{
		destinations: make(map[charter.RegionID]*destination), began: now,
		cleared: cargo.Spans{}, sent: cargo.Spans{},
		checkpoints: make(map[certificate.Stream]certificate.SignedCheckpoint),
		setbacks:    make(map[certificate.Stream]setback),
		partlyTaken: make(map[certificate.Stream]setback),
		flows:       make(map[charter.RegionID]*flow),
		forwarded:   make(map[spool.Lot]*forwarding),
		announced:   make(map[certificate.Stream]uint64),
		passed:      make(map[certificate.Stream]uint64),
	}
}

// open starts sending to destinations, now that the peer has said what it has.
func (s *session) open(asked []charter.RegionID, have []cargo.Span) error {
	for _, region := range asked {
		if region == s.peer.region {
			s.destinations[region] = &destination{role: role{held: true}}
		}
		s.destinations[region].open = true
	}
	s.seeksBegun = s.begun.length > 0 && (s.seeksBegun || len(asked) > 0)
	// Replies come in order, so the answer accounts for all that was sent before.
	superseded := func(stream certificate.Stream, _ *certificate.Intervals) bool {
		return slices.Contains(asked, stream.Destination)
	}
	maps.DeleteFunc(s.cleared, superseded)
	maps.DeleteFunc(s.sent, superseded)
	defer s.noteCleared()
	return s.node.ViewStale(func(view ledger.View) error {
		for _, span := range have {
			// The newest unsettled record goes whatever the peer says. If this region
			// has forked, the peer has other records there, and must be shown.
			if span.Stream.Source == s.node.Region() && span.Stream.Destination == s.peer.region {
				span.Records.End = min(span.Records.End, max(1, view.Size(span.Stream))-1)
			}
			if slices.Contains(asked, span.Stream.Destination) {
				s.cleared.Add(span)
				s.sent.Add(span)
			}
		}
		return nil
	})
}

// consign sends one parcel if there is one to send. This region's own cargo has half of
// the link, and the regions that it relays for share the rest equally.
func (s *session) consign(now time.Time) (busy bool, err error) {
	if busy, err := s.consignResealed(); busy || err != nil {
		return busy, err
	}
	s.noteServed(now)
	s.offerUnansweredAgain(now)
	own, err := s.ownLacking(now)
	if err := s.unlessUncopied(err); err != nil {
		return false, err
	}
	home, held := s.node.Region(), s.heldFor()
	sources := s.rota.sources.inOrder(shuffled(append(slices.Collect(maps.Keys(held)), home)))
	if begun, found := s.findBegun(now, held); found {
		sources, held[begun.Source] = slices.Insert(sources, 0, begun.Source), []charter.RegionID{begun.Destination}
	}
	for _, source := range sources {
		before, weight := s.sentBytes, len(held)
		if source == home {
			weight = 1
			busy, err = s.consignOwn(now, own)
			if errors.Is(err, replica.ErrNotCopied) {
				busy, err = false, s.unlessUncopied(err)
			}
		} else {
			busy, err = s.consignHeld(now, source, held[source])
		}
		if busy || err != nil {
			s.rota.sources.charge(source, weight*(s.sentBytes-before))
			return busy, err
		}
	}
	return false, nil
}

// unlessUncopied keeps the call up while this region's own cargo waits for its backup follower, since notices and relayed cargo need not.
func (s *session) unlessUncopied(err error) error {
	if !errors.Is(err, replica.ErrNotCopied) {
		return err
	}
	now := time.Now()
	s.reached(now, now.Add(time.Second))
	return nil
}

// consignOwn sends control first, unless exports are owed their share, and the streams
// of a kind by turns, so that a small one never waits for a large.
func (s *session) consignOwn(now time.Time, own map[certificate.Stream]certificate.Interval) (busy bool, err error) {
	for _, kind := range s.rota.kinds() {
		streams := slices.DeleteFunc(slices.SortedFunc(maps.Keys(own), cargo.CompareStreams), func(stream certificate.Stream) bool {
			return stream.Kind != kind || s.rests(now, stream) || s.awaitsControl(now, stream, own)
		})
		for i := range streams {
			busy, err := s.consignFrom(streams[(s.rota.ownTurns[kind]+i)%len(streams)], own)
			if busy || err != nil {
				s.rota.ownTurns[kind] += i + 1
				return busy, err
			}
		}
	}
	return false, nil
}

func (s *session) rests(now time.Time, stream certificate.Stream) bool {
	return !s.reached(now, s.setbacks[stream].until)
}

// awaitsControl reports whether exports must wait for their pair's control records, which
// the peer has skipped. A cancel may be among those.
func (s *session) awaitsControl(now time.Time, stream certificate.Stream, own map[certificate.Stream]certificate.Interval) bool {
	control := stream
	control.Kind = certificate.Controls
	return !own[control].Empty() && s.rests(now, control)
}

func (s *session) consignFrom(stream certificate.Stream, own map[certificate.Stream]certificate.Interval) (busy bool, err error) {
	parcel, err := s.nextParcel(stream, own[stream])
	if err != nil || parcel.frame == nil {
		return false, err
	}
	if stream.Kind == certificate.Exports {
		if err := s.catchUpWithCancels(s.ctx); err != nil {
			return false, err
		}
		if own, err = s.firstLacking(); err != nil {
			return false, err
		}
	}
	overtakes := s.overtakes(stream, own)
	if overtakes && (parcel.Records.First < own[stream].First || parcel.Records.End > own[stream].End) {
		return false, nil // It may hold one that has been cancelled since it was sealed.
	}
	if overtakes {
		s.passed[stream] = parcel.Records.End // What is lacking would bridge a short run, and send it again.
	} else if hurried, err := s.hurryCancels(parcel.Span, own); hurried || err != nil {
		return hurried, err
	}
	if err := s.announceOwn(parcel.Span); err != nil {
		return false, err
	}
	if stream.Kind == certificate.Controls && stream.Destination == s.peer.region {
		s.controlSentAt = time.Now()
	}
	s.sent.Add(parcel.Span)
	err = s.sendParcel(parcel, s.sent[parcel.Stream], func(result cargo.Delivery) { s.receipted(parcel.Span, result) })
	s.rota.noteOwn(parcel)
	return true, err
}

// sendParcel is given what has been sent of the parcel's stream, which must stay small.
// The parcel's turn is entered in the rota only afterwards.
func (s *session) sendParcel(parcel sealed, sent *certificate.Intervals, then func(cargo.Delivery)) error {
	if sent.Len() > spool.MaxScattered {
		return errors.New("the call has too much to remember, and starts afresh")
	}
	s.sentBytes += len(parcel.frame)
	s.usedAt = time.Now()
	s.peer.forget(parcel.Span)
	s.peer.unreceipted = append(s.peer.unreceipted, parcel)
	s.openTurns = append(s.openTurns, turn{parcel.Span, s.rota.clone()})
	return s.sendFrame(parcel.frame, func(result cargo.Delivery) {
		s.openTurns = s.openTurns[1:]
		s.peer.forget(parcel.Span)
		then(result)
	})
}

// nextParcel returns no frame if the stream has nothing ready.
func (s *session) nextParcel(stream certificate.Stream, lacking certificate.Interval) (parcel sealed, err error) {
	if begun, found := s.resumable(stream, lacking.First); found {
		return begun, nil
	}
	under := s.checkpoints[stream]
	lacking.End = min(lacking.End, under.Size)
	if !lacking.Empty() {
		if lacking.Len() > s.peer.parcelRecords {
			lacking.End = lacking.First + s.peer.parcelRecords
			s.peer.parcelRecords = min(2*s.peer.parcelRecords, certificate.MaxRecords)
		}
		parcel.frame, lacking.End, err = s.pack(s.node.Charter(), under, lacking, escort{end: endOf(controlOf(stream), spool.SpansOf(s.sent, controlOf(stream)))})
	}
	parcel.Span = cargo.Span{Stream: stream, Records: lacking}
	return parcel, err
}

// receipted acts on what the peer did with a parcel of this region's. Its word stops
// this session from repeating itself, and settles nothing.
func (s *session) receipted(span cargo.Span, result cargo.Delivery) {
	if result.Skipped() == 0 {
		s.cleared.Add(span)
		s.sent.Add(span)
		s.noteCleared()
		return
	}
	stream := span.Stream
	if result.Unanswered > 0 { // The stream does not rest: its other records were taken, and no export need wait.
		s.sent.Add(span)
		if again := s.partlyTaken[stream]; again.lengthen(time.Now(), s.config.firstRest) {
			s.partlyTaken[stream] = again
			s.warnOfSkip(stream, result, again)
		}
		return
	}
	setback := s.setbacks[stream]
	if !setback.lengthen(time.Now(), s.config.firstRest) {
		return
	}
	s.setbacks[stream] = setback
	s.warnOfSkip(stream, result, setback)
	s.sendAgain(stream)
}

func (s *session) offerUnansweredAgain(now time.Time) {
	for stream, again := range s.partlyTaken {
		if !again.until.IsZero() && s.reached(now, again.until) {
			s.partlyTaken[stream] = setback{rest: again.rest}
			s.sendAgain(stream)
		}
	}
}

// sendAgain forgets that anything of a stream was sent, but for what the peer has cleared.
func (s *session) sendAgain(stream certificate.Stream) {
	delete(s.checkpoints, stream)
	delete(s.sent, stream)
	if s.cleared[stream] != nil {
		s.sent[stream] = new(s.cleared[stream].Clone())
	}
}

func (s *session) warnOfSkip(stream certificate.Stream, result cargo.Delivery, setback setback) {
	s.config.Log.Warn("a peer skipped cargo", "peer", s.peer.region, "stream", stream, "receipt", result, "retry_in", setback.rest)
}
