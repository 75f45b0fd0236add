package api

import (
	"crypto/rand"
	"crypto/sha256"
	"sync"
)

const (
	// Up to twice passesKept are remembered, in 20 MB, which is more than a region has members. A
	// wallet signs the same pass for minutes on end, so however often they pay, a node checks
	// about one pass of each in that time.
	passesKept   = 1 << 18
	maxPassBytes = 64 + 1 + 20 + 1 + 128
)

// A passCache remembers passes whose signature was good. It drops its older half when
// the newer is full. It holds no pointers for the collector to follow.
type passCache struct {
	// salt keeps a forger from searching for two passes with one digest.
	salt [16]byte

	mu           sync.Mutex
	newer, older map[passDigest]struct{}
}

type passDigest [16]byte

func newPassCache() *passCache {
	c := &passCache{newer: map[passDigest]struct{}{}}
	rand.Read(c.salt[:])
	return c
}

func (c *passCache) digestOf(text string) passDigest {
	salted := append(make([]byte, 0, len(c.salt)+maxPassBytes), c.salt[:]...)
	sum := sha256.Sum256(append(salted, text...))
	return passDigest(sum[:])
}

func (c *passCache) has(digest passDigest) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, ok := c.newer[digest]
	if !ok {
		_, ok = c.older[digest]
	}
	return ok
}

func (c *passCache) put(digest passDigest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.newer) == passesKept {
		c.newer, c.older = map[passDigest]struct{}{}, c.newer
	}
	c.newer[digest] = struct{}{}
}
