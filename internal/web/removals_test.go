package web_test

import "testing"

// Ada removed her old phone long ago. Her removal of the stolen one was still undecided when the region was lost.
func TestARemovalIsGivenAgainThoughItsLossIsLearntDuringAnothersCheck(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	ada.await(`const { keepRemoved } = await import("/wallet/removals.js");
		const [own, old, stolen] = ["00", "11", "22"].map((pair) => pair.repeat(32));
		const removal = (key, state) => ({ about: { removes: key }, bytes: new Uint8Array(96), generation: 0, state });
		const entries = [removal(old, "done"), removal(stolen, "unknown")];
		const refresh = async () => (entries[1] = removal(stolen, "forgotten"));
		const give = async (account, id, body, about) => (window.removedAgain = about.removes === stolen);
		keepRemoved({
			key: { id: own },
			home: { region: { generation: 1 }, summary: { keys: [{ key: own }, { key: stolen }] }, refresh },
			outbox: { entries, give },
		});
		return true`)
	ada.await(`return window.removedAgain`)
}

// A line may be the last that is heard of a region, with no reading of the account after it.
func TestARemovalAndAFreezeAreRememberedFromTheirLinesAlone(t *testing.T) {
	w := calm(t)
	phone := newDevice(t)
	phone.open(w.front(w.skerry))
	kept := phone.await(`const { Safeguards } = await import("/wallet/safeguards.js"), { Shelf } = await import("/lib/shelf.js");
		const shelf = await Shelf.open("a network"), summary = { seq: 1, state: "open", keys: [{ key: "own" }, { key: "stolen" }] };
		const home = Object.assign(new EventTarget(), { address: "ada", summary, lines: [] });
		new Safeguards({ network: { shelf }, home, key: { id: "own" } });
		home.dispatchEvent(new Event("change"));
		home.lines.push({ seq: 2, kind: "key_revoked", memo: "stolen" }, { seq: 3, kind: "frozen" });
		home.dispatchEvent(new Event("change"));
		const { removed, frozenIn } = await shelf.update("safeguards/ada/own", (seen) => seen);
		return JSON.stringify({ removed, frozenIn })`)
	if want := `{"removed":["stolen"],"frozenIn":""}`; kept != want {
		t.Errorf("the wallet keeps %s, want %s", kept, want)
	}
}
