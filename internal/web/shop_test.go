package web_test

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/connect/webhook"
	"kestrelsound.coop/islandline/internal/home"
)

// openShop runs the TypeScript client's example shop and a forwarder for a member of Skerry, and returns the shop's address.
func (w *world) openShop(t *testing.T, owner member) string {
	dir := t.TempDir()
	compile := exec.Command("../../.ci/js/node_modules/.bin/tsc", "--project", "../../client/typescript", "--outDir", dir, "--noCheck")
	if output, err := compile.CombinedOutput(); err != nil {
		t.Fatalf("tsc, which `make tools` installs: %v\n%s", err, output)
	}
	check(t, os.WriteFile(filepath.Join(dir, "package.json"), []byte(`{"type": "module"}`), 0o600))
	key, secret := filepath.Join(dir, "shop.key"), filepath.Join(dir, "secret")
	check(t, home.KeyFile{Secret: owner.secret, Account: owner.address}.Create(key))
	// The shop starts first, to choose its port, so the forwarder would make the secret too late.
	must(webhook.NewEndpoint("http://127.0.0.1", secret))(t)
	start := func(command *exec.Cmd) {
		command.Stderr = t.Output()
		check(t, command.Start())
		t.Cleanup(func() { command.Process.Kill(); command.Wait() })
	}

	var nodes []string
	for _, node := range w.skerry.Nodes {
		nodes = append(nodes, node.URL())
	}
	shop := exec.Command("node", filepath.Join(dir, "example", "shop.js"))
	shop.Env = append(os.Environ(), "NODES="+strings.Join(nodes, ","), "AUTHORITY="+w.AuthorityFile(), "CHARTER="+w.CharterFile(), "ADDRESS="+owner.address,
		"KEY="+key, "SECRET="+secret, "ORDERS="+filepath.Join(dir, "orders.json"), "WALLET="+owner.origin+"/wallet", "PORT=0")
	printed := bufio.NewScanner(must(shop.StdoutPipe())(t))
	start(shop)
	printed.Scan()
	origin, ready := strings.CutPrefix(printed.Text(), "ready: ")
	if !ready {
		t.Fatalf("the shop began with %q", printed.Text())
	}
	start(exec.Command(w.Binary, "webhooks", origin+"/webhook", "--dir", w.Dir, "--as", key, "--state", dir))
	return strings.Replace(origin, "127.0.0.1", "localhost", 1)
}

func TestTheExampleShopAsksForAPaymentAndAWalletPaysIt(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	address := w.openShop(t, bram)
	shop := ada.anotherTab()
	shop.open(address)
	shop.see("Herring", "Buy for 12.40 KSD")
	shop.look("offer")
	shop.await(`const buy = document.querySelector("button"); buy.focus(); return document.activeElement === buy`)
	shop.drive(shop.strike, "\r")
	shop.see("Waiting for payment", "Pay 12.40 KSD in your wallet", "Or type "+bram.address)
	shop.look("waiting")

	ada.open(shop.await(`return document.querySelector("a").href`))
	ada.see("Check and pay", "Bram", "Memo Herring #")
	ada.look("review")
	ada.press("Pay 12.40")
	ada.see("Paid 12.40 KSD")
	shop.see("Paid Thank you.")
	shop.lacks("more than once")
	ada.has(87_60)
	bram.has(112_40)
}
