package api

import (
	"cmp"
	"context"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
)

// readAsRegistrar is read for the bearer of a key that the very view names as a registrar's.
func (s *officerAPI) readAsRegistrar(ctx context.Context, read func(*store.View)) error {
	return s.read(ctx, func(view *store.View) error {
		if !slices.Contains(s.regionIn(view.View).Registrars, bearer(ctx)) {
			return refuse(client.CodeForbidden, "this needs the key of one of %s's registrars", s.region().Name)
		}
		read(view)
		return nil
	})
}

func (s *officerAPI) getInvitations(ctx context.Context, in *struct {
	After string `query:"after" doc:"The key of the last invitation on the page before"`
	Limit int    `query:"limit" minimum:"0" maximum:"1000" doc:"0 means 100"`
}) (page client.InvitationPage, err error) {
	var after charter.Key
	if in.After != "" && after.UnmarshalText([]byte(in.After)) != nil {
		return page, refuse(client.CodeMalformed, "after is an invitation's key, of 64 hexadecimal digits")
	}
	page.Invitations = []client.Invitation{}
	err = s.readAsRegistrar(ctx, func(view *store.View) {
		for invited := range view.Invitations(after, s.regionIn(view.View), s.node.Now(), s.node.Elapsed()) {
			page.More = len(page.Invitations) == cmp.Or(in.Limit, defaultPage)
			if page.More {
				break
			}
			page.Invitations = append(page.Invitations, s.invitation(invited))
		}
	})
	return page, err
}

func (s *officerAPI) invitation(invited ledger.Invitation) client.Invitation {
	out := client.Invitation{Key: invited.Key, Name: invited.Name, By: invited.By, Until: invited.Until, State: "open"}
	switch {
	case invited.Opened != 0:
		out.State = "used"
		out.Opened = s.address(invited.Opened)
	case invited.Ended:
		out.State = "ended"
	}
	return out
}
