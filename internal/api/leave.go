package api

import "context"

// Leave closes the ports, and serves the connections that are open until every member
// who has scanned has tapped, or ctx ends. Shutdown must follow.
func (s *Server) Leave(ctx context.Context) { s.http.Leave(ctx) }
