package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/survey"
)

type siteFlag struct {
	Site string `env:"ISLANDLINE_SITE" placeholder:"NAME" help:"The building that this machine stands in."`
}

func (f siteFlag) parse() (string, error) {
	site, err := home.ParseSite(f.Site)
	if err != nil {
		return "", failure.Usagef("--site: %v", err)
	}
	return site, nil
}

// placementFlags are the words without which no charter is drafted for a region that one fire would undo.
// Neither has a gain to measure. They serve a trial, or a region that has yet to find a machine or a building.
// See journal/the-follower-in-the-charter.md.
type placementFlags struct {
	NoFollower        bool `env:"ISLANDLINE_NO_FOLLOWER" help:"Go on though a region has no backup follower. A fire can then undo what it has confirmed, and it has a standing alarm."`
	AllowSiteMajority bool `help:"Go on though one building holds three of a region's nodes, and its loss would stop the region."`
}

// roll reads regions for a network of some level.
func (f placementFlags) roll(s *session, level charter.Level) home.Roll {
	roll := s.roll()
	roll.Judge = func(region *charter.Region, sites map[string][]charter.NodeID) error {
		hasFollower := region.Follower != charter.Key{}
		if level < charter.GateFollowerCard {
			if hasFollower {
				fmt.Fprintf(s.Stderr, "%s: the follower's key is left out, since the charter can name one only from level %d.\n", region.Name, charter.GateFollowerCard)
			}
			region.Follower, hasFollower = charter.Key{}, true
		}
		if err := f.check(region.Name, sites, hasFollower, "put its follower.pub in the region's directory"); err != nil {
			return err
		}
		for _, warning := range placement(sites).warnings("") {
			fmt.Fprintf(s.Stderr, "%s: %s\n", region.Name, warning)
		}
		return nil
	}
	return roll
}

func (f placementFlags) check(region string, sites placement, hasFollower bool, addFollower string) error {
	if site := sites.majority(); site != "" && !f.AllowSiteMajority {
		return failure.Usagef("%q holds nodes %v of %s, so losing that building would stop the region", site, sites[site], region).
			Hinting("place the nodes two, two and one, or else say --allow-site-majority")
	}
	if !hasFollower && !f.NoFollower {
		return failure.Usagef("%s has no backup follower, so a fire would undo payments and revocations that it had confirmed", region).
			Hinting("give it a sixth machine and %s, or else say --no-follower", addFollower)
	}
	return nil
}

// A placement is the nodes of one region, by their sites. Those that name none are under the empty name.
type placement map[string][]charter.NodeID

// majority returns the site that holds most of a region's nodes, or "".
func (p placement) majority() string {
	for site, nodes := range p {
		if site != "" && len(nodes) >= charter.Majority {
			return site
		}
	}
	return ""
}

// warnings says what the loss of one building would cost. The follower's site may be unknown.
func (p placement) warnings(followersSite string) (warnings []string) {
	if unnamed := p[""]; len(unnamed) > 0 {
		warnings = append(warnings, fmt.Sprintf(`Warning no_site: nodes %v name no building, so nobody can tell whether one fire would stop the region: give "init node" --site, or set "site" in config.json`, unnamed))
	}
	if site := p.majority(); site != "" {
		warnings = append(warnings, fmt.Sprintf("Warning site_has_majority: %q holds nodes %v, so losing it stops the region until it is restored: place them two, two and one", site, p[site]))
		if site == followersSite {
			warnings = append(warnings, fmt.Sprintf("Warning site_has_backup: %q holds the backup follower too, so losing it can lose every payment since the nightly backup", site))
		}
	}
	return warnings
}

// describeSites goes by the nodes that answer in full. One of an older release names no site, and cannot be given one.
func describeSites(p *describe.Page, nodes []survey.NodeAnswer) {
	placed, followersSite := placement{}, ""
	for _, node := range nodes {
		if node.Full && node.MaxLevel >= charter.Level2 {
			placed[node.Site] = append(placed[node.Site], node.Node)
		}
		if node.Backups != nil && node.Backups.Follower != nil {
			followersSite = cmp.Or(followersSite, node.Backups.Follower.Site)
		}
	}
	for _, site := range slices.Sorted(maps.Keys(placed)) {
		if site != "" {
			p.Line("  At %q: nodes %v.", site, placed[site])
		}
	}
	if followersSite != "" {
		p.Line("  At %q: the backup follower.", followersSite)
	}
	for _, warning := range placed.warnings(followersSite) {
		p.Line("  %s", warning)
	}
}
