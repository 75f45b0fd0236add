package scenario

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// market has 10,000 buyers pay one stall at once, alone and in batches, and kills the leader in the midst of it.
func market(t *trial) {
	r := t.Regions()[0]
	buyers := t.crowd.Visit(r).Open(10_000, 1000)
	t.trade(100)
	for _, failure := range []struct {
		name       string
		fail, mend func(*rig.Machine)
	}{{"killed", kill, start}, {"paused", pause, resume}} {
		v := t.crowd.Visit(r)
		var orders []*crowd.Sent
		for _, buyer := range buyers {
			orders = append(orders, v.Sign(buyer, order.Pay{To: v.Town.Rich[0].Address, Amount: 3, Memo: "fish"}))
		}
		leader, failAt := r.Leader(), int64(1000+t.IntN(5000))
		t.harm(r, record.Fault{What: fmt.Sprintf("10,000 pay, and the leader is %s", failure.name), Tries: []int{promise.Market, promise.NodeFaults}}, func() {
			var paid atomic.Int64
			var failing sync.Once
			count := func(answer record.Attempt) {
				if answer.Answer == record.Applied && paid.Add(1) >= failAt {
					failing.Do(func() { failure.fail(leader) })
				}
			}
			var errands []func()
			for _, s := range orders[:6000] {
				errands = append(errands, func() { count(t.crowd.Visit(r).Insist(s)) })
			}
			for batch := range slices.Chunk(orders[6000:], 100) {
				errands = append(errands, func() {
					for _, answer := range t.crowd.Visit(r).InsistOnAll(batch) {
						count(answer)
					}
				})
			}
			t.Shuffle(len(errands), func(a, b int) { errands[a], errands[b] = errands[b], errands[a] })
			rig.Together(errands...)
			t.Record.Expect(promise.Market, int(paid.Load()) == len(orders), "%d of %d buyers were told within a minute that they had paid", paid.Load(), len(orders))
			failure.mend(leader)
		})
	}
	t.finish()
}

// limbo puts 200,000 exports in flight in a split. Two boats take their certificates, and a third of them
// are cancelled: some before the boats land, and some as they do, while the link returns and leaders die.
func limbo(t *trial) {
	regions := t.Regions()
	source, destination := regions[0], regions[1]
	t.trade(60)
	heal := t.cutLinks(source)
	var cancels []*crowd.Sent
	t.alone(source, func() {
		t.say("200,000 exports are made")
		var mu sync.Mutex
		rig.Each(make([]int, 8), func(int) {
			v := t.crowd.Visit(source)
			for range 50 {
				payers := map[*crowd.Sent]crowd.Member{}
				var batch []*crowd.Sent
				for range 500 {
					payer := crowd.Pick(v.Rand, v.Town.Rich)
					s := v.Sign(payer, v.Payment(payer, t.crowd.Towns[destination.ID]))
					batch, payers[s] = append(batch, s), payer
				}
				for s, answer := range v.InsistOnAll(batch) {
					if answer.Answer == record.Applied && v.IntN(3) == 0 {
						cancel := v.Sign(payers[s], order.Cancel{Destination: destination.ID, Index: answer.Receipt.Export.Index})
						mu.Lock()
						cancels = append(cancels, cancel)
						mu.Unlock()
					}
				}
			}
		})
	})
	slow, slower := t.load(source), t.load(source)
	t.Shuffle(len(cancels), func(a, b int) { cancels[a], cancels[b] = cancels[b], cancels[a] })
	cancel := func(some []*crowd.Sent) {
		for batch := range slices.Chunk(some, 500) {
			t.crowd.Visit(source).InsistOnAll(batch)
		}
	}
	t.say("%d are cancelled, while their certificates travel", len(cancels))
	cancel(cancels[:len(cancels)/2])
	strike := func(r *rig.Region) func(*trial) {
		return func(t *trial) {
			t.harm(r, record.Fault{What: "kill the leader as cargo lands", Tries: []int{promise.Limbo, promise.NodeFaults}}, func() {
				t.wait(0.5, 2)
				leader := r.Leader()
				leader.Kill()
				t.wait(1, 2)
				leader.Start()
			})
		}
	}
	t.together(
		func(*trial) { cancel(cancels[len(cancels)/2:]) },
		func(t *trial) { t.wait(0, 0.5); heal() },
		func(t *trial) { t.wait(0, 1.5); t.unload(destination, slow) },
		func(t *trial) { t.wait(1, 3); t.unload(destination, slower) },
		strike(source), strike(destination),
	)
	t.finish(promise.Limbo)
}

// steady has a region of 45,000 accounts take 4,000 payments a second, however slowly they are answered.
// A region that carries fewer falls behind, and is still at work well after the last was sent.
func steady(t *trial) {
	const rate, span, grace = 4000, 20 * time.Second, 2 * time.Second
	r := t.Regions()[0]
	t.crowd.Visit(r).Open(45_000, 1)
	before := len(t.Record.Orders)
	stop := t.payEvenly(r, rate)
	time.Sleep(span)
	ended := time.Now()
	stop()
	behind := time.Since(ended)
	var paid int
	for _, o := range t.Record.Orders[before:] {
		if o.Attempts[len(o.Attempts)-1].Answer == record.Applied {
			paid++
		}
	}
	t.say("%d were paid, the last %v after the end", paid, behind.Round(time.Millisecond))
	t.Record.Expect(promise.Scale, behind < grace && float64(paid) > 0.99*rate*span.Seconds(),
		"offered %d payments a second for %v, the region took %d, and the last %v after the end", rate, span, paid, behind)
	t.finish()
}
