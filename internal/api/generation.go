package api

import (
	"net/http"
	"strconv"

	"kestrelsound.coop/islandline/client"
)

// checkGeneration names the generation of this node's books in an answer. It turns
// the request away if its sender knows of a later one, which a restore began.
func (s *Server) checkGeneration(answer http.Header, r *http.Request) error {
	ours := uint64(s.node.Generation())
	answer[client.GenerationHeader] = []string{strconv.FormatUint(ours, 10)}
	for _, text := range r.Header[client.GenerationHeader] {
		least, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return refuse(client.CodeMalformed, "the %s header is not a generation", client.GenerationHeader)
		}
		if ours < least {
			problem := refuse(client.CodeUnavailable, "the region was restored in generation %d, and this node's books are from before that", least).
				hint("if it is one of the machines that were given up for lost, switch it off")
			problem.LeftBehind = true
			return problem
		}
	}
	return nil
}
