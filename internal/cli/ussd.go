package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/connect/ussd"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/language"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

type ussdCommand struct {
	NoPassphrase bool `env:"ISLANDLINE_NO_PASSPHRASE" help:"If the gateway has no master key yet, keep that in the clear, so that its files open without a passphrase."`

	Serve  serveUSSDCommand   `cmd:"" help:"Answer a mobile operator's callbacks."`
	Key    phoneKeyCommand    `cmd:"" help:"Show a phone's key, and make it if the phone is new."`
	Link   linkPhoneCommand   `cmd:"" help:"Let a phone use an account that has taken its key, or replace its PIN. Prints a starting code."`
	Remove removePhoneCommand `cmd:"" help:"Destroy a phone's key."`
}

func (u *ussdCommand) gateway(s *session) (*ussd.Gateway, error) {
	if err := s.ReadCharter(); err != nil {
		return nil, err
	}
	regions := map[charter.RegionID]*client.Client{}
	for _, region := range s.Charter.Regions {
		connected, err := s.Connect(region.ID)
		if err != nil {
			return nil, err
		}
		regions[region.ID] = connected
	}
	gateway := &ussd.Gateway{
		Dir: s.Path("ussd"), Charter: s.Charter, Log: s.serviceLog(slog.LevelInfo, false),
		Connect: func(region charter.RegionID, secret *charter.Secret) ussd.Ledger { return regions[region].As(secret) },
	}
	var err error
	if gateway.Master, err = u.masterKey(s, gateway); err != nil {
		return nil, err
	}
	return gateway, gateway.SealAll(s.Patience())
}

// masterKey opens the key under which the phones' files are encrypted, or makes the first as "key new" would.
func (u *ussdCommand) masterKey(s *session, gateway *ussd.Gateway) (*charter.Secret, error) {
	if err := gateway.CheckMasterFile(); err != nil {
		return nil, err
	}
	file, err := home.ReadOrCreateKeyFile(gateway.MasterFile(), func(fresh home.KeyFile) (home.KeyFile, error) {
		if s.PassphraseFile == "" && (u.NoPassphrase || localnet.IsLaidOut(s.Path())) {
			return fresh, nil
		}
		fmt.Fprintln(s.Stderr, "The gateway has no master key yet. It makes one, with which to encrypt the phones' keys.")
		return s.keys.Lock(fresh, s.PassphraseFile)
	})
	if err != nil {
		return nil, err
	} else if s.PassphraseFile != "" && file.Locked == nil {
		return nil, failure.Usagef("%s has no passphrase", gateway.MasterFile()).Hinting(`lock it first with "islandline key passphrase"`)
	}
	key, err := s.keys.Unlock(keyring.Key{KeyFile: file, Name: gateway.MasterFile(), Path: gateway.MasterFile()})
	return key.Secret, err
}

type serveUSSDCommand struct {
	Listen  string        `default:"127.0.0.1:7390" help:"Where to listen. Only a loopback address may go without TLS."`
	TLSCert string        `name:"tls-cert" and:"tls" placeholder:"FILE" help:"A PEM certificate that the operator trusts."`
	TLSKey  string        `name:"tls-key" and:"tls" placeholder:"FILE" help:"Its key."`
	Within  time.Duration `default:"6s" help:"Answer within so long, even if the region has not. Keep it below the operator's timeout."`

	Language string `default:"en" placeholder:"TAG" help:"The language of a phone that has not chosen one."`
}

func (c serveUSSDCommand) Run(s *session, u *ussdCommand) error {
	gateway, err := u.gateway(s)
	if err != nil {
		return err
	}
	if gateway.Languages, err = language.Load(s.Path("languages")); err != nil {
		gateway.Log.Error("a language is left out", "error", err)
	}
	if gateway.FirstLanguage = c.Language; language.Find(gateway.Languages, c.Language) == nil {
		return failure.Usagef("--language: there is no sound catalogue %s", s.Path("languages", c.Language+".json"))
	}
	handler, err := gateway.Handler(c.Within)
	if err != nil {
		return err
	}
	listener, origin, err := c.listen(gateway)
	if err != nil {
		return err
	}
	server := &http.Server{
		Handler: handler, ReadTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 8 << 10,
		ErrorLog: slog.NewLogLogger(gateway.Log.Handler(), slog.LevelWarn),
	}
	ctx, stop := context.WithCancel(s.Ctx)
	var confining sync.WaitGroup
	defer confining.Wait()
	defer stop()
	confining.Go(func() { gateway.KeepConfined(ctx, time.Minute) })
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	s.report(fields{"origin": origin, "token_file": gateway.TokenFile()}, "ready: the callback's URL is %s/ and then the token in %s", origin, gateway.TokenFile())
	select {
	case err := <-failed:
		return err
	case <-s.Ctx.Done():
		return server.Shutdown(context.WithoutCancel(s.Ctx))
	}
}

func (c serveUSSDCommand) listen(gateway *ussd.Gateway) (_ net.Listener, origin string, err error) {
	address, err := net.ResolveTCPAddr("tcp", c.Listen)
	if err != nil {
		return nil, "", failure.Usagef("--listen: %v", err)
	}
	if c.TLSCert == "" && !address.IP.IsLoopback() {
		return nil, "", failure.Usagef("callbacks carry PINs, so %s needs TLS", c.Listen).Hinting("give --tls-cert and --tls-key, or listen on 127.0.0.1 behind a proxy")
	}
	var secure *tls.Config
	if c.TLSCert != "" {
		if secure, err = gateway.TLS(c.TLSCert, c.TLSKey); err != nil {
			return nil, "", err
		}
	}
	listener, err := net.ListenTCP("tcp", address)
	switch {
	case err != nil:
		return nil, "", err
	case c.TLSCert == "":
		return listener, "http://" + listener.Addr().String(), nil
	}
	return tls.NewListener(listener, secure), "https://" + listener.Addr().String(), nil
}

type phoneKeyCommand struct {
	Phone string `arg:"" help:"Such as +254711000222."`
}

func (c phoneKeyCommand) Run(s *session, u *ussdCommand) error {
	gateway, err := u.gateway(s)
	if err != nil {
		return err
	}
	key, err := gateway.Key(s.Patience(), c.Phone)
	if err != nil {
		return err
	}
	return s.report(fields{"key": key, "checksum": checksumOf(key)},
		"%s\nIts checksum is %s. Have the account take this key, as by \"islandline key add --confined\", and a daily limit, and then run \"islandline ussd link\".", key, checksumOf(key))
}

type linkPhoneCommand struct {
	Phone   string `arg:"" optional:""`
	Address string `arg:"" optional:""`
	File    string `and:"file" placeholder:"CSV" help:"Rows of phone and address, under that header. It makes the keys too, and replaces no PIN."`
	Out     string `and:"file" short:"o" placeholder:"CSV" help:"With --file: a new file for each phone's state, key and starting code."`
}

func (c linkPhoneCommand) Run(s *session, u *ussdCommand) error {
	if c.File == "" && c.Address == "" || c.File != "" && c.Phone != "" {
		return failure.Usagef("give a phone and an address, or else --file")
	}
	gateway, err := u.gateway(s)
	if err != nil {
		return err
	} else if c.File != "" {
		return c.linkFile(s, gateway)
	}
	address, err := s.keys.ParseAddress(c.Address)
	if err != nil {
		return err
	}
	name, code, err := gateway.Link(s.Patience(), c.Phone, address)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return failure.Usagef("the gateway has no key for %s", c.Phone).Hinting(`make one with "islandline ussd key"`)
	case errors.Is(err, ussd.ErrNotGranted):
		return failure.Newf("%v", err).Hinting(`the member adds it with "islandline key add", or two registrars with "islandline account recover"`)
	case errors.Is(err, ussd.ErrNoLimit):
		return failure.Newf("%v", err).Hinting(`a registrar sets one with "islandline account limit"`)
	case err != nil:
		return err
	}
	written := s.Charter.FormatAddress(address)
	return s.report(fields{"address": written, "name": name, "code": code},
		"%s now uses the account of %s. Give the member the starting code %s, with which to choose a PIN.", c.Phone, cmp.Or(describe.OneLine(name), written), code)
}

type removePhoneCommand struct {
	Phone string `arg:""`
}

func (c removePhoneCommand) Run(s *session, u *ussdCommand) error {
	gateway, err := u.gateway(s)
	if err != nil {
		return err
	}
	key, err := gateway.Remove(s.Patience(), c.Phone)
	if err != nil {
		return err
	}
	return s.report(fields{"key": key}, "%s can no longer be used. Its key was %s.\nIf the account has no other, two registrars must recover it.", c.Phone, key)
}
