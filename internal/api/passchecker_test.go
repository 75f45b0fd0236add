package api

import (
	"sync"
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

func noneForged(int) bool { return false }

func TestAForgedPassGainsNothingFromItsCompanyAndCostsItNothing(t *testing.T) {
	forged := func(i int) bool { return i%50 == 7 }
	for name, open := range map[string]func(*passChecker, []*shownPass){
		"in a batch": (*passChecker).openAll,
		"with lone orders": func(c *passChecker, shown []*shownPass) {
			var requests sync.WaitGroup
			for _, pass := range shown {
				c.offer(pass)
			}
			for _, pass := range shown {
				requests.Go(func() { c.open(pass) })
			}
			requests.Wait()
		},
	} {
		c := newPassChecker(charter.NewNetworkID(), 1)
		shown := showPasses(t, c, 4*passesAtOnce, forged)
		open(c, shown)
		for i, pass := range shown {
			again, _ := c.read(pass.String())
			if c.open(pass) == forged(i) || again.opened == forged(i) || c.open(again) == forged(i) {
				t.Errorf("%s: pass %d was taken as %v and remembered as %v", name, i, pass.genuine, again.genuine)
			}
		}
	}
}

func TestAPassIsTakenAlongOnlyOnceAndOnlyWhileOnOffer(t *testing.T) {
	c := newPassChecker(charter.NewNetworkID(), 1)
	shown := showPasses(t, c, passesAtOnce+3, noneForged)
	for _, pass := range shown {
		c.offer(pass)
	}
	c.withdraw(shown[1])
	c.open(shown[0])
	first := shown[2].taken
	if first == nil || shown[1].taken != nil || c.offered.Len() != 2 {
		t.Fatalf("the first check left %d on offer, and took the withdrawn one: %v", c.offered.Len(), shown[1].taken != nil)
	}
	c.open(shown[len(shown)-1])
	if shown[2].taken != first || c.offered.Len() != 0 {
		t.Fatalf("the second check took a pass again, or left %d on offer", c.offered.Len())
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
