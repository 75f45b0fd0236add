package cli

type confirmTimeCommand struct {
	Time moment `arg:"" help:"The time now, by a clock that you trust, such as 2031-05-17T09:30:00Z."`
}

func (c confirmTimeCommand) Run(s *session) error {
	if c.Time.isDay {
		return usagef("give the time of day too, such as 2031-05-17T09:30:00Z")
	}
	by, err := s.officer(operator)
	if err != nil {
		return err
	}
	if err := by.ConfirmTime(s.patience(), c.Time.first()); err != nil {
		return err
	}
	now, err := by.Deadline(s.patience(), 0)
	if err != nil {
		return err
	}
	return s.report(fields{"time": now}, "The time in %s is %s, and will not go back before that.", by.region.Name, when(now))
}
