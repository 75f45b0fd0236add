package api

import (
	"context"
	"errors"
	"net/http"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// maxNotice is far above any amendment or statement, and small enough that
// strangers' notices cannot crowd the log.
const maxNotice = 1 << 20

func (s *Server) addNoticeRoutes() {
	s.handle(route{pattern: "GET /v1/charter", name: "charter", summary: "Read the charter as amended",
		gives: client.CharterView{}}, s.getCharter)
	serve(s, route{pattern: "GET /v1/notices", name: "notices", summary: "List amendments and swaps, and for an officer the newest statements",
		access: optional, reads: true}, s.listNotices)
	serve(s, route{pattern: "GET /v1/audit", name: "audit", summary: "Account for the supply, from the statements that the region holds",
		access: overseer, limiter: s.operations}, s.getAudit)
	s.handle(route{pattern: "POST /v1/notices", name: "postNotice", summary: "Hand in an amendment or a statement",
		takes: binaryType, gives: client.Delivery{}}, s.handIn(maxNotice, s.takeNotice))
	s.handle(route{pattern: "POST /v1/certificates", name: "handIn", summary: "Hand in a certificate or a refusal",
		takes: binaryType, gives: client.Delivery{}}, s.handIn(certificate.MaxSliceBytes, s.takeSlice))
}

// listNotices keeps statements from the public, since their totals give away a lone payment.
func (s *Server) listNotices(ctx context.Context, _ *struct{}) (out client.Notices, err error) {
	out.Notices = [][]byte{}
	err = s.read(ctx, func(view *store.View) error {
		out.Withheld = !s.holdsOffice(bearer(ctx))
		for notice := range view.Notices() {
			if notice.Kind != ledger.Statement || !out.Withheld {
				out.Notices = append(out.Notices, notice.Raw)
			}
		}
		out.Behind = view.Unstated()
		return nil
	})
	return out, err
}

// getAudit is for a page, which cannot check statements itself. An officer who does not
// trust this node fetches the notices and audits them.
func (s *Server) getAudit(ctx context.Context, _ *struct{}) (report audit.Report, err error) {
	held, err := s.listNotices(ctx, nil)
	if err != nil {
		return report, err
	}
	callerOf(ctx).class = schedule.Background
	err = s.work(ctx, func() error {
		report = audit.Statements(s.node.Charter(), held.Notices)
		report.Settled = report.Settled && !held.Behind
		return s.node.ViewStale(func(view ledger.View) error {
			if view.Fenced() {
				report.NoteRestored(s.node.Region())
			}
			return nil
		})
	})
	return report, err
}

// handIn reads the body before it queues, so that a slow sender holds no turn.
func (s *Server) handIn(limit int64, take func(context.Context, []byte) (client.Delivery, error)) handler {
	return func(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
		raw, err := s.readBody(w, r, limit)
		if err != nil {
			return err
		}
		ctx, release := s.holding(ctx, raw)
		defer release()
		var delivery client.Delivery
		err = limited(ctx, s.handIns, func() (err error) {
			delivery, err = take(ctx, raw)
			callerOf(ctx).hasRead = !errors.Is(err, replica.ErrBusy)
			return err
		})
		if err != nil {
			return err
		}
		if !s.second(ctx) {
			return errUnknown
		}
		return writeJSON(w, delivery)
	}
}

func (s *Server) takeNotice(ctx context.Context, raw []byte) (client.Delivery, error) {
	if err := s.node.Notice(ctx, raw); err != nil {
		return client.Delivery{}, err
	}
	// A region that has mended a fork passes over every earlier amendment, applied or not.
	amendment, err := charter.ReadAmendment(raw)
	if err == nil && s.node.Charter().At(amendment.Number).MadeBy().Hash() != amendment.Hash() {
		return client.Delivery{}, refuse(client.CodeCannot, "the region has not applied this amendment, and never will: another took the number %d, and that fork has been mended", amendment.Number).
			hint("if the charter lacks this change, the trustees must draft it again")
	}
	return client.Delivery{}, nil
}

func (s *Server) takeSlice(ctx context.Context, raw []byte) (client.Delivery, error) {
	counts, err := s.node.Import(ingress.WithCaller(ctx, callerOf(ctx).host), raw)
	if err == nil && counts.Duplicates > 0 && s.isClosed(raw) {
		return client.Delivery{}, refuse(client.CodeCannot, "the trustees have closed that stream, so nothing more of it is taken in").
			hint("only the accounts' histories show whether it was paid; a true export that was not goes back to its payer")
	}
	return client.Delivery{
		Imported: uint64(counts.Credited), Refused: uint64(counts.Refused), Duplicates: uint64(counts.Duplicates),
		Held: uint64(counts.Waiting), Control: uint64(counts.Control),
	}, err
}

// isClosed reports whether a slice that verified is of a closed generation. The ledger
// counts all those as duplicates, even one that is forged or never arrived.
func (s *Server) isClosed(slice []byte) bool {
	header, _ := certificate.Peek(slice)
	held, stream := s.node.Charter(), header.Checkpoint.Stream
	return header.Records.First < certificate.Floor(held.Region(stream.Source).Generation+held.Region(stream.Destination).Generation)
}
