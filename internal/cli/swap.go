package cli

import (
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

type swapCommand struct {
	Dead  charter.NodeID `arg:"" help:"The number of the node that is dead."`
	Spare charter.NodeID `arg:"" help:"The number of the spare, which must be running. \"islandline charter\" lists them."`
	Yes   bool           `short:"y" help:"Do not ask."`
}

func (c swapCommand) Run(s *session) error {
	by, err := s.keys.Officer(keyring.Operator)
	if err != nil {
		return err
	}
	if !c.Yes && !s.confirm("That node can never serve again, and only two can be swapped out before the trustees next act.\nIs it dead for good?") {
		return failure.Newf("nothing was swapped").Hinting("if node %d has only lost its data, just start it", c.Dead)
	}
	if err := s.survey.Swap(by, c.Dead, c.Spare); err != nil {
		return err
	}
	region := *s.Charter.Region(by.Region.ID)
	region.Nodes = []charter.Node{*region.Node(c.Spare)}
	names, wildcards := namesOf(&region)
	return s.report(fields{"dead": c.Dead, "spare": c.Spare, "names": names, "wildcards": wildcards},
		"Node %d votes in the place of node %d. Give it these names in the village's DNS, and take out the old node's:\n  %s",
		c.Spare, c.Dead, strings.Join(append(names, wildcards...), "\n  "))
}
