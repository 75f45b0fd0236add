package node_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

func TestASpareGivesUpTheLeadWhileANodeThatIsBehindRefusesIt(t *testing.T) {
	const spare = 6
	for name, story := range map[string]struct {
		stillApproved []charter.NodeID
		signedAgain   int
		refused       bool
	}{
		"an amendment crosses its swap": {[]charter.NodeID{spare, 7}, 0, true},
		"that is signed again":          {[]charter.NodeID{spare, 7}, 2, false},
		"an amendment withdraws it":     {[]charter.NodeID{7}, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			network := chartertest.New("crossing", 1)
			amended := network.WithSpares(network.Charter.Regions[0], story.stillApproved...)
			network.Charter.Regions[0] = network.WithSpares(network.Charter.Regions[0], spare, 7, 8)
			amendment := network.Sign(network.Charter.Next(charter.Amendment{Region: &amended}).Draft())
			swaps := crossing{swaps: [2]struct{ dead, spare charter.NodeID }{{2, spare}, {3, 7}}}
			books := booksAfterSwaps(t, network, swaps, 2)
			change(t, books, func(l *ledger.Ledger) error { return signSwaps(network, l, 2) })
			change(t, books, func(l *ledger.Ledger) error { return replica.AmendOffline(l, amendment) })
			change(t, books, func(l *ledger.Ledger) error { return signSwaps(network, l, story.signedAgain) })

			open := func(books *store.Store, id charter.NodeID) (*replica.Replica, *node.Directory) {
				local, err := replica.New(books, id, network.Regions[1].Nodes[id])
				if err != nil {
					t.Fatal(err)
				}
				return local, node.NewDirectory(local, network.Charter, nil, nil)
			}
			leader, news := open(books, spare)
			named, _ := open(books, 1)
			_, behind := open(booksAfterSwaps(t, network, swaps, 0), 5)
			if err := behind.SwapNews(news.AnswerNews); err != nil {
				t.Fatal(err)
			}
			if refused := behind.Find(spare) == nil; refused != story.refused {
				t.Fatalf("the node that is behind refuses the spare: %t", refused)
			}
			if handsOver := node.PenaltyOf(leader) > node.PenaltyOf(named); handsOver != story.refused {
				t.Errorf("the spare hands over: %t", handsOver)
			}
		})
	}
}
