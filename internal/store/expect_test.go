package store

import (
	"math/rand/v2"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store/idindex"
	"kestrelsound.coop/islandline/order"
)

func TestAnIDHasOneKeyWhateverWasExpected(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	salts := []*idindex.Salt{{}, {1}}
	draw := func() expectedID {
		return expectedID{account: charter.AccountID(random.IntN(3)), id: order.ID{byte(random.IntN(3))}}
	}
	var expected expectedIDs
	for length := range 100 {
		var ids []expectedID
		for range length {
			ids = append(ids, draw())
		}
		expected.hash(salts[length%2], ids)
		for range 100 {
			salt, asked, n := salts[random.IntN(2)], draw(), random.IntN(2)
			if got, want := expected.keyOf(salt, asked.account, asked.id, n), salt.Key(asked.account, asked.id, n); got != want {
				t.Fatalf("among %d expected ids, order %d under %v has the key %x, and not %x", length, n, asked, got, want)
			}
		}
	}
}
