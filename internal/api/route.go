package api

import (
	"context"
	"encoding/json"
	"net/http"
	"reflect"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// A route is one operation of the API. Its name and summary go in the OpenAPI
// document.
type route struct {
	pattern string // "GET /v1/…"
	name    string
	summary string
	access  access
	limiter *schedule.Turns // nil for most
	// reads is set if the route only reads the store. It then takes one turn at a core, and
	// keeps it from finding its answer until it has encoded it, so no page waits in memory.
	reads bool
	// streams is set if the route takes as long as its client keeps up.
	streams bool
	// local is set if an officer's route concerns only this node. It must work with
	// no quorum, so the node's own charter has the last word on who may use it.
	local bool
	// showsBalance is set if the route needs no pass, but tells the bearer of one her balance.
	showsBalance bool
	// maxBody, for a route added by serve, is set if it takes more than a small body.
	maxBody int64
	// For a route added by handle: a value of the JSON type, or a content type.
	takes, gives any
}

func (r route) operation() huma.Operation {
	method, path, _ := strings.Cut(r.pattern, " ")
	operation := huma.Operation{Method: method, Path: path, OperationID: r.name, Summary: r.summary}
	operation.Parameters = []*huma.Param{leastGeneration()}
	switch {
	case r.access == optional, r.showsBalance:
		operation.Security = []map[string][]string{{}, {"pass": {}}}
	case r.access == member:
		operation.Security = []map[string][]string{{"pass": {}}}
	case r.access == overseer:
		operation.Security = []map[string][]string{{"pass": {"operator"}}, {"pass": {"treasurer"}}}
	case r.access == treasurer:
		operation.Security = []map[string][]string{{"pass": {"treasurer"}}}
	case r.access == approver:
		operation.Security = []map[string][]string{{"pass": {"treasurer"}}, {"pass": {"registrar"}}}
	case r.access == officer:
		operation.Security = []map[string][]string{{"pass": {"operator"}}, {"pass": {"treasurer"}}, {"pass": {"registrar"}}}
	case r.access == operator:
		operation.Security = []map[string][]string{{"pass": {"operator"}}}
	}
	return operation
}

// admit checks a request's pass, and returns the context to answer it in.
func (s *Server) admit(ctx context.Context, route route, r *http.Request) (context.Context, error) {
	who := &caller{host: httpd.HostOf(ctx), class: schedule.Read, since: s.node.Standing(), isStaff: httpd.HasKnocked(ctx)}
	if route.access >= overseer && !route.local {
		who.office = route.access
	}
	ctx = context.WithValue(ctx, callerKey{}, who)
	pass, err := s.identify(ctx, authorization(r, route.access), route.access)
	who.pass = pass
	who.keepsCore = route.reads
	who.isStaff = err == nil && (route.access >= overseer || who.isStaff && slices.Contains(s.staff(), pass.Key))
	if err == nil && route.access >= overseer {
		httpd.Exempt(ctx)
	}
	return ctx, err
}

// inTurn runs an admitted request's work once it has passed the route's limiter.
func (s *Server) inTurn(ctx context.Context, route route, work func() error) error {
	return limited(ctx, s.shareOf(route, bearer(ctx)), func() error {
		return limited(ctx, route.limiter, func() error {
			if err := s.inOffice(ctx); err != nil {
				return err
			}
			return work()
		})
	})
}

type output struct {
	CacheControl string `header:"Cache-Control" hidden:"true"`
	ContentType  string `header:"Content-Type" hidden:"true"`
	Body         []byte
}

// serve adds a route whose parameters and answer huma checks and describes. The
// limiter is left before the answer is written, so a slow reader holds no turn.
func serve[In, Out any](s *Server, route route, answer func(context.Context, *In) (Out, error)) {
	operation := route.operation()
	operation.MaxBodyBytes = max(route.maxBody, smallBody)
	contentType, gives := jsonType, any(*new(Out))
	if _, opaque := gives.([]byte); opaque {
		contentType, gives = binaryType, binaryType
	}
	operation.Responses = s.responses(gives)
	operation.Middlewares = huma.Middlewares{func(call huma.Context, next func(huma.Context)) {
		r, w := humago.Unwrap(call)
		ctx, cancel := context.WithTimeout(r.Context(), regionTimeout)
		defer cancel()
		ctx, err := s.admit(ctx, route, r)
		if err != nil {
			s.writeProblem(w, err)
			return
		}
		next(huma.WithContext(call, ctx))
	}}
	huma.Register(s.api, operation, func(ctx context.Context, in *In) (*output, error) {
		out := &output{CacheControl: "no-store", ContentType: contentType}
		defer leaveCore(ctx)
		err := s.inTurn(ctx, route, func() error {
			content, err := answer(ctx, in)
			// An officer who was dismissed meanwhile is shown nothing. The exception is a
			// bare "done": it reveals nothing, and "forbidden" would deny a change that was made.
			if _, changed := any(content).(done); err == nil && !changed {
				err = s.stillInOffice(ctx)
			}
			if err == nil {
				out.Body, err = s.encode(ctx, route, content)
			}
			return err
		})
		if !s.second(ctx) {
			err = route.unseconded()
		}
		if err != nil {
			return nil, s.problemOf(err)
		}
		return out, nil
	})
}

// encode counts as part of a read's work, since a long page costs more to
// encode than to find.
func (s *Server) encode(ctx context.Context, route route, content any) (body []byte, err error) {
	if opaque, ok := content.([]byte); ok {
		return opaque, nil
	}
	marshal := func() error {
		body, err = json.Marshal(content)
		body = append(body, '\n')
		return err
	}
	if route.reads {
		err = s.work(ctx, marshal)
	} else {
		err = marshal()
	}
	return body, err
}

// A handler returns an error only before it has written anything. It must call second before it writes what it has read.
type handler func(context.Context, http.ResponseWriter, *http.Request) error

// handle adds a route that reads and writes for itself: one that streams, or is
// too hot to parse twice.
func (s *Server) handle(route route, answer handler, parameters ...*huma.Param) {
	s.describe(route, parameters...)
	s.mux.HandleFunc(route.pattern, s.guard(route, answer))
}

// describe puts a route in the OpenAPI document.
func (s *Server) describe(route route, parameters ...*huma.Param) {
	operation := route.operation()
	operation.Parameters = append(operation.Parameters, parameters...)
	operation.Responses = s.responses(route.gives)
	if route.takes != nil {
		operation.RequestBody = &huma.RequestBody{Required: true, Content: s.content(route.takes, jsonType)}
	}
	s.api.OpenAPI().AddOperation(&operation)
}

func (s *Server) guard(route route, answer handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := s.timeFor(route, r)
		defer cancel()
		ctx, err := s.admit(ctx, route, r)
		if err == nil {
			err = s.inTurn(ctx, route, func() error { return answer(ctx, w, r) })
		}
		if err != nil && !s.second(ctx) {
			err = route.unseconded()
		}
		if err != nil {
			s.writeProblem(w, err)
		}
	}
}

// timeFor leaves an open route to bound its own time, which begins once its body has come.
func (s *Server) timeFor(route route, r *http.Request) (context.Context, context.CancelFunc) {
	switch {
	case route.streams:
		return s.untilClosing(r.Context())
	case route.access != anyone:
		return context.WithTimeout(r.Context(), regionTimeout)
	}
	return r.Context(), func() {}
}

func (s *Server) untilClosing(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(s.closing, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

func (s *Server) responses(gives any) map[string]*huma.Response {
	return map[string]*huma.Response{
		"200":     {Description: "OK", Headers: answerHeaders(), Content: s.content(gives, jsonType)},
		"default": {Description: "Refused, not accepted now, busy or unknown", Headers: problemHeaders(), Content: s.content(problem{}, problemType)},
	}
}

func (s *Server) content(example any, structured string) map[string]*huma.MediaType {
	if contentType, opaque := example.(string); opaque {
		return map[string]*huma.MediaType{contentType: {Schema: &huma.Schema{Type: huma.TypeString, Format: "binary"}}}
	}
	schema := s.api.OpenAPI().Components.Schemas.Schema(reflect.TypeOf(example), true, "")
	return map[string]*huma.MediaType{structured: {Schema: schema}}
}

type done struct{}
