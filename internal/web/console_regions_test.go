package web_test

import (
	"os"
	"path/filepath"
	"testing"
)

// seeRegions opens every region's health, and waits for rows that match these patterns. The screen asks only
// once a minute, and may ask before an alarm is raised or while a node lags. So it is opened again meanwhile.
func (b tab) seeRegions(patterns ...string) {
	b.Helper()
	b.press("Every region's health")
	b.await(`const rows = [...document.querySelectorAll("[aria-label='Table of regions'] tr")].map((row) => row.innerText.replace(/\s+/g, " "));
		if (%s.every((pattern) => rows.some((row) => row.match(pattern)))) return true;
		if (rows.length && !rows.some((row) => row.includes("Asking"))) {
			await new Promise((resolve) => setTimeout(resolve, 2000));
			dispatchEvent(new Event("hashchange"));
		}`, patterns)
}

func TestTheConsoleShowsEveryRegionsLastKnownHealth(t *testing.T) {
	w := rough(t)
	w.cutOff(w.holm) // So no report is newer than its answer.
	aside := filepath.Join(w.holm.Nodes[1].DataDir(), "set-aside-1")
	check(t, os.Mkdir(aside, 0o700))
	defer os.Remove(aside)
	console := w.console(t, "skerry-operator")
	const row = `return [...document.querySelectorAll("[aria-label='Table of regions'] tr")]
		.find((row) => row.cells[0].innerText === %s)?.innerText.replace(/\s+/g, " ").match(%s)`
	console.seeRegions(`^Holm \d+ s ago \d+ s ago 5 of 5 (?!Out of reach|Asking).*Act today store_set_aside, on node 2`,
		`^Skerry \d+ s ago \d+ s ago 5 of 5 (?!Out of reach|Asking)`, "^Voe Never Never Unknown Out of reach")
	console.lacks("set-aside-1")
	console.look("regions")

	check(t, w.holm.KillAll())
	console.reload()
	console.await(row, "Holm", "^Holm .* ago .* ago 5 of 5 Out of reach .*store_set_aside, on node 2")
}

func TestTheConsoleShowsTheAlarmsThatABoatBrought(t *testing.T) {
	w := rough(t)
	w.cutOff(w.holm)
	for _, node := range w.holm.Nodes[1:] {
		check(t, node.Kill())
	}
	sealed, err := w.holm.Client().Pin(0).As(w.holm.Operator).LoadHealth(t.Context())
	check(t, err)
	check(t, w.holm.Nodes[0].Kill())
	_, err = w.skerry.Client().As(w.skerry.Operator).UnloadHealth(t.Context(), sealed)
	check(t, err)
	console := w.console(t, "skerry-operator")
	console.seeRegions(`^Holm Never .* ago [01] of 5 Out of reach Reported .* ago: .*Act now region_down, raised .* ago`,
		"^Voe Never Never Unknown Out of reach Act today region_silent")
	console.look("regions-reported")
}

func TestASlowComputerDoesNotBlameTheRegionsThatAnswerIt(t *testing.T) {
	console := calm(t).console(t, "skerry-operator")
	// To send every region's requests takes it longer than any one may last.
	console.await(`const real = fetch;
		window.fetch = (url, options) => {
			if (url.includes("/v1/status")) for (const sent = performance.now() + 50; performance.now() < sent; );
			return real(url, options);
		};
		return true`)
	console.seeRegions(`^Skerry \d+ s ago \d+ s ago 5 of 5 (?!Out of reach|Asking)`, `^Holm \d+ s ago \d+ s ago 5 of 5 (?!Out of reach|Asking)`)
}
