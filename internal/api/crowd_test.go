package api_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"testing"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// stillServes waits until the first node has dropped someone to make room, and
// then requires it to take a member's orders.
func (r *region) stillServes() {
	r.t.Helper()
	nodetest.Eventually(r.t, "an eviction", func(context.Context) bool {
		metrics := r.request("GET /metrics", r.pass(r.officers.Operator), nil).body
		return regexp.MustCompile(`islandline_evictions_total [1-9]`).Match(metrics)
	})
	member := r.as(alice).Pin(0)
	must(member.Send(r.ctx, alice, order.NewID(), order.Pay{To: r.at(bob), Amount: 1}))(r.t)
	if result := member.SubmitBatch(r.ctx, []*order.Signed{r.Sign(alice, order.Pay{To: r.at(bob), Amount: 1}, r.Member(alice))})[0]; result.Err != nil {
		r.t.Error(result.Err)
	}
}

func TestIdleSocketsCannotShutMembersOut(t *testing.T) {
	r := start(t)
	for range 2 * connections {
		defer must(net.Dial("tcp", r.client.Nodes()[0]))(t).Close()
	}
	r.stillServes()
}

// beginBatches sends the heads of many large batches, and only so many bytes of each body.
func (r *region) beginBatches(count, bodyBytes int) {
	trust := r.http.Transport.(*http.Transport).TLSClientConfig
	for range count {
		conn := must(tls.Dial("tcp", r.client.Nodes()[0], trust))(r.t)
		r.t.Cleanup(func() { conn.Close() })
		fmt.Fprintf(conn, "POST /v1/batches HTTP/1.1\r\nHost: r1\r\nContent-Length: %d\r\n\r\n", client.MaxBatchBytes)
		conn.Write(make([]byte, bodyBytes))
	}
}

// A body that has not begun takes no room for bodies, so these overfill the room for connections.
func TestBodiesThatNeverComeCannotShutMembersOut(t *testing.T) {
	r := start(t)
	r.beginBatches(2*connections, 0)
	r.stillServes()
}

func TestBodiesThatNeverEndCannotShutMembersOut(t *testing.T) {
	r := start(t)
	r.beginBatches(100, httpd.SmallBody)
	r.stillServes()
}

func TestOneKeysFeedsLeaveRoomForOthers(t *testing.T) {
	r := start(t)
	open := func(account, pass string) int {
		request := must(http.NewRequestWithContext(r.ctx, "GET", "https://"+r.client.Nodes()[0]+"/v1/accounts/"+account+"/feed", nil))(t)
		request.Header.Set("Authorization", "Bearer "+pass)
		response := must(r.http.Do(request))(t)
		t.Cleanup(func() { response.Body.Close() })
		return response.StatusCode
	}
	for opened := 0; open(r.address(alice), r.pass(r.Member(alice))) != http.StatusTooManyRequests; opened++ {
		if opened == 100 {
			t.Fatal("one key has a hundred feeds")
		}
	}
	if status := open(r.address(bob), r.pass(r.Member(bob))); status != http.StatusOK {
		t.Errorf("another member gets %d", status)
	}
}
