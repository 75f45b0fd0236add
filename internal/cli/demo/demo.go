// Package demo runs a small network on one machine, with sample members and
// with the weather under the visitor's control.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/sys/osfile"
)

// Downtime is how long a killed leader stays dead.
const Downtime = 10 * time.Second

// Options say what to lay out. A directory that holds a demo keeps its own.
type Options struct {
	Dir     string
	Regions int
	Port    int // the first of 16 for each region; zero takes free ones
}

// A Demo is a running network.
type Demo struct {
	Network *localnet.Network
	Members []Member
	// Desks has a plain HTTP address for each region; see Demo.desk.
	Desks []string

	lock    *os.File
	servers []*http.Server
	sailing sync.Mutex

	mu     sync.Mutex
	cut    map[string]bool
	closed bool
}

// Start lays out a demo, or resumes one, and returns when payments work.
func Start(ctx context.Context, options Options) (d *Demo, err error) {
	d = &Demo{cut: map[string]bool{}}
	if d.Network, err = openOrCreate(options); err != nil {
		return nil, err
	}
	if d.lock, err = lockDir(options.Dir); err != nil {
		return nil, errors.Join(err, d.Network.Close())
	}
	if err := d.start(ctx); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func (d *Demo) start(ctx context.Context) (err error) {
	if d.Network.Binary, err = os.Executable(); err != nil {
		return err
	}
	if err := d.Network.Start(ctx); err != nil {
		return err
	}
	for i, region := range d.Network.Regions {
		// A demo may have been off for days. It is its own operator, and restores no region.
		if err := region.Client().As(region.Operator).Reopen(ctx); err != nil {
			return fmt.Errorf("reopening %s: %w", region.Name, err)
		}
		if err := region.StartFollower(ctx); err != nil {
			return err
		}
		if err := d.settle(ctx, region, tradesOf(i, region.Name)); err != nil {
			return fmt.Errorf("opening the sample accounts of %s: %w", region.Name, err)
		}
	}
	return d.openDesks()
}

func openOrCreate(options Options) (*localnet.Network, error) {
	network, err := localnet.Open(options.Dir)
	if !errors.Is(err, fs.ErrNotExist) {
		return network, err
	}
	// Found out later, a taken port would be in the charter for good.
	if err := localnet.CheckPorts(options.Port, options.Regions); err != nil {
		return nil, fmt.Errorf("%w; choose others with --port", err)
	}
	return localnet.Create(localnet.Plan{
		Dir: options.Dir, Regions: localnet.Regions(options.Regions), BasePort: options.Port,
		Proxied: true, Rehearsal: true, Followers: true, InflowCap: 10_000_000_00, TreasuryLimit: 10_000_00,
		Tune: func(_ string, _ int, config *home.Config) {
			config.Small = true
			config.MarkDir = "mark" // It stands for the manual's second device.
		},
	})
}

func lockDir(dir string) (*os.File, error) {
	lock, err := osfile.OpenToLock(dir, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	if osfile.TryLock(lock, osfile.Exclusive) == osfile.ErrLocked {
		lock.Close()
		return nil, fmt.Errorf("a demo is already running in %s", dir)
	}
	return lock, nil
}

// Close stops every node.
func (d *Demo) Close() error {
	d.mu.Lock()
	d.closed = true
	d.mu.Unlock()
	for _, server := range d.servers {
		server.Close()
	}
	os.Remove(filepath.Join(d.Network.Dir, deskFile))
	return errors.Join(d.Network.Close(), d.lock.Close())
}

// setCut cuts a region off from the others, or restores it. A link works only
// while neither of its ends is cut off.
func (d *Demo) setCut(region *localnet.Region, cut bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if cut {
		d.cut[region.Name] = true
		d.Network.CutRegion(region)
		d.Network.HangUp(region)
		return
	}
	delete(d.cut, region.Name)
	for _, other := range d.Network.Regions {
		if !d.cut[other.Name] {
			d.Network.RestoreLink(region, other)
		}
	}
}

func (d *Demo) cutRegions() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return append([]string{}, slices.Sorted(maps.Keys(d.cut))...)
}

// killLeader kills a region's leader, and starts it again after Downtime.
func (d *Demo) killLeader(ctx context.Context, region *localnet.Region) (*localnet.Node, error) {
	leader, err := region.Leader(ctx)
	if err != nil {
		return nil, err
	}
	time.AfterFunc(Downtime, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if !d.closed {
			leader.Start() // If it fails, status shows the node as down.
		}
	})
	return leader, leader.Kill()
}
