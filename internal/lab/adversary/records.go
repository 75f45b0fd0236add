package adversary

import (
	"reflect"

	"kestrelsound.coop/islandline/certificate"
)

// tries is how often the adversary throws the dice for a message that is well formed.
const tries = 100

// forgeRecords sends records that are wholly invented, or are like true ones or his own.
func (t *thief) forgeRecords(victim *region) {
	t.sendRecords(victim, t.anyModels(victim), t.burst())
}

func (t *thief) anyModels(victim *region) []any {
	return pick(t.dice, t.truths(victim), t.said, nil, nil)
}

// pressOn climbs towards what costs most. He tries lone records with long lists, and
// sends the dearest that he has found, varied a little, by the hundred. Then he sends
// one more, which may have to deal with all that those left behind.
func (t *thief) pressOn(victim *region) {
	usual := t.long
	t.long = 0.9
	for range 10 {
		t.sendRecords(victim, nil, 1)
	}
	if t.dearest != nil {
		t.sendRecords(victim, []any{t.dearest}, t.burst())
		t.sendRecords(victim, t.said[len(t.said)-1:], 1)
	}
	t.long = usual
}

func (t *thief) sendRecords(victim *region, models []any, count int) {
	before := victim.written
	record, cut := t.forgeSlices(victim, models, count, !t.chance(t.sloppy))
	for _, raw := range cut {
		if t.send(victim, raw) {
			t.coverage.taken(record)
			t.coverage.taken(certificate.Checkpoint{})
		}
	}
	peer, _ := victim.View.Peer(robbed)
	if cost := (victim.written - before) / count; cost > t.dearestCost && !peer.Halted() {
		t.dearest = record
		t.dearestCost = cost
	}
}

// forgeSlices certifies a burst of like records, and returns the first of them too. Unless
// he is careful, their roots and their checkpoint are as arbitrary as the rest.
func (t *thief) forgeSlices(victim *region, models []any, count int, careful bool) (record any, cut [][]byte) {
	next, made := t.makeUp(victim, models, careful)
	if !made {
		return nil, nil
	}
	record = copyOf(next.Interface()).Interface()
	t.coverage.sent(record)
	t.said = append(t.said[max(0, len(t.said)-3):], record)

	stream := t.placeFor(victim, kindOf(record), count)
	first := stream.size()
	advance := t.series(next)
	for range count {
		if wellFormed(next.Interface()) {
			stream.append(leafOf(next.Interface()))
		}
		advance()
		if careful {
			t.giveRoots(next, victim)
		}
	}

	checkpoint := certificate.Checkpoint{
		Network: t.Charter.Network, Stream: t.region(robbed).Stream(victim.ID, kindOf(record)),
		Epoch: t.epochToClaim(), Head: stream.head(),
	}
	if !careful {
		t.mutate(at(&checkpoint))
		checkpoint.Size = min(checkpoint.Size, maxIndex)
	}
	t.coverage.sent(checkpoint)
	forged := certificate.Interval{First: first, End: stream.size()}
	t.log("forged for r%d, %v in epoch %d: %s", victim.ID, forged, checkpoint.Epoch, brief(record))
	return record, stream.cut(certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: t.sign(checkpoint, checkpoint.Epoch)}, forged)
}

// makeUp returns a record that is like one of the models, or with none, is wholly invented.
func (t *thief) makeUp(victim *region, models []any, careful bool) (record reflect.Value, made bool) {
	blank := pick(t.dice, t.types...)
	for range tries {
		if len(models) > 0 {
			record = copyOf(pick(t.dice, models...))
			t.mutate(record)
		} else {
			record = copyOf(blank)
			t.fill(record, "")
			if export, ok := blank.(certificate.Export); ok {
				record.Addr().Interface().(*certificate.Export).Purpose = export.Purpose
			}
			t.giveDeed(record.Addr().Interface(), victim)
		}
		if careful {
			t.giveRoots(record, victim)
		}
		if wellFormed(record.Interface()) {
			return record, true
		}
	}
	return record, false
}

// giveRoots fills in what dice could never hit on.
func (t *thief) giveRoots(record reflect.Value, victim *region) {
	switch r := record.Addr().Interface().(type) {
	case *certificate.CancelRequest:
		r.Root = t.streamTo(victim, certificate.Exports).rootAt(min(r.Index, maxIndex) + 1)
	case *certificate.VisitorChange:
		r.Anchor = anchorOf(r.Home, r.Deed)
	case *certificate.Export:
		if r.Purse != nil && r.Purpose.Loads() {
			r.Purse.Anchor = anchorOf(r.Payer, r.Purse.Deed)
		}
	case *certificate.Outcome:
		if len(r.Runs) > 0 {
			last := r.Runs[len(r.Runs)-1]
			r.Judged.Size = last.First + last.Count
			r.Judged.Root = t.made[exportName{victim.ID, robbed, r.Judged.Size - 1}]
		}
	}
}

// maxIndex is the largest that any format carries.
const maxIndex = 1 << 62

// streamTo returns his stream of the generation that a victim is in. It mostly begins
// beyond a gap, where the true records will not soon expose it.
func (t *thief) streamTo(victim *region, kind certificate.Kind) *forgedStream {
	source := t.region(robbed)
	name := source.Stream(victim.ID, kind)
	peer, _ := victim.View.Peer(robbed)
	floor := certificate.Floor(peer.Generation)
	if held := t.streams[name]; held != nil && floorOf(held.size()) == floor {
		return held
	}
	stream := forkOf(source.Region, name, source.Size(name))
	if floorOf(stream.size()) != floor || t.stealthy || t.chance(0.5) {
		stream.leap(floor + 1<<20)
	}
	t.streams[name] = stream
	return stream
}

// placeFor returns the stream in which to write some records: mostly his usual one,
// and sometimes one that takes them to a boundary, or into the next generation.
func (t *thief) placeFor(victim *region, kind certificate.Kind, count int) *forgedStream {
	usual := t.streamTo(victim, kind)
	if !t.chance(t.wild) {
		return usual
	}
	next := floorOf(usual.size()) + certificate.Floor(1)
	end := pick(t.dice, next-1, next, next+uint64(count), usual.size()+uint64(count)+1, t.boundary())
	end = min(max(end, uint64(count)), maxIndex)
	elsewhere := forkOf(t.region(robbed).Region, certificate.Stream{}, 0)
	elsewhere.leap(end - uint64(count))
	return elsewhere
}
