package store

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestHistoryPagesBothWaysFromAnyPosting(t *testing.T) {
	st := newStory(t, 2, 5, 200)
	view(t, st.told(t, vfs.NewMem(), 200), func(v *View) {
		for _, account := range []charter.AccountID{0, 1, 4, 99} {
			all := st.history(account)
			for seq := range len(all) + 3 {
				limit := []int{0, 1, stride - 1, stride, 3 * stride}[seq%5]
				after := all[min(seq, len(all)):]
				if got := v.After(account, uint64(seq), limit); !slices.Equal(got, after[:min(limit, len(after))]) {
					t.Fatalf("account %d: the %d after %d are %v", account, limit, seq, got)
				}
				before := slices.Clone(all[:min(seq, len(all))])
				slices.Reverse(before)
				if got := v.Before(account, uint64(seq+1), limit); !slices.Equal(got, before[:min(limit, len(before))]) {
					t.Fatalf("account %d: the %d before %d are %v", account, limit, seq+1, got)
				}
				if _, found := v.Posting(account, uint64(seq)); found != (seq > 0 && seq <= len(all)) {
					t.Fatalf("account %d: posting %d of %d found: %t", account, seq, len(all), found)
				}
			}
		}
		if all, newest := st.history(1), v.Before(1, 0, 1); len(all) < 4*stride || newest[0] != all[len(all)-1] {
			t.Errorf("the newest of %d postings is %v", len(all), newest)
		}
	})
}

func TestAViewForOneAccountSaysWhatTheRowsDo(t *testing.T) {
	s := newStory(t, 2, 5, 200).told(t, vfs.NewMem(), 200)
	describe := func(v *View) (text string) {
		for id := range charter.AccountID(7) {
			account, found := v.Account(id)
			text += fmt.Sprintln(account, found, v.Balance(id))
		}
		return text + fmt.Sprintln(v.Region(), v.HistoryName(), v.Fenced(), v.OnHold())
	}
	view(t, s, func(rows *View) {
		for _, id := range []charter.AccountID{0, 1, 4, 6} {
			err := s.ViewAccount(id, func(v *View) error {
				if got, want := describe(v), describe(rows); got != want {
					t.Errorf("the view for account %d has\n%swant\n%s", id, got, want)
				}
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestDatesFindEveryPostingThoughTheClockJumps(t *testing.T) {
	st := newStory(t, 3, 5, 800)
	all := st.history(1)
	if slices.IsSortedFunc(all, func(a, b ledger.Posting) int { return int(a.Time - b.Time) }) {
		t.Fatal("the clock never stepped back")
	}
	view(t, st.told(t, vfs.NewMem(), 800), func(v *View) {
		for range 300 {
			from := all[st.IntN(len(all))].Time + charter.Time(st.IntN(3)-1)
			to := from + charter.Time(st.IntN(1<<st.IntN(12)))
			var want [2]uint64
			for _, posting := range all {
				if from <= posting.Time && posting.Time < to {
					if want[1] = posting.Seq; want[0] == 0 {
						want[0] = posting.Seq
					}
				}
			}
			var lastBefore uint64
			for _, posting := range all {
				if posting.Time < to {
					lastBefore = posting.Seq
				}
			}
			if got := v.LastBefore(1, to); got != lastBefore {
				t.Fatalf("the last posting before %d is %d, want %d", to, got, lastBefore)
			}
			if first, last := v.Between(1, from, to); [2]uint64{first, last} != want {
				t.Fatalf("from %d to %d lie postings %d to %d, want %v", from, to, first, last, want)
			}
		}
	})
}

func TestViewStaysAtItsInstantThroughCommitsAndAnInstall(t *testing.T) {
	past, whole := newStory(t, 4, 30, 200), newStory(t, 4, 30, 600)
	s := whole.told(t, vfs.NewMem(), 200)
	view(t, s, func(v *View) {
		whole.mustPlay(t, s, 400)
		past.checkBooks(t, v)
		check(s.Install(bytes.NewReader(snapshotOf(whole.told(t, vfs.NewMem(), 600)))))
		past.checkBooks(t, v)
		for _, later := range whole.orders[len(past.orders):] {
			_, _, known := past.books.Receipt(later.Account, later.ID)
			if _, _, found := v.Receipt(later.Account, later.ID); found != known {
				t.Fatalf("the view knows order %s, which came after it", later.ID)
			}
		}
		if v.Applied().Index != 200 || v.Digest() != past.digests[200] {
			t.Errorf("the view is at %d with digest %s", v.Applied().Index, v.Digest())
		}
	})
}

func TestReadersBesideApplySeeWholeCommits(t *testing.T) {
	st := newStory(t, 5, 10, 1500)
	config := configOn(vfs.NewMem())
	config.Memory = Small
	s := check(Open(config))
	read := func(v *View) error {
		for account, want := range st.balances[v.Applied().Index] {
			if got := v.Balance(charter.AccountID(account)); got != want {
				t.Errorf("at index %d account %d holds %d, want %d", v.Applied().Index, account, got, want)
			}
		}
		return nil
	}
	var readers sync.WaitGroup
	for _, work := range []func() error{func() error { return s.View(read) }, func() error { return s.View(read) }, s.Flush} {
		readers.Go(func() {
			err := work()
			for ; err == nil; err = work() {
			}
			if err != ErrClosed {
				t.Error(err)
			}
		})
	}
	for index := 0; index <= len(st.entries); index += 3 {
		st.mustPlay(t, s, index)
	}
	if err := s.Close(); err != nil {
		t.Error(err)
	}
	readers.Wait()
}

func TestHistoryYieldsEveryPostingAndEveryOrderAsSigned(t *testing.T) {
	st := newStory(t, 6, 30, 500)
	postings, orders := map[charter.AccountID][]ledger.Posting{}, map[order.ID]ledger.Event{}
	view(t, st.told(t, vfs.NewMem(), 500), func(v *View) {
		for event := range v.History() {
			if event.Order != nil {
				orders[event.Order.ID] = event
			} else {
				postings[event.Posting.Account] = append(postings[event.Posting.Account], event.Posting)
			}
		}
	})
	for account := range charter.AccountID(st.accounts + 1) {
		if !slices.Equal(postings[account], st.history(account)) {
			t.Errorf("the postings of account %d differ", account)
		}
	}
	for _, sent := range st.orders {
		receipt, _, known := st.books.Receipt(sent.Account, sent.ID)
		if event, found := orders[sent.ID]; found != known || found && (event.Receipt != receipt || !bytes.Equal(event.Order.Bytes(), sent.Bytes())) {
			t.Errorf("order %s came back as %+v", sent.ID, event)
		}
	}
}
