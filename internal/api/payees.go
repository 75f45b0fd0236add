package api

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/store"
)

// scanAge is how old the name and state that a scan shows may be. The ledger judges the payment itself.
const scanAge = time.Second

var payeeRoute = route{
	pattern: "GET /v1/payees/{address}", name: "payee", summary: "Confirm an address before paying it",
	access: optional, reads: true, urgent: true, gives: client.Payee{},
}

func (s *Server) addPayeeRoute() {
	s.handle(payeeRoute, s.servePayee, addressInPath(), &huma.Param{
		Name: "recent", In: "query", Schema: &huma.Schema{Type: huma.TypeBoolean},
		Description: "A name and a state that are up to a second old will do. That is quicker, and suits a payer about to pay",
	})
}

func (s *Server) servePayee(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	defer leaveCore(ctx)
	if s.node.Lagging() {
		httpd.ExpectNoMore(ctx)
		return errUnavailable // The payment would be turned away too, so the phone may as well move now.
	}
	recent, err := flagIn(r, "recent")
	if err != nil {
		return err
	}
	payee, err := s.findPayee(ctx, r.PathValue("address"), recent)
	if err != nil {
		return err
	}
	body, err := s.encode(ctx, payeeRoute, &payee)
	if err != nil {
		return err
	}
	leaveCore(ctx)
	if !s.second(ctx) {
		return errUnavailable
	}
	w.Header()["Content-Type"] = jsonHeader
	w.Header()["Cache-Control"] = noStoreHeader
	w.Write(body)
	return nil
}

// findPayee catches up unless a recent answer will do. Even then it does so before it
// denies an account or a name, since either account may have been opened just now.
func (s *Server) findPayee(ctx context.Context, address string, recent bool) (client.Payee, error) {
	if recent && s.node.CurrentWithin(scanAge) {
		if payee, stranger, err := s.peekPayee(ctx, address); err == nil && !stranger {
			return payee, nil
		}
	}
	if err := s.catchUp(ctx); err != nil {
		return client.Payee{}, err
	}
	payee, _, err := s.peekPayee(ctx, address)
	return payee, err
}

// peekPayee is needed by every payment, so it reads only memory unless the key is a stranger's.
// It reports whether there was a pass, and that of nobody who may be told names.
func (s *Server) peekPayee(ctx context.Context, text string) (out client.Payee, stranger bool, err error) {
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

func (s *Server) firstAccountOf(ctx context.Context, key charter.Key) (first charter.AccountID, found bool, err error) {
	err = s.peek(ctx, func(view *store.View) error {
		if sound, _ := s.accountsOf(view, key); len(sound) > 0 {
			first = sound[0]
			found = true
		}
		return nil
	})
	return first, found, err
}
