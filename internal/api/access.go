package api

import (
	"context"
	"net/http"
	"slices"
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

// identify returns the key whose pass the request bears, if the route wants one.
// What that key may do is asked afresh each time, so revoking it is immediate.
func (s *Server) identify(r *http.Request, route route) (charter.Key, error) {
	need, header := route.access, r.Header.Get("Authorization")
	if need == anyone || need == optional && header == "" {
		return charter.Key{}, nil
	}
	scheme, text, _ := strings.Cut(header, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return charter.Key{}, refuse(client.CodeNoPass, "this needs a pass").
			hint("send Authorization: Bearer KEY.UNTIL.SIGNATURE")
	}
	pass, err := s.openPass(r.Context(), text, route)
	if err != nil {
		return charter.Key{}, err
	}
	if now := s.node.Now(); pass.Until < now {
		expired := refuse(client.CodePassExpired, "by the region's time the pass has expired").
			hint("sign another that lasts beyond the time given here")
		expired.Time = now
		return charter.Key{}, expired
	}
	if need == operator && !slices.Contains(s.region().Operators, pass.Key) {
		return charter.Key{}, refuse(client.CodeForbidden, "this needs the key of one of %s's operators", s.region().Name)
	}
	if need == overseer && !s.oversees(pass.Key) {
		return charter.Key{}, refuse(client.CodeForbidden, "this needs the key of one of %s's operators or treasurers", s.region().Name)
	}
	return pass.Key, nil
}

func (s *Server) oversees(key charter.Key) bool {
	return slices.Contains(s.region().Operators, key) || slices.Contains(s.region().Treasurers, key)
}

// region is empty on a new region's node until the amendment that adds it applies.
func (s *Server) region() *charter.Region {
	if region := s.node.Charter().Region(s.node.Region()); region != nil {
		return region
	}
	return &charter.Region{}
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

type bearerKey struct{}

// bearer returns the key that identify found, or the zero key.
func bearer(ctx context.Context) charter.Key {
	key, _ := ctx.Value(bearerKey{}).(charter.Key)
	return key
}
