package api

import (
	"context"
	"net/http"
	"strings"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// An access says who may use a route.
type access int

const (
	anyone   access = iota // a pass is ignored
	optional               // a pass, if there is one, must be good
	member                 // any good pass: the route asks the ledger what its key may read
	overseer               // the pass of one of the region's operators or treasurers
	operator               // the pass of one of the region's operators
)

// identify returns the pass that the request bears, if the route wants one.
// What its key may do is asked afresh each time, so revoking it is immediate.
func (s *Server) identify(r *http.Request, route route) (client.Pass, error) {
	need, header := route.access, r.Header.Get("Authorization")
	if need == anyone || need == optional && header == "" {
		return client.Pass{}, nil
	}
	scheme, text, _ := strings.Cut(header, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return client.Pass{}, refuse(client.CodeNoPass, "this needs a pass").
			hint("send Authorization: Bearer KEY.UNTIL.SIGNATURE")
	}
	pass, err := s.openPass(r.Context(), text, route)
	if err != nil {
		return client.Pass{}, err
	}
	if err := s.checkTime(pass); err != nil {
		return client.Pass{}, err
	}
	return pass, need.judge(s.region(), pass.Key)
}

// checkTime calls a pass expired if it ends too late as well, since the remedy is
// the same: the region's time may be earlier than its signer thought.
func (s *Server) checkTime(pass client.Pass) error {
	now := s.node.Now()
	var untimely *problem
	switch {
	case pass.Until < now:
		untimely = refuse(client.CodePassExpired, "by the region's time the pass has expired")
	case pass.Until-now > charter.Time(client.MaxPassLife.Milliseconds()):
		untimely = refuse(client.CodePassExpired, "by the region's time the pass would last for more than a day")
	default:
		return nil
	}
	untimely.Time = now
	return untimely.hint("sign another that ends within a day after the time given here")
}

// openPass makes a read with a new pass wait its turn as a stranger, before any
// work is spent on it. Otherwise a crowd of readers would fill the cores with
// checking passes for reads that then wait until nobody wants them.
func (s *Server) openPass(ctx context.Context, text string, route route) (pass client.Pass, err error) {
	if pass, ok := s.passes.get(text); ok {
		return pass, nil
	}
	check := func() error {
		if pass, err = client.OpenPass(text, s.node.Charter().Network, s.node.Region()); err != nil {
			return refuse(client.CodeBadPass, "%v", err)
		}
		s.passes.put(text, pass)
		return nil
	}
	if route.gate == s.reads {
		err = s.reads.pass(ctx, charter.Key{}, func() error { return s.work(ctx, check) })
	} else {
		err = s.work(ctx, check)
	}
	return pass, err
}

// A passCache remembers passes whose signature was good. It drops its older
// half when the newer is full.
type passCache struct {
	mu           sync.Mutex
	newer, older map[string]client.Pass
}

const (
	passesKept   = 1 << 14
	maxPassBytes = 64 + 1 + 20 + 1 + 128
)

func (c *passCache) get(text string) (client.Pass, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	pass, ok := c.newer[text]
	if !ok {
		pass, ok = c.older[text]
	}
	return pass, ok
}

func (c *passCache) put(text string, pass client.Pass) {
	if len(text) > maxPassBytes {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newer == nil || len(c.newer) == passesKept {
		c.newer, c.older = map[string]client.Pass{}, c.newer
	}
	c.newer[strings.Clone(text)] = pass
}

// A caller is whoever made a request that bore a good pass.
type caller struct {
	pass client.Pass
	// office is what the region must confirm that the pass's key holds, or anyone.
	office access
}

type callerKey struct{}

func callerOf(ctx context.Context) caller {
	who, _ := ctx.Value(callerKey{}).(caller)
	return who
}

// bearer returns the key that identify found, or the zero key.
func bearer(ctx context.Context) charter.Key { return callerOf(ctx).pass.Key }
