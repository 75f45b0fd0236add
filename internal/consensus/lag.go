package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A follower answers only what it has itself applied, so one that is far behind
// says "busy" at once, and its clients go elsewhere. Far is laggardTicks, or so
// many entries that there is no need to wait and see: fewer if they have not even
// come, since arrears are rationed. It is also laggardBulk entries, which is more
// than the leader's window holds, since then a majority is ahead. A node that has lost its
// data, or needs a snapshot, is always far behind.
const (
	laggardTicks   = 10
	laggardEntries = 2000
	missedEntries  = 32
	laggardBulk    = 8
)

// A lag times how long a follower takes to apply what the leader had applied.
type lag struct {
	target uint64
	since  int64
	late   bool
	bulk   []uint64 // the indexes of the bulk entries that have come, until they are applied
}

func (c *Core) behind() bool {
	if c.stranded() || c.belowFloor() || c.self.standing == Lost {
		return true
	}
	gap := c.gap()
	inArrears := c.applying.at.Index+gap > c.last+missedEntries
	return gap > laggardEntries || gap > 0 && (inArrears || c.lag.late || len(c.lag.bulk) > laggardBulk)
}

// lagging reports whether a member would do better at another node.
func (c *Core) lagging() bool { return c.behind() || c.gauge.plainlySlow && c.leading == nil }

// appended notes entries, which replace any that the log held from their place on.
func (l *lag) appended(entries []*pb.Entry) {
	kept, _ := slices.BinarySearch(l.bulk, entries[0].GetIndex())
	l.bulk = l.bulk[:kept]
	for _, entry := range entries {
		if isBulk(entry) {
			l.bulk = append(l.bulk, entry.GetIndex())
		}
	}
}

func (l *lag) applied(upTo uint64) {
	takeWhile(&l.bulk, func(index uint64) bool { return index <= upTo })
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
