package charter_test

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

// jobs gives the place of one key of each job, in an amendment that has both parts.
var jobs = map[string]func(charter.Amendment) *charter.Key{
	"trustee":    func(a charter.Amendment) *charter.Key { return &a.Trustees.Keys[2] },
	"registrar":  func(a charter.Amendment) *charter.Key { return &a.Region.Registrars[0] },
	"treasurer":  func(a charter.Amendment) *charter.Key { return &a.Region.Treasurers[0] },
	"operator":   func(a charter.Amendment) *charter.Key { return &a.Region.Operators[0] },
	"checkpoint": func(a charter.Amendment) *charter.Key { return &a.Region.Nodes[0].CheckpointKey },
	"TLS":        func(a charter.Amendment) *charter.Key { return &a.Region.Nodes[0].TLSKey },
	"cargo":      func(a charter.Amendment) *charter.Key { return &a.Region.Nodes[0].CargoKey },
}

// restating returns the next amendment, which changes nothing and is the caller's to edit.
func restating(held *charter.Charter) charter.Amendment {
	return must(charter.ReadAmendment(held.Next(charter.Amendment{Region: held.Region(1), Trustees: &held.Trustees}).Draft()))
}

func TestARetiredKeyNeverReturnsToAnyJob(t *testing.T) {
	network := chartertest.New("retired", 1)
	for job, place := range jobs {
		rotation := restating(network.Charter)
		retired := *place(rotation)
		*place(rotation) = network.Secret("next").Key()
		if job == "cargo" {
			*place(rotation) = network.NodeKeys("next").Public(1).CargoKey
		}
		rotated := must(network.Charter.Preview(rotation))
		later := must(rotated.Preview(restating(rotated)))
		for next, place := range jobs {
			stale := restating(later)
			*place(stale) = retired
			// A key of one curve may not be a key of the other at all.
			_, err := later.Preview(stale)
			if err == nil || next == job && !strings.Contains(err.Error(), "retired by amendment 1") {
				t.Errorf("a retired %s key, as a %s key: %v", job, next, err)
			}
		}
	}
}

func TestAKeyThatNoSecretHasIsRefusedInEveryJob(t *testing.T) {
	key := func(text string) charter.Key { return charter.Key(must(hex.DecodeString(text))) }
	unreduced := charter.Key(bytes.Repeat([]byte{0xff}, 32))
	minusOne := key("ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f")
	signing := []charter.Key{{1}, {2}, minusOne, unreduced, key("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")}
	sealing := []charter.Key{{1}, minusOne, unreduced,
		key("e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800"),
		key("5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157"),
	}
	held := chartertest.New("invalid", 1).Charter
	for job, place := range jobs {
		invalid := signing
		if job == "cargo" {
			invalid = sealing
		}
		for _, key := range invalid {
			amendment := restating(held)
			*place(amendment) = key
			if _, err := held.Preview(amendment); err == nil {
				t.Errorf("an amendment brings in the %s key %s", job, key)
			}
			founding := *held
			founding.Trustees = *amendment.Trustees
			founding.Regions = slices.Replace(slices.Clone(held.Regions), 0, 1, *amendment.Region)
			if founding.Check() == nil {
				t.Errorf("a charter is founded with the %s key %s", job, key)
			}
		}
	}
}

func TestANodesKeyCannotOutliveItsRetirementInAnOffice(t *testing.T) {
	held := chartertest.New("parked", 1).Charter
	stolen := held.Region(1).Nodes[0].CheckpointKey
	steps := []func(*charter.Region){
		func(r *charter.Region) { r.Operators = append(r.Operators, stolen) },
		func(r *charter.Region) { r.Nodes[0].CheckpointKey = charter.NewSecret().Key() },
		func(r *charter.Region) { r.Nodes[1].CheckpointKey = stolen },
	}
	for _, step := range steps {
		amendment := restating(held)
		step(amendment.Region)
		next, err := held.Preview(amendment)
		if err != nil {
			return
		}
		held = next
	}
	t.Error("a retired checkpoint key serves again")
}
