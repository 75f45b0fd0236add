package api

import (
	"bytes"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/httpd/door"
)

// The backup follower and the officers are what a crowded region needs most, so their dials go first. A knock (see package
// charter) can be overheard and repeated, so each key's is honoured only so often. Beyond that its dials are as anyone's.

const (
	// A node that is swamped looks at a hello twice. So these allow ten handshakes a second, a hundredth of a core.
	knocksPerSecond, knocksAtOnce = 20, 64
	// mostKnocks is one for each of a region's nodes and spares, with room to grow.
	mostKnocks = 16
)

// A staffList tells its keys' knocks from all other words.
type staffList struct {
	keys *charter.NodeKeys

	mu     sync.Mutex
	staff  []charter.Key
	knocks map[string]*rate.Limiter
}

// admits reports whether a hello has the knock of one of the staff, and counts it. It asks who they are only if it has any knock.
func (l *staffList) admits(hello []byte, staff func() []charter.Key) bool {
	at := bytes.Index(hello, []byte(charter.KnockPrefix))
	if at < 0 {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.renew(staff())
	for range mostKnocks {
		if hello = hello[at:]; len(hello) < charter.KnockLength {
			break
		}
		if allowance := l.knocks[string(hello[:charter.KnockLength])]; allowance != nil {
			return allowance.Allow()
		}
		hello = hello[charter.KnockLength:]
		if at = bytes.Index(hello, []byte(charter.KnockPrefix)); at < 0 {
			break
		}
	}
	return false
}

// renew takes some milliseconds when the staff has changed, which only the trustees or an officer can bring about.
func (l *staffList) renew(staff []charter.Key) {
	if slices.Equal(staff, l.staff) {
		return
	}
	l.staff, l.knocks = staff, map[string]*rate.Limiter{}
	for _, key := range staff {
		allowance := rate.NewLimiter(knocksPerSecond, knocksAtOnce)
		for _, knock := range l.keys.Knocks(key) {
			l.knocks[knock] = allowance
		}
	}
}

// staff leaves out those who are suspended, and takes in a follower that an operator has named.
func (s *Server) staff() []charter.Key {
	staff := s.node.Charter().Staff(s.region())
	if named := s.node.FollowerKey(); named != (charter.Key{}) {
		staff = append(staff, named)
	}
	return staff
}

// hearingKnocks adds them to what a hello's name says. A program's dial is a first one, wherever it was aimed.
func (s *Server) hearingKnocks(tried func(hello []byte) door.Nodes) func(hello []byte) door.Nodes {
	list := &staffList{keys: s.node.Keys()}
	return func(hello []byte) door.Nodes {
		switch {
		case list.admits(hello, s.staff):
			return door.Staff
		case bytes.Contains(hello, []byte(charter.ProgramKnock)):
			return door.None
		}
		return tried(hello)
	}
}
