package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// operatorAPI answers those who run the region's nodes, and their backup follower.
type operatorAPI struct {
	*Server
	peersConfirmations *schedule.Turns
}

func newOperatorAPI(s *Server) *operatorAPI {
	return &operatorAPI{Server: s, peersConfirmations: schedule.NewTurns(1)}
}

// operating returns a route that needs an operator's pass. It has a limiter of its
// own, so that members cannot crowd an operator out.
func (s *operatorAPI) operating(pattern, name, summary string) route {
	return route{pattern: pattern, name: name, summary: summary, access: operator, limiter: s.operations}
}

// tending describes an operator's route that concerns only the node that is asked,
// and so must work when the region has no quorum.
func (s *operatorAPI) tending(pattern, name, summary string) route {
	tends := s.operating(pattern, name, summary)
	tends.local = true
	return tends
}

func (s *operatorAPI) addOperatorRoutes() {
	serve(s.Server, s.operating("POST /v1/statements", "statement", "Make the region's signed statement, as of now"),
		func(ctx context.Context, _ *struct{}) ([]byte, error) { return s.node.FullStatement(ctx) })
	serve(s.Server, s.operating("GET /v1/halts", "halts", "Fetch the evidence against each halted stream"), s.listHalts)
	serve(s.Server, s.operating("GET /v1/confirmations/{peer}", "confirm", "Fetch a signed page of the closed trade with another region"), s.confirm)
	serve(s.Server, route{pattern: "GET /v1/peers/{peer}/confirmation", name: "confirmForPeer", summary: "Fetch that with the key of the other region's operator", access: member}, s.confirmForPeer)
	serve(s.Server, s.tending("POST /v1/node/vouch", "vouch", "Vouch that this node's disk is the one it last wrote"), s.vouch)
	serve(s.Server, s.tending("POST /v1/node/excuse", "excuse", "Restart the region without a fifth node that is dead"), s.excuse)
	serve(s.Server, s.tending("POST /v1/node/dismiss", "dismiss", "Stop waiting for a dead node that is being replaced"), s.dismiss)
	serve(s.Server, s.tending("POST /v1/node/recopy", "recopy", "Replace this node's ledger, which differs, by another's"), s.recopy)
	serve(s.Server, s.tending("POST /v1/node/handover", "handOver", "Pass leadership on, if this node has it"), s.handOver)
	serve(s.Server, s.operating("POST /v1/swaps", "swap", "Put a spare in a dead node's place"), s.swap)
	serve(s.Server, s.operating("POST /v1/time", "confirmTime", "Tell the leader that the nodes' clocks are right"), s.confirmTime)
	serve(s.Server, route{pattern: "POST /v1/reopen", name: "reopen", summary: "Say that a region which was long off has not been restored elsewhere",
		access: officer, limiter: s.operations}, s.reopen)
	serve(s.Server, s.tending("POST /v1/node/clock", "skewClock", "Set a rehearsing node's clock wrong"), s.skewClock)

	s.addLevelRoutes()
	s.addBackupRoutes()
	s.addLinkRoute()
	s.addRenewalRoute()

	monitoring := s.Monitoring()
	monitor := func(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
		monitoring.ServeHTTP(w, r.WithContext(ctx))
		return nil
	}
	metrics := s.tending("GET /metrics", "metrics", "Read Prometheus metrics")
	metrics.gives = "text/plain"
	s.handle(metrics, monitor)
	s.mux.Handle("GET /debug/pprof/", s.guard(route{access: operator, limiter: s.operations, streams: true, local: true}, monitor))
}

func (s *operatorAPI) listHalts(ctx context.Context, _ *struct{}) (out client.Halts, err error) {
	out.Halts = []client.Halt{}
	err = s.read(ctx, func(view *store.View) error {
		for _, halt := range view.Halts() {
			out.Halts = append(out.Halts, client.Halt{
				Source: halt.Stream.Source, Destination: halt.Stream.Destination,
				Time: halt.Time, Why: halt.Why, Evidence: halt.Evidence,
			})
		}
		for _, rival := range view.Rivals(s.node.Charter()) {
			out.Rivals = append(out.Rivals, client.Rival{Number: rival.Number, Time: rival.Time, Amendment: rival.Raw})
		}
		return nil
	})
	return out, err
}

// checkAddressee refuses a word that is meant for another node, and says what was therefore not done.
func (s *operatorAPI) checkAddressee(id charter.NodeID, undone string) error {
	if id == s.node.ID() {
		return nil
	}
	return refuse(client.CodeCannot, "this is node %d, and it was reached at the address of node %d", s.node.ID(), id).
		hint(undone + "; check the nodes' addresses, and any router between")
}

func (s *operatorAPI) recopy(ctx context.Context, in *struct{ Body client.Recopying }) (done, error) {
	if err := s.checkAddressee(in.Body.Node, "nothing was changed"); err != nil {
		return done{}, err
	}
	donors, err := s.node.Recopy(in.Body.From)
	if err != nil {
		return done{}, refuse(client.CodeCannot, "%v", err)
	}
	s.log.Warn("an operator said that this node's ledger is wrong", "right", donors, "key", bearer(ctx))
	return done{}, nil
}

func (s *operatorAPI) vouch(ctx context.Context, in *struct{ Body client.Vouching }) (done, error) {
	if err := s.checkAddressee(in.Body.Node, "nothing was vouched for"); err != nil {
		return done{}, err
	}
	if in.Body.MarkErased {
		s.node.WitnessErased()
	}
	if err := s.node.Vouch(); err != nil {
		return done{}, refuse(client.CodeCannot, "%v", err)
	}
	s.log.Warn("an operator vouched for this node's disk", "key", bearer(ctx), "mark_erased", in.Body.MarkErased)
	return done{}, nil
}

func (s *operatorAPI) excuse(ctx context.Context, in *struct{ Body client.Excusal }) (done, error) {
	if err := s.node.Excuse(in.Body.Node); err != nil {
		return done{}, refuse(client.CodeCannot, "%v", err)
	}
	s.log.Warn("an operator excused a node", "node", in.Body.Node, "key", bearer(ctx))
	return done{}, nil
}

func (s *operatorAPI) dismiss(ctx context.Context, in *struct{ Body client.Dismissal }) (done, error) {
	if err := s.node.Dismiss(in.Body.Node); err != nil {
		return done{}, refuse(client.CodeCannot, "%v", err)
	}
	s.log.Warn("an operator dismissed a node", "node", in.Body.Node, "key", bearer(ctx))
	return done{}, nil
}

func (s *operatorAPI) handOver(ctx context.Context, _ *struct{}) (done, error) {
	s.log.Info("an operator asked for a handover of leadership", "key", bearer(ctx))
	err := s.node.HandOver(ctx)
	switch {
	case err != nil && ctx.Err() != nil:
		return done{}, newProblem(client.CodeUnknown, "no other node has taken over yet")
	case err != nil:
		return done{}, refuse(client.CodeCannot, "%v", err)
	}
	return done{}, nil
}

func (s *operatorAPI) confirmTime(ctx context.Context, in *struct{ Body client.Confirmation }) (done, error) {
	err := s.node.ConfirmTime(ctx, in.Body.Time)
	switch {
	case errors.Is(err, replica.ErrUnknown):
		return done{}, err
	case err != nil:
		return done{}, refuse(client.CodeCannot, "%v", err)
	}
	s.log.Warn("an operator confirmed the time", "time", in.Body.Time.UTC(), "key", bearer(ctx))
	return done{}, nil
}

// reopen is an operator's. If all of them are suspended it is any officer's, or no member could pay until the
// trustees came. A held region takes no suspension, so two stolen keys cannot wake lost machines that way.
func (s *operatorAPI) reopen(ctx context.Context, _ *struct{}) (done, error) {
	if region := s.region(); len(region.Operators) > 0 {
		if err := s.judgeOffice(operator, region, bearer(ctx)); err != nil {
			return done{}, err
		}
	}
	s.log.Warn("an officer said that the region has not been restored on other machines", "key", bearer(ctx))
	return done{}, s.node.Reopen(ctx)
}

func (s *operatorAPI) skewClock(_ context.Context, in *struct{ Body client.Clock }) (done, error) {
	if !s.config.Rehearsal {
		return done{}, refuse(client.CodeCannot, "only a node started for a rehearsal lets its clock be set wrong")
	}
	s.node.SkewClock(time.Duration(in.Body.Skew) * time.Millisecond)
	return done{}, nil
}
