package migrate_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/releasetest"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		check(t, err)
		return value
	}
}

// A network has lived through exporter/_common/cmd/story under an earlier release.
type network struct {
	*testing.T
	*localnet.Network // once it has been migrated
	ctx               context.Context
	dir, bin, out     string

	Members map[string]*member
	Secrets map[string]*charter.Secret
	Exports map[string]client.ExportID
	Orders  []struct {
		Signed  []byte
		Receipt client.Receipt
	}
}

type member struct {
	Address charter.Address
	Secret  *charter.Secret
	Lines   []client.Line
}

func oldNetwork(t *testing.T, release string) *network {
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
	t.Cleanup(cancel)
	n := &network{T: t, ctx: ctx, dir: filepath.Join(t.TempDir(), "network"), bin: t.TempDir(), out: t.TempDir()}
	n.run("exporter/build", release, n.bin, "./cmd/export", "./cmd/story", "./cmd/islandline")
	check(t, json.Unmarshal([]byte(n.run(n.bin+"/story", n.dir, n.bin+"/islandline", strconv.Itoa(claimPorts(t)))), n))
	return n
}

// claimPorts holds two blocks in a row until the test ends, since the regions keep their ports from one program to the next.
func claimPorts(t *testing.T) (first int) {
	const portsPerRegion, browsersRefuse = 16, 10080
	for {
		first, claim, err := localnet.ClaimPorts()
		check(t, err)
		t.Cleanup(func() { claim.Close() })
		next, err := net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", first+portsPerRegion))
		if err != nil {
			continue
		}
		t.Cleanup(func() { next.Close() })
		if first+portsPerRegion != browsersRefuse && localnet.CheckPorts(first, 2) == nil {
			return first
		}
	}
}

func (n *network) try(program string, args ...string) (stdout string, err error) {
	var complaint strings.Builder
	command := exec.CommandContext(n.ctx, program, args...)
	command.Stderr = &complaint
	out, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s %q: %w\n%s%s", filepath.Base(program), args, err, out, complaint.String())
	}
	return string(out), err
}

func (n *network) run(program string, args ...string) string {
	n.Helper()
	return must(n.try(program, args...))(n.T)
}

func (n *network) fails(saying, program string, args ...string) {
	n.Helper()
	if _, err := n.try(program, args...); err == nil || !strings.Contains(err.Error(), saying) {
		n.Fatalf("%s should have failed, saying %q: %v", args, saying, err)
	}
}

func (n *network) home(region string, node int) string {
	return filepath.Join(n.dir, region, fmt.Sprint("node", node))
}

// migrate follows the manual, with a mistake at each step, and starts the nodes.
func (n *network) migrate() {
	releasetest.Bundle(n.T)
	program := must(localnet.Build(n.ctx, n.TempDir()))(n.T)
	office, draft := n.TempDir(), filepath.Join(n.TempDir(), "charter")
	prepare := []string{"--dir", office, "migrate", "prepare", n.out, "--inflow-cap", "1000", "-o", draft}
	regions := []string{"skerry", "holm"}
	for _, node := range []int{1, 3, 5} {
		n.fails("books", program, prepare...)
		for _, region := range regions {
			n.run(n.bin+"/export", "--home", n.home(region, node), "--out", n.out)
		}
	}
	n.fails("log", n.bin+"/islandline", "node", "--home", n.home("skerry", 1))
	plan := n.run(program, prepare...)
	// The trustees also sign a draft with another cap.
	otherOffice, corrected := n.TempDir(), filepath.Join(n.TempDir(), "charter")
	n.run(program, "--dir", otherOffice, "migrate", "prepare", n.out, "--inflow-cap", "2000", "-o", corrected)
	for _, trustee := range []string{"trustee-1", "trustee-2"} {
		key := filepath.Join(n.dir, "keys", trustee+".key")
		n.run(program, "--dir", office, "sign", draft, "--yes", "--as", key)
		n.run(program, "--dir", otherOffice, "sign", corrected, "--yes", "--as", key)
	}

	importing := func(signed, region string, node int, history string) []string {
		return []string{
			"--dir", office, "migrate", "import", "--home", n.home(region, node), "--charter", signed,
			"--opening", filepath.Join(n.out, region+".opening"), "--history", history,
		}
	}
	refused := map[string][]string{}
	for _, region := range regions {
		for _, history := range must(filepath.Glob(filepath.Join(n.out, region+"-*.history")))(n.T) {
			if !strings.Contains(plan, filepath.Base(history)) {
				n.fails("Nothing was changed", program, importing(draft, region, 1, history)...)
				continue
			}
			n.run(program, importing(corrected, region, 1, history)...) // Until the region opens, either charter can replace the other.
			n.namesTheLedgerThatItMoves(program, importing(draft, region, 4, history))
			for _, node := range []int{1, 1, 2, 3, 4, 5} { // The first is run twice.
				n.run(program, importing(draft, region, node, history)...)
			}
			n.startEmpty(program, n.home(region, 3))
			n.run(program, importing(draft, region, 3, history)...)
			defer n.fails("already helped to found", program, importing(draft, region, 2, history)...)
			refused[n.home(region, 2)] = importing(corrected, region, 2, history)
		}
	}

	check(n.T, os.Rename(draft, filepath.Join(n.dir, "charter")))
	check(n.T, os.RemoveAll(filepath.Join(n.dir, "fingerprint")))
	signed := must(os.ReadFile(filepath.Join(n.dir, "charter")))(n.T)
	check(n.T, os.WriteFile(draft, signed, 0o644))
	n.Network = must(localnet.Open(n.dir))(n.T)
	n.Binary = program
	n.Cleanup(func() { n.Close() })
	check(n.T, n.Start(n.ctx))
	n.keepsItsOpenLedger(program, refused[n.home("skerry", 2)])
}

// namesTheLedgerThatItMoves imports on a node that was never exported.
func (n *network) namesTheLedgerThatItMoves(program string, importing []string) {
	said := string(must(exec.CommandContext(n.ctx, program, importing...).CombinedOutput())(n.T))
	_, aside, _ := strings.Cut(said, "is now in ")
	aside, _, _ = strings.Cut(aside, ".\n")
	if _, err := os.Stat(filepath.Join(aside, "store")); err != nil {
		n.Errorf("an import did not say where the old ledger went: %s", said)
	}
}

// keepsItsOpenLedger imports under another charter, on a stopped node of a region that has opened.
func (n *network) keepsItsOpenLedger(program string, importing []string) {
	node, home := n.Regions[0].Nodes[1], n.home("skerry", 2)
	check(n.T, node.Stop())
	for file, refusal := range map[string]string{"": "already helped to found", "lineage": "already helped to found", "charter": "Nothing was changed"} {
		path := filepath.Join(home, file)
		if file != "" {
			check(n.T, os.Rename(path, path+".lost"))
		}
		n.fails(refusal, program, importing...)
		must(os.Stat(filepath.Join(home, "data", "store")))(n.T)
		if file != "" {
			check(n.T, os.Rename(path+".lost", path))
		}
	}

	// The charter is put back from before the migration, and the data stays.
	swap := func() {
		now, old := filepath.Join(home, "charter"), filepath.Join(home, "before-migration", "charter")
		check(n.T, os.Rename(now, now+"~"))
		check(n.T, os.Rename(old, now))
		check(n.T, os.Rename(now+"~", old))
	}
	swap()
	n.fails("Nothing was changed", program, importing...)
	must(os.Stat(filepath.Join(home, "data", "store")))(n.T)
	swap()
	check(n.T, n.Start(n.ctx))
}

// startEmpty leaves a home as a power cut in an import does, if the node then starts by itself.
func (n *network) startEmpty(program, home string) {
	for _, name := range []string{"lineage", "data/log", "data/store"} {
		check(n.T, os.RemoveAll(filepath.Join(home, name)))
	}
	node := exec.CommandContext(n.ctx, program, "node", "--home", home)
	log := bufio.NewScanner(must(node.StderrPipe())(n.T))
	check(n.T, node.Start())
	for log.Scan() && !strings.Contains(log.Text(), "listening") {
	}
	check(n.T, node.Process.Kill())
	_ = node.Wait()
}

func (n *network) as(name string) (*client.Client, charter.AccountID) {
	m := n.Members[name]
	return n.Regions[m.Address.Region-1].Client().As(m.Secret), m.Address.Account
}

func (n *network) send(name string, body order.Body) (client.Receipt, error) {
	c, account := n.as(name)
	return c.Send(n.ctx, account, order.NewID(), nodetest.Dated(n.T, c, account, body))
}

func (n *network) refused(code client.Code, name string, body order.Body) {
	n.Helper()
	if _, err := n.send(name, body); client.CodeOf(err) != code {
		n.Errorf("%s's %s: got %v, want %s", name, body.Kind(), err, code)
	}
}

// await waits for some balances, with nothing pending.
func (n *network) await(want map[string]charter.Amount) {
	n.Helper()
	ctx, cancel := context.WithTimeout(n.ctx, 2*time.Minute)
	defer cancel()
	for name, balance := range want {
		c, id := n.as(name)
		for {
			account := must(c.Account(n.ctx, id))(n.T)
			if account.Balance == balance && account.PendingCount == 0 {
				break
			}
			select {
			case <-time.After(50 * time.Millisecond):
			case <-ctx.Done():
				n.Fatalf("%s has %d with %d exports pending, and should have %d", name, account.Balance, account.PendingCount, balance)
			}
		}
	}
}
