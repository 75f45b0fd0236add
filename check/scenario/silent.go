package scenario

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// silentNodes has phones pay, each on new connections, while two nodes are frozen or cut off. A phone that hears nothing
// sends the same order to another node, and says by that node's name which it has tried.
func silentNodes(t *trial) {
	r := t.Regions()[0]
	t.trade(60)
	for round := range 4 {
		silent := t.victims(r)[:2]
		fault := nodeFault("%v fall silent", ids(silent))
		fault.Tries = append(fault.Tries, promise.SilentNodes)
		t.harm(r, fault, func() {
			var phones sync.WaitGroup
			const perSecond = 100
			for i := range 5 * perSecond {
				if i == perSecond && round%2 == 0 {
					defer each(silent, resume)
					phones.Go(func() { each(silent, pause) })
				} else if i == perSecond {
					defer t.cutOff(silent...)()
				}
				phones.Go(func() { t.payWithHedges(r) })
				time.Sleep(time.Second / perSecond)
			}
			phones.Wait() // The two stay silent until all have their answers.
		})
	}
	t.finish()
}

// phonesPatience is how long a phone may go without its answer, as for any stall.
const phonesPatience = 12 * time.Second

// payWithHedges begins at any node, by the region's name, and dials another each 100 ms until it has tried all. It then dials one a second.
func (t *trial) payWithHedges(r *rig.Region) {
	v := t.crowd.Visit(r)
	payer, machines, began := crowd.Pick(v.Rand, v.Town.Rich[1:]), r.Machines(), time.Now()
	s := v.Sign(payer, order.Pay{To: v.Town.Rich[0].Address, Amount: 1})
	var paid atomic.Bool
	var dials sync.WaitGroup
	turns, tried := v.Perm(len(machines)), "tried-0"
	for i := 0; !paid.Load() && time.Since(began) < phonesPatience; i++ {
		m, name, hedge := machines[turns[i%len(machines)]], r.Hostname(), t.crowd.Visit(r)
		if i > 0 {
			name = tried + "." + m.Hostname()
		}
		if i > 0 && i < len(machines)-1 {
			tried += fmt.Sprint("-", m.Node)
		}
		dials.Go(func() {
			if hedge.Dial(s, m, name, 3*time.Second).Answer == record.Applied {
				paid.Store(true)
			}
		})
		if time.Sleep(100 * time.Millisecond); i >= len(machines) {
			rig.Within(time.Second, paid.Load)
		}
	}
	t.Record.Expect(promise.SilentNodes, paid.Load(), "a phone had no receipt %v after it began", phonesPatience)
	dials.Wait()
}

// silentWallet has the real wallet pay while two nodes are frozen, one of which served its page.
func silentWallet(t *trial) {
	r := t.Regions()[0]
	v, front := t.crowd.Visit(r), t.shuffled(r)[0]
	b := front.NewBrowser(r.Machines()...)
	defer b.Close()
	t.enrolInTheWallet(v, b)
	payee := v.Open(1, 0)[0]
	t.trade(60)
	for round, other := range slices.DeleteFunc(t.shuffled(r), func(m *rig.Machine) bool { return m == front }) {
		b.Open(b.Origin + "/wallet#pay?amount=1&to=" + t.written(payee))
		b.See("Check and pay")
		silent := []*rig.Machine{front, other}
		t.harm(r, nodeFault("%v fall silent", ids(silent)), func() {
			each(silent, pause)
			defer each(silent, resume)
			consent(b)
			paid := rig.Within(phonesPatience, func() bool { return strings.Contains(b.Text(), "Paid 1.00") })
			t.Record.Expect(promise.SilentNodes, paid, "with nodes %v frozen, the wallet says %q", ids(silent), b.Text())
		})
		got := t.summaryOf(r, payee).Balance
		t.Record.Expect(promise.SilentNodes, got == charter.Amount(round+1)*1_00, "after %d payments of 100, and the frozen nodes' return, the payee has %d", round+1, got)
	}
}
