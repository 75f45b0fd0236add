package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/durable"
	"kestrelsound.coop/islandline/internal/founding"
	"kestrelsound.coop/islandline/internal/home"
)

type initRegionCommand struct {
	List   inventoryArgument `embed:""`
	Folder string            `arg:"" name:"directory" type:"path" help:"Named after the region, such as roll/skerry. It holds the officers' .pub files, and gets the nodes' cards."`
	Remote remoteFlags       `embed:""`
}

func (c initRegionCommand) Run(s *session) error {
	machines, err := c.List.machinesOf(s, home.RegionName(c.Folder))
	if err != nil {
		return err
	}
	if !c.Remote.ByHand {
		for _, machine := range machines {
			if err := c.fetchCard(s, machine); err != nil {
				return err
			}
		}
	}
	if _, err := cardsOf(c.Folder, machines); err != nil {
		return err
	}
	region, err := s.roll().Members(c.Folder, charter.Region{})
	if err != nil {
		return failf("%v", err).hinting("the nodes' cards are kept. Mend that, and repeat this command")
	}
	if len(region.Registrars) < 2 {
		fmt.Fprintln(s.stderr, "Warning: there is one registrar, and it takes two to recover a member's account.")
	}
	code := founding.CheckCode(region)
	return s.report(fields{"region": region.Name, "check_code": code},
		"%s has %s.\nSend %s, which is all public, to the secretary. Tell the trustees its check code by another route:\n  %s",
		region.Name, describeOfficers(region), c.Folder, code)
}

// fetchCard has a machine make its secrets, or keep those that it has. Only the card leaves it.
func (c initRegionCommand) fetchCard(s *session, machine founding.Machine) error {
	command := []string{adminProgram, "init", "node", machine.Region, fmt.Sprint(machine.Node), machine.Public.API, "--json"}
	if machine.Site != "" {
		command = append(command, "--site="+machine.Site)
	}
	output, err := s.onMachine(machine, nil, command...)
	if err != nil {
		return err
	}
	output = bytes.TrimSpace(output)
	output = output[bytes.LastIndexByte(output, '\n')+1:] // A login's own scripts may print first.
	var card home.Card
	if err := json.Unmarshal(output, &card); err != nil {
		return failf("%s answered with no card: %.80q", machine, output)
	}
	if err := machine.CheckCard(card); err != nil {
		return err
	}
	if err := durable.MakeDir(durable.Local, c.Folder, 0o755); err != nil {
		return err
	}
	return card.Write(filepath.Join(c.Folder, fmt.Sprint(machine.Node, ".card")))
}

// cardsOf returns the cards in a region's directory, if they are just those of its machines.
func cardsOf(dir string, machines []founding.Machine) ([]home.Card, error) {
	cards, err := home.Cards(dir)
	if err != nil {
		return nil, err
	} else if len(cards) != len(machines) {
		return nil, failf("%s holds %s, and the inventory has %d machines there", dir, count(len(cards), "card"), len(machines))
	}
	for i, machine := range machines {
		if err := machine.CheckCard(cards[i]); err != nil {
			return nil, failf("in %s: %v", dir, err).hinting(`correct the inventory, or have the region's operator repeat "islandline init region"`)
		}
	}
	return cards, nil
}

func describeOfficers(region charter.Region) string {
	return fmt.Sprintf("%s, %s and %s", count(len(region.Registrars), "registrar"), count(len(region.Treasurers), "treasurer"), count(len(region.Operators), "operator"))
}
