package web_test

import (
	"encoding/base32"
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/order"
)

// restartWithClocks stops all of a region's nodes, and starts them with their clocks wrong by so much.
func (w *world) restartWithClocks(t *testing.T, region *localnet.Region, skew time.Duration) {
	for _, node := range region.Nodes {
		papers := must(home.Open(node.Home))(t)
		papers.Config.Rehearsal = skew != 0
		papers.Config.ClockSkewMs = skew.Milliseconds()
		check(t, papers.Save())
		check(t, node.Stop())
	}
	check(t, w.Start(t.Context()))
	// Clocks that come back far ahead look like a long outage.
	check(t, region.Client().As(region.Operator).Reopen(t.Context()))
}

func TestAnOpenWalletPaysWhateverBecomesOfTheRegionsClocks(t *testing.T) {
	w := rough(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	defer func() {
		if t.Failed() {
			w.restartWithClocks(t, w.skerry, 0)
		}
	}()
	for _, skew := range []time.Duration{time.Until(time.Unix(0, 0)), 400 * 24 * time.Hour, 0} {
		w.restartWithClocks(t, w.skerry, skew)
		ada.review(bram.address, "10", "")
		ada.press("Pay 10.00")
		ada.see("Paid")
		ada.press("Close")
	}
	ada.has(70_00)
}

func TestAPhoneWithNoSignalPaysAfterTheRegionsTimeWasPutBack(t *testing.T) {
	w := rough(t)
	w.restartWithClocks(t, w.skerry, 400*24*time.Hour)
	w.enrol(t, w.skerry, "Cai") // The log reaches that date.
	w.restartWithClocks(t, w.skerry, 0)
	ada, bram := w.enrolFlier(t, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	link := till.charge("5", "Oars")
	ada.flightMode(true)
	till.takeCode(ada.showCode(link))
	till.see("Paid 5.00")
	ada.has(95_00)
}

func TestAPhoneWithNoSignalPaysAfterABlackoutThatWipedTheClocks(t *testing.T) {
	w := rough(t)
	ada, bram := w.enrolFlier(t, "Ada"), w.enrol(t, w.skerry, "Bram")
	w.restartWithClocks(t, w.skerry, time.Until(time.Unix(0, 0)))
	ada.review(bram.address, "10", "")
	ada.press("Pay 10.00")
	ada.see("Paid")
	ada.flightMode(true)

	w.restartWithClocks(t, w.skerry, time.Until(time.Unix(0, 0)))
	defer w.restartWithClocks(t, w.skerry, 0)
	till := bram.till()
	till.takeCode(ada.showCode(till.charge("5", "Oars")))
	till.see("Paid 5.00")
	ada.has(85_00)
}

func TestALinksEraAndTimeNeverLengthenTheLifeOfACode(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrolFlier(t, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.flightMode(true)
	past := time.Now().Add(-24 * time.Hour).UnixMilli()
	for i, link := range []struct {
		says        string
		isBelieved  bool
		isShortened bool
	}{
		{says: fmt.Sprintf("era=500&time=%d", past), isBelieved: true, isShortened: true},
		{says: "era=500&time=9000000000000", isBelieved: true},
		{says: fmt.Sprintf("era=1&time=%d", past)},
		{says: fmt.Sprintf("era=66036&time=%d", past)},
		{says: "era=500&time=soon"},
	} {
		code := ada.showCode(fmt.Sprintf("%s/wallet#pay?to=%s&amount=5&sale=0000000%d&%s", ada.origin, bram.address, i, link.says))
		raw := must(base32.StdEncoding.WithPadding(base32.NoPadding).DecodeString(strings.TrimPrefix(code, "ISLANDLINE")))(t)
		signed := must(order.Parse(raw))(t)
		left := time.Until(time.UnixMilli(int64(signed.NotAfter)))
		if (signed.Era == 500) != link.isBelieved || left > time.Hour || (left < -time.Hour) != link.isShortened {
			t.Errorf("after %s, the code names era %d and has %v left", link.says, signed.Era, left)
		}
	}
}
