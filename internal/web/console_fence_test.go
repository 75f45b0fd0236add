package web_test

import (
	"path/filepath"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/order"
)

// "islandline audit" will not vouch for the old statements of a fenced region. Nor may the console.
func TestTheConsoleDoesNotVouchForTheSupplyBehindAFence(t *testing.T) {
	dir := t.TempDir()
	network := must(localnet.Create(localnet.Plan{
		Dir: filepath.Join(dir, "network"), Regions: localnet.Regions(2), Proxied: true,
		Tune: func(_ string, _ int, config *home.Config) { config.Small = true },
	}))(t)
	t.Cleanup(func() { network.Close() })
	network.Binary = must(localnet.Build(t.Context(), dir))(t)
	check(t, network.Start(t.Context()))
	browser, stop, err := startChromium(dir, network.AuthorityFile())
	check(t, err)
	t.Cleanup(stop)
	w := &world{Network: network, skerry: network.Regions[0], holm: network.Regions[1], browser: browser}
	check(t, w.skerry.Issue(t.Context(), 100_00))

	console := w.newDevice(t)
	console.open(w.front(w.skerry) + "/console")
	console.signIn(w.KeyFile("skerry-treasurer"))
	w.run(t, "audit", "--wait", "--timeout", "1m")
	console.see("Every unit issued is accounted for", "Issued 100.00")
	w.run(t, "backup", "make", "--allow-own-disk", "--region", "skerry", "backup")

	pay := order.Pay{To: charter.Address{Region: w.holm.ID}, Amount: 30_00}
	must(w.skerry.Client().As(w.skerry.Treasurer).Send(t.Context(), charter.Treasury, order.NewID(), pay))(t)
	console.see("Held here 70.00", "Nothing is waiting to leave")
	w.cutOff(w.skerry)
	w.restoreSkerry(t, "backup")

	console.reload()
	console.see("Read-only", "Held here 100.00", "Issued 100.00")
	abroad := must(w.holm.Client().As(w.holm.Treasurer).Account(t.Context(), charter.Treasury))(t).Balance
	if text := console.text(); strings.Contains(text, "Every unit issued is accounted for") {
		t.Errorf("10000 were issued, Skerry holds 10000 and Holm %d, and the console says:\n%s", abroad, text)
	}
}
