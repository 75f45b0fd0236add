package cli

import (
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
)

// displacing returns a region as the roll has it, in the place of the one that has its id on this branch.
func (s *session) displacing(roll home.Roll, dir string, held heldByFlag) (charter.Region, error) {
	name := home.RegionName(dir)
	loser := s.Charter.Region(s.Charter.JoinerID(name))
	if loser == nil || s.Charter.RegionNamed(name) != nil {
		return charter.Region{}, failure.Usagef("%s has no rival for its id on this branch", name).Hinting("leave out --displace")
	}
	if !s.Charter.MayBeDisplaced(loser.ID) {
		return charter.Region{}, failure.Newf("%s was added before the switch to level 3, so it may have run, and keeps its id", loser.Name)
	}
	winner, err := roll.Region(dir, charter.Region{ID: loser.ID}, []byte(s.Charter.Authority))
	if err != nil {
		return winner, err
	}
	winner.Generation = loser.Generation + 1
	return winner, held.checkMajority(s, &winner)
}

type heldByFlag struct {
	HeldBy []string `placeholder:"REGION" help:"For a region that was added: a founding region that is out of reach, and whose operator says that its charter lists the new one."`
}

// checkMajority fails unless most of the founding regions know a joiner's id by its name.
func (f heldByFlag) checkMajority(s *session, joiner *charter.Region) error {
	founding := s.Charter.At(0)
	for _, name := range f.HeldBy {
		if founding.RegionNamed(name) == nil {
			return failure.Usagef("--held-by: no founding region is called %q", name)
		}
	}
	answers, err := s.survey.AskFoundersOf(joiner.ID)
	if err != nil {
		return err
	}
	var holders []charter.RegionID
	var others describe.Page
	for i, founder := range founding.Regions {
		switch answer := answers[i]; {
		case answer.Name == joiner.Name, answer.Err != nil && slices.Contains(f.HeldBy, founder.Name):
			holders = append(holders, founder.ID)
		case answer.Err != nil:
			others.Line("  %s does not answer.", founder.Name)
		case answer.Name == "":
			others.Line("  %s lacks the amendment.", founder.Name)
		default:
			others.Line("  %s has given the id to %q, so the charter has forked.", founder.Name, answer.Name)
		}
	}
	if s.Charter.IsFoundersMajority(holders) {
		return nil
	}
	return failure.Newf("too few of the founding regions are known to list %s, so its id may be another's.\n%s", joiner.Name, strings.TrimSuffix(others.String(), "\n")).
		Hinting("repeat this once most of them have its amendment. Ask the operator of one that is out of reach, and name it with --held-by")
}
