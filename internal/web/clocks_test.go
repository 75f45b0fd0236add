package web_test

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/localnet"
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
	if knownbug.StillFails(t, "a-blackout-stops-phones-with-no-signal", "The code has run out") {
		return
	}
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
	if said := till.await(`return document.body.innerText.match(/Paid 5\.00|Refused\..*/)?.[0]`); said != "Paid 5.00" {
		t.Errorf("the till says %q", said)
	}
}
