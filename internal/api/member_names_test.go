package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

func TestAMemberCannotListNamesByCountingNorByPayingEveryone(t *testing.T) {
	r := start(t)
	const first, count = charter.AccountID(5), 150
	var crowd order.Open
	var alms order.PayMany
	for id := first; id < first+count; id++ {
		crowd.Members = append(crowd.Members, order.Member{Key: r.Member(id).Key(), Name: fmt.Sprint("Member ", id)})
		alms.Shares = append(alms.Shares, order.Share{To: id, Amount: 1})
	}
	r.decree(crowd, r.officers.Registrars[0])
	// A client gives up on a slow attempt, which may yet reach the node and use up a name. These requests wait.
	namesTold := func(asker *charter.Secret) (told int) {
		pass := r.pass(asker)
		for _, share := range alms.Shares {
			var payee client.Payee
			nodetest.Eventually(t, "the node to look up a payee", func(context.Context) bool {
				got := r.request("GET /v1/payees/"+r.address(share.To), pass, nil)
				if got.StatusCode == http.StatusTooManyRequests || got.StatusCode == http.StatusServiceUnavailable {
					return false
				}
				if got.StatusCode != http.StatusOK || json.Unmarshal(got.body, &payee) != nil {
					t.Fatalf("got %s: %s", got.Status, got.body)
				}
				return true
			})
			if payee.NameWithheld == (payee.Name != "") || payee.State != "open" {
				t.Fatalf("got %+v", payee)
			}
			if payee.Name != "" {
				told++
			}
		}
		return told
	}
	newKey := charter.NewSecret()
	r.give(alice, order.AddKey{Key: newKey.Key()})
	got := [...]int{namesTold(r.Member(alice)), namesTold(newKey), namesTold(r.Member(bob)), namesTold(r.officers.Registrars[0])}
	if want := [...]int{100, 1, 100, count}; got != want {
		t.Errorf("a member, her new key, another member and a registrar were told %v names, want %v", got, want)
	}

	r.give(alice, alms)
	r.give(first, order.Pay{To: r.at(alice), Amount: 1})
	lines := must(r.as(alice).History(r.ctx, alice, client.HistoryQuery{NewestFirst: true}))(t).Lines
	if lines[0].Name != "Member 5" || lines[1].Name != "" {
		t.Errorf("only the one who paid her should be named: %+v", lines[:2])
	}
}

func TestARegistrarListsEveryInvitationAndWhatBecameOfIt(t *testing.T) {
	r := start(t)
	registrar := r.officers.Registrars[0]
	want := map[charter.Key]string{}
	var secrets []*charter.Secret
	for i := range 130 {
		secrets = append(secrets, r.Network.Secret("invitation", i))
		r.decree(order.Invite{Invitation: secrets[i].Key(), Days: 1}, registrar)
		want[secrets[i].Key()] = "open"
	}
	withdrawn, used := secrets[0].Key(), secrets[1].Key()
	r.decree(order.Withdraw{Invitation: withdrawn}, registrar)
	want[withdrawn] = "ended"
	want[used] = "used" + must(r.client.As(secrets[1]).Send(r.ctx, charter.Treasury, order.EnrolID(used), order.Enrol{Key: used}))(t).Opened

	got := map[charter.Key]string{}
	var after charter.Key
	for page := (client.InvitationPage{More: true}); page.More; {
		page = must(r.client.As(registrar).Invitations(r.ctx, after))(t)
		for _, invited := range page.Invitations {
			got[invited.Key] += invited.State + invited.Opened
			after = invited.Key
		}
	}
	if !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
