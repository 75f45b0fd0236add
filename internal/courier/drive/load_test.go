package drive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
)

// A recordedHarbour answers at once, with what a real one gave. Like an HTTP body, its stream
// ends with its context, but for what had been buffered: here the notices and one parcel.
type recordedHarbour struct {
	Harbour
	manifest cargo.Manifest
	stream   []byte
}

func (h recordedHarbour) Manifest(context.Context) (cargo.Manifest, error) { return h.manifest, nil }

func (h recordedHarbour) LoadCargo(ctx context.Context, wanted cargo.Wanted) (io.ReadCloser, error) {
	var buffered, rest bytes.Buffer
	carried, to := cargo.Spans{}, &buffered
	carried.Add(wanted.Except...)
	reader := cargo.NewReader(bytes.NewReader(h.stream))
	for piece, err := reader.Next(); err == nil; piece, err = reader.Next() {
		if piece.Parcel == nil {
			to.Write(piece.Frame)
		} else if !carried.Covers(piece.Parcel.Span) {
			to.Write(piece.Frame)
			to = &rest
		}
	}
	return io.NopCloser(io.MultiReader(&buffered, whileWanted{ctx, &rest})), nil
}

type whileWanted struct {
	ctx context.Context
	io.Reader
}

func (r whileWanted) Read(into []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.Reader.Read(into)
}

// A load reads all the cargo addressed to its own region, to see what can be cleared away.
// The region's stream is cut meanwhile, if that takes minutes.
func TestALoadFinishesThoughTheInboundCargoTakesMinutesToRead(t *testing.T) {
	const exports = 3 * backlog // Nine parcels.
	home, away, _ := voyage(t)
	away.export(home.ID, 1)
	home.export(away.ID, exports)
	manifest, err := home.Manifest(t.Context())
	check(t, err)
	var stream bytes.Buffer
	check(t, home.Load(t.Context(), &stream, cargo.Wanted{}))
	harbour := recordedHarbour{manifest: manifest, stream: stream.Bytes()}

	for _, reading := range []time.Duration{time.Second, 3 * time.Minute} { // The first is the control.
		drive := home.newDrive()
		away.load(drive, cargo.Wanted{})
		synctest.Test(t, func(t *testing.T) {
			drive.open = func(path string) (io.ReadCloser, error) {
				if strings.Contains(path, dirFor(home.ID)) {
					time.Sleep(reading)
				}
				return openFile(path)
			}
			loaded, err := drive.Load(t.Context(), home.ID, harbour, cargo.Wanted{}, nil)
			if onBoard := cargo.Records(loaded.Written); err != nil || onBoard != exports {
				t.Errorf("with inbound cargo that takes %v to read, %d of %d exports were loaded: %v", reading, onBoard, exports, err)
			}
		})
	}
}

func TestALoadTellsTheRegionOfNoEarlierCargoThatIsSettled(t *testing.T) {
	home, away, drive := voyage(t)
	home.export(away.ID, 3)
	sailed := home.load(drive, cargo.Wanted{}).Written
	logbook := slices.Clone(sailed)
	for boat := range uint64(1000) {
		logbook = append(logbook, cargo.Span{Stream: certificate.Stream{Source: home.ID, Destination: 3}, Records: certificate.Interval{First: 2 * boat, End: 2*boat + 1}})
	}
	harbour := &toldHarbour{Harbour: home}
	loaded, err := home.newDrive().Load(t.Context(), home.ID, harbour, cargo.Wanted{Except: logbook}, nil)
	check(t, err)
	if !slices.Equal(harbour.wanted.Except, sailed) || !slices.Equal(loaded.StillUnsettled(logbook), sailed) {
		t.Errorf("the region was told of %d spans, and only %v is unsettled", len(harbour.wanted.Except), sailed)
	}
}

type toldHarbour struct {
	Harbour
	wanted cargo.Wanted
}

func (h *toldHarbour) LoadCargo(ctx context.Context, wanted cargo.Wanted) (io.ReadCloser, error) {
	h.wanted = wanted
	return h.Harbour.LoadCargo(ctx, wanted)
}

// junkFor returns a parcel that one of the region's keys has labelled as its first export.
func (home *port) junkFor(t *testing.T, destination charter.RegionID) []byte {
	source := certificatetest.NewSource(home.Network, home.ID, destination, certificate.Exports)
	source.Export(certificate.Export{Payer: 1, Payee: 1, Amount: 1000})
	unsigned := certificate.SignedCheckpoint{Checkpoint: certificate.Checkpoint{Stream: source.Stream, Head: source.Head()}}
	junk, err := cargo.Seal(home.Network.Charter, 5, home.Configs[5].Keys, source.SliceUnder(unsigned, 0, 1))
	check(t, err)
	return junk
}

// One stolen key can label junk, and a relay puts it on a drive like any other parcel.
func TestJunkThatARelayLeftOnADriveDoesNotKeepTrueCargoOffIt(t *testing.T) {
	home, away, drive := voyage(t)
	home.export(away.ID, 1)
	_, err := drive.Load(t.Context(), 3, recordedHarbour{stream: home.junkFor(t, away.ID)}, cargo.Wanted{}, nil)
	check(t, err)

	home.load(drive, cargo.Wanted{})
	if delivery := away.unload(drive); delivery.Credited != 1 || delivery.Forged != 1 {
		t.Errorf("the drive delivered %+v", delivery)
	}
	if again := home.load(drive, cargo.Wanted{}); len(again.Written) > 0 {
		t.Errorf("a second load wrote %v again", again.Written)
	}
}

// The boat may never call at the source.
func TestJunkThatARelayLeftOnADriveDoesNotKeepARelaysTrueCargoOffIt(t *testing.T) {
	home, away, drive := voyage(t)
	home.export(away.ID, 1)
	manifest, err := home.Manifest(t.Context())
	check(t, err)
	var sound bytes.Buffer
	check(t, home.Load(t.Context(), &sound, cargo.Wanted{}))
	relay := recordedHarbour{manifest: cargo.Manifest{Relayed: manifest.Unsettled}}
	var last Loaded
	for _, relay.stream = range [][]byte{home.junkFor(t, away.ID), sound.Bytes(), sound.Bytes()} {
		last, err = drive.Load(t.Context(), 3, relay, cargo.Wanted{}, nil)
		check(t, err)
	}
	if delivery := away.unload(drive); delivery.Credited != 1 || delivery.Forged != 1 {
		t.Errorf("the drive delivered %+v", delivery)
	}
	if len(last.Written) > 0 || cargo.Records(last.Found) != 1 {
		t.Errorf("a load with nothing new wrote %v, and found %v", last.Written, last.Found)
	}
}

func TestJunkOnAnEarlierDriveDoesNotKeepARelaysTrueCargoOffTheNext(t *testing.T) {
	home, away, _ := voyage(t)
	home.export(away.ID, 1)
	manifest, err := home.Manifest(t.Context())
	check(t, err)
	var sound bytes.Buffer
	check(t, home.Load(t.Context(), &sound, cargo.Wanted{}))
	relay := recordedHarbour{manifest: cargo.Manifest{Relayed: manifest.Unsettled}}
	var logbook Logbook
	loadNew := func(stream []byte) (*Drive, Loaded) {
		drive, err := Open(t.TempDir(), home.Network.Charter)
		check(t, err)
		relay.stream = stream
		loaded, err := drive.LoadNew(t.Context(), 3, exceptingHarbour{relay}, cargo.Wanted{}, logbook, nil)
		check(t, err)
		logbook = loaded.Logbook(logbook)
		return drive, loaded
	}
	loadNew(home.junkFor(t, away.ID))
	second, _ := loadNew(sound.Bytes())
	if delivery := away.unload(second); delivery.Credited != 1 {
		t.Errorf("the second drive delivered %+v", delivery)
	}
	if _, third := loadNew(sound.Bytes()); len(third.Written) > 0 || third.LeftOut != 1 {
		t.Errorf("a load with nothing new wrote %v, and left out %d", third.Written, third.LeftOut)
	}
	relay.manifest = cargo.Manifest{}
	if loadNew(nil); len(logbook.Relayed) > 0 {
		t.Errorf("with all settled, the logbook has %v", logbook)
	}
}

// An exceptingHarbour has one record, and so sends nothing if any is excepted.
type exceptingHarbour struct{ recordedHarbour }

func (h exceptingHarbour) LoadCargo(ctx context.Context, wanted cargo.Wanted) (io.ReadCloser, error) {
	if len(wanted.Except) > 0 {
		h.stream = nil
	}
	return h.recordedHarbour.LoadCargo(ctx, wanted)
}

// A falteringHarbour's every stream breaks after one parcel, as a busy node's does when it falls silent.
type falteringHarbour struct{ recordedHarbour }

func (h falteringHarbour) LoadCargo(ctx context.Context, wanted cargo.Wanted) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	return h.recordedHarbour.LoadCargo(ctx, wanted)
}

func TestALoadGivesUpOnlyWhenItsBrokenStreamsBringNothingNew(t *testing.T) {
	const parcels = 2 * loadAttempts
	home, away, drive := voyage(t)
	var stream bytes.Buffer
	var recorded cargo.Manifest
	for range parcels {
		home.export(away.ID, 1)
		err := home.Load(t.Context(), &stream, cargo.Wanted{Except: recorded.Unsettled})
		check(t, err)
		recorded, err = home.Manifest(t.Context())
		check(t, err)
	}
	harbour := falteringHarbour{recordedHarbour{manifest: recorded, stream: stream.Bytes()}}
	loaded, err := drive.Load(t.Context(), home.ID, harbour, cargo.Wanted{}, nil)
	if onBoard := cargo.Records(loaded.Written); onBoard != parcels || !errors.Is(err, errCutOff) {
		t.Errorf("%d of %d exports were loaded: %v", onBoard, parcels, err)
	}
}

// A swap begins an epoch, and leaves the charter's number as it was.
func TestCargoThatRetiredKeysSignedIsLoadedAfresh(t *testing.T) {
	home, away, sailed := voyage(t)
	home.export(away.ID, 3)
	first := home.load(sailed, cargo.Wanted{})
	logbook := first.Logbook(Logbook{})
	manifest, err := home.Manifest(t.Context())
	check(t, err)
	var stream bytes.Buffer
	check(t, home.Load(t.Context(), &stream, cargo.Wanted{}))
	for swaps, want := range []uint64{0, 3} {
		manifest.Epoch += uint32(swaps)
		for name, drive := range map[string]*Drive{"the same drive": sailed, "a drive of only what is new": home.newDrive()} {
			loaded, err := drive.LoadNew(t.Context(), home.ID, recordedHarbour{manifest: manifest, stream: stream.Bytes()}, cargo.Wanted{}, logbook, nil)
			if got := cargo.Records(loaded.Written); err != nil || got != want || loaded.Logbook(logbook).Epoch != manifest.Epoch {
				t.Errorf("after %d swaps, %s was given %d records, want %d: %v", swaps, name, got, want, err)
			}
		}
	}
}

func TestARelayLoadsAfreshWhatTheSourceLeftUnderRetiredKeys(t *testing.T) {
	home, away, drive := voyage(t)
	home.export(away.ID, 3)
	home.load(drive, cargo.Wanted{})
	manifest, err := home.Manifest(t.Context())
	check(t, err)
	var resealed bytes.Buffer // No two sealings give the same bytes.
	check(t, home.Load(t.Context(), &resealed, cargo.Wanted{}))
	relay := recordedHarbour{manifest: cargo.Manifest{Relayed: manifest.Unsettled}, stream: resealed.Bytes()}
	var logbook Logbook
	for _, step := range []struct {
		swaps uint32
		want  uint64
	}{{0, 0}, {1, 3}, {1, 0}} {
		relay.manifest.Sources = []cargo.SourceEpoch{{Region: home.ID, Epoch: manifest.Epoch + step.swaps}}
		loaded, err := drive.LoadNew(t.Context(), 3, relay, cargo.Wanted{}, logbook, nil)
		logbook = loaded.Logbook(logbook)
		if got := cargo.Records(loaded.Written); err != nil || got != step.want {
			t.Errorf("after %d swaps the drive was given %d records, want %d: %v", step.swaps, got, step.want, err)
		}
	}
}
