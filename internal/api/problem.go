package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/follower"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/order"
)

// A problem is a client.Problem that huma can write.
type problem client.Problem

func (p *problem) Error() string             { return p.Detail }
func (p *problem) GetStatus() int            { return p.Status }
func (p *problem) ContentType(string) string { return problemType }

func (p *problem) hint(text string) *problem {
	p.Hint = text
	return p
}

func newProblem(code client.Code, detail string) *problem {
	return (*problem)(client.NewProblem(code, detail))
}

// refuse says no, for good or for now: the code decides which.
func refuse(code client.Code, format string, args ...any) *problem {
	return newProblem(code, fmt.Sprintf(format, args...))
}

var (
	errBusy        = newProblem(client.CodeBusy, "the node has as much as it can take").hint("wait a little and send it again")
	errUnavailable = newProblem(client.CodeUnavailable, "this node cannot answer for its region just now").hint("try another node")
	errDiskFull    = newProblem(client.CodeDiskFull, "the region's disks are too full to take this").
			hint("tell the region's operator, and send it again when there is room")
	errUnsigned = newProblem(client.CodeBusy, "fewer than three nodes would sign").
			hint("send it again; if this lasts, the region's status shows which nodes are down, or raise key_missing")
	errCutShort = newProblem(client.CodeUnavailable, "the request's body did not all arrive").hint("send it again")
	errUnknown  = newProblem(client.CodeUnknown, "the region did not answer in time, and may yet carry this out").
			hint("send exactly the same again, to any node; it is never applied twice")
)

// rejections are the errors from below that change nothing, and leave no record.
var rejections = []struct {
	err  error
	code client.Code
}{
	{replica.ErrBadCargo, client.CodeBadCargo},
	{order.ErrNewer, client.CodeTooNew}, // before ErrMalformed, which it wraps
	{ledger.ErrNoRule, client.CodeTooNew},
	{order.ErrMalformed, client.CodeMalformed},
	{charter.ErrNoRegion, client.CodeNoRegion}, // before ErrAddress, which it wraps
	{charter.ErrAddress, client.CodeBadAddress},
	{order.ErrSignature, client.CodeBadSignature},
	{order.ErrWrongNetwork, client.CodeWrongNetwork},
	{order.ErrWrongRegion, client.CodeWrongRegion},
	{ledger.ErrIDReused, client.CodeIDConflict},
	{ledger.ErrInvitationUsed, client.CodeInvitationUsed},
	{ledger.ErrUnknownAccount, client.CodeUnknownAccount},
	{ledger.ErrNotEntitled, client.CodeNotEntitled},
	{ledger.ErrFenced, client.CodeFenced},
	{ledger.ErrUnreconciled, client.CodeUnreconciled},
	{ledger.ErrBeforeRestore, client.CodeBeforeRestore},
	{ledger.ErrEraNeeded, client.CodeEraNeeded},
	{ledger.ErrUnaffordable, client.CodeCannot},
	{ledger.ErrFutureGeneration, client.CodeFutureGeneration},
}

// CodeOf returns the code with which the API answers an error, if that is a rejection.
func CodeOf(err error) (code client.Code, rejected bool) {
	for _, rejection := range rejections {
		if errors.Is(err, rejection.err) {
			return rejection.code, true
		}
	}
	return "", false
}

// problemOf says what an error means to a client. Whatever it does not
// recognise is unknown, which is the one answer that is never false.
func (s *Server) problemOf(err error) *problem {
	if known, ok := errors.AsType[*problem](err); ok {
		return known
	}
	if over, ok := errors.AsType[ingress.OverBudget](err); ok {
		return overBudget(over)
	}
	if missing, ok := errors.AsType[volume.OutOfReach](err); ok && missing.Archived {
		return archiveAway(missing.Volume, errors.Is(err, replica.ErrUnknown))
	} else if ok {
		return refuse(client.CodeUnavailable, "%v", missing).hint("try another node")
	}
	switch {
	case errors.Is(err, follower.ErrUnconfirmed):
		return refuse(client.CodeNotCopied, "the order has been applied, but the backup follower is not known to have it, so a restore of the region may undo it").
			hint("tell the region's operator, and send exactly the same again once the follower is back")
	case errors.Is(err, replica.ErrUnknown), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return errUnknown
	case errors.Is(err, replica.ErrNotCopied):
		return refuse(client.CodeCannot, "%v", err).hint(`"islandline status" says what an operator can do`)
	case errors.Is(err, ingress.ErrDiskFull):
		return errDiskFull
	case errors.Is(err, replica.ErrBusy) && !s.node.Lagging() && s.node.Consensus().Ready:
		if errors.Is(err, node.ErrUnsigned) {
			return errUnsigned
		}
		return errBusy
	case errors.Is(err, replica.ErrBusy):
		return errUnavailable
	}
	if code, rejected := CodeOf(err); rejected {
		rejection := newProblem(code, err.Error())
		rejection.Corrected = errors.Is(err, ledger.ErrIDForgotten)
		return rejection
	}
	s.log.Error("a request failed", "error", err)
	return errFailed
}

// archiveAway is never busy for a retry, since that would say that nothing was paid.
func archiveAway(number uint64, isRetry bool) *problem {
	away := fmt.Sprintf("volume %d of the region's history is in the archive, which is out of reach", number)
	if isRetry {
		return newProblem(client.CodeUnknown, "this id was decided long ago, and its receipt cannot be read: "+away).
			hint("ask the region's operator to connect the archive, and then send exactly the same again; it is never applied twice")
	}
	p := newProblem(client.CodeUnavailable, away)
	p.Archived = true
	return p.hint("ask the region's operator to connect the archive; newer history and payments do not need it")
}

func overBudget(over ingress.OverBudget) *problem {
	seconds := int(math.Ceil(over.Wait.Seconds()))
	p := refuse(client.CodeOverBudget, "%v, and must wait %v", over, time.Duration(seconds)*time.Second)
	p.RetryAfter = min(seconds, client.MaxRetryAfter)
	return p.hint("send it again then, or ask a registrar to raise the account's budget")
}

var errFailed = &problem{
	Title: "Internal Server Error", Status: http.StatusInternalServerError, Answer: client.Unknown, Code: client.CodeUnknown,
	Detail: "the node failed, and its log says why", Hint: errUnknown.Hint,
}

// fields are those of the header that goes with it.
func (p *problem) fields(set fieldSetter) {
	set("Content-Type", problemType)
	if p.Status == http.StatusUnauthorized {
		set("Www-Authenticate", "Bearer")
	}
	if p.RetryAfter != 0 {
		set("Retry-After", strconv.Itoa(p.RetryAfter))
	}
}

func (s *Server) writeProblem(w http.ResponseWriter, err error) {
	p := s.problemOf(err)
	p.fields(setIn(w))
	w.WriteHeader(p.Status)
	json.NewEncoder(w).Encode(p)
}

// huma makes its own errors, about parameters and bodies, through a variable.
func init() {
	huma.NewError = func(status int, message string, causes ...error) huma.StatusError {
		for _, cause := range causes {
			message += "; " + cause.Error()
		}
		switch {
		case status == http.StatusRequestEntityTooLarge:
			return refuse(client.CodeTooLarge, "%s", message)
		case status == http.StatusRequestTimeout:
			return errCutShort
		case status >= http.StatusInternalServerError:
			return errFailed
		}
		return refuse(client.CodeMalformed, "%.500s", message)
	}
}
