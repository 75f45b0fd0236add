package api

import (
	"crypto/sha256"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

const (
	// passesKept is more than a region has members. A wallet signs the same pass for minutes on
	// end, so however often they pay, a node checks about one pass of each in that time.
	passesKept   = 1 << 16
	maxPassBytes = 64 + 1 + 20 + 1 + 128
)

// verifyPass checks a pass's signature, and remembers it if that is good.
func (s *Server) verifyPass(text string) (client.Pass, error) {
	pass, err := client.OpenPass(text, s.node.Charter().Network, s.node.Region())
	if err == nil {
		s.passes.put(text, pass)
	}
	return pass, err
}

// A passCache remembers passes whose signature was good. It drops its older half when
// the newer is full. It holds no pointers for the collector to follow.
type passCache struct {
	mu           sync.Mutex
	newer, older map[passDigest]passClaim
}

type passDigest [sha256.Size]byte

// A passClaim is what a pass's key signed.
type passClaim struct {
	key   charter.Key
	until charter.Time
}

func digestOfPass(text string) passDigest {
	return sha256.Sum256(append(make([]byte, 0, maxPassBytes), text...))
}

// get leaves out the pass's signature.
func (c *passCache) get(text string) (client.Pass, bool) {
	digest := digestOfPass(text)
	c.mu.Lock()
	defer c.mu.Unlock()
	claim, ok := c.newer[digest]
	if !ok {
		claim, ok = c.older[digest]
	}
	return client.Pass{Key: claim.key, Until: claim.until}, ok
}

func (c *passCache) put(text string, pass client.Pass) {
	digest := digestOfPass(text)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newer == nil || len(c.newer) == passesKept {
		c.newer, c.older = map[passDigest]passClaim{}, c.newer
	}
	c.newer[digest] = passClaim{pass.Key, pass.Until}
}
