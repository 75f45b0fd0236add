package api

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/httpd"
)

const maxWanted = 8 << 20

// addCargoRoutes lets any officer load and unload, so that boats sail though the only operator is suspended. Cargo is signed and sealed.
func (s *officerAPI) addCargoRoutes() {
	serve(s.Server, route{pattern: "GET /v1/cargo/manifest", name: "manifest", summary: "List what the region has to send", access: officer, limiter: s.operations},
		func(ctx context.Context, _ *struct{}) (cargo.Manifest, error) { return s.courier.Manifest(ctx) })
	s.handle(route{pattern: "POST /v1/cargo/load", name: "loadCargo", summary: "Stream notices and parcels for other regions",
		access: officer, limiter: s.streams, streams: true, takes: cargo.Wanted{}, gives: binaryType}, s.loadCargo)
	s.handle(route{pattern: "POST /v1/cargo", name: "unloadCargo", summary: "Stream cargo in, and wait until it is applied",
		access: officer, limiter: s.streams, streams: true, takes: binaryType, gives: cargo.Delivery{}}, s.unloadCargo)
}

func (s *officerAPI) loadCargo(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	body, err := s.readBody(w, r, maxWanted)
	if err != nil {
		return err
	}
	var wanted cargo.Wanted
	if err := json.Unmarshal(body, &wanted); err != nil {
		return refuse(client.CodeMalformed, "what is wanted is unreadable: %.200v", err)
	}
	return s.stream(ctx, w, func(out io.Writer) error { return s.courier.Load(ctx, out, wanted) })
}

func (s *officerAPI) unloadCargo(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	delivery, err := s.courier.Unload(ctx, s.upload(ctx, w, r))
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(httpd.Stall))
	if err != nil {
		s.log.Warn("unloading cargo stopped part of the way", "error", err)
		return errUnknown // Even if the node was busy, the part before was applied.
	}
	return writeJSON(w, delivery)
}
