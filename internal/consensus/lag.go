package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A follower answers only what it has itself applied, so one that is far behind
// says "busy" at once, and its clients go elsewhere. Far is laggardTicks, or so
// many entries that there is no need to wait and see.
const laggardEntries = 2000

// A lag times how long a follower takes to apply what the leader had applied.
type lag struct {
	target uint64
	since  int64
	late   bool
	bulk   []uint64
}

func (c *Core) behind() bool {
	return c.gap() > laggardEntries || c.lag.late && c.gap() > 0 || trialBehind > 0 && len(c.lag.bulk) > trialBehind && c.gap() > 0
}

func (l *lag) appended(entries []*pb.Entry) {
	kept, _ := slices.BinarySearch(l.bulk, entries[0].GetIndex())
	l.bulk = l.bulk[:kept]
	for _, e := range entries {
		if e.GetType() == pb.EntryNormal && len(e.Data) > 0 && Lane(e.Data[0]) == Bulk {
			l.bulk = append(l.bulk, e.GetIndex())
		}
	}
}

// gap returns how many more entries the leader was last heard to have applied.
func (c *Core) gap() uint64 {
	if c.leader == 0 {
		return 0
	}
	return max(c.peer(c.leader).applied, c.applying.at.Index) - c.applying.at.Index
}

func (c *Core) tickLag() {
	l, applied := &c.lag, c.applying.at.Index
	late := c.now-l.since > laggardTicks
	if applied >= l.target {
		l.target, l.since, l.late = applied+c.gap(), c.now, late
	} else if late {
		l.late = true
	}
}
