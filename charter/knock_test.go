package charter_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
)

func TestOnlyAKeyAndItsNodeKnowItsKnock(t *testing.T) {
	officer, stranger := charter.NewSecret(), charter.NewSecret()
	keys, elsewhere := charter.NewNodeKeys(), charter.NewNodeKeys()
	older := keys.Public(1)
	keys.Rotate()
	known := keys.Knocks(officer.Key())
	if want := []string{officer.Knock(keys.Public(1)), officer.Knock(older)}; !slices.Equal(known, want) || len(known[0]) != charter.KnockLength {
		t.Errorf("the node knows %q, and the officer %q", known, want)
	}
	if slices.Contains(known, stranger.Knock(older)) || slices.Contains(known, officer.Knock(elsewhere.Public(1))) {
		t.Error("another key's knock will do, or one for another node")
	}
	if knock, knocks := officer.Knock(charter.Node{}), keys.Knocks(charter.Key{1}); knock != "" || knocks != nil {
		t.Errorf("keys of low order, whose secret anyone knows, gave %q and %q", knock, knocks)
	}
}
