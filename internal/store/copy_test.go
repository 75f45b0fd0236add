package store

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/ledger"
)

func unpaced(int) error { return nil }

// Friends are a store's peers, numbered from 0. They count the bytes that they send.
type friends struct {
	stores []*Store
	bytes  int
	tamper func(peer uint64, request, reply []byte)
	// cut says how much of a reply arrives.
	cut func(reply []byte) int
}

func friendsOf(stores ...*Store) *friends { return &friends{stores: stores} }

func (f *friends) Ask(peer uint64, request []byte) ([]byte, error) {
	reply, err := f.stores[peer].ServeTransfer(nil, 1, request, unpaced)
	f.bytes += len(reply)
	if f.tamper != nil && len(reply) > 0 {
		f.tamper(peer, request, reply)
	}
	if f.cut != nil && len(reply) > 0 {
		reply = reply[:f.cut(reply)]
	}
	return reply, err
}

func (f *friends) Together(jobs int, job func(int)) {
	for i := range jobs {
		job(i)
	}
}

func (f *friends) ids() []uint64 { return []uint64{0, 1, 2, 3}[:len(f.stores)] }

// copyFor begins a copy, and takes so many steps at most.
func copyFor(s *Store, from *friends, steps int) (*Copy, error) {
	c, err := s.BeginCopy(from, from.ids())
	if err != nil {
		return nil, err
	}
	defer c.Close()
	for ; err == nil && steps > 0 && !c.Done(); steps-- {
		err = c.Step()
	}
	return c, err
}

func copyAll(s *Store, from *friends) error {
	c, err := copyFor(s, from, math.MaxInt)
	if err != nil {
		return err
	}
	return c.Install()
}

func finish(d *Download, err error) error {
	for err == nil && !d.Done() {
		_, err = d.Step()
	}
	if d != nil {
		d.Close()
	}
	return err
}

func fetchHistory(s *Store, from *friends) {
	for _, label := range check(s.MissingVolumes()) {
		must(finish(s.FetchVolume(label.Number, from, from.ids())))
	}
}

// checkAll has a store apply the rest of the story without its closed volumes, and then fetch them.
func (st *story) checkAll(t *testing.T, s *Store, from *friends) {
	t.Helper()
	st.checkState(t, s)
	st.mustPlay(t, s, len(st.entries))
	st.checkState(t, s)
	fetchHistory(s, from)
	view(t, s, func(v *View) { st.checkBooks(t, v) })
}

func TestACopyIsOfOneCommitThoughTheDonorMovesOn(t *testing.T) {
	st := newStory(t, 1, 20, 2500)
	donor, s := friendsOf(st.told(t, vfs.NewMem(), 2000)), st.told(t, vfs.NewMem(), 100)
	c := check(s.BeginCopy(donor, donor.ids()))
	for index := 2000; !c.Done(); index += 5 {
		st.mustPlay(t, donor.stores[0], index)
		must(c.Step())
	}
	if err := c.Install(); err != nil || s.Applied().Index != 2000 {
		t.Fatalf("it is at %d (%v)", s.Applied().Index, err)
	}
	st.checkAll(t, s, donor)
}

func TestACopyResumesAfterAPowerCutAtEveryStepFromAnotherDonor(t *testing.T) {
	st := newStory(t, 1, 20, 1200)
	whole := friendsOf(st.told(t, vfs.NewMem(), 1000))
	must(copyAll(open(t, vfs.NewMem()), whole))

	first, second := friendsOf(whole.stores[0]), friendsOf(st.told(t, vfs.NewMem(), 1000))
	fs := vfs.NewCrashableMem()
	for c := check(open(t, fs).BeginCopy(first, first.ids())); !c.Done(); {
		must(c.Step())
		s := open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		second.bytes = 0
		must(copyAll(s, second))
		if sent := first.bytes + second.bytes; sent > whole.bytes*11/10 {
			t.Fatalf("a copy of %d bytes took %d and then %d", whole.bytes, first.bytes, second.bytes)
		}
		st.checkAll(t, s, second)
		s.Close()
	}
}

func TestCopiesOfEverNewerSnapshotsMakeOneRightOne(t *testing.T) {
	st := newStory(t, 2, 20, 2500)
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		donor, fs := friendsOf(st.told(t, vfs.NewMem(), 1000)), vfs.NewCrashableMem()
		for range 8 {
			s := open(t, fs)
			check(copyFor(s, donor, random.IntN(60)))
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			s.Close()
			st.mustPlay(t, donor.stores[0], int(donor.stores[0].Applied().Index)+random.IntN(150))
		}
		s := open(t, fs)
		must(copyAll(s, donor))
		st.checkAll(t, s, donor)
	}
}

func TestAPartThatHasRottedSinceItCameIsFetchedAgain(t *testing.T) {
	st, fs := newStory(t, 1, 20, 1000), vfs.NewMem()
	donor, s := friendsOf(st.told(t, vfs.NewMem(), 1000)), open(t, fs)
	for i, p := range check(copyFor(s, donor, math.MaxInt)).taken {
		file := check(fs.OpenReadWrite(p.path, vfs.WriteCategoryUnspecified))
		check(file.WriteAt([]byte("rot"), int64(i*7)%check(file.Stat()).Size()))
		must(file.Close())
	}
	must(copyAll(s, donor))
	st.checkAll(t, s, donor)
}

func TestABadCopyIsRefusedAndLeavesTheStoreWorking(t *testing.T) {
	st := newStory(t, 1, 20, 1000)
	s := st.told(t, vfs.NewMem(), 100)
	lacking := st.told(t, vfs.NewMem(), 1000)
	must(lacking.disk.db.DeleteRange([]byte{headSpace + 1}, []byte{headSpace + 4}, pebble.NoSync))
	if err := copyAll(s, friendsOf(lacking)); !errors.Is(err, ErrBadSnapshot) {
		t.Errorf("a donor that has lost rows gave %v", err)
	}

	config := configOn(vfs.NewMem())
	config.Region = abroad
	foreign := check(Open(config))
	defer foreign.Close()
	must(foreign.Apply(Position{Index: 200}, func(*ledger.Ledger) {}))
	if err := copyAll(s, friendsOf(foreign)); !errors.Is(err, ErrForeign) {
		t.Errorf("another region's donor gave %v", err)
	}

	sound := friendsOf(st.told(t, vfs.NewMem(), 1000))
	random := rand.New(rand.NewPCG(1, 0))
	for range 50 {
		must(s.DiscardCopy())
		struck := false
		sound.tamper = func(_ uint64, request, reply []byte) {
			if request[0] == askRows && !struck {
				reply[random.IntN(len(reply)/2)] ^= 1 << random.IntN(8)
				struck = true
			}
		}
		err := copyAll(s, sound)
		if !errors.Is(err, ErrBadSnapshot) {
			t.Fatalf("a flipped bit gave %v", err)
		}
	}
	st.checkState(t, s)
	must(copyAll(s, sound))
	st.checkAll(t, s, sound)
}

func TestACopyWithAnyOneReplyCutShortIsWholeOrRefused(t *testing.T) {
	st := newStory(t, 1, 20, 300)
	donor := friendsOf(st.told(t, vfs.NewMem(), 300))
	for name, keep := range map[string]func(int) int{
		"half":           func(whole int) int { return whole / 2 },
		"all but a byte": func(whole int) int { return whole - 1 },
	} {
		t.Run(name, func(t *testing.T) {
			for victim, replies := 1, 1; victim <= replies; victim++ {
				s := open(t, vfs.NewMem())
				replies = 0
				donor.cut = func(reply []byte) int {
					if replies++; replies == victim {
						return keep(len(reply))
					}
					return len(reply)
				}
				if copyAll(s, donor) != nil {
					must(s.DiscardCopy())
					must(copyAll(s, donor))
				}
				donor.cut = nil
				st.checkAll(t, s, donor)
				s.Close()
			}
		})
	}
}

func TestAStoreThatWasBehindKeepsItsVolumesAndFetchesOnlyWhatItMust(t *testing.T) {
	st := newStory(t, 1, 20, 1500)
	donor, s := friendsOf(st.told(t, vfs.NewMem(), 1400)), st.told(t, vfs.NewMem(), 900)
	had := uint64(len(s.Volumes()))
	c := check(copyFor(s, donor, math.MaxInt))
	lacks := c.Lacks()
	if len(lacks) < 2 || lacks[0] != had+1 {
		t.Fatalf("it has %d volumes, and would lack %v", had, lacks)
	}
	for c.Include(lacks[0], donor.ids()); !c.Done(); {
		must(c.Step())
	}
	must(c.Install())
	if missing := check(s.Holdings()).Missing; !slices.Equal(missing, lacks[1:]) {
		t.Errorf("it lacks %v, want %v", missing, lacks[1:])
	}
	st.checkAll(t, s, donor)
}

func TestAPieceThatComesWrongIsTakenFromAnotherDonor(t *testing.T) {
	st, s := newStory(t, 1, 20, 1000), open(t, vfs.NewMem())
	donors := friendsOf(st.told(t, vfs.NewMem(), 1000), st.told(t, vfs.NewMem(), 1000))
	donors.tamper = func(peer uint64, request, reply []byte) {
		if peer == 1 && request[0] == askPiece {
			reply[st.IntN(len(reply))] ^= 1
		}
	}
	must(copyAll(s, donors))
	st.checkAll(t, s, donors)
	if err := s.Scrub(t.Context(), math.MaxInt32); err != nil {
		t.Error(err)
	}
}

func TestADonorLetsGoOfASnapshotOnlyWhenNobodyAsksForIt(t *testing.T) {
	donor := newStory(t, 1, 20, 1000).told(t, vfs.NewMem(), 1000)
	c := check(open(t, vfs.NewMem()).BeginCopy(friendsOf(donor), []uint64{0}))
	for range 3 {
		donor.ExpireTransfers()
		must(c.Step())
	}
	donor.ExpireTransfers()
	donor.ExpireTransfers()
	if err := c.Step(); !errors.Is(err, ErrTransferEnded) {
		t.Errorf("it answers %v", err)
	}
}

func FuzzLend(f *testing.F) {
	donor := newStory(f, 1, 3, 50).told(f, vfs.NewMem(), 50)
	seeds := friendsOf(donor)
	seeds.tamper = func(_ uint64, request, _ []byte) { f.Add(request) }
	must(copyAll(open(f, vfs.NewMem()), seeds))
	f.Fuzz(func(t *testing.T, request []byte) {
		_, _ = donor.ServeTransfer(nil, 1, request, unpaced)
		if err := donor.Err(); err != nil || donor.Damage() != nil || len(donor.CorruptFiles()) > 0 {
			t.Fatalf("the request harmed the donor: %v", err)
		}
	})
}

func TestACopyOfAnotherHistoryLeavesNoneOfTheOldVolumes(t *testing.T) {
	former, st := newStory(t, 2, 20, 900), newStory(t, 1, 20, 1500)
	donor, s := friendsOf(st.told(t, vfs.NewMem(), 1400)), former.told(t, vfs.NewMem(), 900)
	if len(s.Volumes()) == 0 {
		t.Fatal("the former history has no closed volume")
	}
	c := check(copyFor(s, donor, math.MaxInt))
	all := len(donor.stores[0].Volumes())
	if lacks := c.Lacks(); len(lacks) != all {
		t.Errorf("of %d volumes it would lack only %v", all, lacks)
	}
	must(c.Install())
	if missing := check(s.Holdings()).Missing; len(missing) != all {
		t.Errorf("of %d volumes it lacks only %v", all, missing)
	}
	st.checkAll(t, s, donor)
}
