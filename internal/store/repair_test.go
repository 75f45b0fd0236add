package store

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// rotFiles spoils every file in one of a store's directories, where it lies.
func rotFiles(fs vfs.FS, dir, suffix string) (count int) {
	for _, name := range check(fs.List(dir)) {
		if name[len(name)-len(suffix):] == suffix {
			file := check(fs.OpenReadWrite(fs.PathJoin(dir, name), vfs.WriteCategoryUnspecified))
			check(file.WriteAt([]byte("rot"), 10))
			must(file.Close())
			count++
		}
	}
	return count
}

func scrubAll(t *testing.T, s *Store) (sound bool) {
	sound = s.Scrub(t.Context(), math.MaxInt32) == nil
	for _, label := range s.Volumes() {
		sound = s.ScrubVolume(t.Context(), label.Number, math.MaxInt32) == nil && sound
	}
	return sound
}

func TestRottenVolumesAndIDFilesAreMendedWhereTheyLie(t *testing.T) {
	st, fs := newStory(t, 1, 20, 800), vfs.NewMem()
	s, peer := st.told(t, fs, 600), friendsOf(st.told(t, vfs.NewMem(), 600))
	must(s.Flush())
	volumes := rotFiles(fs, s.path(volumesDir), ".vol")
	for file := range s.books.ids.Pin().Files {
		rotFiles(fs, s.path(idsDir), file.Name)
	}
	if scrubAll(t, s) || len(s.CorruptFiles()) <= volumes || len(check(s.Holdings()).Corrupt) != volumes || s.Damage() != nil {
		t.Fatalf("the scrub found %v, and the damage is %v", s.CorruptFiles(), s.Damage())
	}
	for _, file := range s.CorruptFiles() {
		must(finish(s.RepairFile(file, peer, peer.ids())))
	}
	if !scrubAll(t, s) || len(s.CorruptFiles()) > 0 {
		t.Fatalf("%v are still rotten", s.CorruptFiles())
	}
	st.checkAll(t, s, peer)
}

func TestADonorPassesNoRotOnAndLearnsOfIt(t *testing.T) {
	st, fs := newStory(t, 1, 20, 600), vfs.NewMem()
	s, donor := open(t, vfs.NewMem()), friendsOf(st.told(t, fs, 600))
	must(copyAll(s, donor))
	must(donor.stores[0].Flush())
	rotFiles(fs, s.path(volumesDir), ".vol")
	if err := finish(s.FetchVolume(1, donor, donor.ids())); err == nil || check(s.Holdings()).Has(1) {
		t.Errorf("the fetch gave %v", err)
	}
	if check(donor.stores[0].Holdings()).HasSound(1) {
		t.Error("the donor still counts its copy as sound")
	}
}

func TestAStoreThatReplacesACorruptOneFetchesOnlyTheFilesThatRotted(t *testing.T) {
	st, fs := newStory(t, 1, 20, 1000), vfs.NewMem()
	old, donor := st.told(t, fs, 1000), friendsOf(st.told(t, vfs.NewMem(), 1000))
	must(old.Close())
	corrupted := old.Volumes()[1].File()
	rotFiles(fs, old.path(volumesDir), corrupted.Name)

	config := configOn(fs)
	config.Dir, config.Spares = "data/next", []string{config.Dir}
	s := check(Open(config))
	defer s.Close()
	var fetched int64
	donor.tamper = func(_ uint64, request, reply []byte) {
		if request[0] == askPiece {
			fetched += int64(len(reply))
		}
	}
	must(copyAll(s, donor))
	st.checkAll(t, s, donor)
	if fetched != corrupted.BodyBytes() {
		t.Errorf("it fetched %d bytes of files, and the rotten chunk has %d", fetched, corrupted.BodyBytes())
	}
}

func TestKnownRotIsRememberedAcrossARestartUntilItIsMended(t *testing.T) {
	st, fs := newStory(t, 1, 20, 600), vfs.NewMem()
	s, peer := st.told(t, fs, 600), friendsOf(st.told(t, vfs.NewMem(), 600))
	must(s.Flush())
	file := s.Volumes()[0].File()
	rotFiles(fs, s.path(volumesDir), file.Name)
	scrubAll(t, s)
	must(s.Close())

	s = open(t, fs)
	if check(s.Holdings()).HasSound(1) {
		t.Fatal("after a restart it counts its copy as sound")
	}
	must(finish(s.RepairFile(file, peer, peer.ids())))
	must(s.Close())
	if corrupted := open(t, fs).CorruptFiles(); len(corrupted) > 0 {
		t.Errorf("%v are still taken for rotten", corrupted)
	}
}
