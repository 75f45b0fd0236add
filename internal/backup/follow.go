package backup

import (
	"context"
	"errors"
	"log/slog"
	"time"
)

const (
	// pollInterval is the least time between polls that keep up. It adds that much to the lag at worst,
	// and bounds the follower's syncs, and its requests of a node, at fifty a second.
	pollInterval = 20 * time.Millisecond
	// A follower that no node will answer waits longer and longer between attempts, up to these.
	maxLogPause  = time.Second
	maxBasePause = 30 * time.Second
	// complaintInterval is how often a lasting failure is logged.
	complaintInterval = time.Minute
)

// Run is the shell around a Follower. It follows until ctx ends, which must also end any call of a node.
// No failure stops it: a drive or a region may come back, and meanwhile the nodes raise the alarm.
func (f *Follower) Run(ctx context.Context, nodes []Node, log *slog.Logger) {
	polls := rota{nodes: nodes, log: log, what: "the log", maxPause: maxLogPause}
	bases := rota{nodes: nodes, log: log, what: "a base", maxPause: maxBasePause}
	ran, running, damaged, following := make(chan *BaseJob), false, false, ""
	for ctx.Err() == nil {
		began := time.Now()
		pace, err := f.Poll(polls.node())
		if ctx.Err() != nil {
			break
		}
		polls.note(err)
		next := polls.notBefore
		if err == nil && pace != AtOnce {
			next = began.Add(pollInterval)
		}
		if path, head := f.Head(); path != following && head.Index > 0 {
			following = path
			log.Info("following", "copy", path, "lineage", head.ClusterID, "entry", head.Index)
		}
		if fault, doubts := errors.AsType[fileFault](err); doubts {
			log.Warn("reading the copy again", "because", fault)
		}
		damage := f.Damage()
		if damage != nil && !damaged {
			log.Error("THE COPY IS DAMAGED: nothing counts as copied until a new base has come. Check the drive", "error", damage)
		}
		damaged = damage != nil
		if !running && time.Now().After(bases.notBefore) {
			if job := f.DueBase(); job != nil {
				running = true
				go func(from Node) { job.Run(from); ran <- job }(bases.node())
			}
		}
		select {
		case job := <-ran:
			running = false
			if err := f.FinishBase(job); ctx.Err() == nil && bases.note(err) {
				log.Info("took a new base")
			}
		case <-time.After(time.Until(next)):
		case <-ctx.Done():
		}
	}
	if running {
		<-ran
	}
}

// A rota stays with one node until that fails, and pauses once all have.
type rota struct {
	nodes    []Node
	log      *slog.Logger
	what     string
	maxPause time.Duration

	turn, failures        int
	notBefore, complained time.Time
}

func (r *rota) node() Node { return r.nodes[r.turn] }

func (r *rota) note(err error) (succeeded bool) {
	if err == nil {
		if !r.complained.IsZero() {
			r.log.Info("can copy " + r.what + " again")
		}
		r.failures, r.complained = 0, time.Time{}
		return true
	}
	r.turn, r.failures = (r.turn+1)%len(r.nodes), r.failures+1
	if errors.Is(err, ErrOtherHistory) {
		r.log.Error("THE REGION HAS CONTRADICTED THIS COPY: both histories are kept, and it is told to stop certifying", "error", err)
	}
	if r.failures%len(r.nodes) == 0 {
		r.notBefore = time.Now().Add(min(pollInterval<<min(r.failures/len(r.nodes), 20), r.maxPause))
		if time.Since(r.complained) > complaintInterval {
			r.complained = time.Now()
			r.log.Warn("cannot copy "+r.what+" from any node", "last_error", err)
		}
	}
	return false
}
