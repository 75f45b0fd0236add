package cli

import (
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/survey"
	"kestrelsound.coop/islandline/internal/version"
)

type upgradeStatusCommand struct {
	Files []string `arg:"" optional:"" name:"activation" help:"The files that the operators of regions out of reach have sent."`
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
		if _, err := s.ParseRegion(s.Region); err != nil {
			return err
		}
	}
	strangers, err := s.keys.Watchers()
	if err != nil {
		return err
	}
	regions := make([]survey.RegionUpgrade, len(strangers))
	var asking sync.WaitGroup
	for i, by := range strangers {
		asking.Go(func() {
			regions[i] = survey.JudgeUpgrade(by.Region.Name, survey.StatusOf(s.Ctx, s.Charter, by).Nodes, s.Charter.NetworkLevel())
			if _, activated := given[by.Region.ID]; regions[i].Level == 0 && (activated || s.Charter.NetworkLevel() == charter.NewestLevel) {
				regions[i].Level, regions[i].Next = charter.NewestLevel, ""
			}
		})
	}
	asking.Wait()
	if survey.MayHaveOldPurses(s.Charter) {
		s.countOldPurses(regions)
	}

	var p describe.Page
	p.Line("This program is %s, and knows level %d. By your charter the network is at level %d.", version.Build(), charter.NewestLevel, s.Charter.NetworkLevel())
	for _, region := range regions {
		region.Describe(&p, s.Charter.Currency)
	}
	next := survey.NextForNetwork(s.Charter, regions)
	p.Line("%s", next)
	return s.report(fields{"version": version.Build(), "network_level": s.Charter.NetworkLevel(), "regions": regions, "next": next}, "%s", p.String())
}

func (s *session) countOldPurses(regions []survey.RegionUpgrade) {
	operators, _ := s.keys.Officers(keyring.Operator) // The rest of the report needs no key, and says who can count them.
	byRegion := map[string]*keyring.Actor{}
	for _, operator := range operators {
		byRegion[operator.Region.Name] = operator
	}
	var asking sync.WaitGroup
	for i := range regions {
		asking.Go(func() { regions[i].CountOldPurses(s.Ctx, byRegion[regions[i].Region]) })
	}
	asking.Wait()
}
