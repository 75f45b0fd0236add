package report

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
)

// A Network is every region's totals for one period.
type Network struct {
	Charter *charter.Charter `json:"-"`
	Regions []Totals         `json:"-"` // in the charter's order
	Flights []Flight         `json:"flights"`

	Issued   charter.Amount `json:"issued"`
	Balances charter.Amount `json:"balances"`
	InFlight charter.Amount `json:"in_flight"`
	Loss     charter.Amount `json:"loss"`
	ByHand   charter.Amount `json:"by_hand"`
	// Faults say why the figures do not account for the supply. With none, they do.
	Faults []string `json:"faults"`

	zone *time.Location
}

// A Flight is what one region had sent, and another had not yet credited.
type Flight struct {
	Source      charter.RegionID `json:"source"`
	Destination charter.RegionID `json:"destination"`
	Value       charter.Amount   `json:"value"`
	// Pending is what the source had not heard of, so it has all of that, and what had arrived lately.
	Pending Ages `json:"pending"`
}

// Sum adds up one set of totals from each of some regions, and at least one. It fails if they do not belong together.
func Sum(known *charter.Charter, zone *time.Location, all []Totals) (*Network, error) {
	n := &Network{Charter: known, zone: zone, Faults: []string{}}
	given := map[charter.RegionID]Totals{}
	for _, t := range all {
		if err := n.admit(t, all[0], given); err != nil {
			return nil, err
		}
		given[t.Region] = t
	}
	var missing []string
	for _, region := range known.Regions {
		if t, found := given[region.ID]; found {
			n.add(t, given)
		} else {
			missing = append(missing, region.Name)
		}
	}
	if len(missing) > 0 {
		n.fault("There is no report from %s, so these are only part of the network's figures.", strings.Join(missing, ", "))
	}
	if n.Difference() != 0 && len(missing) == 0 {
		n.fault("The figures differ from the supply by %s.", amounts{known.Currency}.money(n.Difference()))
	}
	return n, nil
}

func (n *Network) admit(t, first Totals, given map[charter.RegionID]Totals) error {
	_, twice := given[t.Region]
	unknown := func(region charter.RegionID) bool { return n.Charter.Region(region) == nil }
	switch {
	case t.Network != n.Charter.Network:
		return fmt.Errorf("one report is of another network than %s", n.Charter.Name)
	case unknown(t.Region) || slices.ContainsFunc(t.Trade, func(trade Trade) bool { return unknown(trade.Peer) }):
		return fmt.Errorf("one report names a region that this machine's charter lacks: fetch its amendments")
	case twice:
		return fmt.Errorf("there are two reports of %s", n.name(t.Region))
	case t.From != first.From || t.Until != first.Until:
		return fmt.Errorf("the report of %s runs %s, and that of %s %s",
			n.name(first.Region), period(first.From, first.Until, n.zone), n.name(t.Region), period(t.From, t.Until, n.zone))
	}
	return nil
}

func (n *Network) add(t Totals, given map[charter.RegionID]Totals) {
	n.Regions = append(n.Regions, t)
	n.Issued += t.Issued
	n.Balances += t.Balances()
	n.Loss += t.Loss
	n.ByHand += t.byHand()
	if !t.Sound {
		n.fault("The books of %s failed their audit, or awaited the trustees' corrections.", n.name(t.Region))
	}
	for _, out := range t.Trade {
		if there, found := given[out.Peer]; found {
			n.addFlight(Flight{Source: t.Region, Destination: out.Peer, Value: out.Sent - there.with(t.Region).Got(), Pending: out.Pending})
		}
	}
}

// addFlight is where two regions' books are held to each other.
func (n *Network) addFlight(f Flight) {
	money := amounts{n.Charter.Currency}.money
	switch from, to := n.name(f.Source), n.name(f.Destination); {
	case f.Value < 0:
		n.fault("%s had credited %s more than %s had sent. Its clock may have been behind at the period's end, or a restore awaits its corrections.", to, money(-f.Value), from)
	case f.Value > f.Pending.Sum():
		n.fault("%s held %s as delivered that %s had not credited. Its clock may have been behind at the period's end, or a restore awaits its corrections.", from, money(f.Value-f.Pending.Sum()), to)
	case f.Pending.Sum() == 0:
		return
	}
	n.InFlight += f.Value
	n.Flights = append(n.Flights, f)
}

func (t Totals) with(peer charter.RegionID) Trade {
	if at := slices.IndexFunc(t.Trade, func(trade Trade) bool { return trade.Peer == peer }); at >= 0 {
		return t.Trade[at]
	}
	return Trade{}
}

// Difference returns the supply that nothing accounts for.
func (n *Network) Difference() charter.Amount {
	return n.Issued + n.ByHand - n.Balances - n.InFlight - n.Loss
}

// Period is as [Report.Period].
func (n *Network) Period() string { return period(n.Regions[0].From, n.Regions[0].Until, n.zone) }

func (n *Network) fault(format string, args ...any) {
	n.Faults = append(n.Faults, fmt.Sprintf(format, args...))
}

func (n *Network) name(id charter.RegionID) string { return n.Charter.Region(id).Name }
