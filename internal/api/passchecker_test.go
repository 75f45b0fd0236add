package api

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// showPasses reads so many passes, of which those that forged picks are another region's.
func showPasses(t *testing.T, c *passChecker, count int, forged func(int) bool) (shown []*shownPass) {
	for i := range count {
		region := c.region
		if forged(i) {
			region++
		}
		pass, err := c.read(client.SignPass(charter.NewSecret(), c.network, region, 1).String())
		if err != nil {
			t.Fatal(err)
		}
		shown = append(shown, pass)
	}
	return shown
}

func TestAForgedPassGainsNothingFromItsCompanyAndCostsItNothing(t *testing.T) {
	forged := func(i int) bool { return i%50 == 7 }
	c := newPassChecker(charter.NewNetworkID(), 1)
	shown := showPasses(t, c, 4*passesAtOnce, forged)
	c.openAll(shown)
	for i, pass := range shown {
		again, _ := c.read(pass.String())
		if c.open(pass) == forged(i) || again.opened == forged(i) || c.open(again) == forged(i) {
			t.Errorf("pass %d was taken as %v and remembered as %v", i, pass.genuine, again.genuine)
		}
	}
}

func TestTheOldestPassesAreForgotten(t *testing.T) {
	c := newPassCache()
	digest := func(i int) passDigest { return passDigest{byte(i), byte(i >> 8), byte(i >> 16)} }
	for i := range 2*passesKept + 1 {
		c.put(digest(i))
	}
	if c.has(digest(passesKept-1)) || !c.has(digest(passesKept)) || !c.has(digest(2*passesKept)) {
		t.Fatal("the cache should have dropped its older half, and no more")
	}
}
