package survey

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/office/failure"
)

// WhichLineage is the one way to find a region's lineage that no stray machine can sway.
const WhichLineage = `the region's lineage is the one that "islandline backup verify" shows for its last backup, unless it has been restored since`

// ByLineage groups the nodes that have one.
func ByLineage(nodes []NodeAnswer) map[string][]charter.NodeID {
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

// LeftBehind reports whether a node is of another lineage than the one that the charter last
// gave its region to. A newer restore is too, until its amendment has been signed.
func LeftBehind(c *charter.Charter, region charter.RegionID, node NodeAnswer) bool {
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
func undisputedLineage(nodes []NodeAnswer) (lineage consensus.ClusterID, err error) {
	if len(ByLineage(nodes)) != 1 || slices.ContainsFunc(nodes, func(node NodeAnswer) bool { return node.Fenced != "" }) {
		return 0, nil
	}
	for _, node := range nodes {
		if node.Ready {
			err = lineage.UnmarshalText([]byte(node.Lineage))
		}
	}
	return lineage, err
}

// JoinLineage gives a node that has no lineage the one named, or else its region's
// undisputed one. It returns what the node then has, which may be none.
func (sv *Surveyor) JoinLineage(h *home.Home, named consensus.ClusterID) (consensus.ClusterID, error) {
	_, config, err := NodeConfig(h, nil)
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
	nodes, err := sv.AskRegionOf(h)
	if err != nil {
		return 0, err
	}
	if slices.ContainsFunc(nodes, func(node NodeAnswer) bool { return LeftBehind(sv.Charter, config.Region, node) }) {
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
	failure := failure.Newf("the charter is installed, but %v", err)
	if node.Foreign(err) {
		return failure.Hinting(`only "islandline init rejoin LINEAGE" changes a node's lineage`)
	}
	return failure
}

func DescribeLineage(lineage consensus.ClusterID) string {
	if lineage == 0 {
		return "It has no lineage yet. Unless it is to found or restore its region, repeat this with --lineage: " + WhichLineage + "."
	}
	return fmt.Sprintf("Its lineage is %v.", lineage)
}

func NodeConfig(h *home.Home, log *slog.Logger) (*home.Papers, node.Config, error) {
	papers, err := h.Papers()
	if errors.Is(err, fs.ErrNotExist) {
		err = failure.Usagef("%s has no charter yet", h.Dir).Hinting(`"islandline init join" installs it`)
	}
	if err != nil {
		return nil, node.Config{}, err
	}
	config, err := h.Node(papers, log)
	return papers, config, err
}
