package api

import (
	"context"
	"encoding/json"
	"net/http"
	"reflect"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
)

// A route is one operation of the API. Its name and summary go in the OpenAPI
// document.
type route struct {
	pattern string // "GET /v1/…"
	name    string
	summary string
	access  access
	gate    *gate // nil if the route bounds its own work and time
	// streams is set if the route takes as long as its client keeps up.
	streams bool
	// local is set if an officer's route concerns only this node. It must work with
	// no quorum, so the node's own charter has the last word on who may use it.
	local bool
	// For a route added by handle: a value of the JSON type, or a content type.
	takes, gives any
}

func (r route) operation() huma.Operation {
	method, path, _ := strings.Cut(r.pattern, " ")
	operation := huma.Operation{Method: method, Path: path, OperationID: r.name, Summary: r.summary}
	switch r.access {
	case optional:
		operation.Security = []map[string][]string{{}, {"pass": {}}}
	case member:
		operation.Security = []map[string][]string{{"pass": {}}}
	case overseer:
		operation.Security = []map[string][]string{{"pass": {"operator"}}, {"pass": {"treasurer"}}}
	case operator:
		operation.Security = []map[string][]string{{"pass": {"operator"}}}
	}
	return operation
}

// admit checks a request's pass, and returns the context to answer it in.
func (s *Server) admit(route route, r *http.Request) (context.Context, context.CancelFunc, error) {
	pass, err := s.identify(r, route)
	if err != nil {
		return nil, nil, err
	}
	ctx := r.Context()
	if route.access != anyone {
		who := caller{pass: pass}
		if route.access >= overseer && !route.local {
			who.office = route.access
		}
		ctx = context.WithValue(ctx, callerKey{}, who)
	}
	if route.gate == nil {
		return ctx, func() {}, nil
	}
	if !route.streams {
		ctx, cancel := context.WithTimeout(ctx, patience)
		return ctx, cancel, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(s.closing, cancel)
	return ctx, func() { stop(); cancel() }, nil
}

// inTurn runs an admitted request's work once it has passed the route's gate.
func (s *Server) inTurn(ctx context.Context, route route, work func() error) error {
	return route.gate.pass(ctx, bearer(ctx), func() error {
		if err := s.inOffice(ctx); err != nil {
			return err
		}
		return work()
	})
}

type output struct {
	CacheControl string `header:"Cache-Control" hidden:"true"`
	ContentType  string `header:"Content-Type" hidden:"true"`
	Body         []byte
}

// serve adds a route whose parameters and answer huma checks and describes. The
// gate is left before the answer is written, so a slow reader holds no turn.
func serve[In, Out any](s *Server, route route, answer func(context.Context, *In) (Out, error)) {
	operation := route.operation()
	operation.MaxBodyBytes = smallBody
	contentType, gives := jsonType, any(*new(Out))
	if _, opaque := gives.([]byte); opaque {
		contentType, gives = binaryType, binaryType
	}
	operation.Responses = s.responses(gives)
	operation.Middlewares = huma.Middlewares{func(call huma.Context, next func(huma.Context)) {
		r, w := humago.Unwrap(call)
		ctx, cancel, err := s.admit(route, r)
		if err != nil {
			s.writeProblem(w, err)
			return
		}
		defer cancel()
		next(huma.WithContext(call, ctx))
	}}
	huma.Register(s.api, operation, func(ctx context.Context, in *In) (*output, error) {
		out := &output{CacheControl: "no-store", ContentType: contentType}
		if route.gate == s.reads {
			ctx = keepingCore(ctx)
			defer leaveCore(ctx)
		}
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
	if route.gate == s.reads {
		err = s.work(ctx, marshal)
	} else {
		err = marshal()
	}
	return body, err
}

// A handler returns an error only before it has written anything.
type handler func(context.Context, http.ResponseWriter, *http.Request) error

// handle adds a route that reads and writes for itself: one that streams, or is
// too hot to parse twice.
func (s *Server) handle(route route, answer handler, parameters ...*huma.Param) {
	operation := route.operation()
	operation.Parameters = parameters
	operation.Responses = s.responses(route.gives)
	if route.takes != nil {
		operation.RequestBody = &huma.RequestBody{Required: true, Content: s.content(route.takes, jsonType)}
	}
	s.api.OpenAPI().AddOperation(&operation)
	s.mux.HandleFunc(route.pattern, s.guard(route, answer))
}

func (s *Server) guard(route route, answer handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel, err := s.admit(route, r)
		if err == nil {
			defer cancel()
			err = s.inTurn(ctx, route, func() error { return answer(ctx, w, r) })
		}
		if err != nil {
			s.writeProblem(w, err)
		}
	}
}

func (s *Server) responses(gives any) map[string]*huma.Response {
	return map[string]*huma.Response{
		"200":     {Description: "OK", Content: s.content(gives, jsonType)},
		"default": {Description: "Refused, not accepted now, busy or unknown", Content: s.content(problem{}, problemType)},
	}
}

func (s *Server) content(example any, structured string) map[string]*huma.MediaType {
	if contentType, opaque := example.(string); opaque {
		return map[string]*huma.MediaType{contentType: {Schema: &huma.Schema{Type: huma.TypeString, Format: "binary"}}}
	}
	schema := s.api.OpenAPI().Components.Schemas.Schema(reflect.TypeOf(example), true, "")
	return map[string]*huma.MediaType{structured: {Schema: schema}}
}
