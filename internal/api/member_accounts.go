package api

import (
	"context"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func (s *memberAPI) addAccountRoutes() {
	serve(s.Server, s.reading("/v1/accounts", "accounts", "List the accounts that the pass's key belongs to"), s.findAccounts)
	account := s.reading("/v1/accounts/{address}", "account", "Read a balance and all that is pending, at one instant")
	account.gives = client.Account{}
	view := func(ctx context.Context, address string) (any, error) { return s.getAccount(ctx, address) }
	s.batcher.add(memberRoute{route: account, view: view}, addressInPath())
	serve(s.Server, s.reading("/v1/accounts/{address}/orders/{id}", "receipt", "Find what became of an order"), s.getReceipt)
	s.addPayeeRoute()
}

// mostAccountsOfAKey bounds a lookup, since another region can list a key in all its purses.
const mostAccountsOfAKey = 256

func (s *memberAPI) findAccounts(ctx context.Context, in *struct {
	Home string `query:"home" doc:"Find only the travel purse of the account at this address"`
}) (found client.Accounts, err error) {
	found.Addresses = []string{}
	err = s.read(ctx, func(view *store.View) error {
		accounts, err := s.search(view, bearer(ctx), in.Home)
		for _, account := range accounts {
			found.Addresses = append(found.Addresses, s.address(account))
		}
		return err
	})
	return found, err
}

// search gives purses in doubt only for want of any other, since those that a thief
// made up stay so for ever.
func (s *memberAPI) search(view *store.View, key charter.Key, home string) ([]charter.AccountID, error) {
	if home != "" {
		return s.purseOf(view, key, home)
	}
	sound, doubted := s.accountsOf(view, key)
	if len(sound) == 0 {
		return doubted, nil
	}
	return sound, nil
}

func (s *memberAPI) purseOf(view *store.View, key charter.Key, home string) ([]charter.AccountID, error) {
	address, err := s.node.Charter().ParseAddress(home)
	if err != nil {
		return nil, err
	}
	id, found := view.Visitor(address)
	purse, _ := view.Account(id)
	if !found || !purse.Visitor() || !s.mayRead(view.View, purse, key) {
		return nil, nil
	}
	return []charter.AccountID{id}, nil
}

// accountsOf sets apart the purses in doubt, whose keys may be a thief's.
func (s *memberAPI) accountsOf(view *store.View, key charter.Key) (sound, doubted []charter.AccountID) {
	for _, id := range view.AccountsOf(key, mostAccountsOfAKey) {
		if account, _ := view.Account(id); view.InDoubt(account) {
			doubted = append(doubted, id)
		} else {
			sound = append(sound, id)
		}
	}
	if slices.Contains(s.regionIn(view.View).Treasurers, key) {
		sound = append(sound, charter.Treasury)
	}
	return sound, doubted
}

func (s *memberAPI) getAccount(ctx context.Context, address string) (out client.Account, err error) {
	err = s.readAccount(ctx, address, func(view *store.View, account ledger.Account) error {
		out = s.summary(view, account)
		out.Replaced, out.ReplacedOthers = s.replacedBy(view, account, bearer(ctx))
		return nil
	})
	return out, err
}

// replacedBy returns the purses that an account has replaced and a key may read, and whether there are more that ever held a load.
func (s *memberAPI) replacedBy(view *store.View, account ledger.Account, key charter.Key) (addresses []string, more bool) {
	others := view.OtherPurses(&account)
	if account.Retired || len(others) == 0 {
		return nil, false
	}
	readable := view.FormerPurses(account, key, mostAccountsOfAKey)
	for _, id := range readable {
		addresses = append(addresses, s.address(id))
	}
	return addresses, slices.ContainsFunc(others, func(id charter.AccountID) bool {
		other, _ := view.Account(id)
		return other.Loaded && !slices.Contains(readable, id)
	})
}

func (s *memberAPI) summary(view *store.View, account ledger.Account) client.Account {
	count, amount := view.PendingTotal(account.ID)
	pending := []client.Export{}
	if count > 0 {
		pending = s.pending(view, account, client.ExportID{}, defaultPage).Exports
	}
	return client.Account{
		Address: s.address(account.ID), Name: account.Name, State: stateOf(view, account), Frozen: isFrozen(view, account), Fenced: view.Fenced() || view.OnHold(),
		Balance: view.Balance(account.ID), Seq: view.Postings(account.ID), History: view.HistoryName(),
		PendingCount: int(count), PendingAmount: amount, Pending: pending,
		Home: s.format(account.Home), Anchor: account.Anchor, Limit: s.limitOf(view, &account),
		Keys: keysOf(account), Purses: s.purses(view, account.ID), Standing: s.standings(view, account.ID), Unreconciled: view.Withheld(s.node.Charter()),
	}
}

func (s *memberAPI) limitOf(view *store.View, account *ledger.Account) *client.Limit {
	now := s.node.Now()
	if network := s.node.Charter(); account.ID == charter.Treasury && network.TreasuryLimit != 0 {
		return &client.Limit{Daily: network.TreasuryLimit, Left: view.LeftAlone(network, now)}
	}
	daily := account.Limit.At(now)
	if daily == 0 {
		return nil
	}
	limit := &client.Limit{Daily: daily, Left: view.LeftToday(account, now)}
	if now < account.Limit.From {
		limit.Raise = &client.Raise{Daily: account.Limit.Raised, From: account.Limit.From}
	}
	return limit
}

func stateOf(view *store.View, account ledger.Account) string {
	switch {
	case account.Closed:
		return "closed"
	case isFrozen(view, account):
		return "frozen"
	}
	return "open"
}

func isFrozen(view *store.View, account ledger.Account) bool {
	return account.Frozen || account.FrozenAtHome || view.InDoubt(account)
}

func keysOf(account ledger.Account) []client.AccountKey {
	keys := []client.AccountKey{}
	for _, key := range account.Keys {
		if !key.Revoked {
			keys = append(keys, client.AccountKey{Key: key.Key, ReadOnly: key.ReadOnly, Confined: key.Confined})
		}
	}
	return keys
}

func (s *memberAPI) purses(view *store.View, account charter.AccountID) []client.Purse {
	purses := []client.Purse{}
	for _, region := range view.Purses(account) {
		purses = append(purses, client.Purse{
			Region:   s.node.Charter().RegionName(region),
			Anchor:   view.Deed(account, region).Anchor(charter.Address{Region: view.Region(), Account: account}),
			Recalled: view.Recalled(account, region),
		})
	}
	return purses
}

func (s *memberAPI) standings(view *store.View, account charter.AccountID) []client.Standing {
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

func (s *memberAPI) getReceipt(ctx context.Context, in *struct {
	AddressParam
	ID string `path:"id"`
}) (out client.Receipt, err error) {
	id, err := order.ParseID(in.ID)
	if err != nil {
		return out, refuse(client.CodeMalformed, "%v", err)
	}
	var decision ledger.Decision
	err = s.readAccount(ctx, in.Address, func(view *store.View, account ledger.Account) error {
		var decided bool
		if decision, decided = view.DecisionFor(bearer(ctx), account.ID, id); !decided {
			if id.IsPayroll() { // A program of level 2 asks this before it pays a payroll, under whatever id.
				return refuse(client.CodeCannot, "%v", ledger.NeedsRun)
			}
			return refuse(client.CodeNotFound, "no order has been decided under that id").
				hint("one may still be on its way: send it again to be sure")
		}
		out, err = s.receipt(decision.Order, decision.Receipt)
		if giver, _ := view.Account(decision.Order.Account); giver.ID != account.ID && !s.mayRead(view.View, giver, bearer(ctx)) {
			out.Balance, out.BalanceWithheld = 0, true
		}
		return err
	})
	if err == nil {
		err = s.node.ConfirmCopied(ctx, decision.Order, decision.Receipt)
	}
	return out, err
}
