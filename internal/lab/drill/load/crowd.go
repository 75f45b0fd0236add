// Package load plays a network's members. It drives the public API through the
// Go client or as phones do, and records every call with its answer and its times.
package load

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/order"
)

// A Crowd holds the members' keys, and makes their calls. Once its regions have
// joined, it is safe for concurrent use.
type Crowd struct {
	// ProfileDir, if set, gets the profiles of one process that plays phones, and one that plays tills.
	ProfileDir string
	// Mobile has phones and tills reach the nodes through a [sky.Mobile].
	Mobile bool

	charter   *charter.Charter
	recorder  *record.Recorder
	regions   map[charter.RegionID]*community
	followers []*follower
	workers   workers
	// phonesSpent is a time.Duration.
	phonesSpent atomic.Int64
	payers      [1 << 14]atomic.Pointer[payerView]
}

// A community is one region's members and its treasurer.
type community struct {
	client   atomic.Pointer[client.Client]
	history  atomic.Pointer[string]           // its name, which changes at a restore
	secrets  []atomic.Pointer[charter.Secret] // by place
	roll     *record.Roll
	counters counters
}

// NewCrowd returns a crowd with no members yet.
func NewCrowd(c *charter.Charter, recorder *record.Recorder) *Crowd {
	return &Crowd{charter: c, recorder: recorder, regions: map[charter.RegionID]*community{}}
}

// Join adds a region's members.
func (c *Crowd) Join(region charter.RegionID, members int, treasurer *charter.Secret) error {
	c.regions[region] = &community{secrets: make([]atomic.Pointer[charter.Secret], 1+members)}
	c.regions[region].secrets[charter.Treasury].Store(treasurer)
	return c.Connect(region, c.charter)
}

// SetRoll says which numbers a region drew for its members. It comes before any of their calls.
func (c *Crowd) SetRoll(region charter.RegionID, roll *record.Roll) { c.regions[region].roll = roll }

// Member returns the account at a place of a region's roll.
func (c *Crowd) Member(region charter.RegionID, place int) record.Account {
	return record.Account{Region: region, Account: c.regions[region].roll.Number(place)}
}

func (c *Crowd) placeOf(a record.Account) int { return c.regions[a.Region].roll.Place(a.Account) }

// Connect sends a region's later calls to the nodes that a charter names.
func (c *Crowd) Connect(region charter.RegionID, amended *charter.Charter) error {
	regional, err := client.New(client.Config{Charter: amended, Region: region})
	if err != nil {
		return err
	}
	var history string
	if generation := amended.RestoredGeneration(region); generation > 0 {
		history = fmt.Sprint("g", generation)
	}
	c.regions[region].history.Store(&history)
	c.regions[region].client.Store(regional)
	return nil
}

// Keys returns the keys of a region's members, in order.
func (c *Crowd) Keys(region charter.RegionID) []charter.Key {
	keys := make([]charter.Key, c.Members(region))
	inParallel(runtime.GOMAXPROCS(0), len(keys), func(i int) {
		keys[i] = c.secretAt(region, 1+i).Key()
	})
	return keys
}

// Close stops following feeds, and releases the connections.
func (c *Crowd) Close() {
	c.workers.dismiss()
	for _, f := range c.followers {
		f.stop()
	}
	for _, community := range c.regions {
		community.client.Load().Close()
	}
}

// Members returns how many accounts a region has, its treasury aside.
func (c *Crowd) Members(region charter.RegionID) int { return len(c.regions[region].secrets) - 1 }

// Popular returns the account that is paid most often, or with a rank above 0,
// one further down. Ranks are scattered, so that popular accounts share no page.
func (c *Crowd) Popular(region charter.RegionID, rank int) record.Account {
	const prime = 2654435761
	return c.Member(region, 1+int(uint64(rank)*prime%uint64(c.Members(region))))
}

// Client returns a client that acts as a member. Its calls are not recorded.
func (c *Crowd) Client(a record.Account) *client.Client {
	return c.regions[a.Region].client.Load().As(c.secret(a))
}

func (c *Crowd) secret(a record.Account) *charter.Secret { return c.secretAt(a.Region, c.placeOf(a)) }

// secretAt follows from the network's id, so every machine that shares the load has it.
func (c *Crowd) secretAt(region charter.RegionID, place int) *charter.Secret {
	held := &c.regions[region].secrets[place]
	if held.Load() == nil {
		held.Store(charter.SecretFromSeed(sha256.Sum256(fmt.Appendf(nil, "drill member %v %d %d", c.charter.Network, region, place))))
	}
	return held.Load()
}

// neighbour returns some other member of the same region.
func (c *Crowd) neighbour(a record.Account) record.Account {
	return c.Member(a.Region, 1+c.placeOf(a)%c.Members(a.Region))
}

// through narrows a client to a single attempt at one node, if one is named.
func through(c *client.Client, via record.Node) *client.Client {
	if via == record.AnyNode {
		return c
	}
	return c.Pin(int(via) - 1).Once()
}

// NewID returns a random id.
func NewID(random *rand.Rand) (id order.ID) {
	binary.LittleEndian.PutUint64(id[:8], random.Uint64())
	binary.LittleEndian.PutUint64(id[8:], random.Uint64())
	return id
}

// inParallel does tasks 0 to count-1, so many at a time.
func inParallel(width, count int, do func(task int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(width, count) {
		workers.Go(func() {
			for task := next.Add(1) - 1; task < int64(count); task = next.Add(1) - 1 {
				do(int(task))
			}
		})
	}
	workers.Wait()
}
