package web_test

import (
	"context"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// robbedTraveller has a purse on Holm, and a second key that it lists.
func (w *world) robbedTraveller(t *testing.T) (ada member, stolen *charter.Secret) {
	ada, stolen = w.enrol(t, w.skerry, "Ada"), charter.NewSecret()
	must(ada.ledger.Send(t.Context(), ada.account, order.NewID(), order.AddKey{Key: stolen.Key()}))(t)
	ada.loadPurse(w.holm, "40")
	ada.see("Holm Ready to spend there 40.00")
	// The wallet reaches no island that is named in localStorage.
	ada.beforeEachPage(`{ const real = fetch;
		window.fetch = (url, options) => {
			const target = new URL(url, location.href), away = localStorage.getItem("out of reach");
			return away && target.pathname.startsWith("/v1/") && target.hostname.includes(away) ? Promise.reject(new TypeError()) : real(url, options);
		} }`)
	return ada, stolen
}

func (m member) losesTouchWith(region string) {
	m.Helper()
	m.await(`localStorage.setItem("out of reach", %s); return true`, region)
	m.reload()
}

// awaitRemoval waits until the member's account or purse in a region has no such key.
func (m member) awaitRemoval(region *localnet.Region, removed charter.Key) {
	m.Helper()
	asked := region.Client().As(m.secret)
	nodetest.Eventually(m.T, region.Name+" has removed the key", func(ctx context.Context) bool {
		found, err := asked.FindAccounts(ctx)
		if err != nil || len(found) == 0 {
			return false
		}
		account, err := asked.Account(ctx, must(m.world.Charter.ParseAddress(found[0]))(m.T).Account)
		return err == nil && !slices.ContainsFunc(account.Keys, func(held client.AccountKey) bool { return held.Key == removed })
	})
}

func (m member) removes(key charter.Key) {
	m.Helper()
	m.await(`return document.querySelector('a[href*="remove-device"][href*="' + %s + '"]')?.click() ?? location.hash.includes("remove-device")`, key.String())
	m.press("Remove it")
	m.see("Device removed")
}

func TestAPhoneIsRemovedAtAPurseWhileHomeIsOutOfReach(t *testing.T) {
	w := rough(t)
	ada, stolen := w.robbedTraveller(t)
	w.cutOff(w.skerry)
	ada.losesTouchWith("skerry")
	ada.open(ada.origin + "/wallet#devices")
	ada.see("Skerry cannot be reached", "your purse on Holm")
	ada.removes(stolen.Key())
	ada.see("Your purse on Holm")
	ada.awaitRemoval(w.holm, stolen.Key())

	ada.open("about:blank") // So it is the purse that tells home.
	w.HealLinks()
	ada.awaitRemoval(w.skerry, stolen.Key())
}

func TestAWalletBringsARemovalToAnIslandBeforeItsCargoDoes(t *testing.T) {
	w := rough(t)
	ada, stolen := w.robbedTraveller(t)
	w.cutOff(w.skerry)
	ada.losesTouchWith("holm")
	ada.open(ada.origin + "/wallet#devices")
	ada.removes(stolen.Key())
	ada.awaitRemoval(w.skerry, stolen.Key())
	ada.losesTouchWith("skerry")
	ada.awaitRemoval(w.holm, stolen.Key())
}
