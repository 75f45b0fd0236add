package store

import (
	"errors"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/volume"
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

func TestAPressedNodeRestsLongerAndStillSeals(t *testing.T) {
	config := configOn(vfs.NewMem())
	config.Memory = Small
	s := check(Open(config))
	defer s.Close()
	var asked atomic.Int64
	newStory(t, 3, 3000, 300).mustPlay(t, s, 300)
	s.YieldTo(func() bool { return asked.Add(1) > 0 })
	run(s, closeVolume)
	if ownSeal(s); asked.Load() < pressedRests-1 {
		t.Errorf("it yielded %d times", asked.Load())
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

func TestTheStateIsHashedOnlyWhileTheNextVolumeLeavesTimeForThat(t *testing.T) {
	const young, old = 64 << 20, 1 << 30
	for name, c := range map[string]struct {
		number, rowBytes uint64
		filled           float64 // of the next volume
		open             time.Duration
		waits            bool
	}{
		"nothing has followed":             {2, old, 0, 0, false},
		"ordinary trade":                   {2, young, 0.005, time.Second, false},
		"ordinary trade in old age":        {2, old, 0.005, time.Second, false},
		"a flood":                          {2, young, 0.1, time.Second, true},
		"a flood that has ended":           {2, young, 0.9, 14 * time.Second, false},
		"a slow flood":                     {2, young, 0.03, time.Second, false},
		"a slow flood in old age":          {2, old, 0.03, time.Second, true},
		"one that has ended":               {2, old, 0.9, 2 * time.Minute, false},
		"a flood's 32nd volume":            {sealedEvery, young, 0.1, time.Second, false},
		"a flood's 32nd volume in old age": {sealedEvery, old, 0.1, time.Second, true},
	} {
		lull := (&closing{label: volume.Label{Number: c.number}}).lullFor(c.rowBytes, Full.sizes().hashingRest)
		if waits := fillsWithin(lull, int64(c.filled*VolumeBytes), c.open); waits != c.waits {
			t.Errorf("%s: the hashing waits: %v", name, waits)
		}
	}
}
