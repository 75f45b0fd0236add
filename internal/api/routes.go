package api

import (
	"net/http"
	"path"
	"reflect"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
)

func (s *Server) addRoutes() {
	config := huma.DefaultConfig("Islandline", "1")
	config.Info.Description = description()
	config.Components.Schemas = huma.NewMapRegistry("#/components/schemas/", schemaName)
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"pass": {
		Type: "http", Scheme: "bearer", BearerFormat: "KEY.UNTIL.SIGNATURE",
		Description: "SIGNATURE is KEY's, of four lines: `islandline pass v1`, the network's id, the region's id, and UNTIL.",
	}}
	// huma's own documentation page would need the internet.
	config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", nil
	s.api = humago.New(s.mux, config)

	s.members.addMemberRoutes()
	newOfficerAPI(s).addOfficerRoutes()
	newOperatorAPI(s).addOperatorRoutes()
	s.addNoticeRoutes()
	s.addStatusRoutes()

	missing := func(w http.ResponseWriter, r *http.Request) {
		s.writeProblem(w, refuse(client.CodeNotFound, "there is no %s %.100s", r.Method, r.URL.Path).hint("/openapi.json lists what there is"))
	}
	s.mux.HandleFunc("/v1/", missing)
	if s.config.Pages != nil {
		s.mux.Handle("/", s.config.Pages)
	} else {
		s.mux.HandleFunc("/", missing)
	}
}

// schemaName keeps other packages' types apart from the client's of the same name.
func schemaName(t reflect.Type, hint string) string {
	name := huma.DefaultSchemaNamer(t, hint)
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	return map[string]string{"cargo": "Cargo", "audit": "Audit", "collection": "Collection"}[path.Base(t.PkgPath())] + name
}

func description() string {
	var text strings.Builder
	text.WriteString("One region of a payment ledger. Any node takes any request. Amounts are in minor units, " +
		"times are milliseconds since 1970, and ids, keys and signatures are hexadecimal.\n\n" +
		"A node's certificate comes from the `authority` in the charter. Binary bodies are specified in docs/formats.md, " +
		"and the rules for retries and passes in docs/api.md.\n\n" +
		"Refusals that the ledger records, and replays for ever:\n\n")
	for _, refusal := range ledger.Refusals() {
		text.WriteString("- `" + refusal.Code() + "`: " + refusal.Error() + "\n")
	}
	text.WriteString("\nOther codes, each with its answer:\n\n")
	for _, code := range client.Codes() {
		text.WriteString("- `" + string(code) + "`: " + string(code.Answer()) + "\n")
	}
	return text.String()
}
