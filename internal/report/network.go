package report

import (
	"fmt"
	"maps"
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
	// CorrectedSince is what two regions' books differed by at the period's end, and the trustees have since put right.
	CorrectedSince charter.Amount `json:"corrected_since"`
	// Faults say why the figures do not account for the supply. With none, they do.
	Faults []string `json:"faults"`

	zone *time.Location
	// apart says where two regions' books differ over an ended generation. That is no fault once it has been booked as a loss.
	apart []string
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
		n.Faults = append(n.Faults, n.apart...)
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
			n.addFlight(t.Region, out, there.with(t.Region))
		}
	}
}

// addFlight is where two regions' books are held to each other.
func (n *Network) addFlight(source charter.RegionID, out, in Trade) {
	f := Flight{Source: source, Destination: out.Peer, Pending: out.Pending}
	current := n.Charter.Region(source).Generation + n.Charter.Region(out.Peer).Generation
	sent, got := out.Generations, in.Generations
	if !out.isDivided() || !in.isDivided() {
		sent, got = map[uint32]Traded{current: out.whole()}, map[uint32]Traded{current: in.whole()}
	}
	generations := slices.AppendSeq(slices.Collect(maps.Keys(sent)), maps.Keys(got))
	slices.Sort(generations)
	for _, generation := range slices.Compact(generations) {
		uncredited := sent[generation].Sent - got[generation].Got
		flying := min(max(uncredited, 0), sent[generation].Pending)
		f.Value += flying
		excess, later := uncredited-flying, in.Later[generation].Got-out.Later[generation].Sent
		corrected := min(max(later, min(excess, 0)), max(excess, 0))
		n.CorrectedSince += corrected
		switch excess -= corrected; {
		case excess != 0 && generation < current:
			n.apart = append(n.apart, n.disagreement(f, excess))
		case excess != 0:
			n.Faults = append(n.Faults, n.disagreement(f, excess))
		}
	}
	if f.Pending.Sum() != 0 {
		n.InFlight += f.Value
		n.Flights = append(n.Flights, f)
	}
}

// disagreement is for what a source has sent, beyond what was credited or may be in flight.
func (n *Network) disagreement(f Flight, excess charter.Amount) string {
	const causes = "Its clock may have been behind at the period's end, or a restore awaits its corrections."
	from, to, money := n.name(f.Source), n.name(f.Destination), amounts{n.Charter.Currency}.money
	if excess < 0 {
		return fmt.Sprintf("%s had credited %s more than %s had sent. %s", to, money(-excess), from, causes)
	}
	return fmt.Sprintf("%s held %s as delivered that %s had not credited. %s", from, money(excess), to, causes)
}

func (t Totals) with(peer charter.RegionID) Trade {
	if at := slices.IndexFunc(t.Trade, func(trade Trade) bool { return trade.Peer == peer }); at >= 0 {
		return t.Trade[at]
	}
	return Trade{}
}

// Difference returns the supply that nothing accounts for, by the audit's equation. What was booked by hand excuses none of it.
func (n *Network) Difference() charter.Amount {
	return n.Issued - n.Balances - n.InFlight - n.Loss - n.CorrectedSince
}

// Period is as [Report.Period].
func (n *Network) Period() string { return period(n.Regions[0].From, n.Regions[0].Until, n.zone) }

func (n *Network) fault(format string, args ...any) {
	n.Faults = append(n.Faults, fmt.Sprintf(format, args...))
}

func (n *Network) name(id charter.RegionID) string { return n.Charter.Region(id).Name }
