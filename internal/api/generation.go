package api

import (
	"strconv"

	"kestrelsound.coop/islandline/client"
)

// checkGeneration turns a request away if its sender knows of a later generation than
// that of this node's books, which a restore began.
func (s *Server) checkGeneration(asked ...string) error {
	for _, text := range asked {
		least, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return refuse(client.CodeMalformed, "the %s header is not a generation", client.GenerationHeader)
		}
		if uint64(s.node.Generation()) < least {
			problem := refuse(client.CodeUnavailable, "the region was restored in generation %d, and this node's books are from before that", least).
				hint("if it is one of the machines that were given up for lost, switch it off")
			problem.LeftBehind = true
			return problem
		}
	}
	return nil
}
