package ledger_test

import (
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// A post is a set of offices.
type post uint8

const (
	registrarsPost post = 1 << iota
	treasurersPost
	operatorsPost
)

// A suspensionModel is the specification of suspensions, over officers who are known by their numbers.
type suspensionModel struct {
	posts    []post
	times    map[int]uint32
	signedBy map[int][]int // of each suspension that stands
	requests map[int]modelRequest
	reader   bool // Some key that is no officer's reads the treasury.
	paused   bool
}

type modelRequest struct {
	about int
	made  charter.Time
}

func (m suspensionModel) clone() suspensionModel {
	m.posts, m.times, m.signedBy, m.requests = slices.Clone(m.posts), maps.Clone(m.times), maps.Clone(m.signedBy), maps.Clone(m.requests)
	return m
}

func (m *suspensionModel) suspended(officer int) bool { return m.signedBy[officer] != nil }

// serving returns those of some officers who serve in any of some offices, each once.
func (m *suspensionModel) serving(officers []int, in post) []int {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(officers))), func(officer int) bool {
		return m.posts[officer]&in == 0 || m.suspended(officer)
	})
}

func (m *suspensionModel) standsBehindOne(signer int) bool {
	return slices.Contains(slices.Concat(slices.Collect(maps.Values(m.signedBy))...), signer)
}

func (m *suspensionModel) suspend(officer int, after uint32, signers []int, now charter.Time) (uint64, ledger.Refusal) {
	const day = 24 * 60 * 60 * 1000
	others := slices.DeleteFunc(m.serving(signers, registrarsPost|treasurersPost), func(signer int) bool { return signer == officer })
	free := slices.DeleteFunc(slices.Clone(others), m.standsBehindOne)
	switch {
	case m.posts[officer] == 0 || len(others) == 0:
		return 0, ledger.NotAnOfficer
	case m.suspended(officer):
		return 0, ledger.AlreadySuspended
	case m.times[officer] > after:
		return 0, ledger.Superseded
	case len(free) == 0:
		return 0, ledger.OneSuspension
	}
	// A request that was found to have lapsed does not come back with the date.
	maps.DeleteFunc(m.requests, func(_ int, r modelRequest) bool { return r.made < now-day || r.made > now+day })
	for _, signer := range free {
		m.requests[signer] = modelRequest{officer, now}
	}
	var askers []int
	for _, signer := range slices.Sorted(maps.Keys(m.requests)) {
		if m.requests[signer].about == officer {
			askers = append(askers, signer)
		}
	}
	if len(askers) < 2 {
		return 0, ledger.Accepted
	}
	m.begin(officer, askers)
	return uint64(m.times[officer]), ledger.Accepted
}

func (m *suspensionModel) begin(officer int, askers []int) {
	m.signedBy[officer] = askers
	m.times[officer]++
	for _, spent := range append(askers, officer) {
		delete(m.requests, spent)
	}
	m.reader = m.reader && m.posts[officer]&treasurersPost == 0
	if m.posts[officer] == operatorsPost && len(m.serving(m.everyone(), operatorsPost)) == 0 {
		m.paused = false
	}
}

func (m *suspensionModel) everyone() (all []int) {
	for officer := range m.posts {
		all = append(all, officer)
	}
	return all
}

func (m *suspensionModel) reinstate(officer int, number uint32) ledger.Refusal {
	switch {
	case !m.suspended(officer):
		return ledger.NotSuspended
	case m.times[officer] != number:
		return ledger.Superseded
	}
	delete(m.signedBy, officer)
	return ledger.Accepted
}

func (m *suspensionModel) appoint(officer int, to post) {
	m.reader = m.reader && m.posts[officer]&^to&treasurersPost == 0
	if m.posts[officer] = to; to&(registrarsPost|treasurersPost) == 0 {
		delete(m.requests, officer)
	}
	if to == 0 {
		delete(m.signedBy, officer)
		maps.DeleteFunc(m.requests, func(_ int, r modelRequest) bool { return r.about == officer })
	}
}
