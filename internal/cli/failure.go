package cli

import (
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
)

// An exitStatus ends a command whose report has already said what is wrong.
type exitStatus int

func (e exitStatus) Error() string { return fmt.Sprint("exit status ", int(e)) }

// errFinding ends a check that has found something wrong.
const errFinding = exitStatus(failure.Failed)

// fail prints an error, if there is one, and returns the exit status.
func (s *session) fail(err error) int {
	if err == nil {
		return 0
	}
	if status, reported := errors.AsType[exitStatus](err); reported {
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
