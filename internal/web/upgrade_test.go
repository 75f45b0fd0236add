package web_test

import (
	"context"
	"flag"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/releasetest"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/version"
)

const keptStorage = "testdata/wallet-e1dfa224.json"

var record = flag.Bool("record", false, "write "+keptStorage+" afresh, from the pages of that release")

// No script can read a wallet's key. So that this one can be recorded, its secret is noted as it is made.
const noteSecrets = `if (isSecureContext) { const { subtle } = crypto, generate = subtle.generateKey.bind(subtle);
	subtle.generateKey = async (kind, readable) => {
		const { publicKey, privateKey } = await generate(kind, true, ["sign", "verify"]);
		const secret = new Uint8Array(await subtle.exportKey("pkcs8", privateKey));
		sessionStorage[new Uint8Array(await subtle.exportKey("raw", publicKey)).toHex()] = secret.toHex();
		return { publicKey, privateKey: await subtle.importKey("pkcs8", secret, kind, readable, ["sign"]) };
	} }`

// These two use none of the pages' own code.
const (
	whenDone = `const done = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));`

	dumpStorage = whenDone + `const [{ name, version }] = await indexedDB.databases();
		const database = await done(indexedDB.open(name)), [store] = database.objectStoreNames;
		const reader = database.transaction(store).objectStore(store);
		const [keys, values] = await Promise.all([reader.getAllKeys(), reader.getAll()].map(done));
		const entries = Object.fromEntries(keys.map((key, i) => [key, values[i]]));
		return JSON.stringify({ local: { ...localStorage }, name, version, store, entries }, function (_, value) {
			if (value instanceof CryptoKey) return { pkcs8: sessionStorage[this.id] };
			return value instanceof Uint8Array ? { hex: value.toHex() } : value;
		}, " ") + "\n"`

	loadStorage = whenDone + `const text = %s;
		const secret = await crypto.subtle.importKey("pkcs8", Uint8Array.fromHex(/"pkcs8": "(\w+)"/.exec(text)[1]), "Ed25519", false, ["sign"]);
		const kept = JSON.parse(text, (_, value) => (value?.pkcs8 ? secret : value?.hex ? Uint8Array.fromHex(value.hex) : value));
		Object.assign(localStorage, kept.local);
		const opening = indexedDB.open(kept.name, kept.version);
		opening.onupgradeneeded = () => {
			const store = opening.result.createObjectStore(kept.store);
			for (const [key, value] of Object.entries(kept.entries)) store.put(value, key);
		};
		return done(opening)`
)

// restart stops some nodes, and starts them with the network's program.
func (w *world) restart(t *testing.T, nodes ...[]*localnet.Node) {
	for _, node := range slices.Concat(nodes...) {
		check(t, node.Stop())
	}
	check(t, w.Start(t.Context()))
}

// switchToTheFloor has the bundled 0.3 take the network to level 3. Each node runs this release from its next start.
func (w *world) switchToTheFloor(t *testing.T) { w.switchTo(t, charter.Floor) }

func (w *world) switchTo(t *testing.T, level charter.Level) {
	for _, region := range w.Regions {
		must(region.Client().As(region.Operator).Activate(t.Context()))(t)
	}
	check(t, w.Switch(t.Context()))
	for _, region := range w.Regions {
		check(t, region.Submit(t.Context()))
		for _, node := range region.Nodes {
			nodetest.Eventually(t, node.String()+" to apply the switch", func(ctx context.Context) bool {
				status, err := node.Client().Once().As(region.Operator).Status(ctx)
				return err == nil && status.NetworkLevel == level
			})
		}
	}
}

// takeTodaysPages opens a page of which the device has an earlier release's, and comes back to it later, as its owner would.
// An open page can keep the old worker busy for five minutes, so the device must have no other.
func (b tab) takeTodaysPages(origin, path string) {
	b.Helper()
	putAway := func() {
		b.Helper()
		b.await(`await savesEnd(); return true`)
		b.drive(b.navigate, origin+"/third_party/README.txt") // It asks for nothing, and can watch the workers.
		b.finishPage()
	}
	putAway()
	b.open(origin + path)
	b.await(`return caches.has(%s)`, site.Edition)
	putAway()
	b.await(`return (await caches.keys()).join() === %s`, site.Edition)
	b.open(origin + path)
}

func TestAWalletOfTheLastReleaseGoesOnThroughAnUpgrade(t *testing.T) {
	w := must(newWorldOf(releasetest.Program(t)))(t)
	t.Cleanup(func() { w.Close() })
	phone := w.newDevice(t)
	phone.beforeEachPage(noteSecrets)
	ada, bram, cora := w.enrolOn(phone, w.skerry, w.front(w.skerry), "Ada"), w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.holm, "Cora")
	ada.loadPurse(w.holm, "40")
	ada.review(cora.address, "15", "yarn")
	ada.see("From Your purse on Holm")
	ada.press("Pay 15.00")
	ada.see("Paid 15.00")
	ada.press("Close")
	ada.see("60.00 KSD", "Holm Ready to spend there 25.00")
	ada.flakyNetwork()
	ada.review(bram.address, "10", "")
	// The order must outlast the upgrade, or the wallet would call it off by itself.
	ada.await(`const { prototype } = (await import("/lib/region.js")).Region, { time } = prototype;
		return (prototype.time = async function () { return (await time.call(this)) + 36e5 })`)
	ada.confirmUnheard("down")
	if *record {
		check(t, os.WriteFile(keptStorage, []byte(ada.await(dumpStorage)), 0o644))
	}
	ada.open("about:blank")
	cora.open("about:blank")
	till := cora.till()
	oldCode := till.charge("5", "Oars")

	w.Binary = must(localnet.Build(t.Context(), t.TempDir()))(t)
	w.restart(t, w.skerry.Nodes, w.holm.Nodes)
	w.switchToTheFloor(t)
	w.restart(t, w.skerry.Nodes[:1])
	console := w.console(t, "skerry-operator")
	console.see("Node 1 "+version.Release, "Nodes 2, 3, 4, 5 0.3.0", "Region's level 3")
	w.restart(t, w.skerry.Nodes[1:], w.holm.Nodes)
	console.see("Nodes 1, 2, 3, 4, 5", "up to level 5", "Region's level 3")
	must(w.skerry.Client().As(w.skerry.Operator).Activate(t.Context()))(t)
	console.see("Region's level 5", "Network's level 3")

	ada.takeTodaysPages(ada.origin, "/wallet")
	ada.await(`return document.querySelector(".history")`) // That release's pages lack this.
	ada.see("Ada", "Holm Ready to spend there", "is not confirmed yet")
	ada.sumsAre("60.00", "25.00")
	ada.press("Payment of 10.00")
	ada.press("Call it off")
	ada.see("Not made")
	ada.review(cora.address, "5", "")
	ada.see("From Your purse on Holm")
	ada.press("Pay 5.00")
	ada.see("Paid 5.00")
	ada.has(60_00)
	cora.has(120_00)

	// A sale that was on a till through the upgrade keeps its link, and so its id. No short code has that id.
	till.takeTodaysPages(cora.origin, till.await(`return location.pathname + location.hash`))
	till.see("Oars", "The money is coming by boat")
	till.lacks("Or type")
	if code, _, _ := strings.Cut(till.scan(), "&era="); code != oldCode { // An era is no part of the id.
		t.Errorf("the code was %s, and is now %s", oldCode, code)
	}
}

func TestWalletStorageOfTheLastReleaseOpensWhole(t *testing.T) {
	server := httptest.NewServer(pages) // It has no API, so the wallet has nothing but its storage.
	t.Cleanup(server.Close)
	phone, origin := calm(t).newDevice(t), strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
	kept := string(must(os.ReadFile(keptStorage))(t))
	phone.open(origin + "/third_party/README.txt")
	phone.await(loadStorage, kept)
	phone.beforeEachPage(`window.fetch = async (url, { body, headers } = {}) => {
		if (body) window.sent = body;
		if (headers) window.pass = headers.Authorization;
		throw new TypeError();
	}`)
	phone.open(origin + "/wallet")
	phone.see("Ada", "Holm As of", "Payment of 10.00 KSD is not confirmed yet")
	phone.sumsAre("60.00", "25.00")

	// The key is the one that was kept, and it signs.
	phone.await(`const { name, local, entries } = JSON.parse(%s), [key, until, signature] = pass.slice("Bearer ".length).split(".");
		const text = new TextEncoder().encode(["islandline pass v1", name, JSON.parse(local.charter).here, until, ""].join("\n"));
		const verifier = await crypto.subtle.importKey("raw", Uint8Array.fromHex(key), "Ed25519", false, ["verify"]);
		return key === entries["holder/wallet"].key.id && crypto.subtle.verify("Ed25519", verifier, Uint8Array.fromHex(signature), text)`, kept)

	phone.press("Payment of 10.00")
	phone.press("Call it off")
	phone.await(`return Object.values(JSON.parse(%s).entries).find(({ state }) => state === "unknown").cancellation.hex === sent.toHex()`, kept)
}
