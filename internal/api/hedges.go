package api

import (
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/httpd/door"
)

// triedReader returns httpd's Config.Tried. A wallet with an old charter may name
// a node that has left the region. That one is absent, and so is left out.
func (s *Server) triedReader() func(hello []byte) door.Nodes {
	own := fmt.Appendf(nil, "node%d.%s", s.node.ID(), s.region().Hostname)
	nodeOf := func(id uint64) door.Nodes {
		place := slices.IndexFunc(s.region().Nodes, func(n charter.Node) bool { return uint64(n.ID) == id })
		if place < 0 {
			return 0
		}
		return 1 << place
	}
	return func(hello []byte) door.Nodes { return door.Tried(hello, own, nodeOf) }
}
