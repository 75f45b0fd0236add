// Package crowd plays the members. It sends uneven traffic to single nodes, over plain
// HTTP, and puts every request and answer on the record. It judges nothing.
package crowd

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// The supply of each region, and what its members start with.
const (
	Supply    charter.Amount = 1e12
	richStart charter.Amount = 5e6
	poorStart charter.Amount = 150
)

// A Member is an account and a key that may spend it.
type Member struct {
	Address charter.Address
	Secret  *charter.Secret
}

// A Town is one region's members.
type Town struct {
	// Rich can afford what they pay, and Poor live at the edge of their balances.
	// The first few of Rich are merchants, who are paid most.
	Rich, Poor []Member
	// Travellers load purses, Wards have standing allowances, and Suspects are frozen and thawed.
	Travellers, Wards, Suspects []Member
	Closed                      Member
	Treasury                    Member
	// Officers sign the treasury's last gifts.
	Officers []*charter.Secret

	all       []Member
	loners    []Member // travellers whom only a scenario moves
	allowance sync.Map // the wards that have been given theirs
	visitors  sync.Map // every purse that has been found here
	clients   sync.Map // by charter
	freezing  sync.Mutex
}

// A Crowd is the members of every region.
type Crowd struct {
	network *rig.Network
	record  *record.Record
	seed    uint64
	stories atomic.Uint64
	Towns   map[charter.RegionID]*Town

	mu      sync.Mutex
	decided []*Sent
	feeds   sync.WaitGroup
	ended   chan struct{}
}

// New issues each region's supply, and opens and funds its accounts.
func New(network *rig.Network, seed uint64) *Crowd {
	c := &Crowd{network: network, record: network.Record, seed: seed, Towns: map[charter.RegionID]*Town{}, ended: make(chan struct{})}
	for _, r := range network.Regions() {
		c.Populate(r)
	}
	return c
}

// Populate issues one region's supply, and opens and funds its accounts. Nobody may trade meanwhile.
func (c *Crowd) Populate(r *rig.Region) {
	t := &Town{Treasury: Member{charter.Address{Region: r.ID}, r.Treasurer}, Officers: []*charter.Secret{r.Treasurer}}
	c.Towns[r.ID] = t
	v := c.Visit(r)
	v.Must(v.SignAs(t.Treasury.Address, order.NewID(), 0, order.Issue{Number: 1, Amount: Supply}, c.network.Trustees[:2]...))
	t.Rich, t.Poor = v.Open(120, richStart), v.Open(12, poorStart)
	t.Travellers, t.Wards, t.Suspects = v.Open(8, richStart), v.Open(8, richStart), v.Open(4, richStart)
	t.Closed = v.Open(1, 0)[0]
	v.Close(t.Closed.Address)
}

// OpenTraveller opens an account that the crowd leaves alone, and whose purses are read with the books.
func (v *Visit) OpenTraveller(funds charter.Amount) Member {
	member := v.Open(1, funds)[0]
	v.Town.loners = append(v.Town.loners, member)
	return member
}

// HandOver notes that an account is now read with another key. No account may be opened meanwhile.
func (t *Town) HandOver(holder Member) {
	t.all[slices.IndexFunc(t.all, func(m Member) bool { return m.Address == holder.Address })] = holder
}

// Adopt has an account that a command opened read with the books. No account may be opened meanwhile.
func (t *Town) Adopt(member Member) { t.all = append(t.all, member) }

// A Visit is one errand to one region's machines, with random choices of its own.
// It is for one goroutine.
type Visit struct {
	*rand.Rand
	*Crowd
	Region *rig.Region
	Town   *Town
}

// Visit begins an errand.
func (c *Crowd) Visit(r *rig.Region) *Visit {
	return &Visit{rand.New(rand.NewPCG(c.seed, c.stories.Add(1))), c, r, c.Towns[r.ID]}
}

func (v *Visit) registrar() Member { return Member{v.Town.Treasury.Address, v.Region.Registrar} }

// Open opens accounts, and has the treasury pay each. Only one goroutine may do so at a time.
func (v *Visit) Open(count int, funds charter.Amount) (opened []Member) {
	for len(opened) < count {
		members := make([]Member, min(count-len(opened), order.MaxList))
		var open order.Open
		var payroll order.PayMany
		for i := range members {
			members[i].Secret = charter.NewSecret()
			open.Members = append(open.Members, order.Member{Key: members[i].Secret.Key(), Name: "a member"})
		}
		first, err := v.network.Charter().ParseAddress(v.Must(v.Sign(v.registrar(), open)).Opened)
		rig.Must(err)
		for i := range members {
			members[i].Address = charter.Address{Region: first.Region, Account: first.Account + charter.AccountID(i)}
			v.record.FirstKeys[members[i].Address] = members[i].Secret.Key()
			payroll.Shares = append(payroll.Shares, order.Share{To: members[i].Address.Account, Amount: funds})
		}
		if funds > 0 {
			v.Must(v.Sign(v.Town.Treasury, payroll))
		}
		opened = append(opened, members...)
	}
	v.Town.all = append(v.Town.all, opened...)
	return opened
}

// Close has the registrar close an account.
func (v *Visit) Close(account charter.Address) {
	v.Must(v.Sign(v.registrar(), order.Close{Account: account.Account}))
}

// mostAtOnce bounds the stories that wait on one region.
const mostAtOnce = 400

// Trade tells about so many stories a second in a region, in bursts and lulls, until it is stopped.
// The region is asked for afresh each time, so that members follow a restore.
func (c *Crowd) Trade(region func() *rig.Region, perSecond float64) (stop func()) {
	stopped := make(chan struct{})
	var running sync.WaitGroup
	pace := c.Visit(region())
	running.Go(func() {
		room := make(chan struct{}, mostAtOnce)
		ticks := time.NewTicker(10 * time.Millisecond)
		defer ticks.Stop()
		for mood, due := 1.0, 0.0; ; {
			select {
			case <-stopped:
				return
			case <-ticks.C:
			}
			if pace.IntN(60) == 0 {
				mood = Pick(pace.Rand, []float64{0.2, 0.5, 0.5, 1, 1, 3})
			}
			for due += mood * perSecond / 100; due >= 1; due-- {
				select {
				case room <- struct{}{}:
					running.Go(func() {
						defer func() { <-room }()
						c.Visit(region()).anyStory()
					})
				default:
				}
			}
		}
	})
	return sync.OnceFunc(func() {
		close(stopped)
		running.Wait()
	})
}

// Pick returns one of some things.
func Pick[T any](random *rand.Rand, things []T) T { return things[random.IntN(len(things))] }
