package drill

import (
	"fmt"
	"net"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/lab/drill/sky"
	"kestrelsound.coop/islandline/internal/localnet"
)

func (o Options) onMobile() bool { return o.RTT > 0 || o.Loss > 0 }

// planMobile puts a mobile network between phones and nodes, or else between sites, if the options ask for one.
func (d *Drill) planMobile(plan *localnet.Plan) (err error) {
	if !d.onMobile() {
		return nil
	}
	if d.mobile, err = sky.NewMobile(d.RTT, d.Loss); err != nil {
		return err
	}
	d.undo = append(d.undo, d.mobile.Close)
	tune := plan.Tune
	plan.Tune = func(region string, node int, config *home.Config) {
		if _, port, _ := net.SplitHostPort(config.Public.API); d.Sites {
			placeInSite(node, config)
		} else {
			config.Listen.API = net.JoinHostPort("0.0.0.0", port) // The namespace is the drill's own.
		}
		if tune != nil {
			tune(region, node, config)
		}
	}
	return nil
}

// leastMTU is the size of packet that every host must take, by RFC 791.
const leastMTU = 576

func (d *Drill) narrowPackets() error {
	switch {
	case d.MTU == 0:
		return nil
	case d.MTU < leastMTU:
		return fmt.Errorf("--mtu is %d, and must be at least %d", d.MTU, leastMTU)
	}
	d.machine.set(Figure{"mtu", int(d.MTU)})
	return sky.NarrowLoopback(d.MTU)
}

func (d *Drill) mobileFigures(others Figures) (figures Figures) {
	if d.mobile == nil {
		return nil
	}
	if tap, ok := others.Get("tap_p50_ms").(float64); ok && d.RTT > 0 && !d.Sites {
		figures = Figures{{"tap_round_trips", tap / milliseconds(d.RTT)}}
	}
	all, lost, late := d.mobile.Counts()
	return append(figures, Figure{"packets", all}, Figure{"packets_lost", lost}, Figure{"packets_late", late})
}
