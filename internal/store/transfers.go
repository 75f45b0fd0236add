package store

import "sync"

// transfers are the snapshots that peers are copying, one for each.
type transfers struct {
	mu     sync.Mutex
	byPeer map[uint64]*transfer
}

type transfer struct {
	name hash
	idle bool // since the last call of ExpireTransfers; guarded by transfers.mu

	mu    sync.Mutex
	books *frozenBooks // nil once the transfer has ended
}

func (l *transfer) end() {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.books.close()
	l.books = nil
}

func (l *transfers) of(peer uint64) *transfer {
	l.mu.Lock()
	defer l.mu.Unlock()
	found := l.byPeer[peer]
	if found != nil {
		found.idle = false
	}
	return found
}

func (l *transfers) replace(peer uint64, fresh *transfer) (old *transfer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byPeer == nil {
		l.byPeer = map[uint64]*transfer{}
	}
	old = l.byPeer[peer]
	l.byPeer[peer] = fresh
	return old
}

// ExpireTransfers lets go of the snapshots that nobody has asked for since the last call.
// Until then, each keeps files from being deleted.
func (s *Store) ExpireTransfers() { s.transfers.endIf(func(l *transfer) bool { return l.idle }) }

func (l *transfers) endAll() { l.endIf(func(*transfer) bool { return true }) }

func (l *transfers) endIf(due func(*transfer) bool) {
	var ended []*transfer
	l.mu.Lock()
	for peer, transfer := range l.byPeer {
		if due(transfer) {
			ended = append(ended, transfer)
			delete(l.byPeer, peer)
		}
		transfer.idle = true
	}
	l.mu.Unlock()
	for _, transfer := range ended {
		transfer.end()
	}
}
