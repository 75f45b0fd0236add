package localnet

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"

	"kestrelsound.coop/islandline/charter"
)

// LevelOf asks a program for the highest level that it knows. One of level 1 does not know the question.
func LevelOf(ctx context.Context, program string) (charter.Level, error) {
	said, err := exec.CommandContext(ctx, program, "--version").Output()
	if exit, ran := errors.AsType[*exec.ExitError](err); ran && exit.Exited() {
		return charter.Level1, nil
	} else if err != nil {
		return 0, err
	}
	_, number, _ := strings.Cut(strings.TrimSpace(string(said)), ", level ")
	level, err := strconv.ParseUint(number, 10, 8)
	if err != nil {
		return 0, fmt.Errorf("%s names no level in its version, %.80q", program, said)
	}
	return charter.Level(level), nil
}

// Switch has the trustees sign the amendment that switches the network to the newest
// level, or from below the floor to that. Every region must be running, and have activated. No node knows of it before Submit.
func (n *Network) Switch(ctx context.Context) error {
	change := charter.Amendment{Reason: "the upgrade", Level: charter.NewestLevel, InflowCap: charter.MaxAmount}
	for _, region := range n.Regions {
		activation, err := region.Client().Activation(ctx)
		if err != nil {
			return err
		}
		change.Activations = append(change.Activations, activation)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.papers.Current.NetworkLevel() < charter.Floor {
		change.Level = charter.Floor
	}
	return n.enact(change)
}

// enact needs n.mu.
func (n *Network) enact(change charter.Amendment) error {
	signed, err := charter.Sign(n.papers.Current.Next(change).Draft(), n.Trustees...)
	if err != nil {
		return err
	}
	return errors.Join(n.papers.Amend(signed), n.papers.Write(n.CharterFile()))
}
