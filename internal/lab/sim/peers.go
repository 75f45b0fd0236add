package sim

import (
	"errors"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/replica"
)

// The simulation has no TLS, but it shows the keys that TLS would, and each end's
// node.Directory decides. Every message is judged, and not just every connection.

// homeFiles are what a node keeps apart from its data.
type homeFiles struct {
	amendments uint64 // how many
	swaps      [][]byte
	departed   []charter.NodeID
}

func (m *member) openDirectory(local *replica.Replica) *node.Directory {
	known := m.editions[m.kept.amendments].charter.WithSwaps(m.kept.swaps)
	if known.Region(m.region.id).Node(m.id) == nil {
		m.note("node restarted while being replaced", m)
	}
	return node.NewDirectory(local, known, m.amendments[:known.Number], m.kept.departed)
}

// A call is what one end of a handshake shows, and demands.
type call struct {
	from     charter.NodeID
	shown    charter.Key
	expected *charter.Node
}

func (m *member) dial(to charter.NodeID) call {
	return call{m.id, m.boot.directory.OwnSecret().Key(), m.boot.directory.Find(to)}
}

func (c call) admittedBy(b *boot) bool {
	from, known := b.directory.Identify(c.shown)
	return known && from == c.from && c.expected != nil && c.expected.TLSKey == b.directory.OwnSecret().Key()
}

func (m *member) speaksTo(to *member) bool {
	return m == to || to.boot != nil && m.dial(to.id).admittedBy(to.boot)
}

// keepInTouch does each second what a node's chores do.
func (m *member) keepInTouch(b *boot) {
	status := b.core.Status()
	b.directory.Review(status)
	m.checkDeparted(b, status)
	if status.Ready {
		m.kept.amendments = max(m.kept.amendments, b.Charter().Number)
		m.kept.swaps = b.Charter().WithSwaps(m.kept.swaps).SignedSwaps()
		m.kept.departed = b.directory.Departed()
	}
	for _, entry := range b.directory.Unheard(status) {
		m.swapNews(b, m.member(entry.ID))
	}
	m.reportHandicap(b)
	m.later(second, m.keepInTouch)
}

var errUnreachable = errors.New("that node cannot be reached")

func (m *member) swapNews(b *boot, peer *member) {
	if peer == nil || !peer.awake() || !m.reaches(peer) || !peer.reaches(m) {
		return
	}
	behind := b.directory.Newest().Number != peer.boot.directory.Newest().Number
	err := b.directory.SwapNews(func(news []byte) ([]byte, error) {
		if !m.calm && m.chance(m.settings.LossPercent) {
			return nil, errUnreachable
		}
		return peer.boot.directory.AnswerNews(news)
	})
	if err == errUnreachable {
		return
	}
	m.must(err, "swapping news")
	if behind {
		m.note("amendment learnt from a stranger", m, peer)
	}
}

// checkDeparted tries the key of each node that this one has seen depart, as its thief would.
func (m *member) checkDeparted(b *boot, status consensus.Status) {
	for _, id := range m.kept.departed {
		if _, known := b.directory.Identify(m.charter.LastEntry(m.region.id, id).TLSKey); known {
			m.fail("%v takes the key of node %d, which it saw depart", m, id)
		}
		if slices.Contains(status.Voters, uint64(id)) {
			m.note("departed node shut out of an old disk", m)
		}
	}
}

func (m *member) reportHandicap(b *boot) {
	b.core.SetPenalty(node.PenaltyOf(b.Replica))
	if b.ledKeyless && !m.leads() && b.core.Status().LeaderPenalty < node.PenaltyOf(b.Replica) && m.lacksNewestKey() {
		m.note("keyless leader handed over", m)
	}
	b.ledKeyless = m.leads() && !b.CanSeal()
}

// leaderCanSeal reports whether links, which only a leader keeps, would carry cargo.
func (r *region) leaderCanSeal() bool {
	return !slices.ContainsFunc(r.members, func(m *member) bool { return m.leads() && !m.boot.CanSeal() })
}
