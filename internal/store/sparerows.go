package store

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// mostSpareRows is more views than a node's cores can be running at once.
const mostSpareRows = 8

// spareRows pass cursors on from one view of an account to the next, until the rows change. In a flood Pebble has
// so many levels that a new cursor is 15 KB of garbage, and a dozen views begin between two commits.
type spareRows struct {
	mu sync.Mutex
	// changes counts the times that they have gone out of date.
	changes uint64
	idle    []*frozenRows
}

// take is freezeRows. The caller holds the store's lock.
func (s *spareRows) take(db *pebble.DB) (*frozenRows, error) {
	s.mu.Lock()
	changes := s.changes
	if last := len(s.idle) - 1; last >= 0 {
		defer s.mu.Unlock()
		rows := s.idle[last]
		s.idle = s.idle[:last]
		return rows, nil
	}
	s.mu.Unlock()
	rows, err := freezeRows(db)
	rows.spares, rows.changes = s, changes
	return rows, err
}

// keep reports whether it has taken over rows that a view has done with.
func (s *spareRows) keep(rows *frozenRows) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if rows.changes != s.changes || len(s.idle) == mostSpareRows {
		return false
	}
	s.idle = append(s.idle, rows)
	return true
}

// drop must come before any change to the rows, under the store's lock.
func (s *spareRows) drop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, rows := range s.idle {
		rows.closeCursors()
	}
	s.idle = nil
	s.changes++
}
