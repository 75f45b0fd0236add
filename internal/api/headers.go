package api

import (
	"net/http"
	"strconv"

	"github.com/danielgtaylor/huma/v2"

	"kestrelsound.coop/islandline/client"
)

// A fieldSetter is given the fields of an answer's header.
type fieldSetter func(name, value string)

func setIn(w http.ResponseWriter) fieldSetter {
	return func(name, value string) { w.Header()[name] = []string{value} }
}

// commonFields are those of every answer.
func (s *Server) commonFields(set fieldSetter) {
	set(client.EraHeader, strconv.Itoa(int(s.node.Era())))
	set(client.TimeHeader, strconv.FormatInt(int64(s.node.Now()), 10))
	set(client.MaxLevelHeader, strconv.Itoa(int(s.node.MaxLevel())))
	set(client.GenerationHeader, strconv.FormatUint(uint64(s.node.Generation()), 10))
	published := s.publication()
	set(client.NodeHeader, published.nodeHeader)
	set(client.BriefHeader, published.briefHeader)
	if absent := s.node.AbsentIDs(); absent != "" {
		set(client.AbsentHeader, absent)
	}
}

// crossOriginFields let any page call any node: a request's only authority is what it signs or bears, never a cookie.
func crossOriginFields(set fieldSetter) {
	set("Access-Control-Allow-Origin", "*")
	set("Access-Control-Expose-Headers", client.TimeHeader+", "+client.EraHeader+", "+client.NodeHeader+", "+
		client.GenerationHeader+", "+client.BriefHeader+", "+client.MaxLevelHeader+", "+client.AbsentHeader)
}

// answerHeaders declares, for the OpenAPI document, the headers that every answer has.
func answerHeaders() map[string]*huma.Param {
	return map[string]*huma.Param{
		client.TimeHeader:       integerHeader("The region's present time, by which deadlines and passes are judged"),
		client.EraHeader:        integerHeader("The era of that time"),
		client.GenerationHeader: integerHeader("The generation that this node's books are in"),
		client.MaxLevelHeader:   integerHeader("The highest level that the programs of all the region's nodes know"),
		client.BriefHeader: {
			Description: "The version of /v1/charter?brief, once the network has switched to level 2",
			Schema:      &huma.Schema{Type: huma.TypeString},
		},
		client.AbsentHeader: {
			Description: "The ids of the other nodes that serve nobody, if there are any, with spaces between",
			Schema:      &huma.Schema{Type: huma.TypeString},
		},
		client.NodeHeader: {
			Description: "Three words: the node's id, the version of its charter, and the edition of its pages",
			Schema:      &huma.Schema{Type: huma.TypeString},
		},
	}
}

func problemHeaders() map[string]*huma.Param {
	headers := answerHeaders()
	headers["Retry-After"] = integerHeader("Seconds to wait, if waiting will help")
	return headers
}

// leastGeneration declares the header that any request may have.
func leastGeneration() *huma.Param {
	header := integerHeader("The least generation that will do. A node in an earlier one does nothing")
	header.Name, header.In = client.GenerationHeader, "header"
	return header
}

func integerHeader(meaning string) *huma.Param {
	return &huma.Param{Description: meaning, Schema: &huma.Schema{Type: huma.TypeInteger, Format: "int64"}}
}
