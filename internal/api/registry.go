package api

import (
	"context"
	"fmt"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/store"
)

func (s *Server) getMembers(ctx context.Context, in *struct {
	After uint32 `query:"after" doc:"The next of the page before"`
}) (page client.MemberPage, err error) {
	page.Members = []client.Member{}
	err = s.readAsRegistrar(ctx, func(view *store.View) {
		read := 0
		for account := range view.AccountsFrom(in.After) {
			if !account.Visitor() && len(account.Keys) > 0 {
				page.Members = append(page.Members, client.Member{
					Address: s.address(account.ID), Name: account.Name, Key: account.Keys[0].Key, Closed: account.Closed,
				})
			}
			if read++; read == client.MaxPage {
				page.Next = fmt.Sprint(in.After + client.MaxPage)
				break
			}
		}
	})
	return page, err
}
