package drill

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// upgradeStages is how many stretches of trade share the scenario's time.
const upgradeStages = 6

// An upgrading is one run of upgrade.
type upgrading struct {
	*Drill
	squalls []*squall
	stage   time.Duration
	// The first two regions upgrade early.
	west, middle, late *localnet.Region
}

// upgrade takes three trading regions from an older program to this one. Two go
// first, under faults, and trade with the old third in every way that cargo can travel.
func upgrade(ctx context.Context, d *Drill) error {
	plan := localnet.Plan{Regions: localnet.Regions(stormRegions), Proxied: true, Rehearsal: true, Spares: true}
	plan.Tune = func(_ string, _ int, config *home.Config) {
		config.LogKiB = uint32(d.Scaled(stormLogKiB))
		config.VolumeKiB = uint32(d.Scaled(stormVolumeKiB))
		config.RelayAfterSeconds = 1
	}
	if err := d.Start(ctx, plan); err != nil {
		return err
	}
	lasting := d.Lasting(time.Minute)
	towns, err := d.populateStorm(ctx, 2*lasting)
	if err != nil {
		return err
	}
	u := &upgrading{Drill: d, stage: lasting / upgradeStages, west: d.Net.Regions[0], middle: d.Net.Regions[1], late: d.Net.Regions[2]}
	var errands sync.WaitGroup
	unhurried, cancel := context.WithTimeout(ctx, 2*lasting+5*patience)
	defer cancel()
	for i, region := range d.Net.Regions {
		next := (i + 1) % len(towns)
		u.squalls = append(u.squalls, newSquall(d, towns[i], d.Net.Regions[next]))
		defer d.Offer(ctx, d.stormLoad(region)).Stop()
		errands.Go(func() { towns[i].Run(unhurried, 2*lasting, towns[next]) })
	}
	d.inspect = func(ctx context.Context) {
		d.takeStock(ctx, towns)
		d.countDisagreements()
	}
	for _, step := range []func(context.Context) error{u.upgradeTwo, u.tradeWithTheOld, u.upgradeTheLast} {
		if err = step(unhurried); err != nil {
			cancel()
			break
		}
	}
	d.Net.HealLinks()
	errands.Wait()
	for _, s := range u.squalls {
		s.stories.Wait()
	}
	d.countFaults()
	return errors.Join(err, d.countSnapshots(), ctx.Err())
}

func (u *upgrading) upgradeTwo(ctx context.Context) error {
	Sleep(ctx, u.stage)
	var both errgroup.Group
	for _, s := range u.squalls[:2] {
		both.Go(func() error { return s.upgrade(ctx) })
	}
	return both.Wait()
}

// upgrade has a fault strike each mix of programs. The first node goes back once, and forward again at the end.
func (s *squall) upgrade(ctx context.Context) error {
	nodes := shuffled(s.random, s.region.Nodes)
	faults := shuffled(s.random, []squallFault{
		{"kill", (*squall).kill}, {"pause", (*squall).pause}, {"one-way cut", (*squall).cutOneWay},
		{"two-way cut", (*squall).cutBothWays}, {"empty disk", (*squall).emptyDisk}, {"old disk", (*squall).rollDiskBack},
	})
	for i, step := range []struct {
		node    int
		program string
	}{{0, ""}, {1, ""}, {2, ""}, {0, s.Old}, {3, ""}, {4, ""}} {
		if err := s.install(ctx, nodes[step.node], step.program); err != nil {
			return err
		}
		if err := s.suffer(ctx, faults[i].kind, faults[i].strike); err != nil {
			return fmt.Errorf("%s, in the %s: %w", s.region.Name, faults[i].kind, err)
		}
	}
	s.submitting.Wait()
	return s.upgradeRegion(ctx, s.region)
}

// install restarts a node as the manual says, on a program or else on the new one.
func (d *Drill) install(ctx context.Context, node *localnet.Node, program string) error {
	defer d.EndFault(record.Fault{Kind: "change of program", Region: node.Region.ID, From: record.Now(), Struck: []record.Node{place(node)}})
	if node.Died() {
		return fmt.Errorf("%v has stopped:\n%s", node, node.LogTail())
	}
	node.Binary = program
	return errors.Join(node.Stop(), d.Revive(ctx, node))
}

// upgradeRegion installs the new program wherever it is lacking, and activates its level.
func (d *Drill) upgradeRegion(ctx context.Context, region *localnet.Region) error {
	for _, node := range region.Nodes {
		if node.Binary == "" {
			continue
		}
		if err := d.install(ctx, node, ""); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for { // It is refused while any node is slow to answer.
		if _, err := region.Client().As(region.Operator).Activate(ctx); err == nil {
			d.Sayf("%s has activated", region.Name)
			return nil
		} else if !Sleep(ctx, time.Second) {
			return fmt.Errorf("activating %s: %w", region.Name, err)
		}
	}
}

// tradeWithTheOld goes by link, then by relay, and then by drive alone.
func (u *upgrading) tradeWithTheOld(ctx context.Context) error {
	Sleep(ctx, u.stage)
	defer u.EndFault(record.Fault{Kind: "link cut", Region: u.late.ID, From: record.Now(), LinksOnly: true})
	defer u.Net.HealLinks()
	for _, route := range [][2]*localnet.Region{{u.late, u.middle}, {u.middle, u.late}} {
		far, relay := route[0], route[1]
		u.Net.HealLinks()
		u.Net.CutLink(u.west, far)
		u.Net.CutLink(far, u.west)
		u.Net.HangUp(u.west)
		if err := u.awaitRelaying(ctx, relay); err != nil {
			return err
		}
		Sleep(ctx, u.stage/2)
	}
	u.Net.CutRegion(u.late)
	return (&ferry{Drill: u.Drill, random: u.Rand("ferry"), end: time.Now().Add(u.stage)}).ply(ctx)
}

func (u *upgrading) awaitRelaying(ctx context.Context, relay *localnet.Region) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for Sleep(ctx, 20*time.Millisecond) {
		for _, node := range relay.Nodes {
			if status, _ := node.Client().As(relay.Operator).Once().Status(ctx); status.RelayedBytes > 0 {
				u.Sayf("%s relays", relay.Name)
				return nil
			}
		}
	}
	return fmt.Errorf("%s relayed nothing", relay.Name)
}

// upgradeTheLast leaves a drive of the old program's at sea until the others have switched.
func (u *upgrading) upgradeTheLast(ctx context.Context) error {
	defer u.EndFault(record.Fault{Kind: "link cut", Region: u.late.ID, From: record.Now(), LinksOnly: true})
	u.Net.CutRegion(u.late)
	Sleep(ctx, u.stage)
	atSea, err := u.TempDir()
	if err := errors.Join(err, u.newHarbour(u.late).loadDrive(ctx, atSea), u.upgradeRegion(ctx, u.late)); err != nil {
		return err
	}
	if err := errors.Join(u.Net.Switch(ctx), u.west.Submit(ctx), u.middle.Submit(ctx)); err != nil {
		return fmt.Errorf("switching: %w", err)
	}
	u.Sayf("the network has switched, and %s has not heard", u.late.Name)
	Sleep(ctx, u.stage)
	boat := &ferry{Drill: u.Drill}
	err = errors.Join(boat.unload(ctx, u.west, carriedDrive{dir: atSea}), boat.unload(ctx, u.middle, carriedDrive{dir: atSea}))
	u.Figure("credited_from_old_cargo", boat.taken.Credited)
	if err == nil && boat.taken.Credited == 0 {
		return errors.New("none of the old cargo was credited")
	}
	return err
}

// countDisagreements reads the nodes' logs, since a node that disagreed may have healed or restarted since.
func (d *Drill) countDisagreements() {
	differed, err := d.countInLogs(`msg="replicas differ`)
	d.Figure("replicas_differed", differed)
	d.Record.AddErrand(record.Errand{Topic: record.Alarms, At: record.Now(), What: "the times that replicas differed", Saw: fmt.Sprint(differed, err), Want: "0 <nil>"})
}

// upgradeMidway upgrades the region once a fifth of the flood is in. Calling finish waits for that.
func (f *flooding) upgradeMidway(ctx context.Context) (finish func() error) {
	if f.Old == "" {
		return func() error { return nil }
	}
	f.inspect = func(context.Context) { f.countDisagreements() }
	flowing, ended := context.WithCancel(ctx)
	var upgrading errgroup.Group
	upgrading.Go(func() error {
		for f.percentIn.Load() < 20 && Sleep(flowing, 10*time.Millisecond) {
		}
		defer func() { f.Figure("activated_at_percent", f.percentIn.Load()) }()
		return f.upgradeRegion(ctx, f.region)
	})
	return func() error {
		ended()
		return upgrading.Wait()
	}
}
