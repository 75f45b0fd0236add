package store

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestTheRowCacheNeverGivesAnOldValue(t *testing.T) {
	random, cache, rows := rand.New(rand.NewPCG(1, 1)), newRowCache(8), map[string][]byte{}
	lengths, hits := []int{0, 1, 40, largestCachedRow - 2, largestCachedRow}, 0
	for step := range 20_000 {
		key := bytes.Repeat([]byte{byte(random.IntN(6))}, 1+random.IntN(3))
		if random.IntN(2) == 0 {
			rows[string(key)] = bytes.Repeat([]byte{byte(step)}, lengths[random.IntN(len(lengths))])
			cache.wrote(key, rows[string(key)])
		} else if value, known := cache.get(key); !known {
			cache.keep(key, rows[string(key)])
		} else if hits++; !bytes.Equal(value, rows[string(key)]) {
			t.Fatalf("at step %d, key %x has %x, and not %x", step, key, value, rows[string(key)])
		}
	}
	if hits == 0 {
		t.Error("it never knew a row")
	}
}
