package api

import (
	"context"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
)

func (s *officerAPI) getMembers(ctx context.Context, in *struct {
	After uint32 `query:"after" doc:"The next of the page before"`
	Key   string `query:"key" doc:"List only the accounts that have or once had this key"`
}) (page client.MemberPage, err error) {
	var key charter.Key
	if err := key.UnmarshalText([]byte(in.Key)); err != nil && in.Key != "" {
		return page, client.NewProblem(client.CodeMalformed, err.Error())
	}
	page.Members = []client.Member{}
	err = s.readAsRegistrar(ctx, func(view *store.View) {
		if in.Key != "" {
			for _, account := range view.EverHeldBy(key) {
				page.Members = append(page.Members, s.member(account))
			}
			return
		}
		read := 0
		for account := range view.AccountsFrom(in.After) {
			if !account.Visitor() && len(account.Keys) > 0 {
				page.Members = append(page.Members, s.member(account))
			}
			if read++; read == client.MaxPage {
				page.Next = fmt.Sprint(in.After + client.MaxPage)
				break
			}
		}
	})
	return page, err
}

func (s *officerAPI) member(account ledger.Account) client.Member {
	member := client.Member{Address: s.address(account.ID), Name: account.Name, Key: account.Keys[0].Key, Revoked: account.Keys[0].Revoked, Closed: account.Closed}
	for _, later := range account.Keys[1:] {
		if !later.Revoked && !later.ReadOnly {
			member.LaterKeys = append(member.LaterKeys, later.Key)
		}
	}
	return member
}
