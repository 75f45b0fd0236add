package web_test

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func (w *world) console(t *testing.T, officer string) tab {
	console := w.newDevice(t)
	console.do(chromedp.EmulateViewport(1360, 900))
	console.open(w.front(w.skerry) + "/console")
	console.signIn(w.KeyFile(officer))
	return console
}

// keyFiles has the path of each file that a tab has signed in with.
var keyFiles sync.Map

type keyFileOf struct {
	tab  context.Context
	name string
}

// keyFilesInUse returns those that the page names, oldest first.
func (b tab) keyFilesInUse() (paths []string) {
	for _, name := range slices.Backward(strings.Fields(b.await(`return " " + [...document.querySelectorAll(".signed-in bdi")].map((name) => name.textContent).join(" ")`))) {
		if path, known := keyFiles.Load(keyFileOf{b.ctx, name}); known {
			paths = append(paths, path.(string))
		}
	}
	return paths
}

func (b tab) signIn(keyFile string) {
	keyFiles.Store(keyFileOf{b.ctx, filepath.Base(keyFile)}, keyFile)
	b.see("Your key file")
	b.drive(b.upload, keyFile)
	b.press("Sign in")
	b.await(`mustBeSettled(); return true`)
}

func TestARegistrarInvitesFromTheConsole(t *testing.T) {
	w := calm(t)
	console, phone := w.console(t, "holm-operator"), newDevice(t)
	console.see("gives that key no office on Skerry")
	console.signIn(w.KeyFile("skerry-registrar-1"))
	console.fill("Name", "Morag")
	console.press("Make an invitation")
	phone.open(console.scan())
	phone.press("Open my account")
	phone.see("Morag", "0.00 KSD")
	console.press("Sign out")
	console.see("Your key file")
}

func TestTheConsoleShowsFortyRegionsABacklogAnAlarmAndADeadNode(t *testing.T) {
	w := rough(t)
	console := w.console(t, "skerry-treasurer")
	console.see("5 of 5 nodes up", "1 of 39", "Leader", "Not exact yet")
	console.lacks("Kill the leader")

	w.cutOff(w.skerry)
	for i, region := range w.Regions[2:] {
		pay := order.Pay{To: charter.Address{Region: region.ID, Account: 1}, Amount: charter.Amount(i+1) * 50_00}
		must(w.skerry.Client().As(w.skerry.Treasurer).Send(t.Context(), charter.Treasury, order.NewID(), pay))(t)
	}
	console.see("0 of 39", "Oldest Exports KSD Voe")
	console.await(`return document.querySelectorAll(".map .laden").length >= 38`)
	console.await(`const boxes = [...document.querySelectorAll(".map text")].map((label) => label.getBoundingClientRect());
		const meet = (a, b) => a !== b && a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
		return document.querySelectorAll(".island").length === 40 && !boxes.some((a) => boxes.some((b) => meet(a, b)))`)

	// A statement tells of three exports, and one of them comes by hand.
	holm, skerry := w.holm.Client().As(w.holm.Treasurer), w.skerry.Client()
	var certificate []byte
	for range 3 {
		receipt := must(holm.Send(t.Context(), charter.Treasury, order.NewID(), order.Pay{To: charter.Address{Region: w.skerry.ID}, Amount: 1}))(t)
		certificate = must(holm.Certificate(t.Context(), charter.Treasury, *receipt.Export))(t)
	}
	check(t, skerry.PostNotice(t.Context(), must(holm.As(w.holm.Operator).Statement(t.Context()))(t)))
	console.see("3 to go")
	must(skerry.HandIn(t.Context(), certificate))(t)
	console.see("2 to go", "link or boat", "1 of 3")
	console.await(`const { flood } = await import("/console/panels.js");
		const outlook = (state) => flood({ backlog: { left: 2, decided: 1 }, floodStart: 0, status: { imports_per_second: 0.2 }, peers: [{ state, known: 3, decided: 1 }] })[0].textContent;
		return outlook("linked").endsWith("about 10 s left") && outlook("apart").endsWith("link or boat")`)

	aside := filepath.Join(w.skerry.Nodes[2].DataDir(), "set-aside-1")
	check(t, os.Mkdir(aside, 0o700))
	console.see("A corrupt store was set aside", "on node 3 (127.0.0.1)", "Act today", "Check the disk")
	check(t, os.Remove(aside))

	check(t, must(w.skerry.Leader(t.Context()))(t).Kill())
	console.see("is not answering.", "Check its power", "4 of 5 nodes up", "Working", "Leader")
}

func TestTheConsoleGivesNoGoodNewsWithoutEvidence(t *testing.T) {
	console := calm(t).console(t, "skerry-treasurer")
	console.see("Working")
	console.flakyNetwork()
	console.reload()
	goodNews := []string{"Working", "Alarms None", "has been decided", "Nothing is waiting", "accounted for"}

	console.see("Working", "Alarms None")
	console.setNetwork("silent")
	console.see("No node is answering")
	console.lacks(goodNews...)
	console.lacks("Down", "nodes up", "no payments lately") // Nor does it know any bad news.
	console.await(`return !document.querySelector("table .badge.good")`)

	// To a dismissed officer's pass a node answers as it does to none.
	console.beforeEachPage(`{ const real = fetch; window.fetch = (url, options) => real(url, { ...options, headers: {} }) }`)
	console.reload()
	console.see("can see no alarms")
	console.lacks(goodNews...)
}

// startDemo runs the demo, and returns the links that it prints.
func (w *world) startDemo(t *testing.T, regions string) map[string]string {
	demo := exec.Command(w.Binary, "demo", "--dir", t.TempDir(), "--regions", regions, "--port", "0")
	printed := bufio.NewScanner(must(demo.StdoutPipe())(t))
	demo.Stderr = t.Output()
	check(t, demo.Start())
	t.Cleanup(func() { demo.Process.Signal(os.Interrupt); demo.Wait() })
	links := map[string]string{}
	for printed.Scan() && !strings.HasPrefix(printed.Text(), "ready") {
		if words := strings.Fields(printed.Text()); len(words) >= 2 {
			last := len(words) - 1
			links[strings.Join(words[:last], " ")] = words[last]
		}
	}
	return links
}

func TestTheDemosLinksWorkAtOnceAndItsControlsTellTheStory(t *testing.T) {
	links := calm(t).startDemo(t, "2")
	console := newDevice(t)
	wallet, till := console.anotherTab(), console.anotherTab()
	console.open(links["console"])
	wallet.open(links["wallet"])
	wallet.see("The baker", "1,000.00 KSD")
	till.open(links["till"])
	till.see("The fisher", "Live")

	// From its second visit the wallet comes from its worker, and must still reach the purses on other islands.
	wallet.await(`return (await navigator.serviceWorker.getRegistration()).active.state === "activated"`)
	wallet.reload()
	wallet.await(`const { regions } = await (await fetch("/demo/")).json();
		return navigator.serviceWorker.controller && (await fetch(regions[1].desk + "/v1/charter")).ok`)

	console.see("1 of 1 islands linked")
	console.press("Open the market")
	console.await(`return [...document.querySelectorAll(".reading small")].filter((s) => s.innerText.startsWith("peak")).length === 2`)
	console.press("Cut the link")
	console.see("0 of 1 islands linked")
	console.press("Pay Holm")
	console.see("30.00 KSD in flight")
	wallet.see("970.00 KSD", "Waiting to hear")
	console.press("Sail the boat")
	console.see("1 credited", "Nothing is waiting to leave", "Every unit issued is accounted for")
	wallet.see("Sent arrived wool")
	console.press("Kill the leader")
	console.see("Killed the leader", "Working")
	console.press("Restore the link")
	console.see("1 of 1 islands linked")
}
