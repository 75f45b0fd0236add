package cli

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/internal/founding"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/sheet"
)

var inventoryTable = sheet.Table{
	Columns: []sheet.Column{
		{Name: "region", Words: []string{"island"}},
		{Name: "node", Words: []string{"number"}},
		{Name: "address"},
		{Name: "site", Words: []string{"building"}},
		{Name: "supply", Words: []string{"issue"}, IsAmount: true, Aliases: []string{"issue", "first issue"}},
		{Name: "login", Words: []string{"ssh"}},
	},
	Required: 3,
	Names: func(cell string) bool {
		_, err := home.ParseAddresses(cell)
		return err == nil
	},
}

type inventoryArgument struct {
	Inventory string `arg:"" help:"A spreadsheet with a row for each machine: region, node (1 to 5, or follower), address, and an optional site, supply and login."`
}

func (a inventoryArgument) read(s *session) (inventory founding.Inventory, err error) {
	rows, err := s.readTable(a.Inventory, inventoryTable)
	if err != nil {
		return nil, err
	}
	for _, r := range rows {
		machine, err := founding.ParseMachine(r.Line, r.Cells[0], r.Cells[1], r.Cells[2], r.Cells[3], r.Cells[4], r.Cells[5])
		if err != nil {
			return nil, usagef("%s, line %d: %v", a.Inventory, r.Line, err)
		}
		inventory = append(inventory, machine)
	}
	if err := inventory.Check(); err != nil {
		return nil, usagef("%s: %v", a.Inventory, err)
	}
	return inventory, nil
}

// readFor returns an inventory that has some region.
func (a inventoryArgument) readFor(s *session, region string) (founding.Inventory, error) {
	inventory, err := a.read(s)
	if err == nil && len(inventory.Of(region)) == 0 {
		err = usagef("%s has no region %q, but %s", a.Inventory, region, strings.Join(inventory.Regions(), ", "))
	}
	return inventory, err
}

// adminProgram is the package's way to run a command on a machine's node.
const adminProgram = "islandline-admin"

type remoteFlags struct {
	ByHand bool `help:"Use no ssh, since each machine's steps have been taken at its keyboard."`
}

// onMachine runs a command as root by ssh, which may ask at the terminal for a password or about a host's key.
func (s *session) onMachine(machine founding.Machine, input []byte, words ...string) ([]byte, error) {
	if user, _, named := strings.Cut(machine.Login, "@"); named && user != "root" {
		words = slices.Concat([]string{"sudo", "-n"}, words)
	}
	var quoted []string
	for _, word := range words {
		quoted = append(quoted, "'"+strings.ReplaceAll(word, "'", `'\''`)+"'")
	}
	var said bytes.Buffer
	ssh := exec.CommandContext(s.ctx, "ssh", "-o", fmt.Sprintf("ConnectTimeout=%.0f", max(1, s.Timeout.Seconds())), "--", machine.Login, strings.Join(quoted, " "))
	ssh.Stdin, ssh.Stderr = bytes.NewReader(input), &said
	output, err := ssh.Output()
	for line := range strings.Lines(said.String()) {
		fmt.Fprintf(s.stderr, "%s: %s\n", machine.Name(), oneLine(strings.TrimSpace(line)))
	}
	if err != nil {
		return nil, failf("on %s, by ssh to %s, %q failed: %v", machine, machine.Login, strings.Join(words, " "), err).
			hinting("the machine needs the package, and a login as root or with sudo. Mend that, and repeat this command, which undoes nothing")
	}
	return output, nil
}

// askMachine runs a step of "init" at a machine's site, and returns its last line. A login's own scripts may print first.
func (s *session) askMachine(machine founding.Machine, words ...string) ([]byte, error) {
	if machine.Site != "" {
		words = append(words, "--site="+machine.Site)
	}
	output, err := s.onMachine(machine, nil, words...)
	output = bytes.TrimSpace(output)
	return output[bytes.LastIndexByte(output, '\n')+1:], err
}
