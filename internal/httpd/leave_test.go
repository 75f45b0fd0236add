package httpd

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"
)

// converse has a phone ask, and answers it after saying what to expect.
func (d desk) converse(c phone, expect func(Call)) string {
	c.send(get("/"))
	call := <-d.calls
	expect(call)
	call.Answer(http.StatusOK, nil, []byte("yes"))
	return c.hear()
}

func (d desk) allowThinking(time time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.thinking = time
}

// leave returns a channel that is closed once Leave has returned.
func (d desk) leave(ctx context.Context) <-chan struct{} {
	left := make(chan struct{})
	go func() {
		defer close(left)
		d.Leave(ctx)
	}()
	return left
}

func (d desk) awaitLeaving(left <-chan struct{}) {
	d.t.Helper()
	select {
	case <-left:
	case <-time.After(Stall / 2): // Only so that a failure ends.
		d.t.Fatal("the server lingers")
	}
}

func TestAServerThatLeavesClosesItsPortAndWaitsForTheTapAfterAScan(t *testing.T) {
	d := newDesk(t, 0)
	d.allowThinking(Stall)
	member := d.dial(d.ours)
	d.converse(member, Call.ExpectMore)
	left := d.leave(t.Context())
	eventually(t, "the port to close", func() bool {
		conn, err := net.Dial("tcp", d.ours)
		if err == nil {
			conn.Close()
		}
		return err != nil
	})
	d.converse(member, Call.ExpectMore) // She scans another code.
	member.send(post("money"))
	tap := <-d.calls
	tap.Answer(http.StatusOK, nil, []byte("paid"))
	if answer := member.hear(); answer != "200 paid" {
		t.Errorf("the tap heard %s", answer)
	}
	d.awaitLeaving(left)
}

func TestAServerLeavesAtOnceUnlessATapIsExpected(t *testing.T) {
	for name, before := range map[string]func(desk){
		"no connection":      func(desk) {},
		"one that is unused": func(d desk) { d.dial(d.ours) },
		"a program's":        func(d desk) { d.converse(d.dial(d.ours), func(Call) {}) },
		"a scan that was turned away": func(d desk) {
			d.converse(d.dial(d.ours), func(c Call) { c.ExpectMore(); c.ExpectNoMore() })
		},
		"a scan, and then a page": func(d desk) {
			member := d.dial(d.ours)
			d.converse(member, Call.ExpectMore)
			member.ask("/page")
		},
		"a scan whose phone has hung up": func(d desk) {
			member := d.dial(d.ours)
			d.converse(member, Call.ExpectMore)
			member.Close()
		},
		"a scan long ago": func(d desk) {
			d.allowThinking(time.Millisecond)
			d.converse(d.dial(d.ours), Call.ExpectMore)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, 0)
			d.allowThinking(Stall)
			before(d)
			d.awaitLeaving(d.leave(t.Context()))
		})
	}
}

func TestAScanThatNoTapFollowsKeepsAServerUntilItsTimeIsUp(t *testing.T) {
	d := newDesk(t, 0)
	d.allowThinking(Stall)
	d.converse(d.dial(d.ours), Call.ExpectMore)
	ctx, cancel := context.WithTimeout(t.Context(), 2*sweepEvery)
	defer cancel()
	if d.awaitLeaving(d.leave(ctx)); ctx.Err() == nil {
		t.Error("it left before then")
	}
}
