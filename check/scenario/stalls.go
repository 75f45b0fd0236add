package scenario

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// The cap lets ten consignments in, whatever the crowd's small payments add up to.
const consignment, inflowCap charter.Amount = 1e9, 105e8

// stalls has members scan accounts that open and close, pay one request from two plain phones, and send more than the charter's cap, while nodes fail.
func stalls(t *trial) {
	r, abroad := t.Regions()[0], t.Regions()[1]
	v := t.crowd.Visit(r)
	wholesaler, buyer := v.Open(1, 0)[0], t.crowd.Visit(abroad).Open(1, 15*consignment)[0]
	steps := []func(*trial){func(t *trial) { t.consign(buyer, wholesaler) }}

	var gateways [2]*gateway
	for i := range gateways {
		gateways[i] = t.openGateway(i)
		defer gateways[i].kill()
		steps = append(steps, func(t *trial) {
			t.wait(1, 4)
			gateways[i].restart()
		})
	}
	for i, member := range v.Open(4, clerkFunds) {
		stall := t.crowd.Towns[t.Regions()[i%2].ID].Rich[10+i]
		till, phones := t.deskFor(stall), []*plainPhone{t.linkPhone(gateways[0], member), t.linkPhone(gateways[1], member)}
		steps = append(steps, func(t *trial) { t.payRequest(stall, till, phones) })
	}

	row := &stallRow{stalls: make([]passingStall, 2000)}
	for range 10 {
		row.open(v)
	}
	steps = append(steps, func(*trial) { row.turnOver(v) })
	for _, m := range r.Machines() {
		steps = append(steps, func(t *trial) { t.scan(row, m) })
	}
	t.trade(60)
	t.repeatUnderFaults(r, 30*time.Second, 0.15, steps...)

	t.scanBehindACut(row, v)
	t.renewTheCap(buyer, wholesaler)
	t.raiseAlarms(r, abroad)
	t.finish(promise.SharedLimits)
}

// payRequest has a till ask for a payment, and a member pay its code from two phones at once.
func (t *trial) payRequest(stall crowd.Member, till *rig.Desk, phones []*plainPhone) {
	sum := charter.Amount(101 + len(phones[0].errands))
	var request struct{ Code, Sale string }
	reportOf(till, &request, "request", decimal(sum), "--account", t.written(stall))
	sale := t.newErrand(promise.ShopTools, phones[0].member, stall, sum, "#"+request.Sale)

	// Each phone speaks only of its own attempt.
	var attempts [2]record.Errand
	pay := func(i int) func(*trial) {
		return func(t *trial) {
			p, inputs := phones[i], []string{phonePIN, "2", request.Code, decimal(sum)}
			p.errands[decimal(sum)] = &attempts[i]
			session, _ := t.dial(p, inputs...)
			for range 1 + t.IntN(3) {
				p.post(p.callback(session, append(inputs, "1")...), crowd.Pick(t.Rand, []time.Duration{5 * time.Millisecond, crowd.Patience}))
			}
		}
	}
	t.together(pay(0), pay(1))
	sale.Paid = slices.Concat(attempts[0].Paid, attempts[1].Paid)
	if len(attempts[0].NotPaid) > 0 {
		sale.NotPaid = attempts[1].NotPaid
	}
	t.wait(0, 0.5)
}

// A stallRow is accounts that are opened at one end, and closed at the other.
type stallRow struct {
	stalls                  []passingStall
	opened, closing, closed atomic.Int64
}

type passingStall struct {
	crowd.Member
	closed record.Time
}

func (row *stallRow) open(v *crowd.Visit) {
	row.stalls[row.opened.Load()].Member = v.Open(1, 0)[0]
	row.opened.Add(1)
}

func (row *stallRow) turnOver(v *crowd.Visit) {
	if int(row.opened.Load()) == len(row.stalls) {
		return
	}
	row.open(v)
	oldest := &row.stalls[row.closing.Add(1)-1]
	v.Close(oldest.Address)
	oldest.closed = v.Region.Network.Record.Now()
	row.closed.Add(1)
}

// scan asks one node about the newest stall, and about the last that has been closed for a second.
func (t *trial) scan(row *stallRow, m *rig.Machine) {
	gone := max(row.closed.Load()-1, 0)
	for gone > 0 && t.Record.Now()-row.stalls[gone].closed <= time.Second {
		gone--
	}
	payer := crowd.Pick(t.Rand, t.crowd.Towns[m.Region.ID].Rich)
	rig.Each([]int64{gone, row.opened.Load() - 1}, func(i int64) {
		stall := &row.stalls[i]
		reply := m.Ask(300*time.Millisecond, rig.Request{Path: "/v1/payees/" + t.written(stall.Member) + "?recent=true", As: payer.Secret})
		scan := &record.Scan{Call: reply.Call, Account: stall.Address, Closed: record.Never}
		if i < row.closed.Load() {
			scan.Closed = stall.closed
		} else if i < row.closing.Load() {
			scan.Closed = reply.End
		}
		if reply.Into(&scan.Payee) || reply.Code() == client.CodeNotFound {
			record.Add(t.Record, &t.Record.Scans, scan)
		}
	})
}

// scanBehindACut keeps asking a follower that has just missed an opening and a closing.
func (t *trial) scanBehindACut(row *stallRow, v *crowd.Visit) {
	leader := v.Region.Leader()
	m := slices.DeleteFunc(t.shuffled(v.Region), func(m *rig.Machine) bool { return m == leader })[0]
	t.harm(v.Region, nodeFault("cut %d off, and scan there", m.Node), func() {
		t.scan(row, m)
		defer t.cutOff(m)()
		row.turnOver(v)
		rig.Within(3*time.Second, func() bool {
			t.scan(row, m)
			return false
		})
	})
}

// consign pays for one consignment, and reports whether the buyer could afford it.
func (t *trial) consign(buyer, wholesaler crowd.Member) bool {
	t.wait(0.5, 2)
	v := t.crowd.Visit(t.regionOf(buyer))
	return v.Insist(v.Sign(buyer, order.Pay{To: wholesaler.Address, Amount: consignment})).Answer == record.Applied
}

// renewTheCap demands that the charter's cap holds five consignments of fifteen, through a blackout, until the trustees renew it.
func (t *trial) renewTheCap(buyer, wholesaler crowd.Member) {
	r := t.regionOf(wholesaler)
	holds := func(count charter.Amount, when string) {
		rig.Within(patience, func() bool { return t.summaryOf(r, wholesaler).Balance >= count*consignment })
		time.Sleep(3 * time.Second) // for any that should not come
		balance := t.summaryOf(r, wholesaler).Balance
		t.Record.Expect(promise.SharedLimits, balance == count*consignment, "%s, a cap of %d has let %d in, where %d is due", when, inflowCap, balance, count*consignment)
	}
	for t.consign(buyer, wholesaler) {
	}
	t.killAll(r)
	holds(10, "before its renewal")
	t.Amend(r, "--inflow-cap", decimal(inflowCap))
	t.killSome(r)
	holds(15, "after its renewal")
}

// raiseAlarms kills two nodes, and demands that their own operator and another region's are each told which, and how urgent that is.
func (t *trial) raiseAlarms(r, abroad *rig.Region) {
	dead := t.victims(r)[:2]
	t.harm(r, nodeFault("kill %v, and read the alarms", ids(dead)), func() {
		each(dead, kill)
		for _, watcher := range []*rig.Region{r, abroad} {
			var overview record.Command
			told := rig.Within(patience, func() bool {
				overview = t.Office().Start("status", "--all", "--json", "--as", watcher.Name+"-operator").Wait()
				return overview.Exit != record.ExitDone && warnsOf(overview, dead)
			})
			t.Record.Expect(promise.Alarms, told, "with nodes %v dead, the operator of %s is told %s", ids(dead), watcher.Name, overview.Stdout+overview.Stderr)
		}
		each(dead, start)
	})
}

// warnsOf reports whether an overview begins with the dead nodes' region, says to act now, and names just them as down.
func warnsOf(overview record.Command, dead []*rig.Machine) bool {
	var regions []struct {
		Region string
		Alarms []struct{ Code, Urgency, On string }
	}
	r := dead[0].Region
	if json.Unmarshal([]byte(overview.Stdout), &regions) != nil || len(regions) == 0 || regions[0].Region != r.Name {
		return false
	}
	var down string
	for _, alarm := range regions[0].Alarms {
		if alarm.Code == "region_at_risk" && alarm.Urgency == "now" {
			down += alarm.On
		}
	}
	return !slices.ContainsFunc(r.Machines(), func(m *rig.Machine) bool {
		return strings.Contains(down, fmt.Sprint(m.Node)) != slices.Contains(dead, m)
	})
}
