package api

import (
	"context"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
)

func (s *memberAPI) addExportRoutes() {
	const exports = "/v1/accounts/{address}/exports"
	serve(s.Server, s.reading(exports, "pendingExports", "List the exports that are pending"), s.listPending)
	serve(s.Server, s.reading(exports+"/{id}", "export", "Follow one export"), s.getExport)
	serve(s.Server, s.reading(exports+"/{id}/refusal", "refusal", "Fetch the destination's signed refusal"), s.getRefusal)
	certifying := s.reading(exports+"/{id}/certificate", "certificate", "Fetch an export's certificate")
	certifying.limiter = s.proofs
	certifying.reads = false // It must keep no core while other nodes sign.
	serve(s.Server, certifying, s.getCertificate)
}

type exportPath struct {
	AddressParam
	ID string `path:"id" example:"3-7-1042"`
}

func parseExportID(text string) (id client.ExportID, err error) {
	if err := id.UnmarshalText([]byte(text)); err != nil {
		return id, refuse(client.CodeMalformed, "%v", err)
	}
	return id, nil
}

type pendingQuery struct {
	AddressParam
	After string `query:"after" doc:"The id of the last export already seen"`
}

func (s *memberAPI) listPending(ctx context.Context, in *pendingQuery) (page client.ExportPage, err error) {
	var from client.ExportID
	if in.After != "" {
		if from, err = parseExportID(in.After); err != nil {
			return page, err
		}
		from.Index++
	}
	err = s.readAccount(ctx, in.Address, func(view *store.View, account ledger.Account) error {
		page = s.pending(view, account, from, client.MaxPage)
		return nil
	})
	return page, err
}

func (s *memberAPI) pending(view *store.View, account ledger.Account, from client.ExportID, limit int) client.ExportPage {
	page := client.ExportPage{Exports: []client.Export{}}
	var destination charter.RegionID
	var held certificate.Intervals
	for export := range view.PendingFrom(account.ID, from.Destination, from.Index) {
		if page.More = len(page.Exports) == limit; page.More {
			break
		}
		if export.Destination != destination {
			destination, held = export.Destination, view.Held(export.Destination)
		}
		page.Exports = append(page.Exports, s.export(export, held))
	}
	return page
}

// readExport is readAccount for an export of the account, or of a purse that it replaced.
func (s *memberAPI) readExport(ctx context.Context, in *exportPath, read func(*store.View, ledger.Export) error) error {
	id, err := parseExportID(in.ID)
	if err != nil {
		return err
	}
	return s.readAccount(ctx, in.Address, func(view *store.View, account ledger.Account) error {
		export, found := view.Export(id.Destination, id.Index)
		if !found || id.Source != s.node.Region() || !isOwn(view, account, export, bearer(ctx)) {
			return refuse(client.CodeNotFound, "the account made no export %s", id)
		}
		return read(view, export)
	})
}

func isOwn(view *store.View, account ledger.Account, export ledger.Export, key charter.Key) bool {
	if export.Record.Payer == account.ID {
		return true
	}
	payer, _ := view.Account(export.Record.Payer)
	return payer.Retired && payer.Home == account.Home && view.MayReadRetired(payer, key)
}

func (s *memberAPI) getExport(ctx context.Context, in *exportPath) (out client.Export, err error) {
	err = s.readExport(ctx, in, func(view *store.View, export ledger.Export) error {
		var held certificate.Intervals
		if export.State == ledger.Pending {
			held = view.Held(export.Destination)
		}
		out = s.export(export, held)
		return nil
	})
	return out, err
}

func (s *memberAPI) getRefusal(ctx context.Context, in *exportPath) (proof []byte, err error) {
	err = s.readExport(ctx, in, func(view *store.View, export ledger.Export) error {
		if view.PredatesOpening(export.Destination, export.Index) {
			return refuse(client.CodeNotFound, "it was settled under an earlier release, whose proofs only that release can read")
		}
		var refused bool
		if proof, refused = view.RefusalProof(export.Destination, export.Index); !refused {
			return refuse(client.CodeNotFound, "no refusal has come: %s", s.export(export, view.Held(export.Destination)).Words)
		}
		return nil
	})
	return proof, err
}

func (s *memberAPI) getCertificate(ctx context.Context, in *exportPath) (proof []byte, err error) {
	var export ledger.Export
	if err := s.readExport(ctx, in, func(_ *store.View, found ledger.Export) error { export = found; return nil }); err != nil {
		return nil, err
	}
	signed, err := s.node.Certify(ctx, certificate.Stream{Source: s.node.Region(), Destination: export.Destination, Kind: certificate.Exports})
	if err != nil {
		return nil, errUnavailable
	}
	if signed[0].Size>>certificate.GenerationLevel != export.Index>>certificate.GenerationLevel {
		return nil, refuse(client.CodeCannot, "the trustees have since closed that export's stream, so it can no longer be delivered")
	}
	if err := s.catchUp(ctx); err != nil { // Signing may have waited long for the backup follower.
		return nil, err
	}
	err = s.work(ctx, func() (err error) {
		if err := s.node.View(func(view *store.View) error {
			export, _ = view.Export(export.Destination, export.Index)
			return nil
		}); err != nil {
			return errUnavailable
		}
		if export.State == ledger.Cancelling {
			return refuse(client.CodeCannot, "that export is being cancelled, and its certificate could arrive ahead of the cancel")
		}
		proof, _, err = s.node.Cut(signed[0], certificate.Interval{First: export.Index, End: export.Index + 1})
		return err
	})
	return proof, err
}

var reasons = map[certificate.Verdict]string{
	certificate.Cancelled:       "it was cancelled in time",
	certificate.UnknownPayee:    "there is no such payee",
	certificate.ClosedPayee:     "the payee's account is closed",
	certificate.TooLate:         "it arrived after its deliver-by date",
	certificate.Overflow:        "there was no room for it there",
	certificate.Recalled:        "the purse had been sent home",
	certificate.NoKey:           "the purse has revoked your key, or the one that added it: load it again, and if that comes back too, add a new device",
	certificate.AlreadyPaid:     "you had already paid that code",
	certificate.AlreadyRefunded: "the payment had gone back already, or with a refund that a restore forgot, this would have been more than the payment",
	certificate.Stranded:        "the trustees closed its stream before it arrived",
}

func (s *memberAPI) export(e ledger.Export, held certificate.Intervals) client.Export {
	out := client.Export{
		ID:     client.ExportID{Source: s.node.Region(), Destination: e.Destination, Index: e.Index},
		Amount: e.Record.Amount, Purpose: e.Record.Purpose.String(), Memo: e.Record.Memo, Order: e.Order, Refunds: e.Refunds,
		Region: s.node.Charter().RegionName(e.Destination),
		Time:   e.Made, DeliverBy: e.Record.DeliverBy, Settled: e.Settled,
	}
	out.About = gloss{Meaning: client.Meaning{Purpose: purposes[e.Record.Purpose]}}.
		withMemo(s.node.Charter().Currency, &ledger.Posting{Amount: out.Amount, Memo: out.Memo}).About
	// A purse's number is chosen where it is held.
	if purpose := e.Record.Purpose; purpose != certificate.Purse && purpose != certificate.Grant {
		out.Payee = s.format(charter.Address{Region: e.Destination, Account: e.Record.Payee})
	}
	switch e.State {
	case ledger.Pending: // It may not have left, or be credited already.
		out.State, out.Words = client.ExportPending, "waiting to hear from "+out.Region
		if out.Held = held.Contains(e.Index); out.Held {
			out.Words = "held by " + out.Region + "'s cap on inflow when last heard; wait for room, or cancel it"
		} else if s.node.FollowerIsMissed() {
			out.Words += "; nothing leaves here while this region's backup follower is away"
		}
	case ledger.Cancelling:
		out.State, out.Words = client.ExportCancelling, "asked to cancel; it comes back unless it reached "+out.Region+" first"
	case ledger.Delivered:
		out.State, out.Words = client.ExportImported, "arrived"
	case ledger.Refunded:
		out.State, out.Reason, out.Words = client.ExportRefunded, e.Reason.String(), "returned: "+reasons[e.Reason]
	}
	return out
}
