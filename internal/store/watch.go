package store

import (
	"maps"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/charter"
)

type watchers struct {
	mu        sync.Mutex
	byAccount map[charter.AccountID][]chan struct{}
}

// Watch returns a channel that holds a token after any commit that may have
// posted to the account. Watch first and read afterwards, to miss nothing.
func (s *Store) Watch(account charter.AccountID) (changed <-chan struct{}, stop func()) {
	w, mine := &s.watchers, make(chan struct{}, 1)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byAccount == nil {
		w.byAccount = map[charter.AccountID][]chan struct{}{}
	}
	w.byAccount[account] = append(w.byAccount[account], mine)
	return mine, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.byAccount[account] = slices.DeleteFunc(w.byAccount[account], func(c chan struct{}) bool { return c == mine })
		if len(w.byAccount[account]) == 0 {
			delete(w.byAccount, account)
		}
	}
}

func (w *watchers) wake(accounts []charter.AccountID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, account := range accounts {
		for _, watcher := range w.byAccount[account] {
			select {
			case watcher <- struct{}{}:
			default:
			}
		}
	}
}

func (w *watchers) wakeAll() {
	w.mu.Lock()
	watched := slices.Collect(maps.Keys(w.byAccount))
	w.mu.Unlock()
	w.wake(watched)
}
