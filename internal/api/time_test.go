package api_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

func TestEveryAnswerTellsTheRegionsTime(t *testing.T) {
	r := start(t)
	const origin = "Origin: https://r2.example"
	began := charter.TimeOf(time.Now().Add(-time.Minute))
	express := r.usedTill(r.client.Nodes()[0])
	express.send(post(r.paymentText()), post("{}"))
	answers := map[string]http.Header{
		"a read":         r.request("GET /v1/charter", "", nil).Header,
		"a missing pass": r.request("GET /v1/accounts", "", nil).Header,
		"a missing page": r.request("GET /v1/nothing", "", nil).Header,
		"a page's call":  r.request("GET /readyz", "", nil, origin).Header,
	}
	for _, name := range []string{"a payment on the fast path", "an error on the fast path"} {
		answer := must(http.ReadResponse(express.in, nil))(t)
		answer.Body.Close()
		answers[name] = answer.Header
	}
	ended := charter.TimeOf(time.Now().Add(time.Minute))
	for name, header := range answers {
		told, _ := strconv.ParseInt(header.Get(client.TimeHeader), 10, 64)
		if charter.Time(told) < began || charter.Time(told) > ended {
			t.Errorf("%s was answered with the time %q", name, header.Get(client.TimeHeader))
		}
	}
	if exposed := answers["a page's call"].Get("Access-Control-Expose-Headers"); exposed != "Region-Time, Region-Era, Region-Node, Region-Generation, Region-Brief, Region-Max-Level, Region-Absent" {
		t.Errorf("a page of another origin may read only %q", exposed)
	}
}

// setClocks sets every node's clock, and waits until each raises just these alarms.
func (r *region) setClocks(skew time.Duration, alarms ...string) {
	for _, node := range r.Nodes {
		node.SkewClock(skew)
	}
	r.awaitAlarms(alarms...)
}

func (r *region) awaitAlarms(want ...string) {
	for node := range charter.RegionSize {
		nodetest.Eventually(r.t, fmt.Sprint("the alarms ", want), func(ctx context.Context) bool {
			status, err := r.operator.Pin(node).Status(ctx)
			var raised []string
			for _, alarm := range status.Alarms {
				raised = append(raised, alarm.Code)
			}
			return err == nil && status.Ready && slices.Equal(slices.Compact(raised), want)
		})
	}
}

func (r *region) payBy(notAfter charter.Time) (*order.Signed, error) {
	payment := r.payment(alice, 1).Order
	payment.NotAfter = notAfter
	payment.Era = must(r.client.Time(r.ctx))(r.t).Era
	signed := must(payment.Sign(r.Member(alice)))(r.t)
	_, err := r.client.Submit(r.ctx, signed)
	return signed, err
}

func TestARegionPaysThroughAJumpOfAllItsClocksAndThenItsDatesComeBack(t *testing.T) {
	for name, c := range map[string]struct {
		skew   time.Duration
		alarms []string
	}{
		"to 1970":        {time.Until(time.Unix(0, 0)), []string{"clock_wrong"}},
		"400 days ahead": {400 * 24 * time.Hour, []string{"time_jumped", "certificate_expired"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t)
			deadline := func(after time.Duration) charter.Time { return must(r.client.Deadline(r.ctx, after))(t) }
			lapsed := deadline(-time.Minute)

			r.setClocks(c.skew, c.alarms...)
			must(r.payBy(deadline(time.Hour)))(t)
			must(r.as(alice).Account(r.ctx, alice))(t)
			refused(r.payBy(lapsed))(t, "expired")
			soon := deadline(0)
			nodetest.Eventually(t, "a deadline to run out", func(context.Context) bool { return deadline(-2*time.Second) > soon })
			late, err := r.payBy(soon)
			refused(0, err)(t, "expired")

			r.setClocks(0)
			must(r.payBy(charter.TimeOf(time.Now().Add(time.Hour))))(t)
			refused(r.payBy(lapsed))(t, "expired")
			refused(r.client.Submit(r.ctx, late))(t, "expired")
		})
	}
}

// Nothing is paid while the time is wrong, so the ledger itself sees none of it.
func TestAnOrderThatExpiredUnsentStaysSoWhenTheRegionsTimeComesBack(t *testing.T) {
	r := start(t)
	anHoursOrder := func() *order.Signed {
		payment := r.Sign(alice, order.Pay{To: r.at(bob), Amount: 1}, r.Member(alice)).Order
		now := must(r.client.Time(r.ctx))(t)
		payment.NotAfter = now.Time + charter.Time(time.Hour.Milliseconds())
		payment.Era = now.Era
		return must(payment.Sign(r.Member(alice)))(t)
	}
	paid := anHoursOrder()
	must(r.client.Submit(r.ctx, paid))(t)
	before := anHoursOrder()
	r.setClocks(2*time.Hour, "time_jumped")
	during := anHoursOrder()
	r.setClocks(0)

	refused(r.client.Submit(r.ctx, before))(t, "expired")
	refused(r.client.Submit(r.ctx, during))(t, "expired")
	after := anHoursOrder()
	must(r.client.Submit(r.ctx, after))(t)
	again := paid.Order
	again.Era = after.Era
	for _, signed := range []*order.Signed{paid, must(again.Sign(r.Member(alice)))(t)} {
		if !must(r.client.Submit(r.ctx, signed))(t).Replayed {
			t.Errorf("an order that was paid is paid again as one of era %d", signed.Era)
		}
	}
}

func TestAnOrderWithNoEraWhoseDeadlineComesRoundAgainIsKeptFromTheLogUntilItNamesOne(t *testing.T) {
	r := start(t)
	first := r.client.Pin(0)
	signedFor := func(era order.Era, payment order.Order) *order.Signed {
		payment.Era = era
		return must(payment.Sign(r.Member(alice)))(t)
	}
	anHoursOrder := func() *order.Signed {
		payment := r.payment(alice, 1).Order
		payment.NotAfter = must(first.Deadline(r.ctx, time.Hour))(t)
		return signedFor(0, payment)
	}
	paid, unsent := anHoursOrder(), anHoursOrder()
	must(r.client.Submit(r.ctx, paid))(t)
	r.setClocks(2*time.Hour, "time_jumped")
	r.setClocks(0)

	const copies = 50
	before := r.Nodes[1].Store.Applied().Index
	for range copies {
		nodetest.Eventually(t, "a definite answer", func(ctx context.Context) bool {
			_, err := first.Once().Submit(ctx, unsent)
			if err == nil || client.Declined(err) && client.CodeOf(err) != client.CodeEraNeeded {
				t.Fatalf("an order that had expired got %v", err)
			}
			return client.Declined(err)
		})
	}
	if entries := r.Nodes[1].Store.Applied().Index - before; entries >= copies {
		t.Errorf("%d copies took %d entries of the log", copies, entries)
	}
	if !must(r.client.Submit(r.ctx, paid))(t).Replayed {
		t.Error("an order that was paid has lost its receipt")
	}
	must(r.client.Submit(r.ctx, signedFor(must(first.Time(r.ctx))(t).Era, unsent.Order)))(t)
}

func TestTwoFastClocksExpireNoOrderWhileAThirdNodeIsDown(t *testing.T) {
	r := start(t)
	r.crash(5)
	r.Nodes[1].SkewClock(24 * time.Hour)
	r.Nodes[2].SkewClock(24 * time.Hour)
	nodetest.Eventually(t, "the leader to know of both clocks, and of the loss", func(context.Context) bool {
		for _, node := range r.Nodes {
			if status := node.Consensus(); node.Leads() && len(status.WrongClocks) == 2 {
				return !status.Peers[len(status.Peers)-1].Heard
			}
		}
		return false
	})
	must(r.payBy(charter.TimeOf(time.Now().Add(time.Hour))))(t)
}

func TestAnExportOrInvitationThatHasRunOutStaysSoWhenAllClocksSay1970(t *testing.T) {
	const day = 24 * time.Hour
	home, away := startTwo(t)
	tomorrow := must(home.client.Deadline(home.ctx, day))(t)
	id := *home.give(alice, order.Pay{To: away.at(bob), Amount: 300, DeliverBy: tomorrow}).Export
	invitation := charter.NewSecret()
	away.decree(order.Invite{Invitation: invitation.Key(), Name: "Ona", Days: 1}, away.officers.Registrars[0])

	away.setClocks(3*day, "time_jumped", "certificate_expiring")
	must(0, away.operator.ConfirmTime(away.ctx, charter.TimeOf(time.Now().Add(3*day))))(t)
	away.setClocks(time.Until(time.Unix(0, 0)), "clock_wrong", "certificate_expiring")

	sail(home, away)
	sail(away, home)
	if got := must(home.as(alice).Export(home.ctx, alice, id))(t); got.State != client.ExportRefunded {
		t.Errorf("two days after its last time, the export is %+v", got)
	}
	enrol := order.Enrol{Key: charter.NewSecret().Key()}
	refused(away.client.Send(away.ctx, charter.Treasury, order.EnrolID(invitation.Key()), enrol, invitation))(t, "invitation_ended")
}

// These nodes' certificate lasts 91 days.
func TestStatusRaisesAnAlarmMonthsBeforeACertificateLapses(t *testing.T) {
	r := start(t)
	r.awaitAlarms()
	r.setClocks(2*24*time.Hour, "time_jumped", "certificate_expiring")
}
