package web_test

import (
	"fmt"
	"testing"
)

// holdsNoSecret looks through all that the site has stored for a key that can sign.
func (b tab) holdsNoSecret() {
	b.Helper()
	b.await(`return (async () => {
		const hasKey = (value) => value instanceof CryptoKey || (value && typeof value === "object" && Object.values(value).some(hasKey));
		const done = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
		for (const { name } of await indexedDB.databases()) {
			const database = await done(indexedDB.open(name));
			const all = await done(database.transaction("shelf").objectStore("shelf").getAll());
			database.close();
			if (hasKey(all)) return false;
		}
		return sessionStorage.length === 0;
	})()`)
}

// onThisPage runs a script that may reload the page, and never on the page that follows.
func (b tab) onThisPage(script string) {
	b.await(`if (String(performance.timeOrigin) === %s) {`+script+`}; return true`, b.await(`return performance.timeOrigin`))
}

func (b tab) unlock(passphrase string) {
	b.Helper()
	b.see("The console is locked")
	b.fill("The passphrase of", passphrase)
	b.press("Unlock")
}

func TestTheConsoleLocksWhenItIsRestartedOrIdle(t *testing.T) {
	w := calm(t)
	console := newDevice(t)
	console.open(w.front(w.skerry) + "/console")
	console.fill("Its passphrase", "herring and oars")
	console.signIn(lockedKey(t, w.skerry.Treasurer, "herring and oars"))
	console.press("Reports")
	console.see("The treasury, day by day")
	console.holdsNoSecret()

	console.reloadOnly()
	console.unlock("herring")
	console.see("That is not the passphrase")
	console.lacks("Signed in as")
	console.unlock("herring and oars")
	console.see("The treasury, day by day", "Signed in as")

	// The laptop has slept, or its clock is set back to hide that. The next touch does not count as use.
	for _, minutes := range []int{16, -5} {
		console.onThisPage(fmt.Sprintf(`const now = Date.now; Date.now = () => now() + %d * 60e3; dispatchEvent(new Event("keydown"))`, minutes))
		console.unlock("herring and oars")
		console.see("The treasury, day by day")
	}
	console.onThisPage(`const now = performance.now.bind(performance); performance.now = () => now() + 16 * 60e3`)
	console.see("The console is locked")
	console.press("Sign out")
	console.stopSeeing("The console is locked")
}

func TestTheConsoleKeepsNoKeyThatHasNoPassphrase(t *testing.T) {
	w := calm(t)
	console := w.console(t, "skerry-registrar-1")
	console.see("Invite a member")
	console.holdsNoSecret()
	console.reloadOnly()
	console.see("Your key file")
	console.lacks("Signed in as", "The console is locked")
}

func TestTheConsoleErasesTheKeysThatAnEarlierReleaseKept(t *testing.T) {
	w := calm(t)
	console := w.console(t, "skerry-registrar-1")
	console.see("Invite a member")
	console.await(`return (async () => {
		const { shelf } = await (await import("/lib/network.js")).Network.load();
		const { unlocked } = await import("/console/unlocked.js");
		return shelf.update("officers", (held) => held.map((key) => ({ ...key, secret: unlocked.get(key.id) }))).then(() => true);
	})()`)
	console.reloadOnly()
	console.see("Your key file")
	console.holdsNoSecret()
}
