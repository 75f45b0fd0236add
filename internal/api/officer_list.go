package api

import (
	"context"
	"slices"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
)

func (s *officerAPI) addListRoute() {
	serve(s.Server, route{pattern: "GET /v1/officers", name: "officers", summary: "List the region's officers, and who is suspended", access: officer}, s.listOfficers)
}

func (s *officerAPI) listOfficers(ctx context.Context, _ *struct{}) (out client.Officers, err error) {
	err = s.read(ctx, func(view *store.View) error {
		out.Officers = nil
		region, all := s.entryIn(s.charterOf(view.View)), view.Suspensions()
		for _, key := range region.Officers() {
			listed := client.Officer{Key: key, Offices: region.OfficesOf(key), Suspensions: view.TimesSuspended(key)}
			if at := slices.IndexFunc(all.Standing, func(s ledger.Suspension) bool { return s.Officer == key }); at >= 0 {
				listed.SuspendedAt, listed.By = all.Standing[at].Since, all.Standing[at].By
			}
			for _, request := range all.Requests {
				if request.Officer == key && request.Waits(s.node.Now()) {
					listed.By = append(listed.By, request.By)
				}
			}
			out.Officers = append(out.Officers, listed)
		}
		return nil
	})
	return out, err
}
