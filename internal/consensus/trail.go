package consensus

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/wire"
)

// A trail is the record of a history that outlasts its log. It lets a node that is ahead
// tell whether another's state is an earlier one of its own: see histories.go.
//
// Histories part only where a leader's term begins, so each term leaves up to two milestones:
// its first entry, and its first with any data. Two histories may use one term at one index,
// but that data has the leader's clock or a node's nonce in it.
type trail struct {
	milestones []milestone // in log order, and shared between copies
	term       uint64      // of the last
	blank      bool        // no entry of that term has had data
}

// A milestone's checksum covers its entry, and every milestone before it.
type milestone struct {
	index    uint64
	checksum uint32
}

// maxMilestones are those of 256 terms. They take about 3 KiB in every bookmark.
const maxMilestones = 512

// after returns the trail as it is once the next entry is committed.
func (t trail) after(entry *pb.Entry) trail {
	blank := len(entry.Data) == 0
	if entry.GetTerm() == t.term && (blank || !t.blank) {
		return t
	}
	kept := t.milestones[max(0, len(t.milestones)+1-maxMilestones):]
	milestones := append(slices.Clip(kept), t.last().next(entry))
	return trail{milestones: milestones, term: entry.GetTerm(), blank: blank}
}

// next returns the milestone that an entry leaves after this one.
func (m milestone) next(entry *pb.Entry) milestone {
	place := binary.BigEndian.AppendUint64(nil, entry.GetIndex())
	place = binary.BigEndian.AppendUint64(place, entry.GetTerm())
	checksum := crc32.Update(m.checksum, crc32.IEEETable, place)
	return milestone{entry.GetIndex(), crc32.Update(checksum, crc32.IEEETable, entry.Data)}
}

func (t trail) last() milestone {
	if len(t.milestones) == 0 {
		return milestone{}
	}
	return t.milestones[len(t.milestones)-1]
}

// reaches reports whether the trail goes back as far as an index.
func (t trail) reaches(index uint64) bool {
	return len(t.milestones) < maxMilestones || t.milestones[0].index <= index
}

// lastAt returns what was the last milestone at an index that the trail reaches.
func (t trail) lastAt(index uint64) milestone {
	for _, m := range slices.Backward(t.milestones) {
		if m.index <= index {
			return m
		}
	}
	return milestone{}
}

// deniesTerm reports whether the trail shows that an entry is not of some term. Every term but the
// founders' begins with a blank entry, which left one of the last two milestones before any other.
func (t trail) deniesTerm(index, term uint64) bool {
	if term <= 1 || t.lastAt(index) == (milestone{}) {
		return false
	}
	for range 2 {
		m := t.lastAt(index)
		if m.index == 0 {
			break
		}
		index = m.index - 1
		if !t.reaches(index) || t.lastAt(index).next(&pb.Entry{Index: &m.index, Term: &term}) == m {
			return false
		}
	}
	return true
}

func (t trail) append(data []byte) []byte {
	data = wire.AppendBool(binary.AppendUvarint(data, t.term), t.blank)
	data = binary.AppendUvarint(data, uint64(len(t.milestones)))
	var previous uint64
	for _, m := range t.milestones {
		data = m.append(data, previous)
		previous = m.index
	}
	return data
}

func readTrail(r *wire.Reader) trail {
	t := trail{term: r.Uvarint(), blank: r.Bool()}
	for range r.Count(maxMilestones) {
		t.milestones = append(t.milestones, readMilestone(r, t.last().index))
	}
	return t
}

// append gives the index as a distance from an earlier one.
func (m milestone) append(data []byte, from uint64) []byte {
	return binary.BigEndian.AppendUint32(binary.AppendUvarint(data, m.index-from), m.checksum)
}

func readMilestone(r *wire.Reader, from uint64) milestone {
	return milestone{index: from + r.Uvarint(), checksum: r.Uint32()}
}
