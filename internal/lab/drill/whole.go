package drill

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/lab/drill/load"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

const (
	wholeRegions  = 40
	wholeAccounts = 1_800_000
	wholePeak     = 60_000.0
	// wholeRate is what one machine can take while it runs every node.
	wholeRate     = wholePeak / 20
	satelliteBits = 2_000_000
	// shortestSplit gives the nodes time to notice, however short the drill is.
	shortestSplit = 6 * time.Second
)

// wholeNetwork is every region at once, through a split, boats and windows.
func wholeNetwork(ctx context.Context, d *Drill) error {
	if d.Regions > 0 {
		return d.playNation(ctx)
	}
	return d.playNetwork(ctx, wholeRegions)
}

func (d *Drill) playNetwork(ctx context.Context, regions int) error {
	// The story has twelve beats, and lasts as long as it must if they overrun.
	beat := d.Lasting(time.Minute) / 12
	relayAfter := int64(max(1, 2*beat.Seconds()))
	if d.Rest > 0 {
		relayAfter = 0 // It also paces greetings, so a rest is measured at its default.
	}
	err := d.Start(ctx, localnet.Plan{Regions: localnet.Regions(regions), Proxied: true, LinksOnly: true, Tune: func(_ string, _ int, config *home.Config) {
		config.Small, config.LinkBitsPerSecond, config.RelayAfterSeconds = true, satelliteBits, relayAfter
	}})
	if err != nil {
		return err
	}
	shares := unequalShares(regions)
	if d.Capped {
		shares = capShares(shares, usualRate/wholePeak)
	}
	runs, err := d.trade(ctx, shares)
	if err != nil {
		return err
	}
	Sleep(ctx, beat)
	err = d.splitAll(ctx, beat)
	if err == nil {
		d.openWindows(ctx, 2*beat)
	}
	d.Net.HealLinks()
	d.Sayf("every link is up")
	Sleep(ctx, beat)
	load.StopAll(runs)
	stopped := time.Now()
	if err := cmp.Or(err, d.Settle(ctx)); err != nil {
		return err
	}
	d.Figure("settle_s", time.Since(stopped))
	return d.measureQuiet(ctx, cmp.Or(d.Rest/2, 2*beat))
}

// unequalShares gives the largest of forty regions a sixth of the whole, and the
// smallest a twentieth of that.
func unequalShares(regions int) []float64 {
	shares, sum := make([]float64, regions), 0.0
	for i := range shares {
		shares[i] = math.Pow(float64(i+1), -0.8)
		sum += shares[i]
	}
	for i := range shares {
		shares[i] /= sum
	}
	return shares
}

// capShares takes what passes the most from falling shares, and gives it to the rest in proportion.
func capShares(shares []float64, most float64) []float64 {
	capped, left, rest := make([]float64, len(shares)), 1.0, 1.0
	for i, share := range shares {
		capped[i] = min(most, share*left/rest)
		left, rest = left-capped[i], rest-share
	}
	return capped
}

// trade opens each region's share of the accounts, and starts its share of the load.
func (d *Drill) trade(ctx context.Context, shares []float64) (runs []*load.Run, err error) {
	for i, region := range d.Net.Regions {
		if err := d.Populate(ctx, region, d.Scaled(int(shares[i]*wholeAccounts)), usualBalance); err != nil {
			return nil, err
		}
	}
	for i, region := range d.Net.Regions {
		spec := d.Usual(region)
		spec.Rate, spec.Crossing, spec.Mischief = shares[i]*cmp.Or(d.Rate, wholeRate*d.Scale), 0.1, 0.02
		for _, other := range d.Net.Regions {
			if other != region {
				spec.Destinations = append(spec.Destinations, other.ID)
			}
		}
		d.Follow(region, 10)
		runs = append(runs, d.Crowd.Prepare(ctx, spec))
	}
	for _, run := range runs {
		run.Begin(ctx)
	}
	return runs, nil
}

// splitAll cuts every link, kills every region's leader in turn, and sends the
// boats out and back.
func (d *Drill) splitAll(ctx context.Context, beat time.Duration) error {
	const inFlight = time.Second
	d.Sayf("every link is cut")
	d.cutAll()
	cut := record.Now().Add(inFlight)
	var failures errgroup.Group
	for i, region := range d.Net.Regions {
		failures.Go(func() error {
			Sleep(ctx, 2*beat*time.Duration(i)/time.Duration(len(d.Net.Regions)))
			revive, err := d.KillLeader(ctx, region)
			if err != nil {
				return err
			}
			Sleep(ctx, beat)
			return revive()
		})
	}
	err := failures.Wait()
	Sleep(ctx, cut.Add(shortestSplit).Sub(record.Now()))
	var splits sync.WaitGroup
	for _, region := range d.Net.Regions {
		splits.Go(func() { d.endSplit(ctx, region.ID, cut) })
	}
	splits.Wait()
	for _, voyage := range []string{"out", "home"} {
		if err == nil {
			d.Sayf("the boats sail %s", voyage)
			err = d.sailDrives(ctx, voyage)
		}
	}
	return err
}

func (d *Drill) cutAll() {
	for _, region := range d.Net.Regions {
		d.Net.CutRegion(region)
	}
}

// sailDrives has every region load the drives of a few boats, and each boat call
// at a harbour once, twice or never.
func (d *Drill) sailDrives(ctx context.Context, voyage string) (err error) {
	var drives [4]string
	for i := range drives {
		if drives[i], err = d.TempDir(); err != nil {
			return err
		}
	}
	boats := fleet{}
	for _, region := range d.Net.Regions {
		boats.harbours = append(boats.harbours, d.newHarbour(region))
	}
	if err := boats.atEachHarbour(ctx, func(ctx context.Context, i int) error {
		return boats.harbours[i].loadDrive(ctx, drives[i%len(drives)])
	}); err != nil {
		return err
	}
	first := d.Rand(voyage).IntN(len(drives))
	return boats.atEachHarbour(ctx, func(ctx context.Context, i int) (err error) {
		for _, boat := range []int{0, 1, 2, 0} {
			err = errors.Join(err, boats.harbours[i].unloadDrive(ctx, drives[(first+i+boat)%len(drives)], nil))
		}
		return err
	})
}

// openWindows lets two of four groups of regions reach each other at a time. Some
// groups never meet, so their cargo must go by relay or wait.
func (d *Drill) openWindows(ctx context.Context, lasting time.Duration) {
	const groups = 4
	for window := range groups - 1 {
		open := slices.DeleteFunc(slices.Clone(d.Net.Regions), func(region *localnet.Region) bool {
			return (int(region.ID)+groups-window)%groups > 1
		})
		d.Sayf("a window opens for %d regions", len(open))
		for _, a := range open {
			for _, b := range open {
				d.Net.RestoreLink(a, b)
			}
		}
		Sleep(ctx, lasting)
		d.cutAll()
	}
}

// measureQuiet reports what the mean region sends, and the busiest node uses, when
// nobody pays. The last statements go round for minutes, so it takes a long rest
// to see the floor.
func (d *Drill) measureQuiet(ctx context.Context, lasting time.Duration) error {
	Sleep(ctx, lasting)
	from := record.Now()
	before, err1 := d.linkBytes(ctx)
	Sleep(ctx, lasting)
	after, err2 := d.linkBytes(ctx)
	d.Figure("quiet_link_bytes_per_s", float64(after-before)/float64(len(d.Net.Regions))/record.Now().Sub(from).Seconds())
	d.Figure("quiet_node_cores", slices.Max(d.watch.Cores(from, record.Now())[1:]))
	return errors.Join(err1, err2)
}

// linkBytes returns what all the nodes have sent to other regions since they started.
func (d *Drill) linkBytes(ctx context.Context) (sent uint64, err error) {
	for _, node := range d.Net.Nodes() {
		status, err := node.Client().As(node.Region.Operator).Status(ctx)
		if err != nil {
			return 0, err
		}
		for _, peer := range status.Peers {
			sent += peer.SentBytes
		}
	}
	return sent, nil
}
