package cli

import (
	"fmt"
	"net"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/founding"
)

type initStartCommand struct {
	List        inventoryArgument `embed:""`
	Of          string            `arg:"" name:"region"`
	File        string            `arg:"" name:"founding" help:"The founding file, which a quorum of trustees have signed."`
	Fingerprint charter.Hash      `required:"" placeholder:"HASH" help:"Get it from a trustee, and not from whoever brought the file."`
	Remote      remoteFlags       `embed:""`
}

func (c initStartCommand) Run(s *session) error {
	name := strings.ToLower(c.Of)
	inventory, err := c.List.readFor(s, name)
	if err != nil {
		return err
	}
	file, err := c.takeCharter(s)
	if err != nil {
		return err
	}
	entry, err := s.parseRegion(name)
	if err != nil {
		return err
	}
	beginFollowing, err := s.prepareFollowing(entry)
	if err != nil {
		return err
	}
	region, err := s.connect(entry.ID)
	if err != nil {
		return err
	}
	// A region gets its lineage once all five founders have met.
	haveMet := func() bool { return len(byLineage(askNodes(s.ctx, region))) > 0 }
	if !c.Remote.ByHand && !haveMet() {
		// Those that an earlier run started may meet at any moment, and then refuse to found it again.
		if err := c.launch(s, inventory.Of(name), file); err != nil && !haveMet() {
			return err
		}
	}
	if follower, listed := inventory.FollowerOf(name); listed && !c.Remote.ByHand {
		if err := s.launchFollower(follower, file); err != nil {
			return err
		}
	}
	if err := region.Ready(s.patience()); err != nil {
		return failf("%s has not opened: %v", entry.Name, cause(err)).
			hinting(`"islandline status" says what its nodes wait for, and "%s doctor" on each checks its ports. Then repeat this command`, adminProgram)
	}
	if err := beginFollowing(); err != nil {
		failed := failureOf(err)
		failed.Message = fmt.Sprintf("%s runs, but as for its follower: %s", entry.Name, failed.Message)
		return failed
	}
	if issue := file.IssueOf(entry.ID); issue != nil {
		if _, err := s.deliver(region, issue, true); err != nil {
			failed := failureOf(err)
			failed.Message = fmt.Sprintf("%s runs, but as for its first issue: %s", entry.Name, failed.Message)
			return failed
		}
	}
	supply := file.SupplyOf(entry.ID)
	names, wildcards := namesOf(entry)
	return s.report(fields{"region": entry.Name, "issued": supply, "names": names, "wildcards": wildcards},
		"%s runs, and its first issue is %s. Give the village's DNS these names, and then set up the nightly backup:\n  %s",
		entry.Name, s.money(supply), strings.Join(append(names, wildcards...), "\n  "))
}

func (c initStartCommand) takeCharter(s *session) (*founding.File, error) {
	papers, file, err := readPapers(c.File)
	if err != nil {
		return nil, err
	} else if file == nil {
		return nil, usagef("%s is a plain charter", c.File).hinting(`"islandline init network" makes a founding file, and "islandline init join" takes either`)
	}
	if err := s.takeFirstCharter(c.File, papers, c.Fingerprint); err != nil {
		return nil, err
	}
	if err := s.readCharter(); err != nil {
		return nil, err
	}
	if !papers.SameFounding(s.papers) {
		return nil, failf("%s holds another network's charter", s.path()).hinting("give this one a --dir of its own")
	}
	return file, nil
}

// launch starts no machine until all five have founded the region. Each step can be repeated until it opens.
func (c initStartCommand) launch(s *session, machines []founding.Machine, file *founding.File) error {
	for _, machine := range machines {
		if _, err := s.onMachine(machine, file.Bytes(), adminProgram, "init", "join", "--fingerprint", c.Fingerprint.String(), "-"); err != nil {
			return err
		}
	}
	for _, step := range [][]string{{adminProgram, "init", "found"}, {"systemctl", "enable", "--quiet", "--now", "islandline"}} {
		for _, machine := range machines {
			if _, err := s.onMachine(machine, nil, step...); err != nil {
				return err
			}
		}
	}
	return nil
}

// namesOf returns a region's names, as the lines of a hosts file, and the wildcards that such a file cannot hold.
func namesOf(region *charter.Region) (lines, wildcards []string) {
	for _, node := range region.Nodes {
		host, _, _ := net.SplitHostPort(node.API)
		lines = append(lines, fmt.Sprintf("%s node%d.%s %[3]s", host, node.ID, region.Hostname))
		wildcards = append(wildcards, fmt.Sprintf("%s *.node%d.%s", host, node.ID, region.Hostname))
	}
	return lines, wildcards
}
