package api

import (
	"github.com/danielgtaylor/huma/v2"

	"kestrelsound.coop/islandline/client"
)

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
