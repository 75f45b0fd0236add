package web_test

import (
	"os"
	"os/exec"
	"testing"
)

// keepMachines stops Skerry's nodes, and keeps a copy of all that each one holds under a name.
func (w *world) keepMachines(t *testing.T, name string) {
	for _, node := range w.skerry.Nodes {
		check(t, node.Stop())
		for _, path := range []string{node.Home, node.RunDir()} {
			check(t, exec.Command("cp", "-a", path, path+name).Run())
			t.Cleanup(func() { os.RemoveAll(path + name) })
		}
	}
}

// startMachines gives Skerry's addresses to the machines that were kept under a name.
func (w *world) startMachines(t *testing.T, name string) {
	for _, node := range w.skerry.Nodes {
		check(t, node.Stop())
		for _, path := range []string{node.Home, node.RunDir()} {
			check(t, os.RemoveAll(path))
			check(t, os.Rename(path+name, path))
		}
	}
	check(t, w.Start(t.Context()))
}

func TestADeviceThatHasSeenARestoreStopsTheOldMachinesAndBelievesNothingOfThem(t *testing.T) {
	w := must(newWorld())(t)
	t.Cleanup(func() { w.Close() })
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	bram.open("about:blank")
	w.cutOff(w.skerry) // So only a device can bring the amendment.
	w.run(t, "backup", "make", "--allow-own-disk", "--region", "skerry", "backup")
	w.keepMachines(t, ".old")
	fence := w.restoreSkerry(t, "backup")
	w.decree(t, "amend", "skerry", "--restart", "--fence", fence, "--destroyed")
	w.decree(t, "reconcile", "skerry", "--fence", fence)
	ada.open(ada.linkToPay(bram.address))
	ada.press("Pay 5.00")
	ada.see("Paid 5.00")
	receipt := ada.await(`return location.href`)
	till.see("Live", "1 payment: 5.00")
	till.await(`const { restores, here } = await (await import("/lib/network.js")).Network.load();
		return restores.begun(here)`)
	till.open("about:blank")
	ada.review(bram.address, "7", "")
	ada.see("Check and pay")

	w.keepMachines(t, ".new")
	w.startMachines(t, ".old")
	check(t, w.Start(t.Context()))
	if must(ada.ledger.Account(t.Context(), ada.account))(t).Fenced {
		t.Fatal("the old machines have stopped by themselves")
	}
	ada.press("Pay 7.00")
	ada.await(`return (await (await fetch("/v1/status")).json()).fenced`)
	ada.see("Not confirmed yet")
	ada.has(100_00)

	// Stopped, they still answer, and they have never heard of her first payment.
	other := ada.anotherTab()
	other.open(receipt)
	other.see("Not confirmed just now")
	till.open(bram.origin + "/till")
	till.see("Reconnecting")
	till.lacks("No payments yet")
	other.see("Not confirmed just now")
	other.open(ada.origin + "/wallet")
	other.see("Skerry cannot be reached", "95.00 KSD")

	ada.press("Call it off")
	w.startMachines(t, ".new")
	check(t, w.Start(t.Context()))
	ada.see("Not made")
	till.see("Live", "1 payment: 5.00")

	// A second restore is no old machine, though it starts from the same books and has no amendment yet.
	w.restoreSkerry(t, "backup")
	till.see("Live", "takes no payments just now", "No payments yet")
}

// The charter came from a restored machine, and the list of amendments from an old one.
func TestARestoreIsAskedAfterUntilItsAmendmentHasCome(t *testing.T) {
	w := calm(t)
	phone := newDevice(t)
	phone.open(w.front(w.skerry))
	begun := phone.await(`const { Restores } = await import("/lib/restores.js"), { Shelf } = await import("/lib/shelf.js");
		const restores = await Restores.open(await Shelf.open("a network")), region = { id: 1, generation: 1 };
		const amendment = btoa("heading\n" + JSON.stringify({ number: 1, fence: 7, region }) + "\n\nsignatures");
		for (const notices of [[], [amendment]]) await restores.learn({ ask: async () => ({ notices }) }, { amendments: 1, regions: [region] });
		return restores.begun(region) + ", " + restores.isNews(region)`)
	if begun != "1, false" {
		t.Errorf("the generation that has begun, and whether it is still news: %s", begun)
	}
}

func TestADeviceAsksOnlyOnceAboutTheGenerationsOfAMigratedNetwork(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	got := ada.await(`const { Restores } = await import("/lib/restores.js");
		const shelf = { async get() {}, async put() {}, async update() {} };
		const [restores, founded] = [await Restores.open(shelf), { id: 1, generation: 1 }];
		await restores.learn({ ask: async () => ({ notices: [] }) }, { amendments: 0, regions: [founded] });
		return restores.isNews(founded) ? "still news" : "known"`)
	if got != "known" {
		t.Errorf("the founding generation is %s, so every answer would have the charter fetched", got)
	}
}
