package cli

import (
	"kestrelsound.coop/islandline/internal/office"

	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

type confirmTimeCommand struct {
	Time office.Moment `arg:"" help:"The time now, by a clock that you trust, such as 2031-05-17T09:30:00Z."`
}

func (c confirmTimeCommand) Run(s *session) error {
	if c.Time.IsDay {
		return failure.Usagef("give the time of day too, such as 2031-05-17T09:30:00Z")
	}
	by, err := s.keys.Officer(keyring.Operator)
	if err != nil {
		return err
	}
	if err := by.ConfirmTime(s.Patience(), c.Time.First()); err != nil {
		return err
	}
	now, err := by.Deadline(s.Patience(), 0)
	if err != nil {
		return err
	}
	return s.report(fields{"time": now}, "The time in %s is %s, and will not go back before that.", by.Region.Name, describe.When(now))
}
