package cli

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"kestrelsound.coop/islandline/client"
)

const (
	exitFailed = iota + 1
	exitUsage
	exitRefused
	exitBusy
	exitUnknown
	exitNotNow
)

// A failure is an error as a person or a script should meet it.
type failure struct {
	Message string        `json:"error"`
	Hint    string        `json:"hint,omitempty"`
	Answer  client.Answer `json:"answer,omitempty"`
	Code    client.Code   `json:"code,omitempty"`
	ID      string        `json:"id,omitempty"`
	exit    int
	// unexplained marks an id_conflict from a node of level 1 or 2, which does not say how the two orders differ.
	unexplained bool
}

func (f *failure) Error() string { return f.Message }

func failf(format string, args ...any) *failure {
	return &failure{Message: fmt.Sprintf(format, args...), exit: exitFailed}
}

// usagef is a failure that lies in the arguments. Nothing was sent.
func usagef(format string, args ...any) *failure {
	return &failure{Message: fmt.Sprintf(format, args...), exit: exitUsage}
}

// unknownf is a failure that leaves in doubt what happened.
func unknownf(format string, args ...any) *failure {
	return &failure{Message: fmt.Sprintf(format, args...), Answer: client.Unknown, exit: exitUnknown}
}

func (f *failure) hinting(format string, args ...any) *failure {
	f.Hint = fmt.Sprintf(format, args...)
	return f
}

// An exitStatus ends a command whose report has already said what is wrong.
type exitStatus int

func (e exitStatus) Error() string { return fmt.Sprint("exit status ", int(e)) }

// errFinding ends a check that has found something wrong.
const errFinding = exitStatus(exitFailed)

var exits = map[client.Answer]int{
	client.Refused: exitRefused, client.NotNow: exitNotNow, client.Busy: exitBusy, client.Unknown: exitUnknown,
}

func failureOf(err error) *failure {
	if f, ok := errors.AsType[*failure](err); ok {
		return f
	}
	f := failf("%v", err)
	if denied, ok := errors.AsType[*fs.PathError](err); ok && errors.Is(denied, fs.ErrPermission) {
		f.Hint = fmt.Sprintf("see who owns %s and its directories. What another computer wrote on a drive belongs to its user, until root runs chown -R on it", denied.Path)
	}
	if problem, ok := errors.AsType[*client.Problem](err); ok {
		f.Answer, f.Code, f.Hint, f.exit = problem.Answer, problem.Code, problem.Hint, exits[problem.Answer]
		f.unexplained = problem.Code == client.CodeIDConflict && problem.Differs == ""
		if problem.Code == client.CodeUnavailable {
			f.Hint = `"islandline status" shows which nodes answer, and what they wait for` // All five were tried.
		}
		if unknownAuthority(problem.Detail) {
			f.Hint = `your charter does not name the authority of that node's certificate. If the trustees have changed it, get a newer charter file, and run "islandline charter --from FILE"`
		}
	}
	return f
}

// unknownAuthority goes by the words, which are all that a problem keeps of its cause.
func unknownAuthority(detail string) bool {
	return strings.Contains(detail, x509.UnknownAuthorityError{}.Error())
}

// cause leaves out a problem's answer, for a sentence that gives its own.
func cause(err error) string {
	if problem, ok := errors.AsType[*client.Problem](err); ok {
		return strings.Replace(err.Error(), problem.Error(), problem.Detail, 1)
	}
	return err.Error()
}

// fail prints an error, if there is one, and returns the exit status.
func (s *session) fail(err error) int {
	if err == nil {
		return 0
	}
	if status, reported := errors.AsType[exitStatus](err); reported {
		return int(status)
	}
	f := failureOf(err)
	if s.JSON {
		s.print(f, "")
	}
	if _, err := fmt.Fprintln(s.stderr, "islandline:", harmless(f.Message)); err != nil {
		s.untold = true
	}
	if f.Hint != "" {
		fmt.Fprintln(s.stderr, "hint:", harmless(f.Hint))
	}
	return f.exit
}

func sentence(text string) string { return strings.TrimSuffix(text, ".") + "." }
