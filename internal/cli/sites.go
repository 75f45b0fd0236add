package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
)

type siteFlag struct {
	Site string `env:"ISLANDLINE_SITE" placeholder:"NAME" help:"The building that this machine stands in."`
}

func (f siteFlag) parse() (string, error) {
	site, err := home.ParseSite(f.Site)
	if err != nil {
		return "", usagef("--site: %v", err)
	}
	return site, nil
}

// A placement is the nodes of one region, by their sites. Those that name none are under the empty name.
type placement map[string][]charter.NodeID

// warnings says what the loss of one building would cost. The follower's site may be unknown.
func (p placement) warnings(followersSite string) (warnings []string) {
	if unnamed := p[""]; len(unnamed) > 0 {
		warnings = append(warnings, fmt.Sprintf(`Warning no_site: nodes %v name no building, so nobody can tell whether one fire would stop the region: give "init node" --site, or set "site" in config.json`, unnamed))
	}
	for _, site := range slices.Sorted(maps.Keys(p)) {
		if site == "" || len(p[site]) <= charter.RegionSize/2 {
			continue
		}
		warnings = append(warnings, fmt.Sprintf("Warning site_has_majority: %q holds nodes %v, so losing it stops the region until it is restored: place them two, two and one", site, p[site]))
		if site == followersSite {
			warnings = append(warnings, fmt.Sprintf("Warning site_has_backup: %q holds the backup follower too, so losing it can lose every payment since the nightly backup", site))
		}
	}
	return warnings
}

// describeSites goes by the nodes that answer in full. One of an older release names no site, and cannot be given one.
func describeSites(p *page, nodes []nodeAnswer) {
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
			p.line("  At %q: nodes %v.", site, placed[site])
		}
	}
	if followersSite != "" {
		p.line("  At %q: the backup follower.", followersSite)
	}
	for _, warning := range placed.warnings(followersSite) {
		p.line("  %s", warning)
	}
}
