package cli

import "slices"

type reopenCommand struct {
	Yes bool `short:"y" help:"Do not ask."`
}

func (c reopenCommand) Run(s *session) error {
	by, err := s.officer(operator)
	if err != nil {
		return err
	}
	nodes := askNodes(s.ctx, by.Client)
	if slices.ContainsFunc(nodes, func(node nodeAnswer) bool { return leftBehind(s.charter, by.region.ID, node) }) {
		return failf("your charter says that %s was restored on other machines than some of those that answer, so it was not reopened", by.region.Name).
			hinting("switch off the machines that were given up for lost")
	}
	if !c.Yes && !s.confirm("If the region was restored on other machines while these were off, this lets members spend the same money twice.\nAre you sure that it was not?") {
		return failf("%s was not reopened", by.region.Name).hinting("ask the trustees whether they have signed an amendment for a restore")
	}
	if err := by.Reopen(s.patience()); err != nil {
		return err
	}
	return s.report(fields{"reopened": by.region.Name}, "%s no longer waits for an operator's word.", by.region.Name)
}
