package adversary

import (
	"reflect"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// tries is how often the adversary throws the dice for a message that is well formed.
const tries = 100

func (t *thief) forgeRecords(victim *region) {
	record, cut := t.forgeSlices(victim, !t.chance(t.sloppy))
	for _, raw := range cut {
		if t.send(victim, raw) {
			t.coverage.taken(record)
			t.coverage.taken(certificate.Checkpoint{})
		}
	}
}

// forgeSlices certifies a burst of like records, and returns the first of them too. Unless
// he is careful, their roots and their checkpoint are as arbitrary as the rest.
func (t *thief) forgeSlices(victim *region, careful bool) (record any, cut [][]byte) {
	next, made := t.makeUp(victim, careful)
	if !made {
		return nil, nil
	}
	record = copyOf(next.Interface()).Interface()
	t.coverage.sent(record)
	t.said = append(t.said[max(0, len(t.said)-3):], record)

	count := t.burst()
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

// makeUp returns a record that is wholly invented, or is like a true one or one of his own.
func (t *thief) makeUp(victim *region, careful bool) (record reflect.Value, made bool) {
	models := pick(t.dice, t.truths(victim), t.said, nil, nil)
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
	if floorOf(stream.size()) != floor || t.chance(0.75) {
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

// forgeParcel seals a forged slice under any label. The sealer takes the label from
// the slice and from its charter, so he doctors his copy of that.
func (t *thief) forgeParcel(victim *region) {
	_, cut := t.forgeSlices(victim, t.chance(0.5))
	if len(cut) == 0 {
		return
	}
	doctored := *t.stolenAt
	doctored.Regions = slices.Clone(doctored.Regions)
	if t.chance(0.5) {
		t.fill(at(&doctored.Number), "")
		t.fill(at(&doctored.Region(robbed).Epoch), "")
	}
	header, err := certificate.Peek(cut[0])
	if err != nil || header.Checkpoint.Stream.Source != robbed {
		return
	}
	doctored.Network = header.Checkpoint.Network
	signer := 1 + charter.NodeID(t.IntN(charter.Majority))
	frame, err := cargo.Seal(&doctored, signer, t.Regions[robbed].Nodes[signer], cut[0])
	if err != nil {
		return
	}
	piece, err := cargo.Parse(frame)
	if err != nil {
		return
	}
	t.coverage.sent(piece.Parcel.Label)
	if piece.Parcel.Verify(victim.Charter()) != nil {
		return
	}
	if t.voidAt(victim) {
		fail("r%d has applied the cure, and would relay a parcel that the old keys labelled", victim.ID)
	}
	t.coverage.taken(piece.Parcel.Label)
	if slice, err := piece.Parcel.Open(t.Regions[victim.ID].Nodes[1].CargoSecrets()); err == nil {
		t.send(victim, slice)
	}
}
