package api

import (
	"context"
	"net/http"
	"strings"
)

// Whatever a request has read from the ledger is sent only once another node has seconded
// it. That holds for errors too: "not found" is an answer on which a member pays again.

// beginRead comes before a request reads the ledger for its answer.
func (s *Server) beginRead(ctx context.Context) error {
	if s.node.Unseconded() {
		return errUnavailable // Or pages would pile up in memory.
	}
	callerOf(ctx).hasRead = true
	return nil
}

// second waits until the request's reads so far are seconded, and reports whether they were in time.
func (s *Server) second(ctx context.Context) bool {
	who := callerOf(ctx)
	if !who.hasRead {
		return true
	}
	who.hasRead = false
	leaveCore(ctx)
	if _, bounded := ctx.Deadline(); !bounded {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, regionTimeout)
		defer cancel()
	}
	return s.node.AwaitSecond(ctx, who.since)
}

// unseconded is the answer in place of one that was not seconded.
func (r route) unseconded() error {
	if r.reads || strings.HasPrefix(r.pattern, http.MethodGet) {
		return errUnavailable
	}
	return errUnknown
}
