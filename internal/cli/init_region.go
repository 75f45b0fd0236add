package cli

import (
	"encoding/json"
	"fmt"
	"path/filepath"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/founding"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/remote"
	"kestrelsound.coop/islandline/internal/office/signing"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

type initRegionCommand struct {
	List      inventoryArgument `embed:""`
	Folder    string            `arg:"" name:"directory" type:"path" help:"Named after the region, such as roll/skerry. It holds the officers' .pub files, and gets the nodes' cards and the follower's key."`
	Remote    remoteFlags       `embed:""`
	Placement placementFlags    `embed:""`
}

func (c initRegionCommand) Run(s *session) error {
	name := home.RegionName(c.Folder)
	inventory, err := c.List.readFor(s, name)
	if err != nil {
		return err
	}
	machines, sites := inventory.Of(name), placement{}
	for _, machine := range machines {
		if !machine.IsSpare() {
			sites[machine.Site] = append(sites[machine.Site], machine.Node)
		}
	}
	follower, hasFollower := inventory.FollowerOf(name)
	if err := c.Placement.check(name, sites, hasFollower, `a row in the inventory, with "follower" for its node`); err != nil {
		return err
	}
	if !c.Remote.ByHand {
		for _, machine := range machines {
			if err := c.fetchCard(s, machine); err != nil {
				return err
			}
		}
		if hasFollower {
			if err := s.remote.FetchFollowersKey(follower, c.Folder); err != nil {
				return err
			}
		}
	}
	if _, err := cardsOf(c.Folder, machines); err != nil {
		return err
	}
	region, err := c.Placement.roll(s, charter.NewestLevel).Members(c.Folder, charter.Region{})
	if err != nil {
		return failure.Newf("%v", err).Hinting("the nodes' cards are kept. Mend that, and repeat this command")
	}
	if err := checkSparesAreFiled(machines, region); err != nil {
		return err
	}
	if err := checkFollowerIsFiled(inventory, region); err != nil {
		return err
	}
	if len(region.Registrars) < 2 {
		fmt.Fprintln(s.Stderr, "Warning: there is one registrar, and it takes two to recover a member's account.")
	}
	code := founding.CheckCode(region)
	return s.report(fields{"region": region.Name, "check_code": code},
		"%s has %s.\nSend %s, which is all public, to the secretary. Tell the trustees its check code by another route:\n  %s",
		region.Name, signing.DescribeOfficers(region), c.Folder, code)
}

// fetchCard has a machine make its secrets, or keep those that it has. Only the card leaves it.
func (c initRegionCommand) fetchCard(s *session, machine founding.Machine) error {
	output, err := s.remote.AskMachine(machine, remote.AdminProgram, "init", "node", machine.Region, fmt.Sprint(machine.Node), machine.Public.API, "--json")
	if err != nil {
		return err
	}
	var card home.Card
	if err := json.Unmarshal(output, &card); err != nil {
		return failure.Newf("%s answered with no card: %.80q", machine, output)
	}
	if err := machine.CheckCard(card); err != nil {
		return err
	}
	if err := durable.MakeDir(durable.Local, c.Folder, 0o755); err != nil {
		return err
	}
	return card.Write(filepath.Join(c.Folder, machine.CardName()))
}

// cardsOf returns the cards in a region's directory, if they are just those of its machines.
func cardsOf(dir string, machines []founding.Machine) ([]home.Card, error) {
	cards, err := home.Cards(dir)
	if err != nil {
		return nil, err
	} else if len(cards) != len(machines) {
		return nil, failure.Newf("%s holds %s, and the inventory has %d nodes there", dir, describe.Count(len(cards), "card"), len(machines))
	}
	for i, machine := range machines {
		if err := machine.CheckCard(cards[i]); err != nil {
			return nil, failure.Newf("in %s: %v", dir, err).Hinting(`correct the inventory, or have the region's operator repeat "islandline init region"`)
		}
	}
	return cards, nil
}

// checkSparesAreFiled holds the cards' names to the inventory, since only its name makes a card a spare's.
func checkSparesAreFiled(machines []founding.Machine, region charter.Region) error {
	for _, machine := range machines {
		if filedAsSpare := region.Spare(machine.Node) != nil; filedAsSpare != machine.IsSpare() {
			role := "node"
			if filedAsSpare {
				role = "spare"
			}
			return failure.Newf("%s is filed as a %s", machine, role).Hinting("name its card %s, and repeat this command", machine.CardName())
		}
	}
	return nil
}
