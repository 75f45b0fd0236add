package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/survey"
	"kestrelsound.coop/islandline/internal/version"
)

// versionFlag is not kong's own, which would have every command work out the version.
type versionFlag bool

func (versionFlag) BeforeReset(parser *kong.Kong) error {
	fmt.Fprintf(parser.Stdout, "islandline %s, level %d\n", version.Build(), charter.NewestLevel)
	parser.Exit(0)
	return nil
}

// describeVersions adds one line to a region's status.
func describeVersions(p *describe.Page, best client.Status, nodes []survey.NodeAnswer) {
	runners := map[string][]charter.NodeID{}
	for _, node := range nodes {
		if name := survey.DescribeVersion(node.Version); node.Error == "" {
			runners[name] = append(runners[name], node.Node)
		}
	}
	names := slices.Sorted(maps.Keys(runners))
	for i, name := range names {
		if len(runners) > 1 {
			names[i] = fmt.Sprintf("%s on nodes %v", name, runners[name])
		}
	}
	p.Line("  It is at level %d, and its program is %s.", max(best.Level, charter.Level1), strings.Join(names, " and "))
}
