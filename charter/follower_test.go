package charter_test

import (
	"bytes"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

func naming(held *charter.Charter, region charter.RegionID, follower charter.Key) (*charter.Charter, error) {
	entry := *held.Region(region)
	entry.Follower = follower
	return held.Preview(held.Next(charter.Amendment{Region: &entry}))
}

func TestAFollowerHasAKeyOfItsOwnThatNeverReturns(t *testing.T) {
	network := chartertest.New("followers", 2)
	first, second := network.Secret("first").Key(), network.Secret("second").Key()
	named := must(naming(network.Charter, 1, first))
	other := named.Region(2)
	for job, key := range map[string]charter.Key{
		"another follower": first, "a trustee": named.Trustees.Keys[0], "an operator": other.Operators[0], "a node": other.Nodes[0].TLSKey, "no secret": {1},
	} {
		if _, err := naming(named, 2, key); err == nil {
			t.Errorf("a follower has the key of %s", job)
		}
	}
	if _, err := naming(must(naming(named, 1, second)), 1, first); err == nil {
		t.Error("a follower that was replaced has returned")
	}
}

func TestNoCharterNamesAFollowerBelowLevel4(t *testing.T) {
	network := chartertest.New("followers", 1)
	held, follower := network.Charter, network.Secret("follower").Key()
	if held.Level = charter.Level3; bytes.Contains(held.Draft(), []byte(`"follower"`)) {
		t.Error("a charter with no follower has a field that release 0.3 would refuse")
	}
	if _, err := naming(held, 1, follower); err == nil {
		t.Error("an amendment names one")
	}
	if held.Region(1).Follower = follower; held.Check() == nil {
		t.Error("a founding names one")
	}
}
