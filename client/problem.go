package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"kestrelsound.coop/islandline/charter"
)

// The four answers. Every error from a call matches exactly one.
var (
	// ErrRefused is final: what was sent will never be applied, whoever sends
	// it again and whatever other attempts are still out.
	ErrRefused = errors.New("refused")
	// ErrNotNow means that the region did not accept it, for a reason that may
	// pass. Nothing happened, but the same bytes may be applied if anyone sends
	// them later, or to the region that they were meant for.
	ErrNotNow = errors.New("not accepted now")
	// ErrBusy means that no attempt reached the ledger. Nothing happened.
	ErrBusy = errors.New("busy")
	// ErrUnknown means that an attempt may have been applied. Send the same
	// order again: it is never applied twice.
	ErrUnknown = errors.New("unknown")
)

// An Answer says what a Problem means for the money.
type Answer string

// The four answers as they are written in JSON.
const (
	Refused Answer = "refused"
	NotNow  Answer = "not_now"
	Busy    Answer = "busy"
	Unknown Answer = "unknown"
)

var answerErrors = map[Answer]error{Refused: ErrRefused, NotNow: ErrNotNow, Busy: ErrBusy, Unknown: ErrUnknown}

// A Difference is what sets apart two orders under one id.
type Difference string

// The differences.
const (
	InDeadline Difference = "deadline"
	InContent  Difference = "content"
)

// MaxRetryAfter is the most seconds that a node asks for, since a registrar may raise
// the budget meanwhile.
const MaxRetryAfter = 60

// A Problem is the body of every HTTP error (RFC 9457), and the type of every
// error from a call.
type Problem struct {
	Title      string       `json:"title"`
	Status     int          `json:"status"`
	Answer     Answer       `json:"answer" enum:"refused,not_now,busy,unknown" doc:"refused is final; not_now means that nothing happened, for a reason that may pass; busy means that nothing happened; unknown means send the same order again"`
	Code       Code         `json:"code" doc:"Stable, for programs"`
	Detail     string       `json:"detail"`
	Hint       string       `json:"hint,omitempty" doc:"What to do next"`
	Receipt    *Receipt     `json:"receipt,omitempty" doc:"Present if the ledger recorded the refusal, which the same id now replays for ever"`
	Time       charter.Time `json:"time,omitempty" doc:"With pass_expired, the region's time. With not_copied, when the order was applied"`
	RetryAfter int          `json:"retry_after,omitempty" doc:"With over_budget, the seconds to wait. The Retry-After header says the same"`
	LeftBehind bool         `json:"left_behind,omitempty" doc:"With unavailable: the node is in an earlier generation than the request's Region-Generation"`
	Archived   bool         `json:"archived,omitempty" doc:"With unavailable: what was asked for exists, in an archive that is out of reach"`
	Corrected  bool         `json:"corrected,omitempty" doc:"With before_restore: a correction shows that an order under this id sent money to another region"`
	Differs    Difference   `json:"differs,omitempty" enum:"deadline,content" doc:"With id_conflict, for an order that was sent alone: how the order that has the id differs from it"`
	Earlier    *Receipt     `json:"earlier,omitempty" doc:"If only a deadline differs, that order's receipt. It is the answer to a retry that was dated afresh"`

	// Latest is set if the answer is unknown only because of an earlier attempt.
	// It is what the last attempt was told.
	Latest *Problem `json:"-"`

	cause error
}

// NewProblem returns a problem with the answer and HTTP status that its code has.
func NewProblem(code Code, detail string) *Problem {
	status := code.status()
	return &Problem{Title: http.StatusText(status), Status: status, Answer: code.Answer(), Code: code, Detail: detail}
}

// because returns the problem of an error that was found here, and not by a node.
func because(code Code, cause error) *Problem {
	problem := NewProblem(code, cause.Error())
	problem.cause = cause
	return problem
}

func (p *Problem) Error() string { return fmt.Sprintf("%v: %s", answerErrors[p.Answer], p.Detail) }

// wait is how long the node asked to be left alone, with jitter so that those who
// were told together do not come back together.
func (p *Problem) wait() time.Duration {
	asked := time.Duration(min(max(p.RetryAfter, 1), MaxRetryAfter)) * time.Second
	return asked + rand.N(asked/4)
}

// Is matches the problem's answer.
func (p *Problem) Is(target error) bool { return target == answerErrors[p.Answer] }

// Unwrap returns the network's error, if there was one.
func (p *Problem) Unwrap() error { return p.cause }

// CodeOf returns the code of an error from a call, or "".
func CodeOf(err error) Code {
	if problem, ok := errors.AsType[*Problem](err); ok {
		return problem.Code
	}
	return ""
}

// Declined reports whether the region considered a request and said no, for
// good or for now. To send it again at once would teach nothing.
func Declined(err error) bool { return errors.Is(err, ErrRefused) || errors.Is(err, ErrNotNow) }

// notWorthRepeating is Declined, but for an expired pass: that answer has taught the
// client the region's time, so the next attempt bears a good one.
func notWorthRepeating(err error) bool { return Declined(err) && CodeOf(err) != CodePassExpired }

// inDoubt returns the problem as it stands when another attempt may have been
// applied. Only a refusal speaks for attempts other than its own.
func (p *Problem) inDoubt() *Problem {
	if p.Answer == Unknown || !p.LeavesDoubt(SameBytes) {
		return p
	}
	return &Problem{Answer: Unknown, Code: CodeUnknown, Latest: p, cause: p.cause,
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
	if json.Unmarshal(body, &problem) == nil && answerErrors[problem.Answer] != nil {
		return &problem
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
