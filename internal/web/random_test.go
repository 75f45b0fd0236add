package web_test

import (
	"flag"
	"math/rand/v2"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

var daySeed = flag.Uint64("seed", 1, "the seed of the random day at a market")

// A market is one buyer with two tabs and a second device, and a stall that has several sales for her.
type market struct {
	*rand.Rand
	generation   uint32
	buyer, stall member
	till         tab
	wallets      []tab
	sales        []*offer
	shown        map[tab]*offer // The sale that is on each screen.
}

type offer struct{ link, atTill, memo string }

// aRandomDay compares every verdict on every screen with the ledger, after each step.
func aRandomDay(t *testing.T, w *world, backup, restore func()) {
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	m := market{Rand: rand.New(rand.NewPCG(*daySeed, 0)), buyer: ada, stall: bram, till: bram.till(), shown: map[tab]*offer{}}
	m.wallets = []tab{ada.tab, ada.anotherTab(), ada.anotherDevice().tab}
	for _, wallet := range m.wallets {
		wallet.flakyNetwork()
	}
	w.pays(ada, bram, 95_00, "") // So that she is refused until she is lent some.

	m.trade(8)
	backup()
	m.lend(10_00)
	m.trade(8)
	restore()
	m.generation++
	m.till.reload()
	for _, wallet := range m.wallets { // Nobody has looked at a phone all this while.
		wallet.setHidden(true)
		wallet.setHidden(false)
	}
	m.judgeAll()
	m.trade(6)
	for range client.Screenful {
		m.lend(1)
	}
	m.till.daysPass()
	m.trade(6)
}

// trade begins a sale, and then takes so many steps at this one and the earlier ones.
func (m *market) trade(steps int) {
	m.till.open(m.stall.origin + "/till")
	m.till.see("Live")
	link := m.till.charge("10", "Oars")
	m.sales = append(m.sales, &offer{link, m.till.await(`return location.href`), m.till.memo()})
	m.shown[m.till] = m.sales[len(m.sales)-1]
	for range steps {
		wallet := m.wallets[m.IntN(len(m.wallets))]
		sale := m.sales[max(0, len(m.sales)-1-m.IntN(2))]
		switch m.IntN(8) {
		case 0:
			m.lend(10_00)
		case 1:
			m.till.open(sale.atTill)
			m.shown[m.till] = sale
		case 2:
			wallet.reload()
		case 3:
			m.scan(wallet, sale)
		default:
			m.pay(wallet, sale)
		}
		m.judgeAll()
	}
}

func (m *market) judgeAll() {
	for screen, sale := range m.shown {
		m.judge(screen, sale)
	}
}

func (m *market) lend(amount charter.Amount) {
	t, w := m.stall.T, m.stall.world
	loan := order.Order{
		Network: w.Charter.Network, Region: w.skerry.ID, Generation: m.generation, Account: m.stall.account, ID: order.NewID(),
		Body: order.Pay{To: charter.Address{Region: w.skerry.ID, Account: m.buyer.account}, Amount: amount},
	}
	must(m.stall.ledger.Submit(t.Context(), must(loan.Sign(m.stall.secret))(t)))(t)
}

func (m *market) scan(wallet tab, sale *offer) {
	wallet.open(sale.link)
	wallet.await(`return document.querySelector("[name=consent], .verdict, .note")`)
	m.shown[wallet] = sale
}

// pay presses the button of the form that is open, however old, or else of a new one. The order or its answer may be lost.
func (m *market) pay(wallet tab, sale *offer) {
	network := []string{"", "", "one way", "down"}[m.IntN(4)]
	walksAway := m.IntN(2) == 0
	if !strings.Contains(wallet.text(), "Check and pay") {
		m.scan(wallet, sale)
	}
	if !strings.Contains(wallet.text(), "Check and pay") {
		return
	}
	wallet.setNetwork(network)
	wallet.await(findControl+pressAtOnce, "Pay 10.00")
	wallet.await(`return document.querySelector(".verdict, .complaint:not(:empty)") && !document.body.innerText.includes("Sending…")`)
	if network != "" && walksAway {
		m.scan(wallet, sale)
	}
	wallet.setNetwork("")
}

// judge reads the screen before the ledger, since a sale that is paid stays so until the restore.
func (m *market) judge(screen tab, sale *offer) {
	screen.Helper()
	said := screen.text()
	page := must(m.stall.ledger.History(screen.Context(), m.stall.account, client.HistoryQuery{Limit: 1000}))(screen.T)
	payments := 0
	for _, line := range page.Lines {
		if line.Memo == sale.memo {
			payments++
		}
	}
	switch {
	case payments > 1:
		screen.Fatalf("%s was paid %d times", sale.memo, payments)
	case payments == 1:
		screen.await(`return !/Nothing was paid|Waiting for payment/.test(` + pageText + `)`)
	case strings.Contains(said, "Paid 10.00") || strings.Contains(said, "Already paid"):
		screen.Fatalf("the ledger has no payment of %s, and a screen says:\n%s", sale.memo, said)
	}
}
