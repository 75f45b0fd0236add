package api

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
)

var reasons = map[certificate.Verdict]string{
	certificate.Cancelled:    "it was cancelled in time",
	certificate.UnknownPayee: "there is no such payee",
	certificate.ClosedPayee:  "the payee's account is closed",
	certificate.TooLate:      "it arrived after its deliver-by date",
	certificate.Overflow:     "the amount was more than could be held there",
	certificate.Recalled:     "the purse had been sent home",
	certificate.Stranded:     "the trustees closed its stream before it arrived",
}

func (s *Server) export(e ledger.Export) client.Export {
	out := client.Export{
		ID:     client.ExportID{Source: s.node.Region(), Destination: e.Destination, Index: e.Index},
		Amount: e.Record.Amount, Purpose: e.Record.Purpose.String(), Memo: e.Record.Memo, Order: e.Order, Refunds: e.Refunds,
		Region: s.node.Charter().RegionName(e.Destination),
		Time:   e.Made, DeliverBy: e.Record.DeliverBy, Settled: e.Settled,
	}
	// A purse's number is chosen where it is held.
	if purpose := e.Record.Purpose; purpose != certificate.Purse && purpose != certificate.Grant {
		out.Payee = s.format(charter.Address{Region: e.Destination, Account: e.Record.Payee})
	}
	switch e.State {
	case ledger.Pending: // It may not have left, or be held by a cap, or be credited already.
		out.State, out.Words = client.ExportPending, "waiting to hear from "+out.Region
	case ledger.Cancelling:
		out.State, out.Words = client.ExportCancelling, "asked to cancel; it comes back unless it reached "+out.Region+" first"
	case ledger.Delivered:
		out.State, out.Words = client.ExportImported, "arrived"
	case ledger.Refunded:
		out.State, out.Reason, out.Words = client.ExportRefunded, e.Reason.String(), "returned: "+reasons[e.Reason]
	}
	return out
}

func (s *Server) purses(view *store.View, account charter.AccountID) []client.Purse {
	purses := []client.Purse{}
	for _, region := range view.Purses(account) {
		purses = append(purses, client.Purse{Region: s.node.Charter().RegionName(region)})
	}
	return purses
}

func (s *Server) standings(view *store.View, account charter.AccountID) []client.Standing {
	network, all := s.node.Charter(), []client.Standing{}
	for _, paid := range view.Standings(account) {
		all = append(all, client.Standing{
			From: s.address(account), To: network.RegionName(paid.Region),
			Cap: paid.Cap, Granted: paid.Granted, Low: paid.Low, High: paid.High, Ended: paid.Ended,
		})
	}
	for _, held := range view.Allowances(account) {
		all = append(all, client.Standing{
			From: s.format(held.From), To: s.region().Name,
			Low: held.Low, High: held.High, Asked: held.Asked, Ended: held.Ended,
		})
	}
	return all
}
