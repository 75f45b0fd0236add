package cli

import (
	"fmt"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/version"
)

type upgradeStatusCommand struct {
	Files []string `arg:"" optional:"" name:"activation" help:"The files that the operators of regions out of reach have sent."`
}

// A regionUpgrade is how far one region has got.
type regionUpgrade struct {
	Region string `json:"region"`
	// Level and NetworkLevel are zero if they are unknown.
	Level        charter.Level `json:"level,omitempty"`
	NetworkLevel charter.Level `json:"network_level,omitempty"`
	Nodes        []nodeUpgrade `json:"nodes"`
	Next         string        `json:"next,omitempty"`

	mayActivate bool
}

type nodeUpgrade struct {
	Node    charter.NodeID `json:"node"`
	Version string         `json:"version,omitempty"`
	// MaxLevel is zero if the node did not answer.
	MaxLevel charter.Level `json:"max_level,omitempty"`
	Ready    bool          `json:"ready"`
}

func (c upgradeStatusCommand) Run(s *session) error {
	if err := s.checkFloor(); err != nil {
		return err
	}
	given, err := s.readActivations(c.Files)
	if err != nil {
		return err
	}
	if s.Region != "" {
		if _, err := s.parseRegion(s.Region); err != nil {
			return err
		}
	}
	strangers, err := s.watchers()
	if err != nil {
		return err
	}
	regions := make([]regionUpgrade, len(strangers))
	var asking sync.WaitGroup
	for i, by := range strangers {
		asking.Go(func() {
			regions[i] = judgeUpgrade(by.region.Name, statusOf(s.ctx, s.charter, by).Nodes, s.charter.NetworkLevel())
			if _, activated := given[by.region.ID]; regions[i].Level == 0 && (activated || s.charter.NetworkLevel() == charter.NewestLevel) {
				regions[i].Level, regions[i].Next = charter.NewestLevel, ""
			}
		})
	}
	asking.Wait()

	var p page
	p.line("This program is %s, and knows level %d. By your charter the network is at level %d.", version.Build(), charter.NewestLevel, s.charter.NetworkLevel())
	for _, region := range regions {
		region.describe(&p)
	}
	next := nextForNetwork(s.charter, regions)
	p.line("%s", next)
	return s.report(fields{"version": version.Build(), "network_level": s.charter.NetworkLevel(), "regions": regions, "next": next}, "%s", p.String())
}

const handItTheSwitch = `hand it the amendment that switches the network, by a courier or "islandline submit"`

// judgeUpgrade works out a region's next step from its nodes' answers and the level of the asker's charter.
func judgeUpgrade(name string, answers []nodeAnswer, networkLevel charter.Level) regionUpgrade {
	region := regionUpgrade{Region: name}
	var unready, old []charter.NodeID
	var versions []string
	for _, answer := range answers {
		node := nodeUpgrade{Node: answer.Node, Version: answer.Version, Ready: answer.Ready}
		if answer.Error == "" {
			node.MaxLevel = max(answer.MaxLevel, charter.Level1)
			region.Level = max(region.Level, answer.Level, charter.Level1)
			region.NetworkLevel = max(region.NetworkLevel, answer.NetworkLevel, charter.Level1)
			versions = append(versions, node.Version)
		}
		if !node.Ready {
			unready = append(unready, node.Node)
		} else if node.MaxLevel < charter.NewestLevel {
			old = append(old, node.Node)
		}
		region.Nodes = append(region.Nodes, node)
	}
	slices.Sort(versions)
	switch {
	case region.Level == 0:
		region.Next = "ask its operator, who sends a file once it has activated"
	case unready != nil && region.Level == charter.NewestLevel:
		region.Next = fmt.Sprintf("start node %d with a program that knows level %d, and wait until it is ready", unready[0], region.Level)
	case unready != nil:
		region.Next = fmt.Sprintf(`wait until node %d is ready, and stop no other meanwhile: "islandline status" says what it needs`, unready[0])
	case region.NetworkLevel < charter.Floor:
		region.Next = handItTheSwitch
	case old != nil:
		region.Next = fmt.Sprintf("install the new program on node %d, and restart it", old[0])
	case len(slices.Compact(versions)) > 1:
		region.Next = "install one version on every node, restarting one at a time"
	case region.Level < charter.NewestLevel:
		region.Next, region.mayActivate = `its operator runs "islandline upgrade activate"`, true
	case region.NetworkLevel < networkLevel:
		region.Next = handItTheSwitch
	case region.NetworkLevel > networkLevel:
		region.Next = `your charter is behind, so run "islandline charter --update"`
	}
	return region
}

func (r regionUpgrade) describe(p *page) {
	switch {
	case r.Level == 0:
		p.line("%s is out of reach.", r.Region)
	case r.NetworkLevel == 0:
		p.line("%s has activated level %d, and is out of reach.", r.Region, r.Level)
	case r.NetworkLevel < r.Level:
		p.line("%s has activated level %d, and trades at level %d.", r.Region, r.Level, r.NetworkLevel)
	default:
		p.line("%s is at level %d.", r.Region, r.Level)
	}
	for _, node := range r.Nodes {
		if node.MaxLevel != 0 {
			p.line("  node %d\t%s\tknows level %d", node.Node, describeVersion(node.Version), node.MaxLevel)
		} else if r.NetworkLevel != 0 {
			p.line("  node %d\tno answer\t", node.Node)
		}
	}
	if r.Next != "" {
		p.line("  Next: %s.", r.Next)
	}
}

// describeVersion names the program of a node that has answered.
func describeVersion(version string) string {
	if version == "" {
		return "unversioned"
	}
	return version
}

func nextForNetwork(held *charter.Charter, regions []regionUpgrade) string {
	switch {
	case slices.ContainsFunc(regions, func(r regionUpgrade) bool { return r.Next != "" }):
		return "Each region can take its steps in its own time."
	case held.NetworkLevel() == charter.NewestLevel:
		return "Nothing is left to do in the regions that answered."
	case len(regions) < len(held.Regions):
		return "The trustees switch the network once every region has activated."
	}
	return `Every region has activated. Next, the trustees run "islandline upgrade switch".`
}
