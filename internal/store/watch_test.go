package store

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A watcher notes when its watch wakes it.
type watcher struct {
	*Watch
	woken bool
}

func watch(t *testing.T, s *Store, account charter.AccountID, device byte) *watcher {
	w := &watcher{Watch: check(s.Watch(account, keyOf(account, device), func(*View) error { return nil }))}
	w.woken = w.Ended()
	w.OnWake(func() { w.woken = true })
	t.Cleanup(w.Close)
	return w
}

// take returns a watch's news, and whether it had been woken.
func take(w *watcher) (news News, woken bool) {
	woken, w.woken = w.woken, false
	w.Take(func(taken News) {
		news = News{Postings: slices.Clone(taken.Postings), Last: taken.Last, Overflowed: taken.Overflowed}
	})
	return news, woken
}

// A market is a store with a few funded accounts, each of which has one line.
type market struct {
	*trade
	*Store
}

const stall, buyer = 1, 2

func newMarket(t *testing.T) market {
	m := market{newTrade(1, 3), open(t, vfs.NewMem())}
	m.run(m.opening(1e6)...)
	return m
}

// run applies entries in one commit.
func (m market) run(entries ...entry) {
	check(0, m.Apply(Position{Index: m.Applied().Index + 1}, func(l *ledger.Ledger) {
		for _, entry := range entries {
			entry(l)
		}
	}))
}

func (m market) sales(count int, memo string) (entries []entry) {
	for range count {
		pay := order.Pay{To: charter.Address{Region: home, Account: stall}, Amount: 1, Memo: memo}
		entries = append(entries, m.entry(m.sign(buyer, keyOf(buyer, 0), pay)))
	}
	return entries
}

func (m market) imports(count int) entry {
	from := m.source.Size()
	for range count {
		m.source.Export(certificate.Export{Payer: 1, Payee: stall, Amount: 1, Made: m.now})
	}
	raw := m.source.Slice(from, m.source.Size())
	return func(l *ledger.Ledger) string {
		check(l.ApplySlice(m.now, raw))
		return ""
	}
}

func TestAWatchIsGivenJustWhatTheHistoryGainsAfterItsView(t *testing.T) {
	st := newStory(t, 1, 20, 300)
	s := st.told(t, vfs.NewMem(), 40)
	var got []ledger.Posting
	w := check(s.Watch(7, keyOf(7, 0), func(v *View) error {
		st.mustPlay(t, s, 80)
		got = v.After(7, 0, 1000)
		return nil
	}))
	defer w.Close()
	for index := 80; index <= 300; index += 5 {
		st.mustPlay(t, s, index)
		news, _ := take(&watcher{Watch: w})
		got = append(got, news.Postings...)
		w.NextRound()
	}
	if want := st.history(7); !slices.Equal(got, want) || len(want) < 20 {
		t.Errorf("the view and the watch gave\n%v, want\n%v", got, want)
	}
}

func TestImportsWakeNobodyAndASaleIsNotLostAmongThem(t *testing.T) {
	m := newMarket(t)
	w := watch(t, m.Store, stall, 0)
	m.run(m.imports(1000))
	if news, woken := take(w); woken || len(news.Postings) != ImportsPerRound || news.Last != 1001 || news.Overflowed {
		t.Errorf("a thousand imports gave %d postings up to %d; woken %t", len(news.Postings), news.Last, woken)
	}
	m.run(m.imports(1000), m.sales(1, "eggs")[0], m.imports(1000))
	if news, woken := take(w); !woken || len(news.Postings) != 1 || news.Postings[0].Seq != 2002 || news.Last != 3002 || news.Overflowed {
		t.Errorf("a sale in the same round gave %+v; woken %t", news, woken)
	}
	w.NextRound()
	m.run(m.imports(1))
	if news, _ := take(w); len(news.Postings) != 1 {
		t.Errorf("an import in the next round gave %+v", news)
	}
}

func TestAWatchSaysWhetherItsAccountsOwnPursePaidAnImport(t *testing.T) {
	m := newMarket(t)
	w := watch(t, m.Store, stall, 0)
	for _, whose := range []charter.AccountID{buyer, stall, buyer} {
		from := m.source.Size()
		m.source.Export(certificate.Export{Payer: 70 + whose, Payee: stall, Amount: 1, Made: m.now, Home: charter.Address{Region: home, Account: whose}})
		raw := m.source.Slice(from, from+1)
		m.run(func(l *ledger.Ledger) string {
			check(l.ApplySlice(m.now, raw))
			return ""
		}, m.imports(1))
		w.Take(func(news News) {
			if len(news.Postings) != 2 || news.OwnPurse != (whose == stall) {
				t.Errorf("a payment from the purse of account %d gave %+v", whose, news)
			}
		})
	}
}

func TestAWatchIsGivenNothingOfTheCommitThatRevokesItsKey(t *testing.T) {
	m := newMarket(t)
	m.run(m.entry(m.sign(stall, keyOf(stall, 0), order.AddKey{Key: keyOf(stall, 1)})))
	owner := watch(t, m.Store, stall, 0)
	thief := watch(t, m.Store, stall, 1)
	stranger := watch(t, m.Store, stall, 2)
	m.run(m.entry(m.sign(stall, keyOf(stall, 0), order.RevokeKey{Key: keyOf(stall, 1)})), m.sales(1, "")[0])
	m.run(m.sales(1, "")...)
	for _, w := range []*watcher{thief, stranger} {
		if news, woken := take(w); !w.Ended() || !woken || news.Last > 0 {
			t.Errorf("a key with no right was given %+v; ended %t, woken %t", news, w.Ended(), woken)
		}
	}
	if news, _ := take(owner); owner.Ended() || len(news.Postings) != 3 {
		t.Errorf("the other key was given %+v; ended %t", news, owner.Ended())
	}
}

func TestAWatchEndsWhenItsRegionStopsOrStartsTakingPayments(t *testing.T) {
	m := newMarket(t)
	for _, step := range []struct {
		name string
		do   func(*ledger.Ledger)
	}{
		{"a hold", func(l *ledger.Ledger) { l.NoteOutage(l.Charter().MaxOutage().Milliseconds() + 1) }},
		{"its end", func(l *ledger.Ledger) { l.Reopen(l.Fence().Hold.Since) }},
	} {
		w := watch(t, m.Store, stall, 0)
		check(0, m.Apply(Position{Index: m.Applied().Index + 1}, step.do))
		if _, woken := take(w); !w.Ended() || !woken {
			t.Errorf("after %s a watch is ended %t, woken %t", step.name, w.Ended(), woken)
		}
	}
}

func TestWatchesThatNobodyReadsHoldBoundedBytesAndCostOthersNoSale(t *testing.T) {
	m := newMarket(t)
	var stalled []*watcher
	for range 2 * sharedBytes / mostBytes {
		stalled = append(stalled, watch(t, m.Store, stall, 0))
	}
	read := watch(t, m.Store, stall, 0)
	memo := strings.Repeat("m", 140)
	for range mostBytes / len(memo) / 8 {
		m.run(m.sales(8, memo)...)
		if news, _ := take(read); len(news.Postings) != 8 {
			t.Fatalf("of 8 sales, a watch that is read was given %d", len(news.Postings))
		}
		held := 0
		for _, w := range stalled {
			held += len(w.news.Postings) * (postingBytes + len(memo))
		}
		if held > sharedBytes+len(stalled)*ownBytes || stalled[0].bytes > mostBytes {
			t.Fatalf("the watches hold %d bytes, and the first %d", held, stalled[0].bytes)
		}
	}
	if news, _ := take(stalled[0]); !news.Overflowed || news.Postings[len(news.Postings)-1].Seq != news.Last {
		t.Error("a watch that overflowed does not say so, or lacks the newest sale")
	}
	for _, w := range append(stalled, read) {
		w.Close()
	}
	if ws := &m.watchers; ws.borrowed.Load() != 0 || len(ws.byAccount) > 0 || ws.watched.Has(stall) {
		t.Errorf("closed watches leave %d bytes and %d accounts", ws.borrowed.Load(), len(ws.byAccount))
	}
}

func TestASnapshotTellsAWatchWhatItMissedOrEndsIt(t *testing.T) {
	ahead, behind := newMarket(t), newMarket(t)
	for _, m := range []market{ahead, behind} {
		m.run(m.entry(m.sign(stall, keyOf(stall, 0), order.AddKey{Key: keyOf(stall, 1)})))
	}
	owner := watch(t, behind.Store, stall, 0)
	thief := watch(t, behind.Store, stall, 1)
	ahead.run(ahead.entry(ahead.sign(stall, keyOf(stall, 0), order.RevokeKey{Key: keyOf(stall, 1)})))
	check(behind.Install(bytes.NewReader(snapshotOf(ahead.Store))))
	if news, woken := take(owner); owner.Ended() || !woken || !news.Overflowed || news.Last != 3 {
		t.Errorf("the owner was told %+v; ended %t, woken %t", news, owner.Ended(), woken)
	}
	if news, _ := take(thief); !thief.Ended() || news.Last > 0 {
		t.Errorf("a key that the snapshot revokes was told %+v; ended %t", news, thief.Ended())
	}
	behind.run(ahead.sales(1, "")...)
	if news, _ := take(owner); len(news.Postings) != 1 || news.Last != 4 {
		t.Errorf("after the snapshot a sale gave %+v", news)
	}
}
