package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
)

// whichLineage is the one way to find a region's lineage that no stray machine can sway.
const whichLineage = `the region's lineage is the one that "islandline backup verify" shows for its last backup, unless it has been restored since`

// byLineage groups the nodes that have one.
func byLineage(nodes []nodeAnswer) map[string][]charter.NodeID {
	groups := map[string][]charter.NodeID{}
	for _, node := range nodes {
		if node.Lineage != "" {
			groups[node.Lineage] = append(groups[node.Lineage], node.Node)
		}
	}
	return groups
}

// describeLineages takes no side: spares may outnumber the region's own nodes.
func describeLineages(groups map[string][]charter.NodeID) string {
	var parts []string
	for _, lineage := range slices.Sorted(maps.Keys(groups)) {
		parts = append(parts, fmt.Sprintf("%s on nodes %v", lineage, groups[lineage]))
	}
	return strings.Join(parts, ", and ")
}

// leftBehind reports whether a node is of another lineage than the one that the charter last
// gave its region to. A newer restore is too, until its amendment has been signed.
func leftBehind(c *charter.Charter, region charter.RegionID, node nodeAnswer) bool {
	var lineage consensus.ClusterID
	if lineage.UnmarshalText([]byte(node.Lineage)) != nil || lineage == 0 {
		return false
	}
	for past := range c.History() {
		if made := past.MadeBy(); made.Fence != 0 && made.Region.ID == region {
			return made.Fence != ledger.FenceNumber(uint64(lineage))
		}
	}
	return false
}

// undisputedLineage returns the lineage of a region's nodes, or zero if they may be
// spares. Those of a rehearsal are fenced, however many they are.
func undisputedLineage(nodes []nodeAnswer) (lineage consensus.ClusterID, err error) {
	if len(byLineage(nodes)) != 1 || slices.ContainsFunc(nodes, func(node nodeAnswer) bool { return node.Fenced != "" }) {
		return 0, nil
	}
	for _, node := range nodes {
		if node.Ready {
			err = lineage.UnmarshalText([]byte(node.Lineage))
		}
	}
	return lineage, err
}

// joinLineage gives a node that has no lineage the one named, or else its region's
// undisputed one. It returns what the node then has, which may be none.
func (s *session) joinLineage(h *home.Home, named consensus.ClusterID) (consensus.ClusterID, error) {
	_, config, err := nodeConfig(h, nil)
	if err != nil {
		return 0, err
	}
	if named != 0 {
		return named, explainJoin(config.Join(named))
	}
	pin, err := config.Pin()
	if err != nil || pin.ClusterID != 0 {
		return pin.ClusterID, err
	}
	nodes, err := s.askRegionOf(h)
	if err != nil {
		return 0, err
	}
	if slices.ContainsFunc(nodes, func(node nodeAnswer) bool { return leftBehind(s.charter, config.Region, node) }) {
		return 0, nil
	}
	lineage, err := undisputedLineage(nodes)
	if err != nil || lineage == 0 {
		return 0, err
	}
	return lineage, explainJoin(config.Join(lineage))
}

func explainJoin(err error) error {
	if err == nil {
		return nil
	}
	failure := failf("the charter is installed, but %v", err)
	if node.Foreign(err) {
		return failure.hinting(`only "islandline init rejoin LINEAGE" changes a node's lineage`)
	}
	return failure
}

func describeLineage(lineage consensus.ClusterID) string {
	if lineage == 0 {
		return "It has no lineage yet. Unless it is to found or restore its region, repeat this with --lineage: " + whichLineage + "."
	}
	return fmt.Sprintf("Its lineage is %v.", lineage)
}
