package store

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/format"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
)

func TestBackupVerifiesAndNamesItsCommit(t *testing.T) {
	st := newStory(t, 1, 20, 2500)
	s := st.told(t, vfs.NewMem(), 2000)
	snapshot := check(s.Snapshot())
	defer snapshot.Close()
	st.mustPlay(t, s, 2500)
	var stream bytes.Buffer
	written := check(snapshot.WriteTo(&stream))
	info, err := VerifySnapshot(&stream)
	if err != nil || info.Position.Index != 2000 || info.Digest != st.digests[2000] || info.Region != home {
		t.Errorf("it verifies as %+v, %v", info, err)
	}
	if info.Bytes != written || written < 2*frameBytes {
		t.Errorf("%d bytes were written, and %d read", written, info.Bytes)
	}
}

func TestSnapshotWithAnyBitFlippedOrCutShortIsRefused(t *testing.T) {
	stream := snapshotOf(newStory(t, 1, 3, 8).told(t, vfs.NewMem(), 8))
	for i := range stream {
		flipped := slices.Clone(stream)
		flipped[i] ^= 1 << (i % 8)
		for _, bad := range [][]byte{flipped, stream[:i]} {
			if _, err := VerifySnapshot(bytes.NewReader(bad)); !errors.Is(err, ErrBadSnapshot) {
				t.Fatalf("damage at byte %d of %d gave %v", i, len(stream), err)
			}
		}
	}
}

func TestSnapshotOfAStoreThatLostARowIsRefused(t *testing.T) {
	st := newStory(t, 1, 3, 200)
	s := st.told(t, vfs.NewMem(), 200)
	s.disk.db.Delete(numberKey(archiveSpace, 0), pebble.NoSync)
	if _, err := VerifySnapshot(bytes.NewReader(snapshotOf(s))); !errors.Is(err, ErrBadSnapshot) {
		t.Errorf("it verifies with %v", err)
	}
}

func TestRefusedSnapshotLeavesTheStoreWorking(t *testing.T) {
	st, fs := newStory(t, 1, 20, 1500), vfs.NewMem()
	s := st.told(t, fs, 100)
	good := snapshotOf(st.told(t, vfs.NewMem(), 1500))
	config := configOn(vfs.NewMem())
	config.Region = abroad
	other := check(Open(config))
	defer other.Close()
	other.Apply(Position{Index: 200}, func(*ledger.Ledger) {})
	for name, stream := range map[string][]byte{
		"cut short":        good[:len(good)-1],
		"older":            snapshotOf(st.told(t, vfs.NewMem(), 99)),
		"another region's": snapshotOf(other),
	} {
		if _, err := s.Install(bytes.NewReader(stream)); err == nil || s.Applied().Index != 100 {
			t.Errorf("a snapshot that is %s gave %v", name, err)
		}
		st.checkState(t, s)
	}
	if _, err := fs.Stat("data/store/" + incomingDir); err == nil {
		t.Error("the refused tables were left on the disk")
	}
	st.mustPlay(t, s, 200)
	st.checkState(t, s)
}

// FuzzSnapshot frames the fuzzer's rows itself, to get past the checksums.
func FuzzSnapshot(f *testing.F) {
	var rows []byte
	seed := snapshotReader{from: bytes.NewReader(snapshotOf(newStory(f, 1, 3, 8).told(f, vfs.NewMem(), 8)))}
	seed.each(func(key, value []byte) error {
		rows = wire.AppendBytes(wire.AppendBytes(rows, key), value)
		return nil
	})
	f.Add(rows)
	f.Add([]byte{1, headSpace, 1, format.StoreNewest + 1})
	f.Add([]byte(snapshotLabel + "\xff\xff\xff\xff\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, rows []byte) {
		stream := bytes.NewBufferString(snapshotLabel)
		frames := frameWriter{to: stream, frame: append(make([]byte, frameHeader), rows...)}
		frames.send()
		frames.send()
		for _, from := range []io.Reader{bytes.NewReader(rows), stream} {
			if _, err := VerifySnapshot(from); err != nil && !errors.Is(err, ErrBadSnapshot) && !errors.Is(err, ErrNewerFormat) && !errors.Is(err, ErrOlderFormat) {
				t.Errorf("an error of no known kind: %v", err)
			}
		}
	})
}
