package drive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

const (
	// loadAttempts is how many streams may break with nothing new on them before a load gives up.
	loadAttempts = 5
	loadPatience = 2 * time.Minute
)

// errCutOff marks a failure of the stream from the region, not of the drive.
var errCutOff = errors.New("the cargo stopped coming")

// Loaded says what a load did.
type Loaded struct {
	// Written is what this load put on the drive, and Found what was there
	// already, intact, and still unsettled.
	Written []cargo.Span `json:"written"`
	Found   []cargo.Span `json:"found"`
	Notices uint64       `json:"notices"`
	Bytes   uint64       `json:"bytes"`
	// LeftOut counts the unsettled records that were excepted, and are not on this drive.
	LeftOut uint64 `json:"left_out"`
	// Cleared counts files removed because their destination has all they held.
	Cleared uint64 `json:"cleared"`
	// Unsettled is all that the region had for any drive. It is nil if the region did not say.
	Unsettled cargo.Spans `json:"-"`

	madeRoom bool
	manifest cargo.Manifest
	// A parcel that a relay left may be junk that a stolen key has labelled. So only the records that
	// their own source left are not asked for again. Of the rest, the very same frames are left out.
	fromSource cargo.Spans
	relayed    map[ParcelName]bool
	// relayedEarlier went on other drives, and passedOver has the labels of those that this load met.
	relayedEarlier map[ParcelName]bool
	passedOver     cargo.Spans
}

// add notes the parcels of a file that a region has safely written.
func (l *Loaded) add(region charter.RegionID, parcels []ParcelName, bytes uint64) {
	written := cargo.Spans{}
	written.Add(l.Written...)
	for _, parcel := range parcels {
		written.Add(parcel.Span)
		if parcel.Span.Stream.Source == region {
			l.fromSource.Add(parcel.Span)
		} else {
			l.relayed[parcel] = true
		}
	}
	l.Written = written.List()
	l.Bytes += bytes
}

// isSettled reports whether the region has said that it has no more need to send a span.
func (l *Loaded) isSettled(span cargo.Span) bool {
	return l.Unsettled != nil && l.Unsettled.Count(span) == 0
}

// StillUnsettled leaves out the spans that the region has no more need to send.
func (l *Loaded) StillUnsettled(spans []cargo.Span) []cargo.Span {
	return slices.DeleteFunc(slices.Clone(spans), l.isSettled)
}

// Load puts a region's notices and its wanted records on the drive, unsettled or
// relayed, leaving out what is there already. Progress is in records. Even with
// an error, the result says what was safely written. Cargo in an older format is never
// removed or replaced: if some is in the way, the error is [cargo.ErrOlderFormat].
func (d *Drive) Load(ctx context.Context, region charter.RegionID, harbour Harbour, wanted cargo.Wanted, progress Progress) (Loaded, error) {
	return d.LoadNew(ctx, region, harbour, wanted, Logbook{}, progress)
}

// LoadNew is Load, but it also leaves out what went on earlier drives.
func (d *Drive) LoadNew(ctx context.Context, region charter.RegionID, harbour Harbour, wanted cargo.Wanted, earlier Logbook, progress Progress) (Loaded, error) {
	loaded := Loaded{
		fromSource: cargo.Spans{}, passedOver: cargo.Spans{},
		relayed: map[ParcelName]bool{}, relayedEarlier: map[ParcelName]bool{},
	}
	// The region's file of notices is the only one that a load replaces unread.
	if replaced, _ := d.files(noticesDir, nameFor(region)+suffix); d.anyOlder(replaced) {
		return loaded, cargo.ErrOlderFormat
	}
	manifest, err := harbour.Manifest(ctx)
	if err != nil {
		return loaded, err
	}
	stuck := d.behindUnboundedDamage()
	damaged := d.review(region, manifest, stuck, &loaded)
	unsettled := slices.Concat(manifest.Unsettled, manifest.Relayed)
	loaded.Unsettled = cargo.Spans{}
	loaded.Unsettled.Add(unsettled...)
	loaded.manifest = manifest
	earlier = earlier.in(manifest).without(stuck).without(d.controlOfExports(earlier, unsettled))
	for _, parcel := range earlier.Relayed {
		loaded.relayedEarlier[parcel] = true
	}
	elsewhere := loaded.StillUnsettled(slices.Concat(wanted.Except, earlier.FromSource))
	// The earlier drive may be this one, whose exports would wait for good.
	for _, f := range damaged {
		elsewhere = slices.DeleteFunc(elsewhere, func(span cargo.Span) bool { return span.Stream == f.pair().control() })
	}
	wanted.Except = slices.Concat(elsewhere, loaded.Found)
	var done uint64
	total := cargo.Records(wanted.Of(unsettled))
	everything := cargo.Wanted{To: wanted.To, Except: loaded.Found}
	loaded.LeftOut = cargo.Records(everything.Of(unsettled)) - total
	progress.report(0, total)
	except := slices.Concat(elsewhere, loaded.fromSource.List())
	wanted.Except = except
	for fruitless := 0; ; {
		before := cargo.Records(loaded.Written)
		err := d.fetch(ctx, region, harbour, wanted, &loaded, func(span cargo.Span) {
			done += span.Records.Len()
			progress.report(min(done, total), total) // Several keys may have sealed the same records.
		})
		if cargo.Records(loaded.Written) == before {
			fruitless++
		}
		if !errors.Is(err, errCutOff) || ctx.Err() != nil || fruitless == loadAttempts {
			absent := cargo.Wanted{Except: slices.Concat(elsewhere, loaded.Found, loaded.Written)}
			loaded.LeftOut += cargo.Records(absent.Of(loaded.passedOver.List()))
			d.clearReplaced(damaged, manifest.Unsettled, &loaded)
			return loaded, err
		}
		wanted.Except = slices.Concat(except, loaded.Written)
	}
}

// controlOfExports returns the control of each pair that has exports on this drive, or new ones for it.
// That goes aboard whatever the logbook says, since it may hold their cancels, and this drive may be unloaded first.
func (d *Drive) controlOfExports(earlier Logbook, unsettled []cargo.Span) map[certificate.Stream]bool {
	sailed := slices.Clone(earlier.FromSource)
	for _, parcel := range earlier.Relayed {
		sailed = append(sailed, parcel.Span)
	}
	control := map[certificate.Stream]bool{}
	for _, span := range (cargo.Wanted{Except: sailed}).Of(unsettled) {
		if span.Stream.Kind == certificate.Exports {
			control[pair{span.Stream.Source, span.Stream.Destination}.control()] = true
		}
	}
	files, _ := d.files("", "from-")
	_, aboard := byKind(files)
	for _, f := range aboard {
		control[f.pair().control()] = true
	}
	return control
}

// fetch is one attempt, given up if the node gets nowhere.
func (d *Drive) fetch(ctx context.Context, region charter.RegionID, harbour Harbour, wanted cargo.Wanted, loaded *Loaded, wrote func(cargo.Span)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(loadPatience, cancel)
	defer silence.Stop()
	stream, err := harbour.LoadCargo(ctx, wanted)
	if err != nil {
		return err
	}
	defer stream.Close()
	return d.copy(region, cargo.NewReader(stream), loaded, func(span cargo.Span) {
		silence.Reset(loadPatience)
		wrote(span)
	})
}

// review reads what the region put on this drive before. A parcel sealed under
// an older charter is loaded afresh, since its keys may all have been replaced.
// So is one that retired keys signed, since its destination takes only a little of that at a time.
// So is one that a relay left, which may be junk that a stolen key has labelled.
// It returns the damaged control that must stay until it has been replaced.
func (d *Drive) review(region charter.RegionID, manifest cargo.Manifest, stuck map[certificate.Stream]bool, loaded *Loaded) (damaged []file) {
	notices, _ := d.Notices()
	network, unsettled, found := d.amended(notices), cargo.Spans{}, cargo.Spans{}
	unsettled.Add(manifest.Unsettled...)
	files, _ := d.files("", nameFor(region)+"-")
	files = slices.DeleteFunc(files, func(f file) bool { return !d.isOnDrive(f) })
	loaded.Cleared, damaged = d.clearPairs(files, func(f file, parcel *cargo.Parcel) bool {
		if parcel.Stream.Source == region && unsettled.Count(parcel.Span) == 0 {
			return false
		}
		isFresh := parcel.Charter == manifest.Charter && parcel.Epoch >= manifest.Epoch
		if parcel.Stream.Source == region && !f.isRelayed() && isFresh && parcel.Verify(network) == nil {
			found.Add(parcel.Span)
			loaded.fromSource.Add(parcel.Span)
		}
		return true
	})
	d.findRelayed(manifest, network, stuck, found, loaded)
	loaded.Found = found.List()
	return damaged
}

// findRelayed looks for parcels that the region holds for others. Whether they
// are still needed is for their source and their destination to say. Of a stream that is
// stuck, it passes over the files that no unload would take. What retired keys signed stands only for its very bytes.
func (d *Drive) findRelayed(manifest cargo.Manifest, network *charter.Charter, stuck map[certificate.Stream]bool, found cargo.Spans, loaded *Loaded) {
	held := cargo.Spans{}
	held.Add(manifest.Relayed...)
	for stream := range held {
		files, _ := d.files(dirFor(stream.Destination), nameFor(stream.Source)+"-"+stream.Kind.String())
		for _, f := range files {
			if stuck[stream] && !f.isBounded() || !d.isOnDrive(f) {
				continue
			}
			d.read(f, func(piece cargo.Piece) {
				parcel := piece.Parcel
				if parcel == nil || held.Count(parcel.Span) == 0 || parcel.Outdated(network) || parcel.Verify(network) != nil {
					return
				}
				found.Add(parcel.Span)
				if f.isRelayed() || manifest.IsRetired(parcel) {
					loaded.relayed[nameParcel(piece)] = true
				} else {
					loaded.fromSource.Add(parcel.Span)
				}
			})
		}
	}
}

// clearAway removes the files that are seen to hold no parcel that is still needed.
func (d *Drive) clearAway(files []file, needed func(*cargo.Parcel) bool) (cleared uint64) {
	for _, f := range files {
		keep := false
		skipped, whole := d.read(f, func(piece cargo.Piece) { keep = piece.Parcel != nil && needed(piece.Parcel) || keep })
		if whole && !keep && skipped.TooNew+skipped.TooOld == 0 && durable.Remove(d.disk, f.path) == nil {
			cleared++
		}
	}
	return cleared
}

// clearPairs is clearAway, but damaged control stays for as long as exports of its pair do, since
// it is all that tells an unload to hold them back. Every sound parcel is shown to needed.
func (d *Drive) clearPairs(files []file, needed func(file, *cargo.Parcel) bool) (cleared uint64, damaged []file) {
	controls, exports := byKind(files)
	waiting := map[pair]bool{}
	for _, f := range slices.Concat(exports, controls) {
		neededHere := func(parcel *cargo.Parcel) bool { return needed(f, parcel) }
		switch {
		case !holdsExports(f) && waiting[f.pair()] && d.isDamaged(f, neededHere):
			damaged = append(damaged, f)
		case d.clearAway([]file{f}, neededHere) > 0:
			cleared++
		case holdsExports(f):
			waiting[f.pair()] = true
		case f.isRelayed() && d.isDamaged(f, neededHere): // It would hold back the exports that are about to be loaded.
			damaged = append(damaged, f)
		}
	}
	return cleared, damaged
}

// isDamaged shows a file's sound parcels to visit, and reports whether anything else was lost.
func (d *Drive) isDamaged(f file, visit func(*cargo.Parcel) bool) bool {
	skipped, _ := d.read(f, func(piece cargo.Piece) {
		if piece.Parcel != nil {
			visit(piece.Parcel)
		}
	})
	return lostSomething(skipped)
}

// clearReplaced clears away a source's damaged control, if all of its stream that is unsettled is on the drive again.
func (d *Drive) clearReplaced(damaged []file, unsettled []cargo.Span, loaded *Loaded) {
	for _, f := range damaged {
		lacking := func(span cargo.Span) bool {
			return span.Stream == f.pair().control() && !loaded.fromSource.Covers(span)
		}
		if !slices.ContainsFunc(unsettled, lacking) {
			loaded.Cleared += d.clearAway([]file{f}, func(parcel *cargo.Parcel) bool {
				// What is sound in the source's own file was not written again.
				replaced := f.isRelayed() && parcel.Stream == f.pair().control()
				return !replaced && !loaded.isSettled(parcel.Span)
			})
		}
	}
}

// copy writes one stream from the region: its notices, and then its parcels.
func (d *Drive) copy(region charter.RegionID, stream *cargo.Reader, loaded *Loaded, wrote func(cargo.Span)) error {
	var notices []cargo.Piece
	piece, err := stream.Next()
	for ; err == nil && piece.Parcel == nil; piece, err = stream.Next() {
		notices = append(notices, piece)
	}
	if err != nil && err != io.EOF {
		return fmt.Errorf("%w: %w", errCutOff, err)
	}
	if err := d.leaveNotices(region, notices, loaded); err != nil {
		return err
	}
	files := writer{Drive: d, region: region, written: loaded}
	for ; err == nil; piece, err = stream.Next() {
		if piece.Parcel == nil {
			continue
		}
		if parcel := nameParcel(piece); loaded.relayedEarlier[parcel] {
			loaded.passedOver.Add(parcel.Span)
		} else if !loaded.relayed[parcel] {
			if err := files.add(piece, parcel); err != nil {
				return err
			}
		}
		wrote(piece.Parcel.Span)
	}
	if err := files.finish(); err != nil {
		return err
	}
	if err != io.EOF {
		return fmt.Errorf("%w: %w", errCutOff, err)
	} else if stream.Skipped().Skipped() > 0 {
		return fmt.Errorf("%w: it ended within a parcel, or is in a newer or an older format", errCutOff)
	}
	return nil
}

// leaveNotices writes the region's notices. First it makes room, by clearing
// away what the region's own statement says it has received.
func (d *Drive) leaveNotices(region charter.RegionID, notices []cargo.Piece, loaded *Loaded) error {
	var frames []byte
	arrived := cargo.Spans{}
	for _, piece := range notices {
		frames = append(frames, piece.Frame...)
		note, _ := certificate.ReopenNotice(piece.Notice)
		if statement, ok := note.(*certificate.Statement); ok && statement.Region == region {
			arrived.Add(cargo.Acknowledged(statement)...)
		}
	}
	// Reading them may take so long that the stream is cut, so the next attempt does not read them again.
	if !loaded.madeRoom {
		files, _ := d.files(dirFor(region), "")
		cleared, _ := d.clearPairs(files, func(_ file, parcel *cargo.Parcel) bool { return !arrived.Covers(parcel.Span) })
		loaded.Cleared += cleared
		loaded.madeRoom = true
	}
	if err := d.writeNotices(region, frames); err != nil {
		return err
	}
	loaded.Notices = uint64(len(notices))
	return nil
}
