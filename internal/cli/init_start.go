package cli

import (
	"fmt"
	"net"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/founding"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/remote"
	"kestrelsound.coop/islandline/internal/office/survey"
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
	entry, err := s.ParseRegion(name)
	if err != nil {
		return err
	}
	beginFollowing, err := s.prepareFollowing(entry)
	if err != nil {
		return err
	}
	region, err := s.Connect(entry.ID)
	if err != nil {
		return err
	}
	// A region gets its lineage once all five founders have met.
	haveMet := func() bool { return len(survey.ByLineage(survey.AskNodes(s.Ctx, region))) > 0 }
	if !c.Remote.ByHand && !haveMet() {
		// Those that an earlier run started may meet at any moment, and then refuse to found it again.
		if err := c.launch(s, inventory.Of(name), file); err != nil && !haveMet() {
			return err
		}
	}
	if follower, listed := inventory.FollowerOf(name); listed && !c.Remote.ByHand {
		if err := s.remote.LaunchFollower(follower, file); err != nil {
			return err
		}
	}
	if err := region.Ready(s.Patience()); err != nil {
		return failure.Newf("%s has not opened: %v", entry.Name, failure.Cause(err)).
			Hinting(`"islandline status" says what its nodes wait for, and "%s doctor" on each checks its ports. Then repeat this command`, remote.AdminProgram)
	}
	if err := beginFollowing(); err != nil {
		failed := failure.Of(err)
		failed.Message = fmt.Sprintf("%s runs, but as for its follower: %s", entry.Name, failed.Message)
		return failed
	}
	if issue := file.IssueOf(entry.ID); issue != nil {
		if _, err := s.outbox.Deliver(region, issue, true); err != nil {
			failed := failure.Of(err)
			failed.Message = fmt.Sprintf("%s runs, but as for its first issue: %s", entry.Name, failed.Message)
			return failed
		}
	}
	supply := file.SupplyOf(entry.ID)
	names, wildcards := namesOf(entry)
	return s.report(fields{"region": entry.Name, "issued": supply, "names": names, "wildcards": wildcards},
		"%s runs, and its first issue is %s. Give the village's DNS these names, and then set up the nightly backup:\n  %s",
		entry.Name, s.Money(supply), strings.Join(append(names, wildcards...), "\n  "))
}

func (c initStartCommand) takeCharter(s *session) (*founding.File, error) {
	papers, file, err := readPapers(c.File)
	if err != nil {
		return nil, err
	} else if file == nil {
		return nil, failure.Usagef("%s is a plain charter", c.File).Hinting(`"islandline init network" makes a founding file, and "islandline init join" takes either`)
	}
	if err := s.TakeFirstCharter(c.File, papers, c.Fingerprint); err != nil {
		return nil, err
	}
	if err := s.ReadCharter(); err != nil {
		return nil, err
	}
	if !papers.SameFounding(s.Papers) {
		return nil, failure.Newf("%s holds another network's charter", s.Path()).Hinting("give this one a --dir of its own")
	}
	return file, nil
}

// launch starts no machine until all five have founded the region. Each step can be repeated until it opens.
func (c initStartCommand) launch(s *session, machines []founding.Machine, file *founding.File) error {
	for _, machine := range machines {
		if _, err := s.remote.OnMachine(machine, file.Bytes(), remote.AdminProgram, "init", "join", "--fingerprint", c.Fingerprint.String(), "-"); err != nil {
			return err
		}
	}
	for _, step := range [][]string{{remote.AdminProgram, "init", "found"}, {"systemctl", "enable", "--quiet", "--now", "islandline"}} {
		for _, machine := range machines {
			if machine.IsSpare() && step[0] == remote.AdminProgram {
				continue
			}
			if _, err := s.remote.OnMachine(machine, nil, step...); err != nil {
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
