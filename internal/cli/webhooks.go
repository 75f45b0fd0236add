package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/connect/webhook"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

type webhooksCommand struct {
	URL   string `arg:"" help:"The shop's endpoint."`
	State string `placeholder:"DIR" help:"Keeps the secret and what has been sent. Each endpoint needs its own. Default: webhooks/ADDRESS in --dir."`
}

func (c webhooksCommand) Run(s *session) error {
	log := s.serviceLog(slog.LevelInfo, false)
	var member *keyring.Actor
	err := s.persist(log, func() (err error) {
		member, err = s.keys.Member() // For a purse, that asks the region.
		return err
	})
	if member == nil || s.Ctx.Err() != nil {
		return err
	}
	forwarder := webhook.Forwarder{Ledger: member.Client, IsForgotten: s.isForgottenBy(member), Log: log}
	var present *client.Account
	if err == nil {
		present, err = s.awaitForwarded(member, "", forwarder.Log)
	}
	if present == nil {
		return cmp.Or(c.takeBackWithoutAccount(s, member, &forwarder), err)
	}
	dir, err := c.makeStateDir(s, member, present)
	if err != nil {
		return err
	}
	if err := c.useState(&forwarder, dir); err != nil {
		return err
	}
	fmt.Fprintf(s.Stderr, "The shop checks each webhook with the secret in %s\n", filepath.Join(dir, secretFile))
	for {
		var accounts []webhook.Account
		for _, written := range forwardedWith(present) {
			address, err := s.Charter.ParseAddress(written)
			if err != nil {
				return err
			}
			accounts = append(accounts, webhook.Account{ID: address.Account, Address: written})
		}
		last := len(accounts) - 1
		forwarder.Replaced, forwarder.Account, forwarder.Address = accounts[:last], accounts[last].ID, accounts[last].Address
		ended := forwarder.Run(s.Ctx)
		if !client.Declined(ended) {
			return ended
		}
		// A purse that is replaced or forgotten ends its feed as if the key were revoked.
		now, err := s.awaitForwarded(member, present.Home, forwarder.Log)
		if now == nil {
			return cmp.Or(forwarder.TakeBackForgotten(s.Ctx), err)
		}
		if slices.Equal(forwardedWith(now), forwardedWith(present)) {
			return ended
		}
		present = now
	}
}

func (c webhooksCommand) useState(forwarder *webhook.Forwarder, dir string) (err error) {
	forwarder.Dir = filepath.Join(dir, "sent")
	forwarder.Endpoint, err = webhook.NewEndpoint(c.URL, filepath.Join(dir, secretFile))
	return err
}

// takeBackWithoutAccount is for a key that can read no account in the region, since a restore may have forgotten its only one.
func (c webhooksCommand) takeBackWithoutAccount(s *session, member *keyring.Actor, forwarder *webhook.Forwarder) error {
	var addresses []string
	if member.AccountID != charter.Treasury { // which is also the number of a purse that was not found
		addresses = append(addresses, s.keys.AddressOf(member))
	}
	dir := cmp.Or(c.State, s.earlierStateDir(addresses, noteOfPurses(member.Key.Account, member)))
	if dir == "" || !office.Exists(filepath.Join(dir, secretFile)) {
		return nil
	}
	if err := c.useState(forwarder, dir); err != nil {
		return err
	}
	return forwarder.TakeBackForgotten(s.Ctx)
}

// isForgottenBy needs no right to read the account. It says no of an address that is not the region's.
func (s *session) isForgottenBy(member *keyring.Actor) func(context.Context, string) (bool, error) {
	return func(_ context.Context, written string) (bool, error) {
		address, err := s.Charter.ParseAddress(written)
		if err != nil || address.Region != member.Region.ID {
			return false, nil
		}
		if _, err = member.Payee(s.Patience(), address.Account); client.CodeOf(err) == client.CodeNotFound {
			return true, nil
		}
		return false, err
	}
}

// makeStateDir notes whose purses a directory is for, since after a restore no purse may lead to it.
func (c webhooksCommand) makeStateDir(s *session, member *keyring.Actor, account *client.Account) (string, error) {
	note := noteOfPurses(account.Home, member)
	dir := cmp.Or(c.State, s.earlierStateDir(forwardedWith(account), note), s.Path("webhooks", account.Address))
	if err := durable.MakeDir(durable.Local, dir, 0o700); err != nil || account.Home == "" {
		return dir, err
	}
	return dir, durable.WriteFile(filepath.Join(dir, purseNote), []byte(note), 0o600)
}

const purseNote, secretFile = "purse", "secret"

func noteOfPurses(home string, member *keyring.Actor) string {
	return fmt.Sprintf("purse of %s in %s", home, member.Region.Name)
}

// earlierStateDir keeps to the directory of a purse that has been replaced or forgotten, since the shop has its secret.
func (s *session) earlierStateDir(addresses []string, note string) string {
	for _, address := range slices.Backward(addresses) {
		if dir := s.Path("webhooks", address); office.Exists(dir) {
			return dir
		}
	}
	dirs, _ := os.ReadDir(s.Path("webhooks")) // There may be none yet.
	for _, dir := range dirs {
		if noted, _ := durable.ReadFile(s.Path("webhooks", dir.Name(), purseNote)); string(noted) == note {
			return s.Path("webhooks", dir.Name())
		}
	}
	return ""
}

// awaitForwarded is forwarded, however long the region is away, or the purse in doubt. It returns nothing if the command is stopped.
func (s *session) awaitForwarded(member *keyring.Actor, home string, log *slog.Logger) (present *client.Account, err error) {
	err = s.persist(log, func() error {
		account, err := s.forwarded(*member, home)
		if err == nil {
			present = &account
		}
		return err
	})
	return present, err
}

// persist closes what each try has opened before it makes the next, since an outage may last for days.
func (s *session) persist(log *slog.Logger, ask func() error) error {
	closeSince := s.Mark()
	return webhook.Persist(s.Ctx, log, func() error {
		closeSince()
		return ask()
	})
}

// forwarded returns the account whose feed a shop is told of. For a travel purse that is the present one, and home is whose it is, if that is known.
func (s *session) forwarded(member keyring.Actor, home string) (client.Account, error) {
	account, err := member.Account(s.Patience(), member.AccountID)
	isReplaced := err == nil && account.Home != "" && !slices.ContainsFunc(account.Keys, func(held client.AccountKey) bool { return held.Key == member.Key.Public() })
	if isReplaced || client.Declined(err) && !keyring.IsInDoubt(err) && home != "" {
		return s.keys.PresentPurse(member, cmp.Or(account.Home, home))
	}
	return account, err
}

// forwardedWith returns the addresses of the purses that an account has replaced, and then its own.
func forwardedWith(account *client.Account) []string {
	return append(slices.Clip(account.Replaced), account.Address)
}
