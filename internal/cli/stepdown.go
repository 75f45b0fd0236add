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
	leader, err := by.Pin(position).Status(s.patience())
	if err != nil {
		return err
	}
	return s.report(fields{"leader": leader.Node}, "Node %d leads %s.", leader.Node, by.region.Name)
}
