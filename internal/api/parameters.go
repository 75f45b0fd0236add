package api

import (
	"strconv"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/queryparam"

	"kestrelsound.coop/islandline/client"
)

// These are for the routes that read their own parameters.

func addressInPath() *huma.Param {
	return &huma.Param{Name: "address", In: "path", Required: true, Example: "skerry-1042-7kq2", Schema: &huma.Schema{Type: huma.TypeString}}
}

// flagIn returns false for a parameter that is not given.
func flagIn(query, name string) (bool, error) {
	text := queryparam.Get(query, name)
	if text == "" {
		return false, nil
	}
	set, err := strconv.ParseBool(text)
	if err != nil {
		return false, refuse(client.CodeMalformed, "%s is true or false", name)
	}
	return set, nil
}
