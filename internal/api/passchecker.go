package api

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// passesAtOnce take under a millisecond, for which a payment may have to wait. With
// a forgery among them they take three.
const passesAtOnce = 32

// A passChecker checks the signatures of passes, and together where it can, which halves their cost.
// If a forgery spoils such a check, each pass is checked alone. So a forger adds at most half a check to each.
type passChecker struct {
	network charter.NetworkID
	region  charter.RegionID
	good    *passCache
}

// A shownPass belongs to one request.
type shownPass struct {
	client.Pass
	digest          passDigest
	opened, genuine bool
}

// isUnopened is false for no pass at all.
func (p *shownPass) isUnopened() bool { return p != nil && !p.opened }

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

// open reports whether a pass was signed by its key.
func (c *passChecker) open(pass *shownPass) bool {
	if !pass.opened {
		c.openAll([]*shownPass{pass})
	}
	return pass.genuine
}

func (c *passChecker) openAll(passes []*shownPass) {
	for some := range slices.Chunk(passes, passesAtOnce) {
		allSigned := c.allSigned(some)
		for i, pass := range some {
			pass.opened, pass.genuine = true, allSigned || len(some) > 1 && c.allSigned(some[i:i+1])
			if pass.genuine {
				c.good.put(pass.digest)
			}
		}
	}
}

func (c *passChecker) allSigned(shown []*shownPass) bool {
	passes := make([]*client.Pass, len(shown))
	for i, pass := range shown {
		passes[i] = &pass.Pass
	}
	return client.AllSigned(c.network, c.region, passes...)
}
