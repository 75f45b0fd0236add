package store

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

func signSeal(seal certificate.VolumeSeal) entry {
	var quorum certificate.Quorum
	for i := range quorum {
		node := charter.NodeID(i + 1)
		quorum[i] = check(certificate.Sign(network.Charter, seal, node, network.Regions[home].Nodes[node]))
	}
	return func(l *ledger.Ledger) string {
		check(0, l.ApplySeal(seal.Seal(quorum)))
		return ""
	}
}

func ownSeal(s *Store) certificate.VolumeSeal {
	for {
		if seal, known := s.OwnSeal(network.Charter); known {
			return seal
		}
		runtime.Gosched()
	}
}

func TestASealIsTheSameWhereverTheCommitsEnd(t *testing.T) {
	st := newStory(t, 3, 20, 900)
	var seals []certificate.VolumeSeal
	for _, step := range []int{1, 7, 900} {
		s := open(t, vfs.NewMem())
		for index := 0; index < 900+step; index += step {
			st.mustPlay(t, s, index)
		}
		seals = append(seals, ownSeal(s))
	}
	if seals[0] != seals[1] || seals[0] != seals[2] || seals[0].Number < 5 {
		t.Errorf("the seals are %+v", seals)
	}
}

func TestTheStateIsThatOfTheCloseThoughApplyGoesOn(t *testing.T) {
	st := newStory(t, 3, 3000, 300)
	var seals []certificate.VolumeSeal
	for _, more := range []int{0, 50} {
		config := configOn(vfs.NewMem())
		config.Memory = Small
		s := check(Open(config))
		defer s.Close()
		st.mustPlay(t, s, 300)
		run(s, closeVolume)
		for range more {
			run(s, st.entry(st.payment(abroad, "")))
		}
		seals = append(seals, ownSeal(s))
	}
	if seals[0] != seals[1] {
		t.Errorf("the seals are %+v", seals)
	}
}

func TestAStoreThatDiffersFromASealSaysSoAndTakesNoVolume(t *testing.T) {
	st := newStory(t, 1, 20, 200)
	for name, stray := range map[string]entry{
		"nothing": nil,
		"history": st.entry(st.payment(home, "")),
		"state": func(l *ledger.Ledger) string {
			l.MakeStatement(1)
			return ""
		},
	} {
		fs := vfs.NewMem()
		sound, s := st.told(t, vfs.NewMem(), 200), st.told(t, fs, 200)
		export := st.entry(st.payment(abroad, ""))
		run(sound, export, closeVolume, closeVolume)
		if run(s, export); stray != nil {
			run(s, stray)
		}
		run(s, closeVolume, closeVolume, signSeal(ownSeal(sound)))
		writeFile(fs, "fetched", volumeBytes(s, 1))
		for _, err := range []error{s.CheckSeal(), s.AddVolume(1, "fetched")} {
			if stray == nil && err != nil || stray != nil && !errors.Is(err, ErrBrokenSeal) {
				t.Errorf("a store that differs in %s says %v", name, err)
			}
		}
		s.Close()
		if err := open(t, fs).CheckSeal(); (err != nil) != (name == "history") {
			t.Errorf("after a restart, a store that differs in %s says %v", name, err)
		}
	}
}

func TestALargeStateWaitsAMinuteForItsHashUnlessItIsOvertaken(t *testing.T) {
	s := open(t, vfs.NewMem())
	synctest.Test(t, func(t *testing.T) {
		closeAndWait := func() time.Duration {
			c, began := new(closing), time.Now()
			s.closed.Store(c)
			s.awaitHashingTurn(c)
			return time.Since(began).Round(time.Second)
		}
		time.AfterFunc(5*time.Second, func() { s.closed.Store(nil) })
		for i, want := range []time.Duration{0, 5 * time.Second, 55 * time.Second, 0, time.Minute} {
			if waited := closeAndWait(); waited != want {
				t.Errorf("volume %d waited %v, and should wait %v", i+1, waited, want)
			}
		}
	})
}

func TestNodesThatStartedAtDifferentTimesHashTheSameVolumeEachMinuteOfAFlood(t *testing.T) {
	const minutes, closeEvery, hashing, startsApart = 10, 5 * time.Second, 2 * time.Second, 12 * time.Second
	var stores [charter.RegionSize]*Store
	for i := range stores {
		stores[i] = open(t, vfs.NewMem())
	}
	synctest.Test(t, func(t *testing.T) {
		var hashers sync.WaitGroup
		defer hashers.Wait()
		for i, s := range stores {
			s.hashedLarge.Store(new(time.Now().Add(-time.Duration(i) * startsApart)))
		}
		sealed := 0
		for range minutes * time.Minute / closeEvery {
			var hashed atomic.Int64
			for _, s := range stores {
				c := &closing{ended: charter.TimeOf(time.Now())}
				s.closed.Store(c)
				hashers.Go(func() {
					s.awaitHashingTurn(c)
					if time.Sleep(hashing); s.wantsHash(c) {
						hashed.Add(1)
					}
				})
			}
			if time.Sleep(closeEvery); hashed.Load() == charter.RegionSize {
				sealed++
			}
		}
		if sealed < minutes-1 {
			t.Errorf("in %d minutes only %d volumes were hashed by every node", minutes, sealed)
		}
	})
}

func TestAClosingIsDatedByTheRegionsTime(t *testing.T) {
	st := newStory(t, 3, 5, 200)
	s := st.told(t, vfs.NewMem(), 200)
	run(s, closeVolume)
	view(t, s, func(v *View) {
		var last charter.Time
		for event := range v.History() {
			last = event.Time()
		}
		if ended := s.closed.Load().ended; ended != last {
			t.Errorf("it is dated %d, and the last event %d", ended, last)
		}
	})
}
