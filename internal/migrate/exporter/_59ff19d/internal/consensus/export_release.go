package consensus

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"
)

// ReplayAll applies all of a stopped node's log, and returns where that ends. Unless it is whole, the node once held more.
func ReplayAll(config DiskConfig, machine Machine) (term, index uint64, whole bool, err error) {
	applier, err := NewApplier(machine)
	if err != nil {
		return 0, 0, false, err
	}
	log, err := config.openLog(0)
	if err != nil {
		return 0, 0, false, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()

	first, _ := log.FirstIndex()
	last, _ := log.LastIndex()
	newest, _ := log.Stamps()
	whole = !log.Damaged() && !log.State().Lost && newest.Sequence != 0 && applier.at.Index+1 >= first
	if term, err := log.Term(applier.at.Index); err != nil || term != applier.at.Term {
		last = 0 // The log does not lead on from the Machine's state.
	}
	for applier.at.Index < last {
		entries, err := log.Entries(applier.at.Index+1, last+1, 1<<20)
		if err != nil {
			return 0, 0, false, err
		}
		job := &Job{}
		for _, raw := range entries {
			e, err := decodeEntry(raw)
			if err != nil {
				return 0, 0, false, err
			}
			if len(e.Proposals) > 0 {
				job.entries = append(job.entries, e.Entry)
			}
			e.members = &pb.ConfState{}
			job.end = e.bookmark()
		}
		if _, err := applier.Apply(job); err != nil {
			return 0, 0, false, err
		}
	}
	return applier.at.Term, applier.at.Index, whole, nil
}
