package courier

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/alarm/health"
	"kestrelsound.coop/islandline/internal/sys/cadence"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

const (
	// defaultRoundEvery outlasts an election and a restart, so that neither is usually reported.
	defaultRoundEvery = 30 * time.Second
	// harbourPatience is how long a load or an unload waits for a node that may be down. The API gives a request five seconds.
	harbourPatience = 3 * time.Second
)

// reports is what a courier has of the regions' health. None of it touches the ledger or waits for a quorum.
type reports struct {
	health.Board
	// condition is nil until the node can say how it is.
	condition atomic.Pointer[func() health.Condition]
	// hearsay bounds what the links spend on other regions' reports.
	hearsay *rate.Limiter
	unsaved atomic.Bool
	// round is held while the region's next report is made, and while the board is saved.
	round sync.Mutex
}

// ReportHealth has the courier speak for its region, by what condition says of this node.
func (c *Courier) ReportHealth(condition func() health.Condition) {
	c.reports.condition.Store(&condition)
}

// Health returns what this node has heard of each region.
func (c *Courier) Health() client.RegionReports {
	return c.reports.Describe(c.node.Charter(), c.healthTime())
}

// LoadHealth returns all the region's reports, its own made afresh, sealed for a drive. It is nil below level 4.
func (c *Courier) LoadHealth(ctx context.Context) ([]byte, error) {
	if !c.reportsHealth() {
		return nil, nil
	}
	c.makeRound(ctx, harbourPatience, true)
	return health.Seal(c.node.Charter(), c.heldReports())
}

// UnloadHealth takes in what LoadHealth gave at another region, and shares it with the other nodes.
func (c *Courier) UnloadHealth(ctx context.Context, sealed []byte) (client.HealthDelivery, error) {
	brought, err := health.Open(c.node.Charter(), c.node.Keys().CargoSecrets(), sealed)
	if err != nil {
		return client.HealthDelivery{}, err
	}
	delivery := c.takeReports(brought)
	if delivery.Fresh > 0 && c.reportsHealth() {
		c.saveReports()
		c.askSiblings(ctx, harbourPatience)
		c.wakeAll()
	}
	return delivery, nil
}

func (c *Courier) reportsHealth() bool {
	return c.reports.condition.Load() != nil && c.node.Charter().NetworkLevel() >= charter.GateHealth
}

// healthTime is the region's. With no leader that may be the time of its last entry, so the machine's
// clock may then put it forward. It never puts it back, since a blackout can wipe that clock.
func (c *Courier) healthTime() charter.Time {
	if c.node.Leader() == 0 {
		return max(c.node.Now(), charter.TimeOf(time.Now()))
	}
	return c.node.Now()
}

func (c *Courier) heldReports() (all [][]byte) {
	for _, held := range c.reports.Held(c.node.Charter()) {
		all = append(all, held.Raw)
	}
	return all
}

func (c *Courier) takeReports(brought [][]byte) (delivery client.HealthDelivery) {
	network, now := c.node.Charter(), c.healthTime()
	for _, raw := range brought {
		if fresh, err := c.reports.Take(network, now, raw); err != nil {
			delivery.Unbelieved++
		} else if fresh {
			delivery.Fresh++
			c.reports.unsaved.Store(true)
		}
	}
	return delivery
}

// watchHealth has the leader make the rounds. With no leader every node does, and calls for help.
func (c *Courier) watchHealth() {
	var calls distressCalls
	for rest(c.ctx, cadence.Next(c.config.roundEvery)) {
		if leader := c.node.Leader(); c.reportsHealth() && (leader == 0 || leader == c.node.ID()) {
			c.makeRound(c.ctx, leastPatience, false)
			if c.node.Leader() == 0 {
				c.callInDistress(&calls)
			}
		}
		c.saveReports()
	}
	c.saveReports()
}

// makeRound trades reports with the other nodes, and then signs the region's next if that is due or wanted.
func (c *Courier) makeRound(ctx context.Context, patience time.Duration, wanted bool) {
	nodes := append(c.askSiblings(ctx, patience), (*c.reports.condition.Load())())
	if ctx.Err() != nil { // The siblings were not given their time.
		return
	}
	c.reports.round.Lock()
	defer c.reports.round.Unlock()
	network := c.node.Charter()
	last, _ := c.reports.Of(network, c.node.Region())
	if next, due := health.Next(last.Report, nodes, c.healthTime()); due || wanted {
		next.Region, next.Node = c.node.Region(), c.node.ID()
		if raw, err := health.Sign(network, next, c.node.Keys()); err == nil { // A node that lacks its key raises an alarm.
			c.takeReports([][]byte{raw})
		}
	}
	c.wakeAll()
}

func (c *Courier) reportsPath() string { return filepath.Join(c.config.Dir, "health") }

// saveReports keeps a restart from losing what a boat has brought. On a full disk they are only in memory.
func (c *Courier) saveReports() {
	c.reports.round.Lock()
	defer c.reports.round.Unlock()
	if c.reports.unsaved.Swap(false) && durable.WriteFile(c.reportsPath(), bulletin{reports: c.heldReports()}.encode(), 0o600) != nil {
		c.reports.unsaved.Store(true)
	}
}

// recallReports does without a file that it cannot read. The other nodes have the same.
func (c *Courier) recallReports() {
	text, _ := os.ReadFile(c.reportsPath())
	if saved, err := parseBulletin(text, maxListed); err == nil {
		for _, raw := range saved.reports {
			c.reports.Recall(c.node.Charter(), raw)
		}
	}
}
