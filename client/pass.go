package client

import (
	"encoding/binary"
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

// ErrPassUnsigned is the error for a pass with a bad signature.
var ErrPassUnsigned = errors.New("the pass was not signed by its key for this network and region")

// OpenPass verifies a pass's signature. The caller judges its key and its time.
func OpenPass(text string, network charter.NetworkID, region charter.RegionID) (Pass, error) {
	pass, err := ParsePass(text)
	if err == nil && !AllSigned(network, region, &pass) {
		return Pass{}, ErrPassUnsigned
	}
	return pass, err
}

// ParsePass returns what a pass claims, which anyone may have written.
func ParsePass(text string) (Pass, error) {
	var pass Pass
	key, rest, _ := strings.Cut(text, ".")
	until, signature, _ := strings.Cut(rest, ".")
	milliseconds, err := strconv.ParseInt(until, 10, 64)
	pass.Until = charter.Time(milliseconds)
	if errors.Join(err, pass.Key.UnmarshalText([]byte(key)), pass.Signature.UnmarshalText([]byte(signature))) != nil {
		return Pass{}, errors.New("a pass is KEY.UNTIL.SIGNATURE")
	}
	return pass, nil
}

// AllSigned reports whether there are passes, and each was signed by its key for that
// network and region. Many together cost about half as much each.
func AllSigned(network charter.NetworkID, region charter.RegionID, passes ...*Pass) bool {
	if len(passes) == 1 {
		return passes[0].Key.Verify(passText(network, region, passes[0].Until), passes[0].Signature[:])
	}
	batch := charter.NewSignatureBatch(len(passes))
	for _, pass := range passes {
		batch.Add(&pass.Key, passText(network, region, pass.Until), pass.Signature[:])
	}
	return batch.AllGenuine()
}

// PassEnd returns when a pass should end that is to last for between half of life and all of it.
// That moves in steps, which differ from key to key. So a key signs the same pass
// again and again, in whatever process, and a node checks it only once.
func PassEnd(key charter.Key, now charter.Time, life time.Duration) charter.Time {
	lasts := charter.Time(life.Milliseconds())
	return now + lasts - (now+charter.Time(binary.BigEndian.Uint32(key[:])))%(lasts/2)
}

func (p Pass) String() string { return fmt.Sprintf("%s.%d.%x", p.Key, p.Until, p.Signature[:]) }

func passText(network charter.NetworkID, region charter.RegionID, until charter.Time) []byte {
	return fmt.Appendf(nil, "islandline pass v1\n%s\n%d\n%d\n", network, region, until)
}

// MaxPassLife is how far beyond the region's time a pass may end.
const MaxPassLife = 24 * time.Hour

const passLife = time.Hour

// passAttempts bounds how often a stream is asked for again, while the region's time keeps jumping.
const passAttempts = 5

type signer struct {
	secret *charter.Secret
	pass   atomic.Pointer[heldPass]
}

type heldPass struct {
	until  charter.Time
	header []string
}

// authorization returns the header's value, renewing the pass at half its life,
// and when the region's time turns out to be earlier than it was signed for.
func (c *Client) authorization() []string {
	const life = charter.Time(passLife / time.Millisecond)
	now := c.clock.now()
	held := c.signer.pass.Load()
	if held == nil || held.until < now+life/2 || held.until > now+2*life {
		secret := c.signer.secret
		pass := SignPass(secret, c.charter.Network, c.region, PassEnd(secret.Key(), now, passLife))
		held = &heldPass{pass.Until, []string{"Bearer " + pass.String()}}
		c.signer.pass.Store(held)
	}
	return held.header
}
