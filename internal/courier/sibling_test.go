package courier

import (
	"context"
	"crypto/tls"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

func TestASiblingsLineEndsWithItsKey(t *testing.T) {
	t.Parallel()
	home := archipelago(t, 1, 2, Config{})[0]
	entry := *home.Network.Charter.Region(home.ID)
	thief, err := tls.Dial("tcp", entry.Node(1).Link, newAdversary(home, home.ID, 1).tls(5))
	check(t, err)
	defer thief.Close()
	isServed := func() bool {
		if writeMessage(thief, kindFrame, []byte("anything")) != nil {
			return false
		}
		_, _, err := readMessage(thief, fromCalled)
		return err == nil
	}
	if !isServed() {
		t.Fatal("a sibling is not served")
	}

	entry.Nodes = slices.Clone(entry.Nodes)
	entry.Node(5).TLSKey = charter.NewSecret().Key()
	amendment := home.Network.Sign(home.Network.Charter.Next(charter.Amendment{Region: &entry}).Draft())
	nodetest.Eventually(t, "the amendment", func(ctx context.Context) bool { return home.Nodes[1].Notice(ctx, amendment) == nil })
	if isServed() {
		t.Error("a retired key is still served")
	}
}
