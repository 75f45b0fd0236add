package store

import (
	"bytes"
	"io"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

const screenfulsPath = "data/store/" + screenfulsFile

func renewScreenfuls(s *Store) {
	for step := 0; check(s.RenewScreenfuls(step)); step++ {
	}
}

// checkPages compares pages of every history, from the end and from anywhere, with the model's.
func (st *story) checkPages(t *testing.T, s *Store) {
	t.Helper()
	for account := range charter.AccountID(st.accounts + 2) {
		must(s.ViewAccount(account, func(v *View) error {
			want := st.history(account)[:v.Postings(account)]
			for _, after := range []int{0, max(0, len(want)-screenfulLines), st.IntN(len(want) + 1)} {
				for _, limit := range []int{1 + st.IntN(20), math.MaxInt32} {
					if got := v.After(account, uint64(after), limit); !slices.Equal(got, want[after:min(len(want), after+limit)]) {
						t.Fatalf("after line %d account %d has\n%v, of\n%v", after, account, got, want)
					}
				}
			}
			return nil
		}))
	}
}

func TestScreenfulsOfAnyAgeChangeNoAnswer(t *testing.T) {
	for seed, accounts := range []int{5, 60, 300} {
		st, fs := newStory(t, uint64(seed), accounts, 1500), vfs.NewCrashableMem()
		s := open(t, fs)
		for index := 100; index <= len(st.entries); index += 100 {
			st.mustPlay(t, s, index)
			switch before := s; st.IntN(4) {
			case 0: // The file may now be ahead of the rows, or lack any of its writes.
				renewScreenfuls(s)
				fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: st.Rand})
				s = open(t, fs)
				before.Close()
			case 1, 2:
				renewScreenfuls(s)
			}
			st.checkPages(t, s)
		}
		st.checkState(t, s)
	}
}

func TestAHomeScreenReadsNoClosedVolume(t *testing.T) {
	if screenfulLines != client.Screenful {
		t.Fatalf("screens open with %d lines", client.Screenful)
	}
	trade, s := newTrade(1, 50), open(t, vfs.NewMem())
	run(s, trade.opening(1e9)...)
	for range 3 {
		for range 400 {
			run(s, trade.entry(trade.payment(home, "two kilos of salt cod, and a net")))
		}
		run(s, closeVolume)
		renewScreenfuls(s)
	}
	run(s, trade.entry(trade.payment(home, "")))
	for _, label := range s.Volumes() {
		must(s.DropVolume(label.Number))
	}
	for account := range charter.AccountID(50) {
		err := s.ViewAccount(account, func(v *View) error {
			if got := len(v.Before(account, 0, screenfulLines)); got != min(screenfulLines, int(v.Postings(account))) {
				t.Errorf("account %d has %d lines", account, got)
			}
			return nil
		})
		if err != nil {
			t.Errorf("account %d: %v", account, err)
		}
	}
}

func TestScreenfulsThatAreRottenOrOfAnotherHistoryAreIgnored(t *testing.T) {
	st, other := newStory(t, 1, 30, 800), newStory(t, 2, 30, 150)
	fileOf := func(st *story) []byte {
		fs := vfs.NewMem()
		renewScreenfuls(st.told(t, fs, len(st.entries)))
		return check(io.ReadAll(check(fs.Open(screenfulsPath))))
	}
	if ours, theirs := len(st.told(t, vfs.NewMem(), 800).Volumes()), len(other.told(t, vfs.NewMem(), 150).Volumes()); theirs == 0 || theirs > ours {
		t.Fatalf("of %d volumes, none has the number of the other history's last, %d", ours, theirs)
	}
	own := fileOf(st)
	rotten := slices.Clone(own)
	for at := 0; at < len(rotten); at += 1 + st.IntN(1000) {
		rotten[at] ^= 1 << st.IntN(8)
	}
	for _, content := range [][]byte{fileOf(other), rotten, own[:len(own)/3], own[pageBytes:]} {
		fs := vfs.NewMem()
		must(st.told(t, fs, 800).Close())
		writeFile(fs, screenfulsPath, content)
		s := open(t, fs)
		st.checkPages(t, s)
		renewScreenfuls(s)
		st.checkPages(t, s)
		if now := check(io.ReadAll(check(fs.Open(screenfulsPath)))); bytes.Equal(now, content) {
			t.Error("the file was not renewed")
		}
	}
}
