package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/clock"
)

func TestAnOutageIsToldAgainIfItsEntryIsLost(t *testing.T) {
	const week = 7 * 86_400_000
	c := &Core{config: CoreConfig{Steady: func() int64 { return 0 }}}
	back := clock.Stamp{Date: week, Outage: week, Set: true}
	later := back.After(1)
	at := func(index uint64, entry *pb.Entry) []*pb.Entry {
		entry.Index = &index
		return []*pb.Entry{entry}
	}
	for _, step := range []struct {
		what    string
		entries []*pb.Entry
		want    int64
	}{
		{"its entry is logged", at(8, proposalsEntry(Urgent, back, nil, 0)), 0},
		{"another follows", at(9, proposalsEntry(Urgent, later, nil, 0)), 0},
		{"a new leader's first entry replaces both", at(8, &pb.Entry{}), week},
		{"it is logged again", at(9, proposalsEntry(Urgent, back, nil, 0)), 0},
	} {
		c.noteStamps(step.entries)
		if got := c.outageUntil(later); got != step.want {
			t.Errorf("after %s, the next stamp tells of an outage of %d", step.what, got)
		}
	}
}
