package charter

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// An appointment is one key in one job.
type appointment struct {
	key    Key
	job    string
	region RegionID // zero for a trustee
	node   NodeID   // zero for a person
}

const cargoJob = "cargo"

// followersPlace is no node's id. It has a follower's key retired as a machine's is.
const followersPlace NodeID = MaxNodeID + 1

// appointments lists every key in the charter.
func (c *Charter) appointments() (all []appointment) {
	add := func(job string, region RegionID, node NodeID, keys ...Key) {
		for _, key := range keys {
			all = append(all, appointment{key, job, region, node})
		}
	}
	add("trustee", 0, 0, c.Trustees.Keys...)
	for _, region := range c.Regions {
		add("registrar", region.ID, 0, region.Registrars...)
		add("treasurer", region.ID, 0, region.Treasurers...)
		add("operator", region.ID, 0, region.Operators...)
		if region.Follower != (Key{}) {
			add("follower", region.ID, followersPlace, region.Follower)
		}
		for _, node := range region.Machines() {
			add("checkpoint", region.ID, node.ID, node.CheckpointKey)
			add("TLS", region.ID, node.ID, node.TLSKey)
			add(cargoJob, region.ID, node.ID, node.CargoKey)
		}
	}
	return all
}

// changeKeys notes the appointments that the last amendment ended, and checks
// those that it began. A key is usually retired because it may have been stolen,
// so it never returns: a draft made from an old list would otherwise look like
// an ordinary rotation. A person who still serves may take up another office,
// but no office keeps a node's key alive.
func (c *Charter) changeKeys(since uint64) error {
	before := c.previous.appointments()
	after := c.appointments()
	c.ended = without(before, after)
	for _, begun := range without(after, before) {
		if err := begun.check(); err != nil {
			return err
		}
		serving := slices.ContainsFunc(before, func(held appointment) bool { return held.key == begun.key && held.node == 0 })
		bars := func(ended appointment) bool {
			return ended == begun || ended.key == begun.key && (ended.node != 0 || !serving)
		}
		for past := range c.History() {
			if past.Number >= since && slices.ContainsFunc(past.ended, bars) {
				return fmt.Errorf("the %s key %s was retired by amendment %d, and a retired key never returns", begun.job, begun.key, past.Number)
			}
		}
	}
	return nil
}

func without(these, those []appointment) (rest []appointment) {
	excluded := make(map[appointment]bool, len(those))
	for _, held := range those {
		excluded[held] = true
	}
	for _, held := range these {
		if !excluded[held] {
			rest = append(rest, held)
		}
	}
	return rest
}

// check refuses a key that has no secret, and any second spelling of a key.
func (a appointment) check() error {
	valid := a.key.canSign
	if a.job == cargoJob {
		valid = a.key.canBeSealedTo
	}
	if !valid() {
		return fmt.Errorf("the %s key %s is not one that a secret can have", a.job, a.key)
	}
	return nil
}

// canSign reports whether the key is an Ed25519 point, and not one of small order.
func (k Key) canSign() bool {
	compressed := curve.CompressedEdwardsY(k)
	point, err := curve.NewEdwardsPoint().SetCompressedY(&compressed)
	return err == nil && compressed.IsCanonicalVartime() && !point.IsSmallOrder()
}

// canBeSealedTo reports whether the key is a reduced X25519 coordinate, and not
// one of small order, with which no secret can be agreed.
func (k Key) canBeSealedTo() bool {
	bigEndian := slices.Clone(k[:])
	slices.Reverse(bigEndian)
	return bytes.Compare(bigEndian, fieldPrime) < 0 && !slices.Contains(smallOrderCoordinates, k.String())
}

// fieldPrime is 2²⁵⁵ − 19.
var fieldPrime, _ = hex.DecodeString("7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed")

// smallOrderCoordinates are listed at cr.yp.to/ecdh.html.
var smallOrderCoordinates = []string{
	"0000000000000000000000000000000000000000000000000000000000000000",
	"0100000000000000000000000000000000000000000000000000000000000000",
	"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
	"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
}
