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
