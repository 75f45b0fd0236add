package api

import (
	"context"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/store"
)

// scanAge is how old the name and state that a scan shows may be. The ledger judges the payment itself.
const scanAge = time.Second

func (s *memberAPI) addPayeeRoute() {
	s.batcher.add(memberRoute{route: route{
		pattern: "GET /v1/payees/{address}", name: "payee", summary: "Confirm an address before paying it",
		access: optional, reads: true, gives: client.Payee{},
	}}, addressInPath(), &huma.Param{
		Name: "recent", In: "query", Schema: &huma.Schema{Type: huma.TypeBoolean},
		Description: "A name and a state that are up to a second old will do. That is quicker, and suits a payer about to pay",
	})
}

// scan makes the body of a scan's answer, which is yet to be seconded.
func (m *batcher) scan(c *call) error {
	if m.node.Lagging() {
		c.client.ExpectNoMore()
		return errUnavailable // The payment would be turned away too, so the phone may as well move now.
	}
	recent, err := flagIn(c.query, "recent")
	if err != nil {
		return err
	}
	payee, err := m.server.findPayee(c, c.address, recent)
	if err == nil {
		c.body, err = m.server.encode(c, c.route.route, &payee)
	}
	return err
}

// findPayee catches up unless a recent answer will do. Even then it does so before it
// denies an account or a name, since either account may have been opened just now.
func (s *memberAPI) findPayee(ctx context.Context, address string, recent bool) (client.Payee, error) {
	if recent && s.node.CurrentWithin(scanAge) {
		if payee, stranger, err := s.peekPayee(ctx, address); err == nil && !stranger {
			return payee, nil
		}
	}
	if callerOf(ctx).inCompany {
		return client.Payee{}, errWouldWait
	}
	if err := s.catchUp(ctx); err != nil {
		return client.Payee{}, err
	}
	payee, _, err := s.peekPayee(ctx, address)
	return payee, err
}

// peekPayee is needed by every payment, so it reads only memory unless the key is a stranger's.
// It reports whether there was a pass, and that of nobody who may be told names.
func (s *memberAPI) peekPayee(ctx context.Context, text string) (out client.Payee, stranger bool, err error) {
	network := s.node.Charter()
	address, err := network.ParseAddress(text)
	if err != nil {
		return out, false, err
	}
	out = client.Payee{Address: s.format(address), Region: network.Region(address.Region).Name, State: "elsewhere"}
	if address.Region != s.node.Region() {
		return out, false, nil
	}
	if err := s.beginRead(ctx); err != nil {
		return out, false, err
	}
	key := bearer(ctx)
	isOfficer := slices.Contains(s.region().Registrars, key) || slices.Contains(s.region().Treasurers, key)
	found, err := s.node.FindPayee(address.Account, key)
	account, asker, isMember := found.Account, found.Asker, found.AskerKnown
	switch {
	case err != nil:
		return out, false, errUnavailable
	case !found.Exists:
		return out, false, refuse(client.CodeNotFound, "%s has no such account", out.Region)
	case key == charter.Key{}:
		isMember = false
	case !isMember && !isOfficer:
		asker, isMember, err = s.firstAccountOf(ctx, key)
		stranger = !isMember
	}
	out.State = "open"
	if account.Closed {
		out.State = "closed"
	}
	out.Frozen = isOfficer && (account.Frozen || account.FrozenAtHome)
	if isOfficer || isMember && s.namesTold.allow(asker, account.ID, time.Since(started)) {
		out.Name = account.Name
		if account.Visitor() {
			out.Visitor = network.RegionName(account.Home.Region)
		}
	} else {
		out.NameWithheld = isMember
	}
	return out, stranger, err
}

func (s *memberAPI) firstAccountOf(ctx context.Context, key charter.Key) (first charter.AccountID, found bool, err error) {
	if callerOf(ctx).inCompany {
		return 0, false, errWouldWait
	}
	err = s.peek(ctx, func(view *store.View) error {
		if sound, _ := s.accountsOf(view, key); len(sound) > 0 {
			account, _ := view.Account(sound[0])
			first, found = account.FirstPurse(), true
		}
		return nil
	})
	return first, found, err
}
