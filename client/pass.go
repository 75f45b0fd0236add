package client

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
)

// A Pass lets its bearer read, in one region, whatever its key may read there.
// It cannot move money. It travels as "Authorization: Bearer KEY.UNTIL.SIGNATURE",
// and the key signs these four lines:
//
//	islandline pass v1
//	NETWORK in hexadecimal
//	REGION in decimal
//	UNTIL in milliseconds
//
// A pass has no start, and a node that finds one expired tells the region's time,
// so a wrong clock at either end costs one more request and nothing else.
type Pass struct {
	Key       charter.Key
	Until     charter.Time
	Signature charter.Signature
}

// SignPass returns a pass that lasts until then, by the region's time.
func SignPass(secret *charter.Secret, network charter.NetworkID, region charter.RegionID, until charter.Time) Pass {
	return Pass{secret.Key(), until, secret.Sign(passText(network, region, until))}
}

// OpenPass verifies a pass's signature. The caller judges its key and its time.
func OpenPass(text string, network charter.NetworkID, region charter.RegionID) (Pass, error) {
	var pass Pass
	key, rest, _ := strings.Cut(text, ".")
	until, signature, _ := strings.Cut(rest, ".")
	milliseconds, err := strconv.ParseInt(until, 10, 64)
	pass.Until = charter.Time(milliseconds)
	if errors.Join(err, pass.Key.UnmarshalText([]byte(key)), pass.Signature.UnmarshalText([]byte(signature))) != nil {
		return Pass{}, errors.New("a pass is KEY.UNTIL.SIGNATURE")
	}
	if !pass.Key.Verify(passText(network, region, pass.Until), pass.Signature[:]) {
		return Pass{}, errors.New("the pass was not signed by its key for this network and region")
	}
	return pass, nil
}

func (p Pass) String() string { return fmt.Sprintf("%s.%d.%x", p.Key, p.Until, p.Signature[:]) }

func passText(network charter.NetworkID, region charter.RegionID, until charter.Time) []byte {
	return fmt.Appendf(nil, "islandline pass v1\n%s\n%d\n%d\n", network, region, until)
}

// MaxPassLife is how far beyond the region's time a pass may end.
const MaxPassLife = 24 * time.Hour

const passLife = charter.Time(time.Hour / time.Millisecond)

// passAttempts bounds how often a stream is asked for again, while the region's time keeps jumping.
const passAttempts = 5

type signer struct {
	secret *charter.Secret
	pass   atomic.Pointer[Pass]
}

// authorization returns the header's value, renewing the pass at half its life,
// and when the region's time turns out to be earlier than it was signed for.
func (c *Client) authorization() string {
	now := c.clock.now()
	pass := c.signer.pass.Load()
	if pass == nil || pass.Until < now+passLife/2 || pass.Until > now+2*passLife {
		pass = new(SignPass(c.signer.secret, c.charter.Network, c.region, now+passLife))
		c.signer.pass.Store(pass)
	}
	return "Bearer " + pass.String()
}
