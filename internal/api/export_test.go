package api

import (
	"strings"

	"kestrelsound.coop/islandline/internal/httpd"
)

// An Offer is a request as httpd would offer it.
type Offer struct {
	Line string // "GET /v1/…"
	Body []byte
	From httpd.Call
}

func (Offer) Header(string) []byte    { return nil }
func (Offer) Headers(string) [][]byte { return nil }

// Beat has requests come on one beat, at a server that no client is using.
func (s *Server) Beat(offers ...Offer) (taken int) {
	for _, o := range offers {
		method, target, _ := strings.Cut(o.Line, " ")
		if s.members.batcher.take(method, []byte(target), o, o.Body, o.From) {
			taken++
		}
	}
	s.members.batcher.Flush()
	return taken
}
