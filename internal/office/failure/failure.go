// Package failure gives an error the hint, the answer and the exit status with which a command ends.
package failure

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"kestrelsound.coop/islandline/client"
)

// The exit statuses of a command that fails.
const (
	Failed = iota + 1
	Usage
	Refused
	Busy
	Unknown
	NotNow
)

// An Error is an error as a person or a script should meet it.
type Error struct {
	Message string        `json:"error"`
	Hint    string        `json:"hint,omitempty"`
	Answer  client.Answer `json:"answer,omitempty"`
	Code    client.Code   `json:"code,omitempty"`
	ID      string        `json:"id,omitempty"`
	Exit    int           `json:"-"`
	// Unexplained marks an id_conflict from a node of level 1 or 2, which does not say how the two orders differ.
	Unexplained bool `json:"-"`
}

func (f *Error) Error() string { return f.Message }

// Newf is a failure of no particular kind.
func Newf(format string, args ...any) *Error {
	return &Error{Message: fmt.Sprintf(format, args...), Exit: Failed}
}

// Usagef is a failure that lies in the arguments. Nothing was sent.
func Usagef(format string, args ...any) *Error {
	return &Error{Message: fmt.Sprintf(format, args...), Exit: Usage}
}

// Unknownf is a failure that leaves in doubt what happened.
func Unknownf(format string, args ...any) *Error {
	return &Error{Message: fmt.Sprintf(format, args...), Answer: client.Unknown, Exit: Unknown}
}

// Hinting says what to do next, and returns the same failure.
func (f *Error) Hinting(format string, args ...any) *Error {
	f.Hint = fmt.Sprintf(format, args...)
	return f
}

// Exits gives the exit status for each answer of a region.
var Exits = map[client.Answer]int{
	client.Refused: Refused, client.NotNow: NotNow, client.Busy: Busy, client.Unknown: Unknown,
}

// Of returns the failure that an error is, or else makes one of it.
func Of(err error) *Error {
	if f, ok := errors.AsType[*Error](err); ok {
		return f
	}
	f := Newf("%v", err)
	if denied, ok := errors.AsType[*fs.PathError](err); ok && errors.Is(denied, fs.ErrPermission) {
		f.Hint = fmt.Sprintf("see who owns %s and its directories. What another computer wrote on a drive belongs to its user, until root runs chown -R on it", denied.Path)
	}
	if problem, ok := errors.AsType[*client.Problem](err); ok {
		f.Answer, f.Code, f.Hint, f.Exit = problem.Answer, problem.Code, problem.Hint, Exits[problem.Answer]
		f.Unexplained = problem.Code == client.CodeIDConflict && problem.Differs == ""
		if problem.Code == client.CodeUnavailable && !strings.Contains(problem.Hint, "archive") {
			f.Hint = `"islandline status" shows which nodes answer, and what they wait for` // All five were tried.
		}
		if UnknownAuthority(problem.Detail) {
			f.Hint = `your charter does not name the authority of that node's certificate. If the trustees have changed it, get a newer charter file, and run "islandline charter --from FILE"`
		}
	}
	return f
}

// UnknownAuthority goes by the words, which are all that a problem keeps of its cause.
func UnknownAuthority(detail string) bool {
	return strings.Contains(detail, x509.UnknownAuthorityError{}.Error())
}

// Cause leaves out a problem's answer, for a sentence that gives its own.
func Cause(err error) string {
	if problem, ok := errors.AsType[*client.Problem](err); ok {
		return strings.Replace(err.Error(), problem.Error(), problem.Detail, 1)
	}
	return err.Error()
}

// Sentence ends a text with one full stop.
func Sentence(text string) string { return strings.TrimSuffix(text, ".") + "." }

// AfterSomeSuccess gives a command that is partly done the only status that does not say that nothing happened.
func (f *Error) AfterSomeSuccess() { f.Answer, f.Exit = client.Unknown, Unknown }

// A Status ends a command whose report has already said what is wrong.
type Status int

func (e Status) Error() string { return fmt.Sprint("exit status ", int(e)) }

// Finding ends a check that has found something wrong.
const Finding = Status(Failed)
