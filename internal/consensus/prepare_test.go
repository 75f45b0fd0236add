package consensus

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/clock"
)

// A copyist prepares a proposal by remembering it.
type copyist struct{ copied []string }

func (c *copyist) Prepare(proposal []byte) any {
	c.copied = append(c.copied, string(proposal))
	return string(proposal)
}

func entryOf(index uint64, lane Lane, text string) *pb.Entry {
	entry := proposalsEntry(lane, clock.Stamp{}, [][]byte{encodeBatch(batchID{}, []proposal{{data: []byte(text)}}, 0)}, 0)
	entry.Index = &index
	return entry
}

func suppliedFor(f *prepareQueue, raw *pb.Entry) []any {
	e, _ := decodeEntry(raw)
	job := &Job{entries: []Entry{e.Entry}, end: e.appliedState()}
	f.supply(job)
	return job.entries[0].Prepared
}

func TestOnlyTheNextFewBulkEntriesArePreparedAndEachOnce(t *testing.T) {
	machine, log := new(copyist), []*pb.Entry{entryOf(1, Urgent, "urgent")}
	for index := uint64(2); index < 3*preparedAhead; index++ {
		log = append(log, entryOf(index, Bulk, fmt.Sprint(index)))
	}
	f := &prepareQueue{machine: machine}
	f.see(log)
	if f.prepareNext(); len(machine.copied) != preparedAhead {
		t.Fatalf("prepared %q", machine.copied)
	}
	for _, raw := range log[1:] {
		if got := suppliedFor(f, raw); !slices.Equal(got, []any{fmt.Sprint(raw.GetIndex())}) {
			t.Errorf("entry %d got %q", raw.GetIndex(), got)
		}
	}
	if len(machine.copied) != len(log)-1 || len(f.entries) > 0 {
		t.Errorf("prepared %q, and still holds %d", machine.copied, len(f.entries))
	}
}

func TestAnEntryNeverGetsWhatWasPreparedForAnotherAtItsIndex(t *testing.T) {
	f := &prepareQueue{machine: new(copyist)}
	f.see([]*pb.Entry{entryOf(1, Bulk, "deposed"), entryOf(2, Bulk, "deposed")})
	f.prepareNext()
	f.see([]*pb.Entry{entryOf(2, Bulk, "elected")})
	if got := suppliedFor(f, entryOf(1, Bulk, "unseen")); got != nil {
		t.Errorf("entry 1 got %q", got)
	}
	if got := suppliedFor(f, entryOf(2, Bulk, "elected")); !slices.Equal(got, []any{"elected"}) {
		t.Errorf("entry 2 got %q", got)
	}
}
