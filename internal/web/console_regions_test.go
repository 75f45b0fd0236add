package web_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheConsoleShowsEveryRegionsLastKnownHealth(t *testing.T) {
	w := rough(t)
	aside := filepath.Join(w.holm.Nodes[1].DataDir(), "set-aside-1")
	check(t, os.Mkdir(aside, 0o700))
	defer os.Remove(aside)
	console := w.console(t, "skerry-operator")
	const row = `return [...document.querySelectorAll("[aria-label='Table of regions'] tr")]
		.find((row) => row.cells[0].innerText === %s)?.innerText.replace(/\s+/g, " ").match(%s)`
	console.press("Every region's health")
	console.await(row, "Holm", "^Holm Now Now 5 of 5 .*Act today store_set_aside, on node 2")
	console.await(row, "Skerry", "^Skerry Now Now 5 of 5 ")
	console.await(row, "Voe", "^Voe Never Never Unknown Out of reach")
	console.lacks("set-aside-1")
	console.look("regions")

	check(t, w.holm.KillAll())
	console.reload()
	console.await(row, "Holm", "^Holm .* ago .* ago 5 of 5 Out of reach .*store_set_aside, on node 2")
}
