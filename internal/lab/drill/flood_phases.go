package drill

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/lab/drill/where"
	"kestrelsound.coop/islandline/internal/localnet"
)

// settledLeadIn is the end of the lead-in, in which the nodes have only their members.
const settledLeadIn = time.Second

// phases are those of a flood that have ended, if Options.Where asks for them.
type phases struct {
	reading sync.WaitGroup
	outage  measure.Span

	mu    sync.Mutex
	ended []where.Phase
	err   error
}

// endPhase returns at once. With Options.Down the only phase is the outage.
func (f *flooding) endPhase(ctx context.Context, name string) {
	if f.Down == 0 {
		f.readNodes(ctx, name, f.region.Nodes)
	}
}

// readOutage has the survivors read now, and again when the others boot. It returns at once.
func (f *flooding) readOutage(ctx context.Context, down []*localnet.Node) {
	if f.Where == "" {
		return
	}
	survivors := slices.DeleteFunc(slices.Clone(f.region.Nodes), func(node *localnet.Node) bool { return slices.Contains(down, node) })
	f.phases.outage = measure.Span{From: record.Now(), Until: record.Now().Add(f.DownFor)}
	f.readNodes(ctx, "before the outage", survivors)
	f.phases.reading.Go(func() {
		Sleep(ctx, f.DownFor)
		f.readNodes(ctx, "the outage", survivors)
	})
}

// readNodes returns at once. Each node is then asked for a read, which it answers when it has
// applied the whole phase, and for its metrics.
func (f *flooding) readNodes(ctx context.Context, name string, nodes []*localnet.Node) {
	if f.Where == "" {
		return
	}
	p, phase := &f.phases, where.Phase{Name: name, Nodes: make([]where.Reading, len(nodes))}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ended = append(p.ended, phase)
	for i, node := range nodes {
		p.reading.Go(func() {
			var behind error
			if f.Down == 0 { // Survivors may be too crowded to answer, and their phase ends by the clock.
				behind = f.caughtUp(ctx, node)
			}
			at := record.Now()
			metrics, err := f.profiler.monitors[node].metrics()
			p.mu.Lock()
			defer p.mu.Unlock()
			phase.Nodes[i] = where.Reading{Node: slices.Index(f.region.Nodes, node), At: at, Metrics: metrics}
			p.err = errors.Join(p.err, behind, err)
		})
	}
}

func (f *flooding) writeWhere(r *record.Record) error {
	f.phases.reading.Wait()
	if f.Where == "" || f.phases.err != nil {
		return f.phases.err
	}
	from, until, span, certificates := r.Drain.From, r.Drain.Until, duringDrain(r), f.certificates
	if f.Down > 0 {
		span, certificates = f.phases.outage, 0
		from, until = span.From, span.Until
	}
	flood := where.Flood{
		From: from, Until: until, Certificates: certificates, Phases: f.phases.ended,
		Cores:  float64(cmp.Or(f.NodeCores, usualNodeCores)),
		Before: f.watch.Cores(from.Add(-settledLeadIn-measure.SampleEvery), from.Add(-measure.SampleEvery))[1:],
		Busy:   f.watch.Cores(from, until)[1:], Kernel: f.watch.KernelCores(from, until)[1:],
		Waits: measure.Waits(r.Orders, span),
	}
	return os.WriteFile(f.Where, []byte(flood.Tables()), 0o644)
}
