package ussd

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"path/filepath"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// Why an account cannot be linked.
var (
	ErrNotGranted = errors.New("the phone's key may not spend from that account")
	ErrNoLimit    = errors.New("the account has no daily limit")
)

// Key returns a phone's public key, which it makes if the phone is new.
func (g *Gateway) Key(ctx context.Context, number string) (key charter.Key, err error) {
	fresh, err := g.phoneAt(number)
	if err != nil {
		return key, err
	}
	fresh.Secret = charter.NewSecret()
	if err := durable.MakeDir(durable.Local, filepath.Dir(fresh.path), 0o700); err != nil {
		return key, err
	}
	if err := fresh.write(durable.CreateFile); err != nil && !errors.Is(err, fs.ErrExist) {
		return key, err
	}
	p, err := g.peek(ctx, number)
	if err != nil {
		return key, err
	}
	return p.Secret.Key(), nil
}

// Link lets a phone use an account that has taken its key, and returns the account's name and a starting code.
// The code replaces any PIN, and is good only for choosing one. The address must be given, since anyone may add any key to their own account.
func (g *Gateway) Link(ctx context.Context, number string, address charter.Address) (name, code string, err error) {
	digits, err := rand.Int(rand.Reader, big.NewInt(startingCodes))
	if err != nil {
		return "", "", err
	}
	code = fmt.Sprintf("%08d", digits)
	_, name, err = g.link(ctx, number, address, func(p *phone) { p.start(code) })
	return name, code, err
}

// startingCodes have eight digits.
const startingCodes = 1e8

func (p *phone) start(code string) { p.PIN = pin{Digest: p.digestOf("pin", code), Starting: true} }

func (g *Gateway) link(ctx context.Context, number string, address charter.Address, setPIN func(*phone)) (_ *phone, name string, err error) {
	seen, err := g.peek(ctx, number)
	if err != nil {
		return nil, "", err
	}
	account, err := g.admit(ctx, seen.Secret, address)
	if err != nil {
		return nil, "", err
	}
	p, err := g.open(ctx, number)
	if err != nil {
		return nil, "", err
	}
	defer p.unlock()
	if p.Secret.Key() != seen.Secret.Key() {
		return nil, "", ErrNotGranted // It has been given a new key meanwhile.
	} else if err := p.mayUse(account.Address); err != nil {
		return nil, "", err
	}
	setPIN(p)
	p.Account = account.Address
	return p, account.Name, p.save()
}

// admit confines a key to an account that a phone may use.
func (g *Gateway) admit(ctx context.Context, secret *charter.Secret, address charter.Address) (client.Account, error) {
	account, err := g.Connect(address.Region, secret).Account(ctx, address.Account)
	spends := func(held client.AccountKey) bool { return held.Key == secret.Key() && !held.ReadOnly }
	switch {
	case client.CodeOf(err) == client.CodeForbidden, err == nil && !slices.ContainsFunc(account.Keys, spends):
		return account, ErrNotGranted
	case err != nil:
		return account, err
	case account.Home != "":
		return account, fmt.Errorf("that is a travel purse; link the phone to its home account, %s", account.Home)
	case account.Limit == nil:
		return account, ErrNoLimit
	}
	if err := g.confine(ctx, secret, account); client.CodeOf(err) != client.CodeTooNew {
		return account, err
	}
	return account, nil // KeepConfined waits for level 3.
}

// Remove destroys a phone's key, and returns its public half.
func (g *Gateway) Remove(ctx context.Context, number string) (charter.Key, error) {
	p, err := g.open(ctx, number)
	if err != nil {
		return charter.Key{}, err
	}
	defer p.unlock()
	return p.Secret.Key(), durable.Remove(durable.Local, p.path)
}
