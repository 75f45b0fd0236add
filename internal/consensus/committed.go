package consensus

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
	"kestrelsound.coop/islandline/internal/wire"
)

// A Cursor names one entry of one history, for a reader outside the region. It reveals nothing of the entry's content.
type Cursor struct {
	ClusterID ClusterID `json:"lineage,omitzero"`
	Index     uint64    `json:"index"`
	Term      uint64    `json:"term"`
	// Hash begins the entry's SHA-256. It is zero if the log no longer had the entry.
	Hash uint64 `json:"hash"`
	// ChainIndex and ChainChecksum are the term chain's last link at that entry, or zero if that was not known.
	ChainIndex    uint64 `json:"milestone_index"`
	ChainChecksum uint32 `json:"milestone_checksum"`
}

// Append appends what ReadCursor reads.
func (c Cursor) Append(to []byte) []byte {
	to = binary.BigEndian.AppendUint64(to, uint64(c.ClusterID))
	to = binary.AppendUvarint(binary.AppendUvarint(to, c.Index), c.Term)
	return c.chainLink().append(binary.BigEndian.AppendUint64(to, c.Hash), 0)
}

// ReadCursor reads a Cursor.
func ReadCursor(r *wire.Reader) Cursor {
	c := Cursor{ClusterID: ClusterID(r.Uint64()), Index: r.Uvarint(), Term: r.Uvarint(), Hash: r.Uint64()}
	last := readChainLink(r, 0)
	c.ChainIndex, c.ChainChecksum = last.index, last.checksum
	return c
}

func (c Cursor) chainLink() chainLink { return chainLink{c.ChainIndex, c.ChainChecksum} }

func (c Cursor) point() raftlog.Point { return raftlog.Point{Index: c.Index, Term: c.Term} }

// Matches reports whether two cursors name the same entry, by all that both of them know.
func (c Cursor) Matches(other Cursor) bool {
	return c.ClusterID == other.ClusterID && c.point() == other.point() &&
		(c.Hash == 0 || other.Hash == 0 || c.Hash == other.Hash) &&
		(c.ChainIndex == 0 || other.ChainIndex == 0 || c.chainLink() == other.chainLink())
}

var (
	// ErrTrimmed means that the log no longer has the entry after a cursor.
	ErrTrimmed = errors.New("the log has been trimmed beyond that entry")
	// ErrContradicted means that the committed log does not hold a cursor's entry.
	ErrContradicted = errors.New("the region has not committed that entry")
	errLogBehind    = errors.New("the log has yet to follow the snapshot that this node was sent")
)

// A CommittedLog is the log as far as a node had applied it at one moment.
// Any goroutine may read it, while the Core goes on.
type CommittedLog struct {
	log *raftlog.Log
	end appliedState
}

// CommittedLog returns the log as far as it is applied.
func (c *Core) CommittedLog() CommittedLog { return CommittedLog{c.storage.Log, c.applying.at} }

// CommittedLog returns the log as far as it is applied, once that is beyond an index or ctx has ended.
func (r *Runner) CommittedLog(ctx context.Context, beyond uint64) (log CommittedLog) {
	_ = r.await(ctx, func(c *Core) bool {
		log = c.CommittedLog()
		return log.End() > beyond
	})
	return log
}

// ClusterID returns that of the log.
func (l CommittedLog) ClusterID() ClusterID { return l.end.clusterID }

// End returns the index of the last entry.
func (l CommittedLog) End() uint64 { return l.end.Index }

// Check returns ErrContradicted if the log is known not to pass through a cursor of its cluster.
// It does so for one beyond its End too, so the node must first have passed a barrier.
func (l CommittedLog) Check(c Cursor) error {
	if c.Index > l.end.Index || l.end.history().excludes(c.point()) || c.ChainIndex != 0 && l.end.rulesOut(c.Index, c.chainLink()) {
		return ErrContradicted
	}
	entries, err := l.entries(c.Index, 0)
	if errors.Is(err, ErrTrimmed) {
		return nil
	}
	if err == nil && !l.cursorOf(entries[0]).Matches(c) {
		return ErrContradicted
	}
	return err
}

// Trimmed reports whether the log no longer has an entry, so that Check can go only by its term.
func (l CommittedLog) Trimmed(index uint64) bool {
	first, _ := l.log.FirstIndex()
	return index < first
}

// CursorAt returns the cursor of a Machine's applied state, which is of this log.
func (l CommittedLog) CursorAt(machineState []byte) (Cursor, error) {
	at, err := decodeAppliedState(machineState)
	if err != nil {
		return Cursor{}, err
	}
	last := at.termChain.last()
	c := Cursor{ClusterID: at.clusterID, Index: at.Index, Term: at.Term, ChainIndex: last.index, ChainChecksum: last.checksum}
	if entries, err := l.log.Entries(at.Index, at.Index+1, 0); err == nil && entries[0].GetTerm() == at.Term {
		c.Hash = hashOf(entries[0])
	}
	return c, nil
}

// An Excerpt is consecutive committed entries.
type Excerpt struct {
	// Entries is for [Applier.ApplyExcerpt], and is empty if there are none.
	Entries []byte
	Last    Cursor
	// Time is the newest date on any of them, or zero.
	Time int64
}

// After returns about maxBytes of the entries that follow a cursor, which has passed Check.
// The log's writer waits while old entries are read, so keep maxBytes small.
func (l CommittedLog) After(c Cursor, maxBytes uint64) (Excerpt, error) {
	if c.Index >= l.end.Index {
		return Excerpt{Last: c}, nil
	}
	entries, err := l.entries(c.Index+1, maxBytes)
	if err != nil {
		return Excerpt{}, err
	}
	room := binary.MaxVarintLen64
	for _, entry := range entries {
		room += 2*binary.MaxVarintLen64 + len(entry.Data)
	}
	excerpt := Excerpt{Entries: binary.AppendUvarint(make([]byte, 0, room), c.Index+1), Last: l.cursorOf(entries[len(entries)-1])}
	for _, entry := range entries {
		excerpt.Entries = append(binary.AppendUvarint(excerpt.Entries, entry.GetTerm()), byte(entry.GetType()))
		excerpt.Entries = wire.AppendBytes(excerpt.Entries, entry.Data)
		if stamp, stamped := stampOf(entry); stamped {
			excerpt.Time = stamp.Date
		}
	}
	return excerpt, nil
}

// entries reads only a log that leads to the Machine's state. Just after a snapshot
// the log may still be an older one, whose last entries were never committed.
func (l CommittedLog) entries(from, maxBytes uint64) ([]*pb.Entry, error) {
	if term, err := l.log.Term(l.end.Index); err != nil || term != l.end.Term {
		return nil, errLogBehind
	}
	entries, err := l.log.Entries(from, l.end.Index+1, maxBytes)
	if errors.Is(err, raft.ErrCompacted) {
		return nil, ErrTrimmed
	}
	return entries, err
}

func (l CommittedLog) cursorOf(entry *pb.Entry) Cursor {
	last := l.end.termChain.lastAt(entry.GetIndex())
	return Cursor{l.end.clusterID, entry.GetIndex(), entry.GetTerm(), hashOf(entry), last.index, last.checksum}
}

func hashOf(entry *pb.Entry) uint64 {
	sum := sha256.Sum256(entry.Data)
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// ApplyExcerpt applies those of an Excerpt's entries that the Machine lacks. Like Replay, it
// leaves an applied state that names no members, so the Machine can only begin a new cluster.
func (a *Applier) ApplyExcerpt(entries []byte) error {
	r, job := wire.NewReader(entries), &Job{}
	first := r.Uvarint()
	if first > a.at.Index+1 {
		return fmt.Errorf("entries %d to %d are missing", a.at.Index+1, first-1)
	}
	for index := first; r.Len() > 0; index++ {
		raw := &pb.Entry{Index: new(index), Term: new(r.Uvarint()), Type: new(pb.EntryType(r.Byte())), Data: r.Bytes(len(entries))}
		e, err := decodeEntry(raw)
		if err := errors.Join(r.Err(), err); err != nil {
			return err
		}
		if index == a.at.Index && raw.GetTerm() != a.at.Term {
			return fmt.Errorf("entry %d is of another history", index)
		}
		e.members, e.clusterID = &pb.ConfState{}, a.at.clusterID
		job.add(&e)
	}
	_, err := a.Apply(job)
	return err
}
