package store

import "sync"

// loans are the snapshots that peers are copying, one for each.
type loans struct {
	mu     sync.Mutex
	byPeer map[uint64]*loan
}

type loan struct {
	name hash
	idle bool // since the last call of ExpireLoans; guarded by loans.mu

	mu    sync.Mutex
	books *frozenBooks // nil once the loan has ended
}

func (l *loan) end() {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.books.close()
	l.books = nil
}

func (l *loans) of(peer uint64) *loan {
	l.mu.Lock()
	defer l.mu.Unlock()
	found := l.byPeer[peer]
	if found != nil {
		found.idle = false
	}
	return found
}

func (l *loans) replace(peer uint64, fresh *loan) (old *loan) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byPeer == nil {
		l.byPeer = map[uint64]*loan{}
	}
	old = l.byPeer[peer]
	l.byPeer[peer] = fresh
	return old
}

// ExpireLoans lets go of the snapshots that nobody has asked for since the last call.
// Until then, each keeps files from being deleted.
func (s *Store) ExpireLoans() { s.loans.endIf(func(l *loan) bool { return l.idle }) }

func (l *loans) endAll() { l.endIf(func(*loan) bool { return true }) }

func (l *loans) endIf(due func(*loan) bool) {
	var ended []*loan
	l.mu.Lock()
	for peer, loan := range l.byPeer {
		if due(loan) {
			ended = append(ended, loan)
			delete(l.byPeer, peer)
		}
		loan.idle = true
	}
	l.mu.Unlock()
	for _, loan := range ended {
		loan.end()
	}
}
