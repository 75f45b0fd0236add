package drill

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/lab/drill/sky"
	"kestrelsound.coop/islandline/internal/localnet"
)

const (
	// skyPort is below every node's ports.
	skyPort        = 7399
	skyReportEvery = 10 * time.Second
)

// A SkyPart is one machine's part of the satellite.
type SkyPart struct {
	Hosts string `help:"The file that lay-out was given." required:"" placeholder:"FILE"`
}

// PlaySky gives this machine's regions the dishes of network --regions, until ctx ends.
func PlaySky(ctx context.Context, part SkyPart, progress io.Writer) error {
	regions, err := readHosts(part.Hosts, true)
	if err != nil {
		return err
	}
	if err := checkUnderSky(regions); err != nil {
		return err
	}
	var machines []netip.AddrPort
	for _, region := range regions {
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", region.Hosts[0])
		if err != nil {
			return err
		}
		machines = append(machines, netip.AddrPortFrom(found[0].Unmap(), skyPort))
	}
	s, err := sky.Join(nationDishes(len(regions)), machines, skyPort)
	if err != nil {
		return err
	}
	for Sleep(ctx, skyReportEvery) {
		fmt.Fprintf(progress, "%d sky_late_share %.4f\n", time.Now().Unix(), s.LateShare())
	}
	return s.Close()
}

// checkUnderSky wants each region on one machine, since a dish is in one place.
func checkUnderSky(regions []localnet.RegionPlan) error {
	if len(regions) > mostDishes {
		return fmt.Errorf("the sky has room for %d regions", mostDishes)
	}
	for _, region := range regions {
		if len(slices.Compact(slices.Clone(region.Hosts))) != 1 {
			return fmt.Errorf("under the sky every region runs, on one machine, and %q does not", region.Name)
		}
	}
	return nil
}

// dialThroughSky is [orbit.throughSky] for a layout. Its regions are counted from 0.
func dialThroughSky(config *home.Config, region int, places [][]berth) {
	config.Small = true
	config.LinkBitsPerSecond = nationDishes(len(places))[region].BitsPerSecond
	config.Via = make(map[string]string)
	for other, nodes := range places {
		for _, at := range nodes {
			if other != region {
				config.Via[ports(at.host, at.others).Link] = ports(sky.Address(1+region, 1+other), at.others).Link
			}
		}
	}
}
