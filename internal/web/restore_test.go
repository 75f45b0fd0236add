package web_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// run gives a command as the network's officers and trustees would.
func (w *world) run(t *testing.T, args ...string) {
	t.Helper()
	if out, err := w.command(args...); err != nil {
		t.Fatalf("islandline %v: %v\n%s", args, err, out)
	}
}

func (w *world) command(args ...string) ([]byte, error) {
	command := exec.Command(w.Binary, append([]string{"--dir", w.Dir}, args...)...)
	command.Dir = w.Dir
	return command.CombinedOutput()
}

// decree drafts, signs and submits.
func (w *world) decree(t *testing.T, args ...string) {
	draft := filepath.Join(t.TempDir(), "draft")
	w.run(t, append(args, "--reason", "fire", "-o", draft)...)
	w.approve(t, draft)
}

func (w *world) approve(t *testing.T, draft string) {
	w.run(t, "sign", "--yes", "--as", "trustee-1", draft)
	w.run(t, "sign", "--yes", "--as", "trustee-2", draft)
	w.run(t, "submit", draft)
}

// restoreSkerry returns the number of the fence that it is then behind.
func (w *world) restoreSkerry(t *testing.T, backup string) string {
	for _, node := range w.skerry.Nodes {
		check(t, node.Kill())
		check(t, os.RemoveAll(node.DataDir()))
	}
	for _, node := range w.skerry.Nodes {
		w.run(t, "backup", "restore", "--whole-region", backup, "--home", node.Home)
	}
	check(t, w.Start(t.Context()))
	numbered := regexp.MustCompile(`for fence (\d+)`)
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		status, _ := w.command("status", "--region", "skerry")
		if match := numbered.FindSubmatch(status); match != nil {
			return string(match[1])
		}
	}
	t.Fatal("the fence has no number")
	return ""
}

func TestAnOpenTillStartsAfreshAfterARestore(t *testing.T) {
	w := must(newWorld())(t) // No other test could share a world that forgets.
	t.Cleanup(func() { w.Close() })
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	w.pays(ada, bram, 1_00, "kept")
	w.run(t, "backup", "make", "--allow-own-disk", "--region", "skerry", "backup")
	w.pays(ada, bram, 20_00, "forgotten")
	till.see("2 payments: 21.00")

	ada.open("about:blank")
	fence := w.restoreSkerry(t, "backup")
	till.see("Live", "1 payment: 1.00")
	w.decree(t, "amend", "skerry", "--restart", "--fence", fence, "--destroyed")
	// A lift adds no line, and a wallet that is open must learn of it all the same.
	bram.reload()
	bram.see("History", "kept", "takes no payments just now")
	w.decree(t, "reconcile", "skerry", "--fence", fence)
	bram.await(`return !document.body.innerText.includes("takes no payments")`)

	// The new sale takes the forgotten one's number.
	// A phone that was away meanwhile names the new generation in its very first order.
	ada.open(ada.origin + "/wallet#pay?amount=4&memo=new&to=" + bram.address)
	ada.see("Check and pay")
	ada.await(`const send = fetch;
		return (window.fetch = (url, options) => ((window.first ??= options.body), send(url, options)))`)
	ada.press("Pay 4.00")
	ada.see("Paid 4.00")
	if got := ada.await(`return first.slice(-101, -97).join()`); got != "0,0,0,1" {
		t.Errorf("the first order ends with %s, and not with generation 1", got)
	}
	till.see("Live", "2 payments: 5.00")
	till.pressFirst("Refund")
	till.see("Was paid")
}

// A story is told across a restore of Skerry. It calls backup and then restore, and each returns when that is over.
type story func(t *testing.T, w *world, backup, restore func())

// A meeting holds every story until something has been done to their world.
type meeting struct {
	arrived sync.WaitGroup
	over    chan struct{}
}

// await lends a story's seat to another until the meeting is over.
func (m *meeting) await() {
	<-seats
	<-m.over
	seats <- struct{}{}
}

// The stories share a world and its one restore, since no other test could share a world that forgets.
func TestThePagesBelieveNothingThatARestoreForgot(t *testing.T) {
	stories := map[string]story{
		"a refund pays nobody else":              aRefundPaysNobodyElse,
		"nor does it once the till has heard":    aRefundPaysNobodyElseOnceTheTillHasHeard,
		"a purse keeps its only key":             aPurseKeepsItsOnlyKey,
		"a forgotten sale is not called paid":    aForgottenSaleIsNotCalledPaid,
		"a forgotten refusal pays nothing twice": aForgottenRefusalPaysNothingTwice,
		"a forgotten purse is found anew":        aForgottenPurseIsFoundAnew,
		"a removed device is removed again":      aRemovedDeviceIsRemovedAgain,
		"a new key repeats no removal":           aNewKeyRepeatsNoRemoval,
		"what the wallet only saw is remembered": whatTheWalletOnlySawIsRemembered,
		"a forgotten freeze is listed":           aForgottenFreezeIsListed,
		"so is one that was never confirmed":     anUnconfirmedFreezeIsKept,
		"closings outlast it":                    closingsOutlastARestore,
		"a random day":                           aRandomDay,
	}
	w := must(newWorld())(t)
	t.Cleanup(func() { w.Close() })
	backup, restore := &meeting{over: make(chan struct{})}, &meeting{over: make(chan struct{})}
	endBackup := sync.OnceFunc(func() { close(backup.over) })
	var told sync.WaitGroup
	defer told.Wait()
	defer close(restore.over)
	defer endBackup()
	for name, tell := range stories {
		backup.arrived.Add(1)
		restore.arrived.Add(1)
		told.Go(func() {
			// A story that fails, or is not run, must hold nobody up.
			atBackup, atRestore := sync.OnceFunc(backup.arrived.Done), sync.OnceFunc(restore.arrived.Done)
			defer atBackup()
			defer atRestore()
			t.Run(name, func(t *testing.T) {
				seats <- struct{}{}
				defer func() { <-seats }()
				tell(t, w, func() { atBackup(); backup.await() }, func() { atRestore(); restore.await() })
			})
		})
	}

	backup.arrived.Wait()
	w.run(t, "backup", "make", "--allow-own-disk", "--region", "skerry", "backup")
	endBackup()
	restore.arrived.Wait()
	fence := w.restoreSkerry(t, "backup")
	w.decree(t, "amend", "skerry", "--restart", "--fence", fence, "--destroyed")
	w.decree(t, "reconcile", "skerry", "--fence", fence, "--reconciled", "holm")
}

func aRefundPaysNobodyElse(t *testing.T, w *world, backup, restore func()) {
	refundAcrossARestore(t, w, backup, restore, func(tab) {})
}

// A till that has yet to hear signs for the old generation, which alone stops the refund.
func aRefundPaysNobodyElseOnceTheTillHasHeard(t *testing.T, w *world, backup, restore func()) {
	refundAcrossARestore(t, w, backup, restore, func(till tab) {
		till.await(`const { Restores } = await import("/lib/restores.js"), { Shelf } = await import("/lib/shelf.js");
			window.watchedShelf ??= await Shelf.open(JSON.parse(localStorage.charter).network);
			return (await Restores.open(watchedShelf)).begun({ id: %s })`, fmt.Sprint(int(w.skerry.ID)))
	})
}

// A refund names its payment by a line's number, which a restore gives to another payment.
func refundAcrossARestore(t *testing.T, w *world, backup, restore func(), beforeRefund func(till tab)) {
	ada, bram, dag := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.skerry, "Dag")
	till := bram.till()
	backup()
	w.pays(ada, bram, 20_00, "oars")
	till.press("Refund")
	till.see("Was paid", ada.address)
	ada.open("about:blank")
	restore()

	dag.review(bram.address, "50", "a sail")
	dag.press("Pay 50.00")
	dag.see("Paid 50.00")
	beforeRefund(till)
	till.press("Give the refund")
	till.await(`return document.querySelector(".verdict:not(.wait)")`)
	dag.has(50_00)
	till.lacks("Refunded")

	// A form that is opened now is for the payment that it shows.
	till.press("Close")
	till.see("1 payment: 50.00")
	till.press("Refund")
	till.see("Was paid", dag.address)
	till.press("Give the refund")
	till.see("Refunded 50.00")
	dag.has(100_00)
}

// A purse whose home account was forgotten can be neither sent home nor recovered.
func aPurseKeepsItsOnlyKey(t *testing.T, w *world, backup, restore func()) {
	cora := w.enrol(t, w.holm, "Cora")
	link := cora.till().charge("15", "Yarn")
	backup()
	ada := w.enrol(t, w.skerry, "Ada")
	ada.loadPurse(w.holm, "40")
	ada.see("Holm Ready to spend there 40.00")
	restore()

	ada.open(ada.origin + "/wallet")
	ada.see("Set this device up again")
	ada.lacks("The money is still in the account")
	ada.press("Set this device up again")
	ada.see("I have an invitation")
	secret := charter.NewSecret()
	invite := order.Order{
		Network: w.Charter.Network, Region: w.skerry.ID, Generation: 1, ID: order.NewID(),
		Body: order.Invite{Invitation: secret.Key(), Name: "Ada"},
	}
	must(w.skerry.Client().Submit(t.Context(), must(invite.Sign(w.skerry.Registrars[0]))(t)))(t)
	ada.open(ada.origin + "/wallet#enrol?invitation=skerry." + string(must(secret.MarshalText())(t)))
	ada.press("Open my account")
	ada.see("Ada", "0.00 KSD")
	opened := ada.await(`return document.querySelector(".sea .code").innerText`)

	ada.press("Devices")
	ada.press("Go back to " + ada.address)
	ada.see("Holm Ready to spend there 40.00")
	ada.open(strings.Replace(link, cora.origin, ada.origin, 1) + "&from=holm")
	ada.press("Pay 15.00")
	ada.see("Paid 15.00")
	cora.has(115_00)

	ada.press("Close")
	ada.press("Set this device up again")
	ada.press("Go back to " + opened)
	ada.see(opened, "History")
}

func aForgottenSaleIsNotCalledPaid(t *testing.T, w *world, backup, restore func()) {
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	kept := till.charge("1", "Tar")
	ada.open(kept)
	ada.press("Pay 1.00")
	till.press("Next sale")
	backup()
	link := till.charge("20", "Oars")
	ada.open(link)
	ada.press("Pay 20.00")
	ada.see("Paid 20.00")
	till.see("Paid 20.00")
	leftOpen := ada.anotherTab()
	leftOpen.open(ada.linkToPay(w.Charter.FormatAddress(charter.Address{Region: w.skerry.ID})))
	leftOpen.press("Pay 5.00")
	leftOpen.see("Paid 5.00")
	ada.open("about:blank")
	restore()

	leftOpen.anHourPasses()
	leftOpen.see("Undone by a restore")
	ada.open(kept)
	ada.see("Paid 1.00")
	ada.open(link)
	ada.await(`return document.querySelector(".verdict:not(.wait)")`)
	ada.lacks("Paid 20.00")
	ada.see("Undone by a restore")
	till.see("Live", "1 payment: 1.00", "may have forgotten its payment")
	till.lacks("Waiting for payment")

	ada.press("Try again")
	ada.press("Pay 20.00")
	ada.see("Paid 20.00")
	till.see("Paid 20.00")
	ada.has(79_00)
}

// A restore frees the id that a refusal had used up, and a device that never tried begins with that one.
func aForgottenRefusalPaysNothingTwice(t *testing.T, w *world, backup, restore func()) {
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	tablet := ada.anotherDevice()
	link := bram.till().charge("40", "Oars")
	backup()
	w.pays(ada, bram, 70_00, "")
	ada.open(link)
	ada.press("Pay 40.00")
	ada.see("Refused")
	restore()

	for _, device := range []member{ada, tablet} {
		device.open(link)
		device.press("Pay 40.00")
		device.see("Paid 40.00")
	}
	ada.has(60_00)
}

// The next load opens a forgotten purse under another number.
func aForgottenPurseIsFoundAnew(t *testing.T, w *world, backup, restore func()) {
	bram, cora := w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.holm, "Cora")
	backup()
	cora.loadPurse(w.skerry, "40")
	cora.see("Skerry Ready to spend there 40.00")
	cora.open("about:blank")
	restore()

	// A load that left before Holm had heard of the restore would be stranded.
	cora.open(cora.origin + "/")
	cora.await(`return (await (await fetch("/v1/charter")).json()).regions[0].generation`)
	cora.loadPurse(w.skerry, "30")
	cora.see("Skerry Ready to spend there 30.00")
	cora.open(strings.Replace(bram.till().charge("15", "Oars"), bram.origin, cora.origin, 1) + "&from=skerry")
	cora.press("Pay 15.00")
	cora.see("Paid 15.00", "Your purse on Skerry")
}

// ownKey returns the key that a device's wallet signs with.
func (m member) ownKey() (key charter.Key) {
	m.Helper()
	id := m.await(`const { Network } = await import("/lib/network.js");
		return (await (await Network.load()).shelf.get("holder/wallet")).key.id`)
	check(m.T, key.UnmarshalText([]byte(id)))
	return key
}

func (m member) remove(key charter.Key) {
	m.Helper()
	m.open(m.origin + "/wallet#remove-device?key=" + key.String())
	m.press("Remove it")
	m.see("Device removed")
}

func aRemovedDeviceIsRemovedAgain(t *testing.T, w *world, backup, restore func()) {
	ada := w.enrol(t, w.skerry, "Ada")
	stolen := ada.anotherDevice()
	backup()
	ada.remove(stolen.ownKey())
	ada.open("about:blank")
	stolen.open("about:blank")
	restore()

	stolen.open(ada.origin + "/wallet")
	stolen.see("History")
	stolen.lacks("This device has been removed")
	ada.open(ada.origin + "/wallet")
	ada.see("Removing a device that a restore brought back has been accepted")
	stolen.see("This device has been removed")
}

// A thief removes the owner's phone from her tablet. She gets the tablet back, and gives it a new key.
func aNewKeyRepeatsNoRemoval(t *testing.T, w *world, backup, restore func()) {
	ada := w.enrol(t, w.skerry, "Ada")
	tablet, spare := ada.anotherDevice(), ada.anotherDevice()
	phoneKey, tabletKey, spareKey := ada.ownKey(), tablet.ownKey(), spare.ownKey()
	spare.open("about:blank")
	ada.open("about:blank")
	backup()
	tablet.remove(phoneKey)
	tablet.open("about:blank")
	restore()

	ada.remove(tabletKey)
	tablet.open(ada.origin + "/wallet")
	tablet.press("Set this device up again")
	tablet.see("I have an invitation")
	tablet.open(ada.origin + "/wallet#join")
	tablet.fill("Your account's address", ada.address)
	ada.addDevice(tablet.scan(), "pay")
	tablet.press("Yes")
	tablet.see("History")
	tablet.remove(spareKey) // By now it has had its chance to remove the phone.
	ada.open(ada.origin + "/wallet#devices")
	ada.see("This device · Can pay")
}
