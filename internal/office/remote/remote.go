// Package remote runs commands on a region's machines, from the office that founds it.
package remote

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/founding"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// A Shell runs islandline on the machines of an inventory.
type Shell struct {
	*office.Office
}

// NewShell reads nothing yet.
func NewShell(o *office.Office) *Shell {
	return &Shell{Office: o}
}

// AdminProgram is the package's way to run a command on a machine's node.
const AdminProgram = "islandline-admin"

// OnMachine runs a command as root by ssh, which may ask at the terminal for a password or about a host's key.
func (sh *Shell) OnMachine(machine founding.Machine, input []byte, words ...string) ([]byte, error) {
	if user, _, named := strings.Cut(machine.Login, "@"); named && user != "root" {
		words = slices.Concat([]string{"sudo", "-n"}, words)
	}
	var quoted []string
	for _, word := range words {
		quoted = append(quoted, "'"+strings.ReplaceAll(word, "'", `'\''`)+"'")
	}
	var said bytes.Buffer
	ssh := exec.CommandContext(sh.Ctx, "ssh", "-o", fmt.Sprintf("ConnectTimeout=%.0f", max(1, sh.Timeout.Seconds())), "--", machine.Login, strings.Join(quoted, " "))
	ssh.Stdin, ssh.Stderr = bytes.NewReader(input), &said
	output, err := ssh.Output()
	for line := range strings.Lines(said.String()) {
		fmt.Fprintf(sh.Stderr, "%s: %s\n", machine.Name(), describe.OneLine(strings.TrimSpace(line)))
	}
	if err != nil {
		return nil, failure.Newf("on %s, by ssh to %s, %q failed: %v", machine, machine.Login, strings.Join(words, " "), err).
			Hinting("the machine needs the package, and a login as root or with sudo. Mend that, and repeat this command, which undoes nothing")
	}
	return output, nil
}

// AskMachine runs a step of "init" at a machine's site, and returns its last line. A login's own scripts may print first.
func (sh *Shell) AskMachine(machine founding.Machine, words ...string) ([]byte, error) {
	if machine.Site != "" {
		words = append(words, "--site="+machine.Site)
	}
	output, err := sh.OnMachine(machine, nil, words...)
	output = bytes.TrimSpace(output)
	return output[bytes.LastIndexByte(output, '\n')+1:], err
}

const (
	// followerDir is the --dir of the package's unit for the follower.
	followerDir = "/var/lib/islandline-follower"
	// FollowerKey is the name of its key there, and in the roll.
	FollowerKey = "follower"
	// SiteFile, beside the follower's charter, names its building.
	SiteFile = "site"
)

type FollowerCard struct {
	Key  charter.Key `json:"key"`
	File string      `json:"file"`
}

// FetchFollowersKey has the follower's machine make its secret, or keep the one that it has.
func (sh *Shell) FetchFollowersKey(machine founding.Machine, into string) error {
	answer, err := sh.AskMachine(machine, AdminProgram, "init", "follower", "--dir", followerDir, "--json")
	if err != nil {
		return err
	}
	var card FollowerCard
	if json.Unmarshal(answer, &card) != nil || card.Key == (charter.Key{}) {
		return failure.Newf("%s answered with no key: %.80q", machine, answer)
	}
	return durable.WriteFile(filepath.Join(into, FollowerKey+".pub"), fmt.Appendln(nil, card.Key), 0o644)
}

// LaunchFollower can be repeated. The follower waits for its region.
func (sh *Shell) LaunchFollower(machine founding.Machine, file *founding.File) error {
	_, err := sh.OnMachine(machine, file.Bytes(), AdminProgram, "charter", "--from", "-", "--fingerprint", file.Charter.Fingerprint().String(), "--dir", followerDir)
	if err == nil {
		_, err = sh.OnMachine(machine, nil, "systemctl", "enable", "--quiet", "--now", "islandline-follower")
	}
	return err
}
