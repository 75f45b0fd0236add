package drill

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/internal/lab/drill/hostile"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// newGang makes room in the plan for the attackers. It returns nil unless the options ask for them.
func (d *Drill) newGang(plan *localnet.Plan) (*hostile.Gang, error) {
	if !d.Hostile && len(d.Attacks) == 0 {
		return nil, nil
	}
	if d.Network != "" {
		return nil, errors.New("a drill attacks only nodes that it has started itself")
	}
	gang, err := hostile.New(d.Attacks, cmp.Or(d.Force, min(d.Scale, 1)))
	if err != nil {
		return nil, err
	}
	d.undo = append(d.undo, gang.Close)
	return gang, gang.Extend(plan)
}

func (f *flooding) prepareAttacks(ctx context.Context) error {
	if f.gang == nil {
		return nil
	}
	f.Sayf("preparing the attacks")
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return f.gang.Prepare(ctx, f.Net, f.region, f.Record)
}

// drainUnderAttack is drain, beside the attacks if there are any. With Options.For
// they go on for at least that long, and all of that time counts.
func (f *flooding) drainUnderAttack(ctx context.Context) error {
	if f.gang == nil {
		return f.drain(ctx)
	}
	start := record.Now()
	f.gang.Start(ctx)
	err := f.drain(ctx)
	Sleep(ctx, f.For-record.Now().Sub(start))
	f.Measure(start, record.Now())
	err = errors.Join(err, f.gang.Stop(ctx))
	f.Sayf("the attacks have ended")
	counts := f.gang.Judge(ctx)
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		f.Figure("attack_"+strings.ReplaceAll(name, "-", "_"), counts[name])
	}
	return err
}
