package store

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/order"
)

// An upgrade is a region of a few busy accounts, founded at level 3. One of its stores
// crashes and is copied, the other is left alone, and the model has its books in memory.
type upgrade struct {
	*testing.T
	*trade
	config         Config
	fs             *vfs.MemFS
	shaken, steady *Store
	books          ledgertest.Books
	model          *ledger.Ledger
}

func newUpgrade(t *testing.T, seed uint64, accounts int) *upgrade {
	founding := *network.Charter
	founding.Level = charter.Level3
	u := &upgrade{T: t, trade: newTrade(seed, accounts), fs: vfs.NewCrashableMem(), config: configOn(nil)}
	u.config.Charter = &founding
	u.shaken, u.steady = u.open(u.fs), u.open(vfs.NewMem())
	u.model = check(ledger.Open(&u.books, &founding, home, nil))
	u.run(u.opening(1e9)...)
	return u
}

func (u *upgrade) open(fs vfs.FS) *Store {
	u.config.FS = fs
	s := check(Open(u.config))
	u.Cleanup(func() { s.Close() })
	return s
}

func (u *upgrade) run(entries ...entry) {
	for _, entry := range entries {
		entry(u.model)
	}
	run(u.shaken, entries...)
	if run(u.steady, entries...); u.shaken.Digest() != u.steady.Digest() {
		u.Fatal("the two stores differ")
	}
}

func (u *upgrade) step() {
	u.now += charter.Time(u.IntN(30) - 10)
	switch u.IntN(12) {
	case 0:
		u.run(closeVolume)
	case 1:
		check(0, u.shaken.Flush())
		u.fs = u.fs.CrashClone(vfs.CrashCloneCfg{})
		u.shaken = u.open(u.fs)
	case 2:
		u.fs = vfs.NewCrashableMem()
		u.shaken = u.open(u.fs)
		check(u.shaken.Install(bytes.NewReader(snapshotOf(u.steady))))
	case 3, 4, 5:
		u.run(u.entry(u.payment(home, "eggs")))
	default:
		u.run(u.imports(1 + u.IntN(150)))
	}
}

func (u *upgrade) imports(count int) entry {
	first, now := u.source.Size(), u.now
	for range count {
		memo := strings.Repeat("m", []int{0, 0, 1, 20, 127, 128}[u.IntN(6)])
		u.source.Export(certificate.Export{Payer: charter.AccountID(u.Uint32()), Payee: u.payee(), Amount: 1 << u.IntN(36), Made: now, Memo: memo})
	}
	raw := u.source.Slice(first, u.source.Size())
	return func(l *ledger.Ledger) string {
		if counts := check(l.ApplySlice(now, raw)); counts.Credited != count {
			u.Fatalf("%d exports came to %+v", count, counts)
		}
		return ""
	}
}

// compare is given how long each history was at the view's instant.
func (u *upgrade) compare(v *View, lengths []uint64) {
	for account, length := range lengths {
		id := charter.AccountID(account)
		all := u.books.Postings(id)[:length]
		if !slices.Equal(v.After(id, 0, math.MaxInt), all) {
			u.Fatalf("the history of account %d differs", id)
		}
		for range 10 {
			want := all[u.IntN(len(all))]
			if got, _ := v.Posting(id, want.Seq); got != want {
				u.Fatalf("line %+v reads as %+v", want, got)
			}
			sameTime := slices.DeleteFunc(slices.Clone(all), func(p ledger.Posting) bool { return p.Time != want.Time })
			if first, last := v.Between(id, want.Time, want.Time+1); first != sameTime[0].Seq || last != sameTime[len(sameTime)-1].Seq {
				u.Fatalf("the lines of account %d at %d are said to be %d to %d", id, want.Time, first, last)
			}
		}
	}
}

// steps holds a view open over so many, and then compares it.
func (u *upgrade) steps(count int) {
	var lengths []uint64
	for account := range charter.AccountID(u.accounts + 1) {
		lengths = append(lengths, u.books.Posted(account))
	}
	view(u, u.shaken, func(v *View) { u.compare(v, lengths) })
	view(u, u.steady, func(v *View) {
		for range count {
			u.step()
		}
		u.compare(v, lengths)
	})
}

func (u *upgrade) activate() {
	u.run(func(l *ledger.Ledger) string {
		l.Activate(u.now, charter.Level4)
		return ""
	})
}

func TestHistoryFromBeforeAndAfterLevel4ReadsAsOneThroughCrashesAndCopies(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		u := newUpgrade(t, seed, 6)
		u.steps(10 + 35*int(seed))
		u.activate()
		for range 16 {
			u.steps(1 + u.IntN(45))
		}
		u.steps(0)
		view(t, u.shaken, func(v *View) {
			var played []ledger.Posting
			for event := range v.History() {
				if event.Order == nil && event.Posting.Account == 1 {
					played = append(played, event.Posting)
				}
			}
			if len(played) <= fanout*bundleLines || !slices.Equal(played, u.books.Postings(1)) {
				t.Errorf("seed %d: the %d lines that were played differ, or are too few to be folded", seed, len(played))
			}
		})
	}
}

// Old volumes may leave the node, and what is read of newer ones must not depend on them.
func TestALineNeedsNoEarlierVolumeThanItsOwn(t *testing.T) {
	u := newUpgrade(t, 1, 6)
	u.activate()
	for range 20 {
		u.run(u.imports(100), closeVolume)
		next := u.books.Posted(1) + 1
		check(0, u.steady.DropVolume(uint64(len(u.steady.Volumes()))))
		u.run(u.imports(300))
		view(t, u.steady, func(v *View) {
			for _, want := range u.books.Postings(1)[next-1:] {
				if got, _ := v.Posting(1, want.Seq); got != want {
					t.Fatalf("line %+v reads as %+v", want, got)
				}
			}
		})
	}
}

func TestEachOfAnAccountsNewestLinesIsOnePageAway(t *testing.T) {
	const screenful = 16
	trade, s := newTrade(1, order.MaxList), open(t, vfs.NewMem())
	run(s, trade.opening(1e9)...)
	var payroll order.PayMany
	for account := range charter.AccountID(trade.accounts - 1) {
		payroll.Shares = append(payroll.Shares, order.Share{To: 2 + account, Amount: 1})
	}
	for range screenful {
		run(s, trade.entry(trade.sign(1, keyOf(1, 0), payroll)))
	}
	view(t, s, func(v *View) {
		var read int
		v.books.pages = meteredPages{v.books.pages, &read}
		if lines := v.Before(order.MaxList/2, 0, screenful); len(lines) != screenful || read/volume.PageBytes > screenful {
			t.Errorf("%d lines took %d pages", len(lines), read/volume.PageBytes)
		}
	})
}

func TestOnlyTheVerySliceThatWasArchivedPassesForItAtEitherLevel(t *testing.T) {
	u := newUpgrade(t, 1, 6)
	u.run(u.imports(5))
	u.activate()
	u.run(u.imports(5), closeVolume)
	for number, genuine := range u.books.Kept {
		wrongs := [][]byte{nil, u.books.Kept[1-number], certificate.HeaderBytes(genuine), genuine[:len(genuine)-1], append(slices.Clone(genuine), 0)}
		for at := range genuine {
			wrongs = append(wrongs, slices.Clone(genuine))
			wrongs[len(wrongs)-1][at] ^= 1 << (at % 8)
		}
		passes := func(slice []byte) bool { return u.steady.books.IsArchived(uint64(number), slice) }
		if wrong := slices.IndexFunc(wrongs, passes); !passes(genuine) || wrong >= 0 {
			t.Errorf("slice %d passes: %t, and so does wrong one %d", number, passes(genuine), wrong)
		}
	}
}
