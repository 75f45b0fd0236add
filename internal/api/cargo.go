package api

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/node"
)

const maxWanted = 8 << 20

// addCargoRoutes lets any officer load and unload, so that boats sail though the only operator is suspended. Cargo is signed and sealed.
func (s *Server) addCargoRoutes() {
	serve(s, route{pattern: "GET /v1/cargo/manifest", name: "manifest", summary: "List what the region has to send", access: officer, limiter: s.operations},
		func(ctx context.Context, _ *struct{}) (cargo.Manifest, error) { return s.courier.Manifest(ctx) })
	s.handle(route{pattern: "POST /v1/cargo/load", name: "loadCargo", summary: "Stream notices and parcels for other regions",
		access: officer, limiter: s.streams, streams: true, takes: cargo.Wanted{}, gives: binaryType}, s.loadCargo)
	s.handle(route{pattern: "POST /v1/cargo", name: "unloadCargo", summary: "Stream cargo in, and wait until it is applied",
		access: officer, limiter: s.streams, streams: true, takes: binaryType, gives: cargo.Delivery{}}, s.unloadCargo)
	serve(s, s.operating("POST /v1/links", "links", "Pause or resume the region's links"), s.setLinks)
}

func (s *Server) loadCargo(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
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

func (s *Server) unloadCargo(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	delivery, err := s.courier.Unload(ctx, streamReader{r.Body, w})
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(httpd.Stall))
	if err != nil {
		s.log.Warn("unloading cargo stopped part of the way", "error", err)
		return errUnknown // Even if the node was busy, the part before was applied.
	}
	return writeJSON(w, delivery)
}

func (s *Server) setLinks(ctx context.Context, in *struct{ Body client.Links }) (done, error) {
	err := s.node.SetPaused(ctx, in.Body.Paused, in.Body.Peers...)
	if errors.Is(err, node.ErrNoSuchPeer) {
		return done{}, refuse(client.CodeNotFound, "%v", err)
	}
	s.log.Info("an operator set the links", "paused", in.Body.Paused, "peers", in.Body.Peers, "key", bearer(ctx))
	return done{}, err
}

// addLinks adds what only the courier knows to a status.
func (s *Server) addLinks(status *client.Status) {
	links := s.courier.Status()
	status.LinksPaused, status.RelayedBytes = links.Paused, links.HeldBytes
	if links.NoBBR != nil && len(links.Peers) > 0 {
		detail := links.NoBBR.Error() + ", so a link that loses one packet in a hundred carries a fifth of what it could"
		status.Warnings = append(status.Warnings, client.Alarm{Code: "no_bbr", Detail: detail})
	}
	for _, link := range links.Peers {
		for i := range status.Peers {
			if peer := &status.Peers[i]; peer.ID == link.Region {
				peer.Linked, peer.Paused, peer.LastHeard = link.Connected, link.Paused, max(peer.LastHeard, link.LastHeard)
				peer.Idle = link.Idle
				peer.SentBytes, peer.ReceivedBytes = link.SentBytes, link.ReceivedBytes
			}
		}
	}
}
