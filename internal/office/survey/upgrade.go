package survey

import (
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
)

// A RegionUpgrade is how far one region has got.
type RegionUpgrade struct {
	Region string `json:"region"`
	// Level and NetworkLevel are zero if they are unknown.
	Level        charter.Level `json:"level,omitempty"`
	NetworkLevel charter.Level `json:"network_level,omitempty"`
	Nodes        []nodeUpgrade `json:"nodes"`
	Next         string        `json:"next,omitempty"`
	// OldPurses is nil unless they were counted. OldPursesUnknown says why not, if there may be some.
	OldPurses        []client.OldPurses `json:"old_purses,omitzero"`
	OldPursesUnknown string             `json:"old_purses_unknown,omitempty"`

	MayActivate bool
}

type nodeUpgrade struct {
	Node    charter.NodeID `json:"node"`
	Version string         `json:"version,omitempty"`
	// MaxLevel is zero if the node did not answer.
	MaxLevel charter.Level `json:"max_level,omitempty"`
	Ready    bool          `json:"ready"`
}

const handItTheSwitch = `hand it the amendment that switches the network, by a courier or "islandline submit"`

// JudgeUpgrade works out a region's next step from its nodes' answers and the level of the asker's charter.
func JudgeUpgrade(name string, answers []NodeAnswer, networkLevel charter.Level) RegionUpgrade {
	region := RegionUpgrade{Region: name}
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
		region.Next, region.MayActivate = `its operator runs "islandline upgrade activate"`, true
	case region.NetworkLevel < networkLevel:
		region.Next = handItTheSwitch
	case region.NetworkLevel > networkLevel:
		region.Next = `your charter is behind, so run "islandline charter --update"`
	}
	return region
}

func (r RegionUpgrade) Describe(p *describe.Page, currency charter.Currency) {
	switch {
	case r.Level == 0:
		p.Line("%s is out of reach.", r.Region)
	case r.NetworkLevel == 0:
		p.Line("%s has activated level %d, and is out of reach.", r.Region, r.Level)
	case r.NetworkLevel < r.Level:
		p.Line("%s has activated level %d, and trades at level %d.", r.Region, r.Level, r.NetworkLevel)
	default:
		p.Line("%s is at level %d.", r.Region, r.Level)
	}
	for _, node := range r.Nodes {
		if node.MaxLevel != 0 {
			p.Line("  node %d\t%s\tknows level %d", node.Node, DescribeVersion(node.Version), node.MaxLevel)
		} else if r.NetworkLevel != 0 {
			p.Line("  node %d\tno answer\t", node.Node)
		}
	}
	r.describeOldPurses(p, currency)
	if r.Next != "" {
		p.Line("  Next: %s.", r.Next)
	}
}

// DescribeVersion names the program of a node that has answered.
func DescribeVersion(version string) string {
	if version == "" {
		return "unversioned"
	}
	return version
}

func NextForNetwork(held *charter.Charter, regions []RegionUpgrade) string {
	switch {
	case slices.ContainsFunc(regions, func(r RegionUpgrade) bool { return r.Next != "" }):
		return "Each region can take its steps in its own time."
	case held.NetworkLevel() == charter.NewestLevel:
		return "Nothing is left to do in the regions that answered."
	case len(regions) < len(held.Regions):
		return "The trustees switch the network once every region has activated."
	}
	return `Every region has activated. Next, the trustees run "islandline upgrade switch".`
}
