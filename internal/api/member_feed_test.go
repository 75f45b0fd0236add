package api

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/store"
)

// A shutNode counts the times that its books are asked for.
type shutNode struct {
	Node
	region *ledgertest.Region
	asked  int
}

func (n *shutNode) Charter() *charter.Charter { return n.region.Charter() }
func (n *shutNode) Names() *ledger.Names      { return new(n.region.Names()) }
func (n *shutNode) Region() charter.RegionID  { return n.region.ID }

func (n *shutNode) ViewAccount(charter.AccountID, func(*store.View) error) error {
	n.asked++
	return nil
}

func TestAFeedOpensTheBooksForImportsOnlyIfItsOwnPursePaidOne(t *testing.T) {
	node := &shutNode{region: ledgertest.New(2).Ledgers[0]}
	f, next := feed{server: &memberAPI{Server: &Server{node: node}}, account: 1}, newPiece()
	news := store.News{Last: 1, Postings: []ledger.Posting{{Account: 1, Seq: 1, Kind: ledger.Imported, Amount: 1, Counterparty: charter.Address{Region: 2, Account: 7}}}}
	if err := f.glossNews(next, news); err != nil || node.asked != 0 || next.lines != 1 {
		t.Errorf("a stranger's payment opened the books %d times, and made %d lines: %v", node.asked, next.lines, err)
	}
	news.OwnPurse = true
	if err := f.glossNews(next, news); err != nil || node.asked != 1 {
		t.Errorf("her purse's payment opened the books %d times: %v", node.asked, err)
	}
}
