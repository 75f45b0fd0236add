package scenario

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
)

// An oldNetwork is two regions that the second release founded. Today's packages cannot speak to it, so all is done by commands.
type oldNetwork struct {
	office *rig.Desk
	homes  []oldHome
	nodes  []*service
}

// oldSkerry is the id that the old release gives it, by the alphabet.
const oldSkerry = 2

type oldHome struct{ region, dir string }

// migration follows docs/migration.md, with one export that its destination has credited unheard, and one that it has never seen.
func migration(t *trial) {
	n := t.foundOldNetwork()
	defer n.stop()
	old, now := n.office.Running(rig.Format2), n.office
	n.start(old)
	succeed(old, "issue", "skerry", "1000", "--number", "1", "-o", "issue")
	signAsTrustee(old, "issue")
	succeed(old, "submit", "issue")
	address := map[string]string{}
	for name, region := range map[string]string{"ada": "skerry", "bram": "skerry", "dora": "skerry", "cai": "holm"} {
		succeed(old, "key", "new", name)
		address[name] = regexp.MustCompile(region + `-\d+-\w+`).FindString(succeed(old, "account", "open", name, "--region", region))
		succeed(old, "balance", "--as", name, "--region", region) // The computer learns her account.
	}
	succeed(old, "pay", address["ada"], "100", "--as", "skerry-treasurer")
	succeed(old, "pay", address["dora"], "5", "--as", "skerry-treasurer")
	succeed(old, "account", "freeze", address["dora"], "--region", "skerry")
	scan := []string{"pay", address["bram"], "10", "--as", "ada", "--memo", "Herring #00c0ffee", "--id"}
	oldID, newID := idsOfASale(oldSkerry, address["ada"], address["bram"], 10_00, "Herring", "00c0ffee")
	succeed(old, append(scan, oldID)...)
	takings := linesOf(old, "bram")
	sale := fmt.Sprint(takings[len(takings)-1].Seq)
	succeed(old, "refund", sale, "4", "--as", "bram")
	succeed(old, "links", "pause", "--region", "skerry")
	succeed(old, "links", "pause", "--region", "holm")
	succeed(old, "pay", address["cai"], "20", "--as", "ada")
	if !rig.Within(patience, func() bool {
		drive := t.EmptyDesk().Path("")
		succeed(old, "courier", "load", drive, "--region", "skerry")
		succeed(old, "courier", "unload", drive, "--region", "holm")
		return balanceOf(old, "cai") > 0
	}) {
		rig.Fail("the old release's boat brings nothing")
	}
	succeed(old, "pay", address["cai"], "30", "--as", "ada")
	before := map[string][]oldLine{}
	for _, name := range []string{"ada", "bram", "dora", "cai"} {
		before[name] = linesOf(old, name)
	}

	n.stop()
	t.migrate(n)
	n.start(now)
	settled := runToAnAnswer(now, "audit", "--settled", "--deep", "--wait", "--timeout", "90s", "--region", "skerry")
	t.Record.Expect(promise.Migration, settled.Exit == record.ExitDone, "after the migration: %v", settled)
	for _, step := range []struct {
		exit int
		says string
		args []string
	}{
		{record.ExitDone, "", []string{"receipt", oldID, "--as", "ada"}},
		{record.ExitRefused, "already_paid", append(scan, newID)},
		{record.ExitRefused, "account_frozen", []string{"pay", address["bram"], "1", "--as", "dora"}},
		{record.ExitRefused, "", []string{"refund", sale, "6.01", "--as", "bram"}},
		{record.ExitDone, "", []string{"refund", sale, "6", "--as", "bram"}},
	} {
		command := runToAnAnswer(now, append(step.args, "--json")...)
		t.Record.Expect(promise.Migration, command.Exit == step.exit && strings.Contains(command.Stdout+command.Stderr, step.says), "after the migration: %v", command)
	}
	for name, want := range map[string]charter.Amount{"ada": 50_00, "bram": 0, "dora": 5_00, "cai": 50_00} {
		lines, got := linesOf(now, name), balanceOf(now, name)
		kept := len(lines) >= len(before[name]) && slices.Equal(lines[:len(before[name])], before[name])
		t.Record.Expect(promise.Migration, kept && got == want, "%s is due %d and has %d. Her lines were %v, and are %v", name, want, got, before[name], lines)
	}
}

// idsOfASale returns the ids under which the second release's wallet and today's pay a till's code.
func idsOfASale(region charter.RegionID, payer, stall string, amount charter.Amount, item, reference string) (old, now string) {
	account := strings.Split(stall, "-")[1]
	sale := sha256.Sum256(fmt.Appendf(nil, `["islandline sale",%d,%s,%d,"%s #%s","%[5]s"]`, region, account, amount, item, reference))
	try := sha256.Sum256(fmt.Appendf(nil, `["%x","%s",0]`, sale, payer))
	return fmt.Sprintf("%x", try[:16]), fmt.Sprintf("%x%x00000001", "sale", sale[:8])
}

// migrate takes each step twice.
func (t *trial) migrate(n *oldNetwork) {
	books, trustees := t.EmptyDesk().Path(""), t.EmptyDesk()
	for _, home := range n.homes {
		for _, out := range []string{t.EmptyDesk().Path(""), books} { // The first stick is lost.
			succeed(n.office.Running(rig.Exporter), "--home", home.dir, "--out", out)
		}
	}
	revived := n.office.Running(rig.Format2).Start("node", "--home", n.homes[0].dir).Wait()
	t.Record.Expect(promise.Migration, revived.Exit > 0, "the old program, on an exported node: %v", revived)

	prepare := func(desk *rig.Desk, books string) record.Command {
		return desk.Start("migrate", "prepare", books, "--inflow-cap", "250000", "-o", desk.Path("draft")).Wait()
	}
	half := t.EmptyDesk().Path("")
	some, _ := filepath.Glob(books + "/skerry-*.books")
	for _, file := range some {
		rig.Copy(file, half)
	}
	short := prepare(t.EmptyDesk(), half)
	t.Record.Expect(promise.Migration, short.Exit > 0, "books that lack a region: %v", short)
	second := t.EmptyDesk()
	drafted, redrafted := prepare(trustees, books), prepare(second, books)
	if !t.Record.Expect(promise.Migration, drafted.Exit == record.ExitDone && redrafted.Exit == record.ExitDone, "%v, and then %v", drafted, redrafted) {
		rig.Fail("there is no charter to migrate to")
	}
	draft := trustees.Path("draft")
	t.Record.Expect(promise.Migration, bytes.Equal(contents(draft), contents(second.Path("draft"))), "the same books gave two drafts")
	succeed(trustees, "sign", "--yes", draft, "--as", n.office.Path("keys/trustee-1.key"))

	for _, home := range n.homes {
		history := regexp.MustCompile(home.region + `-\d\.history`).FindString(drafted.Stdout + drafted.Stderr)
		for range 2 {
			succeed(n.office, "migrate", "import", "--home", home.dir, "--charter", draft,
				"--opening", filepath.Join(books, home.region+".opening"), "--history", filepath.Join(books, history))
		}
		kept, _ := filepath.Glob(home.dir + "/data/before-migration*/store")
		t.Record.Expect(promise.Migration, len(kept) > 0, "%s has lost its old store", home.dir)
	}
	rig.Copy(draft, n.office.Path("charter"))
	rig.Must(os.RemoveAll(n.office.Path("fingerprint")))
}

// foundOldNetwork follows that release's runbook, with one trustee.
func (t *trial) foundOldNetwork() *oldNetwork {
	n := &oldNetwork{office: t.EmptyDesk()}
	old, roll, safe := n.office.Running(rig.Format2), t.EmptyDesk().Path(""), t.NewFile("safe")
	newKey := func(name, dir string) {
		succeed(old, "key", "new", name)
		rig.Copy(old.Path("keys/"+name+".pub"), dir)
	}
	newKey("trustee-1", roll)
	succeed(old, "init", "authority", safe, "--domain", "kestrel.internal")
	rig.Copy(safe+"/authority.crt", roll)
	var cards []string
	for _, region := range two {
		dir := filepath.Join(roll, region)
		rig.Must(os.Mkdir(dir, 0o700))
		for _, role := range []string{"registrar", "treasurer", "operator"} {
			newKey(region+"-"+role, dir)
		}
		for node := 1; node <= charter.RegionSize; node++ {
			home, card := t.NewFile("old-home"), fmt.Sprintf("%s/%d.card", dir, node)
			succeed(old, "init", "node", region, fmt.Sprint(node), t.SpareAddress(len(n.homes)), "--home", home)
			rig.Configure(home+"/config.json", map[string]any{"small": true, "rehearsal": true, "run_dir": "run"})
			rig.Copy(home+"/node.card", card)
			n.homes, cards = append(n.homes, oldHome{region, home}), append(cards, card)
		}
	}
	succeed(old, "init", "charter", roll, "--name", "Old Sound", "--currency", "KSD", "--quorum", "1", "-o", old.Path("charter"))
	signAsTrustee(old, old.Path("charter"))
	for i, home := range n.homes {
		succeed(old, "init", "certificate", "--authority", safe, cards[i])
		succeed(old, "init", "join", old.Path("charter"), strings.TrimSuffix(cards[i], "card")+"crt", "--home", home.dir)
		succeed(old, "init", "found", "--home", home.dir)
	}
	return n
}

func signAsTrustee(desk *rig.Desk, draft string) {
	succeed(desk, "sign", "--yes", "--as", "trustee-1", draft)
}

// start runs every node on a computer's build, and waits until both regions answer.
func (n *oldNetwork) start(desk *rig.Desk) {
	for _, home := range n.homes {
		n.nodes = append(n.nodes, serve(desk, "node", "--home", home.dir))
	}
	for _, region := range two {
		succeed(desk, "balance", "--as", region+"-treasurer")
	}
}

func (n *oldNetwork) stop() {
	rig.Each(n.nodes, (*service).kill)
	n.nodes = nil
}

// An oldLine is what both releases print of a line of history.
type oldLine struct {
	Seq             uint64
	Amount, Balance charter.Amount
}

// linesOf returns a member's history, oldest first.
func linesOf(desk *rig.Desk, name string) (lines []oldLine) {
	for text := range strings.Lines(succeed(desk, "history", "--as", name, "--json")) {
		var line oldLine
		rig.Must(json.Unmarshal([]byte(text), &line))
		lines = append(lines, line)
	}
	if len(lines) == 0 {
		rig.Fail("%s has no history", name)
	}
	return lines
}

func balanceOf(desk *rig.Desk, name string) charter.Amount {
	var account struct{ Balance charter.Amount }
	reportOf(desk, &account, "balance", "--as", name)
	return account.Balance
}
