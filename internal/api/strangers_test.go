package api_test

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// turnsFor returns how many turns of a class the first node gives meanwhile.
func (r *region) turnsFor(class schedule.Class, do func()) uint64 {
	cores := r.Nodes[1].Cores
	before := cores.Totals(class).Done
	do()
	return cores.Totals(class).Done - before
}

// takeAllCores keeps the first node's until the test ends.
func (r *region) takeAllCores() {
	turn := must(r.Nodes[1].Cores.Acquire(r.ctx, schedule.Job{Size: max(schedule.Cores(), 2)}))(r.t)
	r.t.Cleanup(turn.Release)
}

// forgedPass is well formed, so that it takes a turn to refuse, each time.
func (r *region) forgedPass() string { return client.Pass{Key: r.Member(alice).Key()}.String() }

func TestOnlyANewConnectionAsksForPayeesAheadOfHandshakes(t *testing.T) {
	r := start(t)
	c := r.till(r.client.Nodes()[0])
	forged := r.forgedPass()
	urgent := r.turnsFor(schedule.Payment, func() {
		for range 100 {
			c.send("GET /v1/payees/" + r.address(bob) + "?pass=" + forged + " HTTP/1.1\r\nHost: r1\r\n\r\n")
			c.hear()
		}
	})
	if urgent != 2 {
		t.Errorf("%d of 100 went first", urgent)
	}
}

func TestAProgramsPaymentsWaitBehindNoReader(t *testing.T) {
	r := start(t)
	c := r.till(r.client.Nodes()[0])
	tolls := r.turnsFor(schedule.Read, func() {
		for range 100 {
			c.send(post(r.paymentText()))
			c.hear()
		}
	})
	if paid := uint64(opening - r.account(alice).Balance); tolls > (100-paid)/4 {
		t.Errorf("%d payments of 100 were made, for %d turns as a reader", paid, tolls)
	}
}

func TestWhatStrangersSendWaitsForACoreAndNotForEver(t *testing.T) {
	r := start(t)
	const withBody = "POST %s HTTP/1.1\r\nHost: r1\r\nContent-Length: 4\r\n\r\n\x00\x00\x00\x00"
	withPass := "GET /v1/accounts/%s HTTP/1.1\r\nHost: r1\r\nAuthorization: Bearer " + r.forgedPass() + "\r\n\r\n"
	waiting := map[string]till{}
	for _, request := range []string{
		fmt.Sprintf(withBody, "/v1/batches"), fmt.Sprintf(withBody, "/v1/notices"),
		fmt.Sprintf(withPass, r.address(alice)), fmt.Sprintf(withPass, r.address(alice)+"/live"),
		"GET /v1/payees/" + r.address(bob) + "?recent=true HTTP/1.1\r\nHost: r1\r\n\r\n",
	} {
		waiting[request] = r.usedTill(r.client.Nodes()[0])
	}
	r.takeAllCores()
	for request, c := range waiting {
		c.send(request)
	}
	for request, c := range waiting {
		response, err := http.ReadResponse(c.in, nil)
		if err != nil || response.StatusCode != http.StatusTooManyRequests && response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("%.30q was answered %+v, %v", request, response, err)
		}
	}
}

func TestACertificateKeepsNoCoreWhileOtherNodesSign(t *testing.T) {
	r := start(t)
	abroad := r.at(bob)
	abroad.Region++
	id := *r.give(alice, order.Pay{To: abroad, Amount: 1}).Export
	path := fmt.Sprintf("GET /v1/accounts/%s/exports/%s/certificate", r.address(alice), id)
	pass := r.pass(r.Member(alice))
	var turns uint64
	nodetest.Eventually(t, "a certificate", func(context.Context) (given bool) {
		r.http.CloseIdleConnections() // A new one need not yield.
		r.request("GET /v1/accounts", pass, nil)
		turns = r.turnsFor(schedule.Read, func() { given = r.request(path, pass, nil).StatusCode == http.StatusOK })
		return given
	})
	if turns != 2 {
		t.Errorf("it took %d turns, and not one before the signatures and one after", turns)
	}
}

// A member who pays himself can have every one of his feeds told a hundred times a second.
func TestOnlyAnAccountsFirstFeedsAreToldAheadOfHandshakes(t *testing.T) {
	r := start(t)
	feeds := r.hoarder(1<<16).follow(bob, r.Member(bob), 32)
	var urgent, told uint64
	tell := func() {
		r.give(alice, order.Pay{To: r.at(bob), Amount: 1})
		for _, feed := range feeds {
			lines := bufio.NewScanner(feed)
			for lines.Scan() && !strings.HasPrefix(lines.Text(), "data:") {
			}
			if strings.HasPrefix(lines.Text(), "data:") { // A node that is starved ends its feeds instead.
				told++
			}
		}
	}
	asReaders := r.turnsFor(schedule.Read, func() { urgent = r.turnsFor(schedule.Sale, tell) })
	if urgent > 8 || asReaders+8 < told {
		t.Errorf("%d turns went first, and only %d of %d feeds waited as readers", urgent, asReaders, told)
	}
}
