package cli

type stepdownCommand struct{}

func (stepdownCommand) Run(s *session) error {
	by, err := s.officer(operator)
	if err != nil {
		return err
	}
	if err := by.HandOver(s.patience()); err != nil {
		return err
	}
	position, err := by.Leader(s.patience())
	if err != nil {
		return err
	}
	leader := by.region.Nodes[position].ID
	return s.report(fields{"leader": leader}, "Node %d leads %s.", leader, by.region.Name)
}
