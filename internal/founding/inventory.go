// Package founding holds the two files by which a network of many regions is founded: the inventory
// of its machines, and the file that its trustees sign once.
package founding

import (
	"cmp"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
)

// A Machine is one row of an inventory.
type Machine struct {
	Line   int
	Region string
	// Node is zero for the backup follower, which has no Public addresses.
	Node   charter.NodeID
	Public home.Addresses
	Site   string
	// Login is where ssh reaches it.
	Login string
	// Supply is its region's first issue, as it was typed. At most one of a region's machines has it.
	Supply string
}

// IsFollower tells the backup follower from a node.
func (m Machine) IsFollower() bool { return m.Node == 0 }

// IsSpare reports whether the machine is to wait for a founder to die.
func (m Machine) IsSpare() bool { return m.Node > charter.RegionSize }

// CardName is that of its card in the roll.
func (m Machine) CardName() string {
	return strings.NewReplacer("node ", "", " ", "-").Replace(m.Name()) + ".card"
}

// Name is what the machine is called within its region.
func (m Machine) Name() string {
	if m.IsFollower() {
		return "the follower"
	}
	if m.IsSpare() {
		return fmt.Sprint("spare ", m.Node)
	}
	return fmt.Sprint("node ", m.Node)
}

func (m Machine) String() string { return m.Name() + " of " + m.Region }

// A login never begins with a hyphen, which ssh would take for an option.
var login = regexp.MustCompile(`^(\w[\w.-]*@)?[\w:][\w.:-]*$`)

// ParseMachine reads the cells of a row.
func ParseMachine(line int, region, node, address, site, supply, ssh string) (m Machine, err error) {
	m = Machine{Line: line, Region: strings.ToLower(region), Supply: supply}
	if err := charter.CheckRegionName(m.Region); err != nil {
		return m, fmt.Errorf("no region can be called %q: %w", region, err)
	}
	if !strings.EqualFold(node, "follower") {
		number, err := strconv.ParseUint(node, 10, 64)
		if m.Node = charter.NodeID(number); err != nil || m.Node == 0 || m.Node > charter.RegionSize+charter.MaxSpares {
			return m, fmt.Errorf(`a machine is a founder from 1 to %d, a spare up to %d, or "follower", and %q is none of those`,
				charter.RegionSize, charter.RegionSize+charter.MaxSpares, node)
		}
		if m.Public, err = home.ParseAddresses(address); err != nil {
			return m, err
		}
	}
	host, _, err := net.SplitHostPort(cmp.Or(m.Public.API, address))
	if err != nil {
		host = address // The follower listens on no port.
	}
	if m.Login = cmp.Or(ssh, "root@"+host); !login.MatchString(m.Login) {
		return m, fmt.Errorf("%q is not a login such as admin@10.1.0.11", m.Login)
	}
	m.Site, err = home.ParseSite(site)
	return m, err
}

// CheckCard says how a card differs from its machine's row.
func (m Machine) CheckCard(card home.Card) error {
	if card.Region != m.Region || card.Node.ID != m.Node || card.Node.API != m.Public.API || m.Site != "" && card.Site != m.Site {
		return fmt.Errorf("line %d of the inventory has %s at %s in %q, but the card is of node %d of %q, at %q in %q",
			m.Line, m, m.Public.API, m.Site, card.Node.ID, card.Region, card.Node.API, card.Site)
	}
	return nil
}

// An Inventory lists every machine of a new network.
type Inventory []Machine

// Regions returns the regions' names, in order.
func (inventory Inventory) Regions() (names []string) {
	for _, machine := range inventory {
		names = append(names, machine.Region)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Of returns one region's nodes and spares, by number.
func (inventory Inventory) Of(region string) []Machine {
	return slices.DeleteFunc(inventory.Rows(region), Machine.IsFollower)
}

// Rows returns one region's machines: any follower, and then its nodes by number.
func (inventory Inventory) Rows(region string) []Machine {
	machines := slices.DeleteFunc(slices.Clone(inventory), func(m Machine) bool { return m.Region != region })
	slices.SortStableFunc(machines, func(a, b Machine) int { return cmp.Compare(a.Node, b.Node) })
	return machines
}

// FollowerOf returns the machine of a region's backup follower.
func (inventory Inventory) FollowerOf(region string) (_ Machine, listed bool) {
	if machines := inventory.Rows(region); len(machines) > 0 && machines[0].IsFollower() {
		return machines[0], true
	}
	return Machine{}, false
}

// Check finds what would otherwise show only once every machine had been visited.
func (inventory Inventory) Check() error {
	var network []charter.Region
	for i, name := range inventory.Regions() {
		machines := inventory.Of(name)
		if err := checkRows(inventory.Rows(name), len(slices.DeleteFunc(slices.Clone(machines), Machine.IsSpare))); err != nil {
			return err
		}
		region := charter.Region{ID: charter.RegionID(i + 1), Name: name}
		for _, m := range machines {
			region.Nodes = append(region.Nodes, charter.Node{ID: m.Node, API: m.Public.API, Peer: m.Public.Peer, Link: m.Public.Link})
		}
		network = append(network, region)
		if err := home.CheckAddresses(&region, network); err != nil {
			return err
		}
	}
	return nil
}

func checkRows(machines []Machine, nodes int) error {
	for i, m := range machines {
		for _, earlier := range machines[:i] {
			switch {
			case earlier.Node == m.Node:
				return fmt.Errorf("lines %d and %d are both of %s", earlier.Line, m.Line, m)
			case earlier.Supply != "" && m.Supply != "":
				return fmt.Errorf("lines %d and %d both give the supply of %s: give it on one row of each region", earlier.Line, m.Line, m.Region)
			}
		}
	}
	if first := machines[0]; nodes != charter.RegionSize {
		return fmt.Errorf("line %d: a region has %d nodes, and %s has %d", first.Line, charter.RegionSize, first.Region, nodes)
	}
	return nil
}
