package scenario

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// greed has one party after another ask all five nodes for all that it can. At each node, another
// member must still be able to pay, alone and in a batch, and to read. The greedy are not on the record.
func greed(t *trial) {
	r, neighbour := t.Regions()[0], t.Regions()[1]
	v := t.crowd.Visit(r)
	members := v.Open(2, 1e9)
	greedy, honest := members[0], members[1]
	registrar := crowd.Member{Address: v.Town.Treasury.Address, Secret: r.Registrar}
	memo := strings.Repeat("m", order.MaxMemoBytes)
	var payroll order.PayMany
	var open order.Open
	for range order.MaxList {
		payroll.Shares = append(payroll.Shares, order.Share{To: honest.Address.Account, Amount: 1, Memo: memo})
		open.Members = append(open.Members, order.Member{Key: charter.NewSecret().Key(), Name: "nobody"})
	}
	pay := order.Pay{To: honest.Address, Amount: 1, Memo: memo}
	orders := func(by crowd.Member, count int, body order.Body) func() demand {
		return func() demand { return t.unrecorded(by, count, body) }
	}
	for _, g := range []struct {
		what string
		at   *rig.Region
		next func() demand
	}{
		{"a member sends single payments", r, orders(greedy, 1, pay)},
		{"a member sends batches", r, orders(greedy, 500, pay)},
		{"a member sends payrolls", r, orders(greedy, 1, payroll)},
		{"a member forges another's payments", r, orders(crowd.Member{Address: honest.Address, Secret: greedy.Secret}, 100, order.Pay{To: greedy.Address, Amount: 1})},
		{"a member reads its history", r, func() demand {
			path := fmt.Sprintf("/v1/accounts/%s/history?limit=1000", t.Charter().FormatAddress(greedy.Address))
			return demand{Request: rig.Request{Path: path, As: greedy.Secret}}
		}},
		{"a registrar opens accounts", r, orders(registrar, 1, open)},
		{"another region's treasury sends exports", neighbour, orders(t.crowd.Towns[neighbour.ID].Treasury, 500, pay)},
	} {
		t.harm(r, record.Fault{What: g.what}, func() {
			stop := hammer(g.at, g.next)
			each(r.Machines(), func(m *rig.Machine) {
				slowest, inAll := t.timeErrands(honest, m)
				t.say("at %s another member waited at most %v", m.Name, slowest)
				t.Record.Expect(promise.NoStarving, inAll < longestWait, "while %s, another member's errands at %s failed or took %v", g.what, m.Name, slowest)
			})
			answers, waiting := stop()
			t.say("it was answered %v, and kept %.0f requests waiting", answers, waiting)
			if waiting < demandsAtANode*charter.RegionSize/2 {
				rig.Fail("while %s, most of its requests waited to be signed, so the nodes were not pressed", g.what)
			}
		})
	}
}

// timeErrands repeats them side by side at one node. It returns the longest that each took, and the sum of those.
func (t *trial) timeErrands(member crowd.Member, m *rig.Machine) (slowest map[string]time.Duration, inAll time.Duration) {
	var mu sync.Mutex
	slowest = map[string]time.Duration{}
	rig.Each(slices.Collect(maps.Keys(errands)), func(name string) {
		v := t.crowd.Visit(m.Region)
		took := slowestOf(5*time.Second, func() bool { return errands[name](v, member, m) })
		mu.Lock()
		defer mu.Unlock()
		slowest[name] = took.Round(time.Millisecond)
		inAll += took
	})
	return slowest, inAll
}

// errands are what a member must get done at any one node. Each reports whether it was, within the longest wait.
var errands = map[string]func(*crowd.Visit, crowd.Member, *rig.Machine) bool{
	"payment": paysAt,
	"batch":   paysABatchAt,
	"read": func(v *crowd.Visit, member crowd.Member, m *rig.Machine) bool {
		return rig.Within(longestWait, func() bool { return v.ReadSummary(member, m) != nil })
	},
}

func paysAt(v *crowd.Visit, payer crowd.Member, m *rig.Machine) bool {
	s := v.Sign(payer, v.Payment(payer, v.Town))
	return rig.Within(longestWait, func() bool { return v.Once(s, m, crowd.Patience).Answer == record.Applied })
}

func paysABatchAt(v *crowd.Visit, payer crowd.Member, m *rig.Machine) bool {
	var open []*crowd.Sent
	for range 100 {
		open = append(open, v.Sign(payer, v.Payment(payer, v.Town)))
	}
	return rig.Within(longestWait, func() bool {
		var unpaid []*crowd.Sent
		for i, answer := range v.Batch(open, m, crowd.Patience) {
			if answer.Answer != record.Applied {
				unpaid = append(unpaid, open[i])
			}
		}
		open = unpaid
		return len(open) == 0
	})
}

// A demand is a request, and the number of orders in it.
type demand struct {
	rig.Request
	orders int
}

// unrecorded returns a batch of new orders.
func (t *trial) unrecorded(by crowd.Member, count int, body order.Body) demand {
	batch := demand{rig.Request{Path: "/v1/batches"}, count}
	for range count {
		signed, err := order.Order{Network: t.Charter().Network, Region: by.Address.Region, Account: by.Address.Account, ID: order.NewID(), Body: body}.Sign(by.Secret)
		rig.Must(err)
		batch.Body = signed.Append(batch.Body)
	}
	return batch
}

// ask returns the answer to a demand, or to its last order.
func (d demand) ask(m *rig.Machine) client.Answer {
	d.HTTP1 = true
	reply := m.Ask(crowd.Patience, d.Request)
	problem := reply.Problem
	if verdicts, err := client.ParseVerdicts(reply.Body, d.orders); problem == nil && err == nil && d.orders > 0 {
		problem = verdicts[d.orders-1].Problem
	}
	if problem == nil {
		return record.Applied
	}
	return problem.Answer
}

const demandsAtANode = 64

// hammer keeps demands waiting at each of a region's nodes. Stopping it returns how
// many had each answer, and how many were with the nodes at once, on average.
func hammer(r *rig.Region, next func() demand) (stop func() (map[client.Answer]int, float64)) {
	ctx, cancel := context.WithCancel(context.Background())
	var hammering, signed sync.WaitGroup
	var mu sync.Mutex
	answers := map[client.Answer]int{}
	var asking time.Duration
	// With every core signing, it would be the check that starved the other member.
	signing := make(chan struct{}, 2)
	sign := func() demand {
		signing <- struct{}{}
		defer func() { <-signing }()
		return next()
	}
	signed.Add(demandsAtANode * charter.RegionSize)
	for _, m := range r.Machines() {
		for range demandsAtANode {
			hammering.Go(func() {
				d := next()
				signed.Done()
				signed.Wait()
				for ctx.Err() == nil {
					asked := time.Now()
					answer := d.ask(m)
					mu.Lock()
					answers[answer]++
					asking += time.Since(asked)
					mu.Unlock()
					if answer == record.Applied {
						d = sign()
					}
				}
			})
		}
	}
	signed.Wait()
	began := time.Now()
	return func() (map[client.Answer]int, float64) {
		cancel()
		span := time.Since(began)
		hammering.Wait()
		return answers, min(asking.Seconds()/span.Seconds(), demandsAtANode*charter.RegionSize)
	}
}
