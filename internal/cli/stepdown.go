package cli

import (
	"kestrelsound.coop/islandline/internal/office/keyring"
)

type stepdownCommand struct{}

func (stepdownCommand) Run(s *session) error {
	by, err := s.keys.Officer(keyring.Operator)
	if err != nil {
		return err
	}
	if err := by.HandOver(s.Patience()); err != nil {
		return err
	}
	position, err := by.Leader(s.Patience())
	if err != nil {
		return err
	}
	leader, err := by.Pin(position).Status(s.Patience())
	if err != nil {
		return err
	}
	return s.report(fields{"leader": leader.Node}, "Node %d leads %s.", leader.Node, by.Region.Name)
}
