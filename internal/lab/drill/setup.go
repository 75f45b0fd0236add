package drill

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/localnet"
)

// mainJob lists the scenarios that measure a region as the manual sets it up.
var mainJob = []string{"steady", "flood", "market", "peak", "overload", "aged", "fire"}

func checkSetUp(o Options) error {
	switch {
	case o.Network != "" && (o.MarkDir != "" || o.Level1 || o.NodeCores != 0 || o.OwnHandshake || o.MTU != 0):
		return errors.New("--mark-dir, --level-1, --node-cores, --mtu and --own-handshake are for nodes that the drill starts")
	case o.NodeCores < 0:
		return errors.New("--node-cores takes a number above zero")
	case o.MarkDir != "" && !o.Marks:
		return errors.New("--mark-dir cannot go with --no-marks")
	}
	return nil
}

func (d *Drill) planMarks(plan *localnet.Plan) error {
	plan.StickSync = d.Stick
	plan.Sticks = d.Stick > 0 || d.MarkDir != "" || d.Marks && slices.Contains(mainJob, d.scenario)
	switch {
	case !plan.Sticks:
		d.machine.set(Figure{"marks", "memory"})
	case d.MarkDir == "":
		d.machine.set(Figure{"marks", "own disk"})
	default:
		d.machine.set(Figure{"marks", d.MarkDir})
		root, err := os.MkdirTemp(d.MarkDir, "drill-marks-")
		if err != nil {
			return err
		}
		d.undo = append(d.undo, func() error { return os.RemoveAll(root) })
		plan.StickRoot, err = filepath.Abs(root)
		return err
	}
	return nil
}

func (d *Drill) planHandshake(plan *localnet.Plan) {
	if !d.OwnHandshake {
		return
	}
	d.machine.set(Figure{"handshake", "own"})
	tune := plan.Tune
	plan.Tune = func(region string, node int, config *home.Config) {
		config.OwnHandshake = true
		if tune != nil {
			tune(region, node, config)
		}
	}
}

// followAsPrescribed gives a region of the main job its backup follower. Level 1 has
// none, and nodes that run elsewhere have whatever their operator gave them.
func (d *Drill) followAsPrescribed(ctx context.Context, region *localnet.Region) error {
	if !d.Follower || !slices.Contains(mainJob, d.scenario) || d.Level1 || d.Old != "" || d.Network != "" {
		return nil
	}
	return d.followBackup(ctx, region)
}
