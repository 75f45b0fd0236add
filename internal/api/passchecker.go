package api

import (
	"container/list"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// passesAtOnce take under a millisecond, for which a payment may have to wait. With
// a forgery among them they take three.
const passesAtOnce = 32

// A passChecker checks the signatures of passes, and together where it can, which halves their cost.
//
// Nothing waits for company. An order's pass is on offer while the order is in the log, and a scan's
// until its turn. The first request that needs its own opened takes others along. A pass is taken only once: if a
// forgery spoils the check, each is left to its own request. So a forger adds at most
// half a check to each pass, and one whose order gets no receipt costs no more than that.
type passChecker struct {
	network charter.NetworkID
	region  charter.RegionID
	good    *passCache

	mu      sync.Mutex
	offered list.List // of *shownPass, oldest first
}

// A shownPass belongs to one request.
type shownPass struct {
	client.Pass
	digest          passDigest
	opened, genuine bool

	// These are under the checker's lock.
	offer *list.Element
	taken *jointCheck
}

type jointCheck struct {
	done      chan struct{}
	allSigned bool
}

func newPassChecker(network charter.NetworkID, region charter.RegionID) *passChecker {
	return &passChecker{network: network, region: region, good: newPassCache()}
}

// read checks no signature. It returns a pass as opened only if it remembers it.
func (c *passChecker) read(text string) (*shownPass, error) {
	pass, err := client.ParsePass(text)
	if err != nil {
		return nil, err
	}
	digest := c.good.digestOf(text)
	known := c.good.has(digest)
	return &shownPass{Pass: pass, digest: digest, opened: known, genuine: known}, nil
}

// offer must be followed by withdraw.
func (c *passChecker) offer(pass *shownPass) {
	if !pass.opened {
		c.mu.Lock()
		defer c.mu.Unlock()
		pass.offer = c.offered.PushBack(pass)
	}
}

func (c *passChecker) withdraw(pass *shownPass) {
	if !pass.opened {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.unlist(pass)
	}
}

func (c *passChecker) unlist(pass *shownPass) {
	if pass.offer != nil {
		c.offered.Remove(pass.offer)
		pass.offer = nil
	}
}

// open reports whether a pass was signed by its key.
func (c *passChecker) open(pass *shownPass) bool {
	if pass.opened {
		return pass.genuine
	}
	check, taken := c.take(pass)
	if taken != nil {
		check.allSigned = c.allSigned(taken)
		close(check.done)
	}
	<-check.done
	c.settle(pass, check.allSigned, len(taken) == 1)
	return pass.genuine
}

// take returns the check that a pass is in. If that is new it returns its passes too, and the caller must make it.
func (c *passChecker) take(pass *shownPass) (*jointCheck, []*shownPass) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if pass.taken != nil {
		return pass.taken, nil
	}
	c.unlist(pass)
	check := &jointCheck{done: make(chan struct{})}
	taken := []*shownPass{pass}
	for len(taken) < passesAtOnce && c.offered.Len() > 0 {
		other := c.offered.Front().Value.(*shownPass)
		c.unlist(other)
		other.taken = check
		taken = append(taken, other)
	}
	return check, taken
}

// openAll is for passes of one request, which were never offered.
func (c *passChecker) openAll(passes []*shownPass) {
	allSigned := c.allSigned(passes)
	for _, pass := range passes {
		c.settle(pass, allSigned, len(passes) == 1)
	}
}

// settle opens a pass, given how the check went that it was in.
func (c *passChecker) settle(pass *shownPass, allSigned, alone bool) {
	pass.opened = true
	pass.genuine = allSigned || !alone && c.allSigned([]*shownPass{pass})
	if pass.genuine {
		c.good.put(pass.digest)
	}
}

func (c *passChecker) allSigned(shown []*shownPass) bool {
	passes := make([]*client.Pass, len(shown))
	for i, pass := range shown {
		passes[i] = &pass.Pass
	}
	return client.AllSigned(c.network, c.region, passes...)
}
