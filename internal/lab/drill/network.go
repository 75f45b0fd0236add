package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/load"
	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

const (
	usualNodeCores = 2
	// patience bounds each wait for something that is promised to happen. It is
	// long enough that only a network which is stuck runs out of it.
	patience = 5 * time.Minute
)

// Start lays out the plan and starts its nodes, or with Options.Network, opens
// the layout of nodes that are running elsewhere.
func (d *Drill) Start(ctx context.Context, plan localnet.Plan) (err error) {
	plan.SlowSyncs = plan.SlowSyncs || d.SlowDisks
	if d.Network != "" {
		err = d.attach(plan)
	} else {
		err = d.launch(ctx, plan)
	}
	if err != nil {
		return err
	}
	d.Crowd = load.NewCrowd(d.Net.Charter, d.Record)
	d.Crowd.ProfileDir = d.profiler.dir
	d.Crowd.Mobile = d.mobile != nil && !d.Sites
	pids := []func() []int{d.Crowd.PIDs}
	for _, node := range d.ownNodes() {
		pids = append(pids, func() []int { return []int{node.PID()} })
	}
	d.watch = measure.NewWatch(pids...)
	d.undo = append(d.undo, func() error {
		d.watch.Close()
		d.Crowd.Close()
		return d.profiler.wait()
	})
	d.machine.set(Figure{"cores", runtime.NumCPU()}, Figure{"commit", commit()})
	return nil
}

func (d *Drill) attach(plan localnet.Plan) (err error) {
	if plan.Proxied {
		return errors.New("this scenario cuts the wires between nodes, so it must start them itself")
	}
	if d.Net, err = localnet.Open(d.Network); err == nil && len(d.Net.Regions) < len(plan.Regions) {
		return fmt.Errorf("this scenario needs %d regions", len(plan.Regions))
	}
	return err
}

func (d *Drill) launch(ctx context.Context, plan localnet.Plan) (err error) {
	plan.Dir = filepath.Join(d.work, "network")
	plan.DrawsNumbers = slices.Contains(mainJob, d.scenario) && d.scenario != "fire" && !d.Level1 // A fire's traders are counted from the first.
	if d.Level1 {
		plan.Level = charter.Level1
	} else if d.Old != "" {
		level, err := localnet.LevelOf(ctx, d.Old)
		if err != nil {
			return err
		}
		plan.Level = level
	}
	d.planHandshake(&plan)
	if err := errors.Join(d.planMarks(&plan), d.planMobile(&plan), d.narrowPackets()); err != nil {
		return err
	}
	if d.Net, err = localnet.Create(plan); err != nil {
		return err
	}
	d.undo = append(d.undo, d.Net.Close)
	if d.Net.Binary = d.Binary; d.Binary == "" {
		dir, err := d.TempDir()
		if err != nil {
			return err
		}
		if d.Net.Binary, err = localnet.Build(ctx, dir); err != nil {
			return err
		}
	}
	for _, node := range d.Net.Nodes() {
		node.Binary = d.Old
	}
	d.profiler.metered = d.profiler.metered || d.Where != ""
	fsync, err := measure.Fsync(d.work)
	if err := errors.Join(err, d.pin(), d.profiler.prepare(d.Profile, d.Net.Nodes())); err != nil {
		return err
	}
	d.machine.set(Figure{"fsync_ms", fsync})
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := d.Net.Start(ctx); err != nil {
		return err
	}
	d.Sayf("%d nodes are ready", len(d.Net.Nodes()))
	return nil
}

// pin gives each node its cores and keeps the drill off them, if the machine has
// enough to leave it one for every two nodes: it carries their wires as well as
// their load. If not, each node is only told to behave as though it had them.
func (d *Drill) pin() error {
	nodes, cores := d.Net.Nodes(), measure.AllowedCores()
	nodeCores := cmp.Or(d.NodeCores, usualNodeCores)
	d.machine.set(Figure{"cores_per_node", nodeCores})
	if !d.Pin || len(cores) < nodeCores*len(nodes)+len(nodes)/2 {
		for _, node := range nodes {
			node.Env = append(node.Env, fmt.Sprint("GOMAXPROCS=", nodeCores))
		}
		d.machine.set(Figure{"pinned", false})
		return nil
	}
	rest := cores[d.Net.Pin(0, nodeCores):]
	d.machine.set(Figure{"pinned", true})
	d.undo = append(d.undo, func() error { return measure.Confine(cores) })
	runtime.GOMAXPROCS(len(rest))
	return measure.Confine(rest)
}

// ownNodes returns the nodes that this process runs.
func (d *Drill) ownNodes() []*localnet.Node {
	if d.Net == nil || d.Network != "" {
		return nil
	}
	return d.Net.Nodes()
}

// Populate opens accounts 1 to count in a region, each with the same balance. It
// must not be called concurrently.
func (d *Drill) Populate(ctx context.Context, region *localnet.Region, count int, balance charter.Amount) error {
	if err := d.join(region, count); err != nil {
		return err
	}
	return d.openAccounts(ctx, region, balance)
}

func (d *Drill) join(region *localnet.Region, count int) error {
	return d.Crowd.Join(region.ID, max(count, 2), region.Treasurer) // Everyone needs somebody to pay.
}

// openAccounts may be called concurrently, once every region has joined.
func (d *Drill) openAccounts(ctx context.Context, region *localnet.Region, balance charter.Amount) (err error) {
	count := d.Crowd.Members(region.ID)
	funding, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var past localnet.Past
	if d.Phones {
		past = localnet.Past{Name: func(i int) string { return record.NameOf(1 + i) }, Lines: screenful}
	}
	firsts, err := region.PopulateWith(funding, d.Crowd.Keys(region.ID), balance, past)
	if err != nil {
		return err
	}
	opening := record.Opening{Region: region.ID, Count: count, Roll: record.NewRoll(firsts), Balance: balance}
	if opening.Roll == nil && firsts[0] != 1 || opening.Roll != nil && d.Network != "" {
		return fmt.Errorf("%s already had accounts, or draws their numbers, and a drill needs a fresh rehearsal network", region.Name)
	}
	d.Crowd.SetRoll(region.ID, opening.Roll)
	if d.past != nil {
		if opening.Pasts, err = d.past(ctx, region); err != nil {
			return err
		}
	}
	ctx, cancel = context.WithTimeout(ctx, patience)
	defer cancel()
	// Asking every node also opens a connection to each, before any clock starts.
	var opened record.AccountRead
	for via := range record.Node(charter.RegionSize) {
		_, _ = d.Crowd.ReadAccountVia(ctx, d.Crowd.Popular(region.ID, 0), 1+via)
	}
	if opened, err = d.Crowd.ReadAccount(ctx, d.Crowd.Popular(region.ID, 0)); err != nil {
		return err
	}
	d.Record.AddIssue(record.Issue{Region: region.ID, Amount: charter.Amount(count) * balance})
	opening.Lines = opened.Seq
	if opening.Pasts != nil {
		opening.Lines -= opening.Pasts[opening.Roll.Place(opened.Account.Account)].Lines
	}
	d.Record.AddOpening(opening)
	d.Sayf("%s has %d accounts", region.Name, count)
	return d.chooseFavourite(ctx, region)
}

// Settle waits until no running region has an export pending to another.
func (d *Drill) Settle(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, opening := range d.Record.Openings() {
		region := d.Net.Regions[opening.Region-1]
		for turn := 0; ; turn++ {
			pending, err := d.pendingExports(ctx, region, turn%len(region.Nodes))
			if err == nil && pending == 0 {
				break
			}
			if !Sleep(ctx, 50*time.Millisecond) {
				return errors.Join(fmt.Errorf("%s did not settle: %d exports are pending", region.Name, pending), err)
			}
		}
	}
	return nil
}

// currentStatus makes a node catch up by reading through it, and then asks it.
func currentStatus(ctx context.Context, region *localnet.Region, asked *client.Client) (client.Status, error) {
	if _, err := asked.As(region.Treasurer).Account(ctx, charter.Treasury); err != nil {
		return client.Status{}, err
	}
	return asked.As(region.Operator).Status(ctx)
}

func (d *Drill) pendingExports(ctx context.Context, region *localnet.Region, node int) (pending uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	status, err := currentStatus(ctx, region, region.Client().Pin(node).Once())
	for _, peer := range status.Peers {
		if !d.Net.Regions[peer.ID-1].Absent {
			pending += peer.Pending
		}
	}
	return pending, err
}
