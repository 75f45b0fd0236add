package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/durable"
	"kestrelsound.coop/islandline/internal/webhook"
)

type webhooksCommand struct {
	URL   string `arg:"" help:"The shop's endpoint."`
	State string `placeholder:"DIR" help:"Keeps the secret and what has been sent. Each endpoint needs its own. Default: webhooks/ADDRESS in --dir."`
}

func (c webhooksCommand) Run(s *session, member *actor) error {
	forwarder := webhook.Forwarder{Ledger: member.Client, Log: s.serviceLog(slog.LevelInfo, false)}
	accounts, err := s.awaitForwarded(member, forwarder.Log)
	if accounts == nil {
		return err
	}
	dir := c.stateDir(s, accounts)
	if err := durable.MakeDir(durable.Local, dir, 0o700); err != nil {
		return err
	}
	secretFile := filepath.Join(dir, "secret")
	if forwarder.Endpoint, err = webhook.NewEndpoint(c.URL, secretFile); err != nil {
		return err
	}
	fmt.Fprintf(s.stderr, "The shop checks each webhook with the secret in %s\n", secretFile)
	forwarder.Dir = filepath.Join(dir, "sent")
	for {
		last := len(accounts) - 1
		forwarder.Replaced, forwarder.Account, forwarder.Address = accounts[:last], accounts[last].ID, accounts[last].Address
		ended := forwarder.Run(s.ctx)
		if !client.Declined(ended) {
			return ended
		}
		// A purse that is replaced ends its feed as if the key were revoked.
		now, err := s.awaitForwarded(member, forwarder.Log)
		if now == nil {
			return err
		}
		if slices.Equal(now, accounts) {
			return ended
		}
		accounts = now
	}
}

// stateDir keeps to the directory of a purse that has been replaced, since the shop has its secret.
func (c webhooksCommand) stateDir(s *session, accounts []webhook.Account) string {
	if c.State != "" {
		return c.State
	}
	for _, account := range slices.Backward(accounts) {
		if dir := s.path("webhooks", account.Address); exists(dir) {
			return dir
		}
	}
	return s.path("webhooks", accounts[len(accounts)-1].Address)
}

// awaitForwarded is forwarded, however long the region is away. It returns nothing if the command is stopped.
func (s *session) awaitForwarded(member *actor, log *slog.Logger) ([]webhook.Account, error) {
	for {
		accounts, err := s.forwarded(*member)
		if !errors.Is(err, client.ErrBusy) {
			return accounts, err
		}
		select {
		case <-s.ctx.Done():
			return nil, nil
		case <-time.After(time.Second):
			log.Warn(webhook.RegionSilent, "error", err)
		}
	}
}

// forwarded returns the accounts whose lines a shop is told of. For a travel purse, those are the replaced ones and then the present one.
func (s *session) forwarded(member actor) (accounts []webhook.Account, _ error) {
	account, err := member.Account(s.patience(), member.account)
	if err == nil && account.Home != "" && !slices.ContainsFunc(account.Keys, func(held client.AccountKey) bool { return held.Key == member.key.Public() }) {
		account, err = s.successor(member, account)
	}
	if err != nil {
		return nil, err
	}
	for _, written := range append(account.Replaced, account.Address) {
		address, err := s.charter.ParseAddress(written)
		if err != nil {
			return nil, err
		}
		accounts = append(accounts, webhook.Account{ID: address.Account, Address: written})
	}
	return accounts, nil
}

func (s *session) successor(traveller actor, replaced client.Account) (client.Account, error) {
	traveller.key.Account = replaced.Home
	addresses, err := traveller.FindAccounts(s.patience())
	if err != nil {
		return client.Account{}, err
	}
	present, err := s.findPurse(&traveller, addresses)
	if err != nil {
		return client.Account{}, err
	}
	return present.Account(s.patience(), present.account)
}
