package cli

import (
	"slices"
	"strings"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
)

// checkJoinerID fails if an amendment adds a region under another id than its name's, or under one that is taken and that it does not mean to displace.
func checkJoinerID(held *charter.Charter, joiner *charter.Region) error {
	if joiner == nil || held.RegionNamed(joiner.Name) != nil {
		return nil
	}
	id := held.JoinerID(joiner.Name)
	if joiner.ID != id {
		return failf("it adds %s as region %d and not %d, so a fork of the charter might never be mended", joiner.Name, joiner.ID, id).
			hinting(`draft it again with "islandline amend"`)
	}
	if holder := held.Region(id); holder != nil && joiner.Generation <= holder.Generation {
		return failf("a region's id follows from its name, and %s would have that of %s", joiner.Name, holder.Name).
			hinting(`give it another name, unless it has that id on another branch: see "A forked charter" in docs/recover.md`)
	}
	return nil
}

// displacing returns a region as the roll has it, in the place of the one that has its id on this branch.
func (s *session) displacing(roll home.Roll, dir string, held heldByFlag) (charter.Region, error) {
	name := home.RegionName(dir)
	loser := s.charter.Region(s.charter.JoinerID(name))
	if loser == nil || s.charter.RegionNamed(name) != nil {
		return charter.Region{}, usagef("%s has no rival for its id on this branch", name).hinting("leave out --displace")
	}
	if !s.charter.MayBeDisplaced(loser.ID) {
		return charter.Region{}, failf("%s was added before the switch to level 3, so it may have run, and keeps its id", loser.Name)
	}
	winner, err := roll.Region(dir, charter.Region{ID: loser.ID}, []byte(s.charter.Authority))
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
	founding := s.charter.At(0)
	for _, name := range f.HeldBy {
		if founding.RegionNamed(name) == nil {
			return usagef("--held-by: no founding region is called %q", name)
		}
	}
	answers, err := s.askFoundersOf(joiner.ID)
	if err != nil {
		return err
	}
	var holders []charter.RegionID
	var others page
	for i, founder := range founding.Regions {
		switch answer := answers[i]; {
		case answer.name == joiner.Name, answer.err != nil && slices.Contains(f.HeldBy, founder.Name):
			holders = append(holders, founder.ID)
		case answer.err != nil:
			others.line("  %s does not answer.", founder.Name)
		case answer.name == "":
			others.line("  %s lacks the amendment.", founder.Name)
		default:
			others.line("  %s has given the id to %q, so the charter has forked.", founder.Name, answer.name)
		}
	}
	if s.charter.IsFoundersMajority(holders) {
		return nil
	}
	return failf("too few of the founding regions are known to list %s, so its id may be another's.\n%s", joiner.Name, strings.TrimSuffix(others.String(), "\n")).
		hinting("repeat this once most of them have its amendment. Ask the operator of one that is out of reach, and name it with --held-by")
}

// A foundersAnswer is the name that a founding region has for an id, if any.
type foundersAnswer struct {
	name string
	err  error
}

func (s *session) askFoundersOf(id charter.RegionID) ([]foundersAnswer, error) {
	founders, ctx := s.charter.At(0).Regions, s.patience()
	answers := make([]foundersAnswer, len(founders))
	var asking sync.WaitGroup
	defer asking.Wait()
	for i, founder := range founders {
		region, err := s.connect(founder.ID)
		if err != nil {
			return nil, err
		}
		asking.Go(func() {
			held, err := region.HeldCharter(ctx)
			if answers[i].err = err; held.Region(id) != nil {
				answers[i].name = held.Region(id).Name
			}
		})
	}
	return answers, nil
}
