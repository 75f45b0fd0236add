package charter

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"
)

const (
	// RegionSize is the number of nodes in a region.
	RegionSize = 5
	// Majority is the number of a region's nodes that speak for it.
	Majority = RegionSize/2 + 1
	// MaxQuorum is the most trustees that may have to sign together. An order has room for so many.
	MaxQuorum = 16
)

type (
	// A RegionID names a region for ever. Zero is no region.
	RegionID uint16
	// A NodeID names a node within its region, and is never used again.
	NodeID uint64
)

// A Charter says who is who in a network. Treat it as immutable: Amend returns
// a new one.
type Charter struct {
	Network  NetworkID `json:"network"`
	Name     string    `json:"name"`
	Currency Currency  `json:"currency"`
	Trustees Trustees  `json:"trustees"`
	// Level is [Charter.NetworkLevel], or zero at level 1, whose programs refuse the field.
	Level Level `json:"level,omitempty"`
	// InflowCap bounds what any region takes from any other, net, unless that pair has a cap of its own.
	InflowCap Amount `json:"inflow_cap,omitempty"`
	// TreasuryLimit is the most that may leave a treasury in 24 hours on one officer's signature. Zero is no limit.
	TreasuryLimit Amount `json:"treasury_limit,omitempty"`
	// Authority is the PEM certificate that clients check nodes' APIs against.
	Authority string `json:"authority,omitempty"`
	// MaxOutageSeconds is [Charter.MaxOutage], or zero for the default.
	MaxOutageSeconds uint32 `json:"max_outage_seconds,omitempty"`
	// NumberedInOrder has each region, in its first generation, number accounts from 1 until it has so
	// many, and only then draw numbers at random. It is for rehearsals, which like to know their addresses
	// beforehand. A real network leaves it zero, since a rollback would give those numbers out again.
	// It gains short addresses and nothing measured. See
	// journal/bugs/a-first-day-rollback-gives-out-a-number-again.md.
	NumberedInOrder uint32   `json:"numbered_in_order,omitempty"`
	Regions         []Region `json:"regions"`
	// Openings has, in a network that was migrated from an earlier release, the hash of the books that each region began with.
	Openings map[RegionID]Hash `json:"openings,omitempty"`
	// Former has, in such a network, the hash of each charter that was amended before the migration. Old drives still carry those amendments.
	Former []Hash `json:"former,omitempty"`
	// Number counts the amendments applied.
	Number uint64 `json:"-"`
	// Mended is the number of the last amendment that ended a fork.
	Mended uint64 `json:"-"`

	// The rest is set only on a charter that has been amended.
	previous    *Charter      // the charter that the last amendment amended
	madeBy      Amendment     // that amendment
	document    []byte        // and its signed text
	ended       []appointment // by that amendment
	fingerprint Hash
	hash        Hash

	// These are set only on a charter with swaps, whose Regions say who serves now.
	named *Charter   // the same without them
	swaps []heldSwap // by region and epoch
}

// Trustees issue the supply and amend the charter. Their keys stay offline.
type Trustees struct {
	Keys   []Key `json:"keys"`
	Quorum int   `json:"quorum"`
}

// A Region is one community's nodes and officers.
type Region struct {
	ID   RegionID `json:"id"`
	Name string   `json:"name"`
	// Hostname is the one name in all five nodes' API certificates.
	Hostname string `json:"hostname,omitempty"`
	Nodes    []Node `json:"nodes"`
	// Spares are machines that the region may put in dead nodes' places by itself: see [Swap]. Until then their keys count for nothing.
	Spares []Node `json:"spares,omitempty"`
	// Registrars open accounts, treasurers spend the treasury, and operators
	// run the nodes. No role implies another.
	Registrars []Key `json:"registrars"`
	Treasurers []Key `json:"treasurers"`
	Operators  []Key `json:"operators"`
	// Follower is the key of the machine that keeps a copy of the region in another building. The region
	// signs nothing for others, and confirms no revocation, that the copy lacks. Zero is none.
	Follower Key `json:"follower,omitzero"`
	// Generation is raised by one to begin all the region's streams afresh, in
	// both directions, after it forked, was restored from a backup, or had its keys stolen.
	Generation uint32 `json:"generation,omitempty"`
	// Epoch rises whenever a node or its checkpoint key changes. Past holds the nodes of
	// each earlier epoch, or nil for one that was kept for a swap of which nothing is known.
	Epoch uint32   `json:"-"`
	Past  [][]Node `json:"-"`
	// FirstEpoch is the epoch in which the present generation began. The keys of
	// earlier epochs are void: nothing more is taken on their word.
	FirstEpoch uint32 `json:"-"`
}

// A Node is the public half of one node: a key for each of its three jobs, and
// an address for each of its three audiences.
type Node struct {
	ID            NodeID `json:"id"`
	CheckpointKey Key    `json:"checkpoint_key"`
	TLSKey        Key    `json:"tls_key"`
	CargoKey      Key    `json:"cargo_key"` // X25519; the others are Ed25519
	Peer          string `json:"peer"`      // host:port for its own region's nodes
	Link          string `json:"link"`      // host:port for other regions
	API           string `json:"api"`       // host:port for members
}

const (
	// DefaultMaxOutage outlasts an ordinary power cut.
	DefaultMaxOutage = 24 * time.Hour
	// LeastMaxOutage is twice as long as an idle region's log may be silent.
	LeastMaxOutage = 20 * time.Second
)

// MaxOutage is how long a region may be off and yet go on by itself. After longer it waits
// for its operator's word, since it may have been restored on other machines. A restored
// region waits as long before it spends, so machines that stay off until then spend nothing.
func (c *Charter) MaxOutage() time.Duration {
	return cmp.Or(time.Duration(c.MaxOutageSeconds)*time.Second, DefaultMaxOutage)
}

// Region returns the region with that id, or nil.
func (c *Charter) Region(id RegionID) *Region {
	return find(c.Regions, func(region *Region) bool { return region.ID == id })
}

// RegionNamed returns the region with that name, or nil.
func (c *Charter) RegionNamed(name string) *Region {
	return find(c.Regions, func(region *Region) bool { return region.Name == name })
}

// Node returns the present node with that id, or nil.
func (r *Region) Node(id NodeID) *Node {
	return find(r.Nodes, func(node *Node) bool { return node.ID == id })
}

// NodesAt returns the nodes of an epoch, or nil if the charter does not know them.
func (r *Region) NodesAt(epoch uint32) []Node {
	switch {
	case epoch == r.Epoch:
		return r.Nodes
	case epoch < r.Epoch:
		return r.Past[epoch]
	}
	return nil
}

// Successor returns the present node that holds a former node's place, after any number
// of replacements. It returns 0 for a present node, and for one that never served.
func (r *Region) Successor(former NodeID) NodeID {
	holder, before := former, Region{}
	for epoch := range r.Epoch + 1 {
		after := Region{Nodes: r.NodesAt(epoch)}
		if after.Nodes == nil {
			continue
		}
		// Newcomers take the leavers' places in order.
		if at := slices.Index(before.lackedBy(&after), holder); at >= 0 {
			holder = after.lackedBy(&before)[at]
		}
		before = after
	}
	if holder == former || r.Node(former) != nil {
		return 0
	}
	return holder
}

func (r *Region) lackedBy(other *Region) (ids []NodeID) {
	for _, node := range r.Nodes {
		if other.Node(node.ID) == nil {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func find[Item any](items []Item, matches func(*Item) bool) *Item {
	for i := range items {
		if matches(&items[i]) {
			return &items[i]
		}
	}
	return nil
}

// Approve reports whether signers include a quorum of distinct trustees.
func (t Trustees) Approve(signers []Key) bool { return CountAmong(t.Keys, signers) >= t.Quorum }

// CountAmong returns how many of the entitled keys are among the signers.
func CountAmong(entitled, signers []Key) (count int) {
	for _, key := range entitled {
		if slices.Contains(signers, key) {
			count++
		}
	}
	return count
}

var (
	regionName   = regexp.MustCompile(`^[a-z][a-z0-9]{0,23}$`)
	currencyCode = regexp.MustCompile(`^[A-Z]{2,8}$`)
)

// Check returns the first reason why the charter could not run a network.
func (c *Charter) Check() error {
	if err := c.checkShape(); err != nil {
		return err
	}
	for _, held := range c.appointments() {
		if err := held.check(); err != nil {
			return err
		}
	}
	return nil
}

// checkShape is Check without the arithmetic on each key.
func (c *Charter) checkShape() error {
	switch {
	case c.Network == NetworkID{}:
		return errors.New("the charter has no network id")
	case !currencyCode.MatchString(c.Currency.Code):
		return fmt.Errorf("the currency code %q is not 2 to 8 capital letters", c.Currency.Code)
	case c.Currency.Decimals < 0 || c.Currency.Decimals > 8:
		return errors.New("a currency has 0 to 8 decimals")
	case c.Trustees.Quorum < 1 || c.Trustees.Quorum > len(c.Trustees.Keys):
		return fmt.Errorf("%d trustees cannot form a quorum of %d", len(c.Trustees.Keys), c.Trustees.Quorum)
	case 2*c.Trustees.Quorum <= len(c.Trustees.Keys):
		return fmt.Errorf("a quorum of %d is no majority of %d trustees, so two quorums could each sign an amendment and fork the charter", c.Trustees.Quorum, len(c.Trustees.Keys))
	case c.Trustees.Quorum > MaxQuorum:
		return fmt.Errorf("a quorum is at most %d, which is as many signatures as an order can bear", MaxQuorum)
	case c.MaxOutage() < LeastMaxOutage:
		return fmt.Errorf("the longest outage that needs no operator is at least %v", LeastMaxOutage)
	case c.InflowCap < 0 || c.InflowCap > MaxAmount:
		return errors.New("the cap on inflow is not an amount")
	case c.TreasuryLimit < 0 || c.TreasuryLimit > MaxAmount:
		return errors.New("the treasuries' limit is not an amount")
	case len(c.Regions) == 0:
		return errors.New("the charter has no region")
	}
	// A key that stood in two places would count twice towards a quorum, or
	// put an offline key on a node.
	exclusive := slices.Clone(c.Trustees.Keys)
	for i := range c.Regions {
		region := &c.Regions[i]
		if c.Region(region.ID) != region || c.RegionNamed(region.Name) != region {
			return fmt.Errorf("region %s shares its id or name with another", region.Name)
		}
		if err := region.check(); err != nil {
			return fmt.Errorf("region %s: %w", region.Name, err)
		}
		for _, node := range region.Machines() {
			exclusive = append(exclusive, node.CheckpointKey, node.TLSKey, node.CargoKey)
		}
	}
	return errors.Join(checkDistinct(exclusive), c.checkOperators(), c.checkFollowers(exclusive), c.checkLevel())
}

// checkOperators keeps an operator's key, which is in daily use, from signing any order anywhere.
func (c *Charter) checkOperators() error {
	officers := make(map[Key]bool)
	for _, key := range c.Trustees.Keys {
		officers[key] = true
	}
	for _, region := range c.Regions {
		for _, key := range slices.Concat(region.Treasurers, region.Registrars) {
			officers[key] = true
		}
	}
	for _, region := range c.Regions {
		for _, key := range region.Operators {
			if officers[key] {
				return fmt.Errorf("region %s: the operator's key %s could move money: give each role its own key", region.Name, key)
			}
		}
	}
	return nil
}

// checkFollowers gives each follower a key of its own, since its machine stands unguarded. taken has the nodes' keys.
func (c *Charter) checkFollowers(taken []Key) error {
	for _, region := range c.Regions {
		if region.Follower == (Key{}) {
			continue
		}
		if c.InOffice(region.Follower) || slices.Contains(taken, region.Follower) {
			return fmt.Errorf("region %s: the backup follower's key %s has another job: make it a key of its own", region.Name, region.Follower)
		}
		taken = append(taken, region.Follower)
	}
	return nil
}

// CheckRegionName says why no region could have a name.
func CheckRegionName(name string) error {
	if !regionName.MatchString(name) {
		return errors.New("a name is up to 24 small letters and digits, starting with a letter")
	}
	return nil
}

func (r *Region) check() error {
	switch {
	case r.ID == 0:
		return errors.New("its id is zero")
	case r.Generation > maxGeneration:
		return fmt.Errorf("its generation is above %d", maxGeneration)
	case CheckRegionName(r.Name) != nil:
		return CheckRegionName(r.Name)
	case len(r.Nodes) != RegionSize:
		return fmt.Errorf("it has %d nodes and needs %d", len(r.Nodes), RegionSize)
	case len(r.Spares) > MaxSpares:
		return fmt.Errorf("it has %d spares and may have %d", len(r.Spares), MaxSpares)
	}
	all := Region{Nodes: r.Machines()}
	for i, node := range all.Nodes {
		if node.ID == 0 || node.ID > MaxNodeID || all.Node(node.ID) != &all.Nodes[i] {
			return fmt.Errorf("node id %d is zero, too large or used twice", node.ID)
		}
	}
	return errors.Join(checkDistinct(r.Registrars), checkDistinct(r.Treasurers), checkDistinct(r.Operators))
}

const (
	// MaxNodeID is the highest number that a node may have.
	MaxNodeID = 1<<32 - 1
	// maxGeneration keeps every index of a stream exact in JavaScript.
	maxGeneration = 1<<16 - 1
)

func checkDistinct(keys []Key) error {
	seen := make(map[Key]bool, len(keys))
	for _, key := range keys {
		if key == (Key{}) {
			return errors.New("a key is missing")
		}
		if seen[key] {
			return fmt.Errorf("the key %s is used twice", key)
		}
		seen[key] = true
	}
	return nil
}
