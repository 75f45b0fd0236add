package consensus

import (
	"bytes"
	"encoding/json"
	"slices"
	"sync"
)

// A diary is a Machine that lists what it is given. A proposal's result is its
// place in the list, and one that is a JSON array also sets the members.
type diary struct {
	mu             sync.Mutex
	state, flushed diaryState
	onApply        func(place int, line string, time int64)
	onOutage       func(outage int64)
}

type diaryState struct {
	Lines        []string
	Members      []NodeID
	Index        uint64
	AppliedState []byte
}

// reopened returns the diary as a restart would find it.
func (d *diary) reopened() *diary {
	d.mu.Lock()
	defer d.mu.Unlock()
	state := d.flushed
	state.Lines = slices.Clip(state.Lines)
	return &diary{state: state, flushed: state}
}

func (d *diary) lines() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.state.Lines
}

func (d *diary) AppliedState() []byte { return d.state.AppliedState }
func (d *diary) Durable() uint64      { return d.flushed.Index }
func (d *diary) Members() []NodeID    { return d.state.Members }

// Successor takes it that each list's newcomers replace those that it leaves out, in order.
func (d *diary) Successor(former NodeID) NodeID {
	holder := former
	before := []NodeID{1, 2, 3, 4, 5}
	for _, line := range d.state.Lines {
		var after []NodeID
		if json.Unmarshal([]byte(line), &after) != nil {
			continue
		}
		newcomers := without(after, before)
		if i := slices.Index(without(before, after), holder); i >= 0 && i < len(newcomers) {
			holder = newcomers[i]
		}
		before = after
	}
	if holder == former {
		return 0
	}
	return holder
}

func (d *diary) Flush() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.flushed = d.state
}

func (d *diary) Apply(run Run) (results []any, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, entry := range run.Entries {
		if d.onOutage != nil {
			d.onOutage(entry.Outage)
		}
		for _, proposal := range entry.Proposals {
			if d.onApply != nil {
				d.onApply(len(d.state.Lines), string(proposal), entry.Time)
			}
			results = append(results, len(d.state.Lines))
			d.state.Lines = append(d.state.Lines, string(proposal))
			if bytes.HasPrefix(proposal, []byte("[")) {
				d.state.Members = nil
				err = json.Unmarshal(proposal, &d.state.Members)
			}
		}
	}
	d.state.Index, d.state.AppliedState = run.Index, run.AppliedState
	return results, err
}

// snapshot returns the diary's state, which later entries leave as it is.
func (d *diary) snapshot() diaryState {
	d.mu.Lock()
	defer d.mu.Unlock()
	state := d.state
	state.Lines = slices.Clone(state.Lines)
	return state
}

// installer returns what Restore needs to make a snapshot the diary's state.
func (d *diary) installer(state diaryState) func() error {
	return func() error {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.state, d.flushed = state, state
		return nil
	}
}
