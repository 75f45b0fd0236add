package api_test

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestTheOpenAPIDocumentDeclaresEveryHeaderAndTheOptionalPass(t *testing.T) {
	r := start(t)
	var document struct {
		Paths map[string]map[string]struct {
			Security  []map[string]any
			Responses map[string]struct{ Headers map[string]any }
		}
	}
	answer := r.request("GET /openapi.json", "", nil)
	must(0, json.Unmarshal(answer.body, &document))(t)
	for path, methods := range document.Paths {
		for _, operation := range methods {
			for status, response := range operation.Responses {
				for name := range answer.Header {
					if strings.HasPrefix(name, "Region-") && response.Headers[name] == nil {
						t.Errorf("%s omits %s from its answer %s", path, name, status)
					}
				}
			}
		}
	}
	for _, path := range []string{"/v1/payments", "/v1/orders", "/v1/batches"} {
		if ways := document.Paths[path]["post"].Security; len(ways) != 2 || len(ways[0]) != 0 || ways[1]["pass"] == nil {
			t.Errorf("%s takes %v, and not a pass or none", path, ways)
		}
	}
}
