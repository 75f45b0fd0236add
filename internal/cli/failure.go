package cli

import (
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
)

// fail prints an error, if there is one, and returns the exit status.
func (s *session) fail(err error) int {
	if err == nil {
		return 0
	}
	if status, reported := errors.AsType[failure.Status](err); reported {
		return int(status)
	}
	f := failure.Of(err)
	if s.JSON {
		s.print(f, "")
	}
	if _, err := fmt.Fprintln(s.Stderr, "islandline:", describe.Harmless(f.Message)); err != nil {
		s.untold = true
	}
	if f.Hint != "" {
		fmt.Fprintln(s.Stderr, "hint:", describe.Harmless(f.Hint))
	}
	return f.Exit
}
