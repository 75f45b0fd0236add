package cli

import (
	"cmp"
	"fmt"
	"log/slog"
	"path/filepath"

	"kestrelsound.coop/islandline/internal/durable"
	"kestrelsound.coop/islandline/internal/webhook"
)

type webhooksCommand struct {
	URL   string `arg:"" help:"The shop's endpoint."`
	State string `placeholder:"DIR" help:"Keeps the secret and what has been sent. Each endpoint needs its own. Default: webhooks/ADDRESS in --dir."`
}

func (c webhooksCommand) Run(s *session, member *actor) error {
	address := s.addressOf(member)
	dir := cmp.Or(c.State, s.path("webhooks", address))
	if err := durable.MakeDir(durable.Local, dir, 0o700); err != nil {
		return err
	}
	secretFile := filepath.Join(dir, "secret")
	endpoint, err := webhook.NewEndpoint(c.URL, secretFile)
	if err != nil {
		return err
	}
	fmt.Fprintf(s.stderr, "The shop checks each webhook with the secret in %s\n", secretFile)
	forwarder := webhook.Forwarder{
		Ledger: member.Client, Account: member.account, Address: address, Endpoint: endpoint,
		Dir: filepath.Join(dir, "sent"), Log: s.serviceLog(slog.LevelInfo, false),
	}
	return forwarder.Run(s.ctx)
}
