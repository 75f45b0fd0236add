package consensus

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/wire"
)

// A termChain is a hash chain over the starts of terms, which outlasts compaction. It lets a node that is ahead
// tell whether another's state is an earlier one of its own: see divergence.go.
//
// Histories diverge only where a leader's term begins, so each term leaves up to two links:
// its first entry, and its first with any data. Two histories may use one term at one index,
// but that data has the leader's clock or a node's nonce in it.
type termChain struct {
	links []chainLink // in log order, and shared between copies
	term  uint64      // of the last
	blank bool        // no entry of that term has had data
}

// A chainLink's checksum covers its entry, and every link before it.
type chainLink struct {
	index    uint64
	checksum uint32
}

// maxChainLinks are those of 256 terms. They take about 3 KiB in every applied state.
const maxChainLinks = 512

// after returns the term chain as it is once the next entry is committed.
func (t termChain) after(entry *pb.Entry) termChain {
	blank := len(entry.Data) == 0
	if entry.GetTerm() == t.term && (blank || !t.blank) {
		return t
	}
	kept := t.links[max(0, len(t.links)+1-maxChainLinks):]
	links := append(slices.Clip(kept), t.last().next(entry))
	return termChain{links: links, term: entry.GetTerm(), blank: blank}
}

// next returns the link that an entry leaves after this one.
func (m chainLink) next(entry *pb.Entry) chainLink {
	place := binary.BigEndian.AppendUint64(nil, entry.GetIndex())
	place = binary.BigEndian.AppendUint64(place, entry.GetTerm())
	checksum := crc32.Update(m.checksum, crc32.IEEETable, place)
	return chainLink{entry.GetIndex(), crc32.Update(checksum, crc32.IEEETable, entry.Data)}
}

func (t termChain) last() chainLink {
	if len(t.links) == 0 {
		return chainLink{}
	}
	return t.links[len(t.links)-1]
}

// reaches reports whether the term chain goes back as far as an index.
func (t termChain) reaches(index uint64) bool {
	return len(t.links) < maxChainLinks || t.links[0].index <= index
}

// lastAt returns what was the last link at an index that the term chain reaches.
func (t termChain) lastAt(index uint64) chainLink {
	for _, m := range slices.Backward(t.links) {
		if m.index <= index {
			return m
		}
	}
	return chainLink{}
}

// deniesTerm reports whether the term chain shows that an entry is not of some term. Every term but the
// founders' begins with a blank entry, which left one of the last two links before any other.
func (t termChain) deniesTerm(index, term uint64) bool {
	if term <= 1 || t.lastAt(index) == (chainLink{}) {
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

func (t termChain) append(data []byte) []byte {
	data = wire.AppendBool(binary.AppendUvarint(data, t.term), t.blank)
	data = binary.AppendUvarint(data, uint64(len(t.links)))
	var previous uint64
	for _, m := range t.links {
		data = m.append(data, previous)
		previous = m.index
	}
	return data
}

func readTermChain(r *wire.Reader) termChain {
	t := termChain{term: r.Uvarint(), blank: r.Bool()}
	for range r.Count(maxChainLinks) {
		t.links = append(t.links, readChainLink(r, t.last().index))
	}
	return t
}

// append gives the index as a distance from an earlier one.
func (m chainLink) append(data []byte, from uint64) []byte {
	return binary.BigEndian.AppendUint32(binary.AppendUvarint(data, m.index-from), m.checksum)
}

func readChainLink(r *wire.Reader, from uint64) chainLink {
	return chainLink{index: from + r.Uvarint(), checksum: r.Uint32()}
}
