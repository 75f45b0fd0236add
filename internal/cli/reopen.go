package cli

import (
	"slices"

	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/survey"
)

type reopenCommand struct {
	Yes bool `short:"y" help:"Do not ask."`
}

func (c reopenCommand) Run(s *session) error {
	by, err := s.keys.OperatorOrOfficer()
	if err != nil {
		return err
	}
	nodes := survey.AskNodes(s.Ctx, by.Client)
	if slices.ContainsFunc(nodes, func(node survey.NodeAnswer) bool { return survey.LeftBehind(s.Charter, by.Region.ID, node) }) {
		return failure.Newf("your charter says that %s was restored on other machines than some of those that answer, so it was not reopened", by.Region.Name).
			Hinting("switch off the machines that were given up for lost")
	}
	if !c.Yes && !s.confirm("If the region was restored on other machines while these were off, this lets members spend the same money twice.\nAre you sure that it was not?") {
		return failure.Newf("%s was not reopened", by.Region.Name).Hinting("ask the trustees whether they have signed an amendment for a restore")
	}
	if err := by.Reopen(s.Patience()); err != nil {
		return err
	}
	return s.report(fields{"reopened": by.Region.Name}, "%s no longer waits for an operator's word.", by.Region.Name)
}
