package drill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

const (
	// probeEvery is the mean. Probes come at random, so that they keep step with nothing.
	probeEvery    = 100 * time.Millisecond
	probePatience = 5 * time.Second
)

// A backupWatch measures how far a region's backup follower is behind, and what it costs.
// A nil one measures nothing.
type backupWatch struct {
	region  *localnet.Region
	process *measure.Watch
	stop    context.CancelFunc
	probing sync.WaitGroup

	mu sync.Mutex
	// Each probe is due when it was sent, and done once the follower had all before it.
	probes []record.Read
}

// followBackup starts a region's follower on the drill's own cores, and waits until it has a copy.
func (d *Drill) followBackup(ctx context.Context, region *localnet.Region) error {
	copying, cancel := context.WithTimeout(ctx, harbourPatience)
	defer cancel()
	if err := region.StartFollower(copying); err != nil {
		return err
	}
	if err := region.WaitCopied(copying); err != nil {
		return fmt.Errorf("the backup did not begin to follow: %w", err)
	}
	d.Sayf("a backup follows %s", region.Name)
	w := &backupWatch{region: region, process: measure.NewWatch(func() []int { return []int{region.FollowerPID()} })}
	ctx, w.stop = context.WithCancel(ctx)
	w.probing.Go(func() {
		for Sleep(ctx, rand.N(2*probeEvery)) {
			w.probing.Go(func() { w.probe(ctx, region.Nodes[rand.N(len(region.Nodes))]) })
		}
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	d.backup = w
	d.undo = append(d.undo, func() error {
		w.end()
		w.process.Close()
		return nil
	})
	return nil
}

// probe times a node's word that all is copied. If the node tires of waiting, its own
// account of the lag is taken. One that does not answer says nothing about the follower.
func (w *backupWatch) probe(ctx context.Context, node *localnet.Node) {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	asked, sent := node.Client().Once(), record.Now()
	answer, err := asked.Copied(ctx)
	if err != nil {
		return
	}
	probe := record.Read{Call: record.Call{Due: sent, Done: record.Now()}, Timed: true, Answered: answer.Following}
	if !answer.Copied {
		if status, err := asked.As(w.region.Operator).Status(ctx); err == nil && status.Backups.Follower != nil {
			probe.Done = max(probe.Done, sent.Add(time.Duration(status.Backups.Follower.LagMillis)*time.Millisecond))
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.probes = append(w.probes, probe)
}

func (w *backupWatch) end() {
	if w != nil {
		w.stop()
		w.probing.Wait()
	}
}

// figures describe the time in which payments were measured. Call end first.
func (w *backupWatch) figures(l measure.Latency) Figures {
	if w == nil {
		return nil
	}
	lag := measure.Reads(w.probes, measure.Span{From: l.First, Until: l.End})
	if lag.Due == 0 {
		lag.P99 = measure.Never
	}
	return Figures{{"backup_lag_p99_ms", lag.P99}, {"backup_cores", w.process.Cores(l.First, l.End)[0]}}
}
