package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// openDrawing opens a store whose region draws the numbers of all but three accounts.
func openDrawing(t *testing.T, fs vfs.FS) *Store {
	drawing := *network.Charter
	drawing.NumberedInOrder = 3
	config := configOn(fs)
	config.Charter = &drawing
	s := check(Open(config))
	t.Cleanup(func() { s.Close() })
	return s
}

func TestAnAccountWithADrawnNumberIsWatchedAndOutlastsARestart(t *testing.T) {
	fs := vfs.NewCrashableMem()
	m := market{newTrade(1, 3), openDrawing(t, fs)}
	m.datedPercent = 100
	m.run(m.opening(1e6)...)
	key := keyOf(99, 0)
	opening := m.sign(charter.Treasury, network.Regions[home].Registrars[0].Key(), order.Open{Members: []order.Member{{Key: key}}})
	var drawn charter.AccountID
	m.run(func(l *ledger.Ledger) string {
		receipt, _, _ := l.Apply(m.now, opening)
		drawn = charter.AccountID(receipt.Number)
		return ""
	})
	if drawn < charter.FirstDrawn {
		t.Fatalf("the number is %d", drawn)
	}
	w := check(m.Watch(drawn, key, func(*View) error { return nil }))
	defer w.Close()
	pay := func(payer charter.AccountID, key charter.Key, payee charter.AccountID, amount charter.Amount) entry {
		return m.entry(m.sign(payer, key, order.Pay{To: charter.Address{Region: home, Account: payee}, Amount: amount}))
	}
	m.run(pay(buyer, keyOf(buyer, 0), drawn, 10), closeVolume, pay(drawn, key, stall, 3))
	if news, _ := take(&watcher{Watch: w}); len(news.Postings) != 2 || news.Postings[1].Balance != 7 {
		t.Errorf("its watch heard %+v", news)
	}

	m.Flush()
	restarted := openDrawing(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	if !slices.Equal(restarted.books.chains, m.books.chains) || restarted.books.ledger.Balance(drawn) != 7 {
		t.Errorf("after a restart its chain is %+v, want %+v", restarted.books.chain(drawn), m.books.chain(drawn))
	}
}
