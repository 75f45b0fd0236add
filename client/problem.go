package client

import (
	"encoding/json"
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/charter"
)

// The three answers. Every error from a call matches exactly one.
var (
	// ErrRefused is final. Nothing moved.
	ErrRefused = errors.New("refused")
	// ErrBusy means that no attempt reached the ledger. Nothing happened.
	ErrBusy = errors.New("busy")
	// ErrUnknown means that an attempt may have been applied. Send the same
	// order again: it is never applied twice.
	ErrUnknown = errors.New("unknown")
)

// An Answer says what a Problem means for the money.
type Answer string

// The three answers as they are written in JSON.
const (
	Refused Answer = "refused"
	Busy    Answer = "busy"
	Unknown Answer = "unknown"
)

// A Code names a problem for programs, and never changes its meaning. The
// OpenAPI document lists them all.
type Code string

// The commonest of the refusals that the ledger records.
const (
	CodeInsufficientFunds Code = "insufficient_funds"
	CodeUnknownPayee      Code = "unknown_payee"
	CodeExpired           Code = "expired"
	CodeAlreadySettled    Code = "already_settled"
)

// Refusals that leave the order's id unused.
const (
	CodeMalformed      Code = "malformed"
	CodeTooLarge       Code = "too_large"
	CodeBadAddress     Code = "bad_address"
	CodeBadSignature   Code = "bad_signature"
	CodeWrongNetwork   Code = "wrong_network"
	CodeWrongRegion    Code = "wrong_region"
	CodeIDConflict     Code = "id_conflict"
	CodeInvitationUsed Code = "invitation_used"
	CodeUnknownAccount Code = "unknown_account"
	CodeNotEntitled    Code = "not_entitled"
	CodeFenced         Code = "fenced"
	CodeBeforeRestore  Code = "before_restore"
)

// Refusals of requests other than orders.
const (
	CodeNoPass      Code = "no_pass"
	CodeBadPass     Code = "bad_pass"
	CodePassExpired Code = "pass_expired"
	CodeForbidden   Code = "forbidden"
	CodeNotFound    Code = "not_found"
	CodeBadCargo    Code = "bad_cargo"
	CodeCannot      Code = "cannot"
)

// Codes of the other two answers.
const (
	CodeBusy        Code = "busy"        // a queue is full
	CodeUnavailable Code = "unavailable" // the node cannot be reached, or cannot reach its region
	CodeUnknown     Code = "unknown"
)

// A Problem is the body of every HTTP error (RFC 9457), and the type of every
// error from a call.
type Problem struct {
	Title   string       `json:"title"`
	Status  int          `json:"status"`
	Answer  Answer       `json:"answer" enum:"refused,busy,unknown" doc:"refused is final; busy means that nothing happened; unknown means send the same order again"`
	Code    Code         `json:"code" doc:"Stable, for programs"`
	Detail  string       `json:"detail"`
	Hint    string       `json:"hint,omitempty" doc:"What to do next"`
	Receipt *Receipt     `json:"receipt,omitempty" doc:"Present if the ledger recorded the refusal, which the same id now replays for ever"`
	Time    charter.Time `json:"time,omitempty" doc:"With pass_expired, the node's clock"`

	cause error
}

func (p *Problem) Error() string { return string(p.Answer) + ": " + p.Detail }

// Is matches the problem's answer.
func (p *Problem) Is(target error) bool {
	return p.Answer == Refused && target == ErrRefused ||
		p.Answer == Busy && target == ErrBusy ||
		p.Answer == Unknown && target == ErrUnknown
}

// Unwrap returns the network's error, if there was one.
func (p *Problem) Unwrap() error { return p.cause }

// CodeOf returns the code of an error from a call, or "".
func CodeOf(err error) Code {
	if problem, ok := errors.AsType[*Problem](err); ok {
		return problem.Code
	}
	return ""
}

// lasting reports whether the refusal also holds for every other attempt at
// the same order. One that depends on the moment, such as a key that has just
// been revoked, says nothing of an earlier attempt.
func (p *Problem) lasting() bool {
	switch p.Code {
	case CodeUnknownAccount, CodeNotEntitled, CodeFenced, CodeBeforeRestore:
		return p.Receipt != nil
	}
	return p.Answer == Refused
}

// inDoubt returns the problem as it stands when another attempt may have been
// applied: unknown, unless it is a lasting refusal.
func (p *Problem) inDoubt() *Problem {
	if p.Answer == Unknown || p.lasting() {
		return p
	}
	return &Problem{Answer: Unknown, Code: CodeUnknown, cause: p.cause,
		Detail: "one attempt got no answer, and another got this: " + p.Detail}
}

// unanswered is the problem of an attempt that got no answer from the API.
func unanswered(mayHaveLanded bool, cause error) *Problem {
	if mayHaveLanded {
		return &Problem{Answer: Unknown, Code: CodeUnknown, Detail: cause.Error(), cause: cause}
	}
	return &Problem{Answer: Busy, Code: CodeUnavailable, Detail: cause.Error(), cause: cause}
}

// readProblem trusts only a body that names its answer. Anything else may come
// from a proxy, which cannot know what the node did.
func readProblem(status int, body []byte, changes bool) *Problem {
	var problem Problem
	if json.Unmarshal(body, &problem) == nil {
		switch problem.Answer {
		case Refused, Busy, Unknown:
			return &problem
		}
	}
	return unanswered(changes, fmt.Errorf("HTTP status %d from something other than a node: %.100q", status, body))
}

// failure keeps a nil *Problem from becoming a non-nil error.
func failure(problem *Problem) error {
	if problem == nil {
		return nil
	}
	return problem
}
