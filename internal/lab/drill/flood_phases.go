package drill

import (
	"cmp"
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/lab/drill/where"
)

// settledLeadIn is the end of the lead-in, in which the nodes have only their members.
const settledLeadIn = time.Second

// phases are those of a flood that have ended, if Options.Where asks for them.
type phases struct {
	reading sync.WaitGroup

	mu    sync.Mutex
	ended []where.Phase
	err   error
}

// endPhase returns at once. Each node is then asked for a read, which it answers when it has
// applied the whole phase, and for its metrics.
func (f *flooding) endPhase(ctx context.Context, name string) {
	if f.Where == "" {
		return
	}
	p, phase := &f.phases, where.Phase{Name: name, Nodes: make([]where.Reading, len(f.region.Nodes))}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ended = append(p.ended, phase)
	for i, node := range f.region.Nodes {
		p.reading.Go(func() {
			behind := f.caughtUp(ctx, node)
			at := record.Now()
			metrics, err := f.profiler.monitors[node].metrics()
			p.mu.Lock()
			defer p.mu.Unlock()
			phase.Nodes[i], p.err = where.Reading{At: at, Metrics: metrics}, errors.Join(p.err, behind, err)
		})
	}
}

func (f *flooding) writeWhere(r *record.Record) error {
	f.phases.reading.Wait()
	if f.Where == "" || f.phases.err != nil {
		return f.phases.err
	}
	from, until, span := r.Drain.From, r.Drain.Until, duringDrain(r)
	flood := where.Flood{
		From: from, Until: until, Certificates: f.certificates, Phases: f.phases.ended,
		Cores:  float64(cmp.Or(f.NodeCores, usualNodeCores)),
		Before: f.watch.Cores(from.Add(-settledLeadIn-measure.SampleEvery), from.Add(-measure.SampleEvery))[1:],
		Busy:   f.watch.Cores(from, until)[1:], Kernel: f.watch.KernelCores(from, until)[1:],
		Waits: measure.Waits(r.Orders, span),
	}
	return os.WriteFile(f.Where, []byte(flood.Tables()), 0o644)
}
