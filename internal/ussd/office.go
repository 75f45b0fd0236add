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
	"kestrelsound.coop/islandline/internal/durable"
)

// Why an account cannot be linked.
var (
	ErrNotGranted = errors.New("the phone's key may not spend from that account")
	ErrNoLimit    = errors.New("the account has no daily limit")
)

// Key returns a phone's public key, which it makes if the phone is new.
func (g *Gateway) Key(number string) (key charter.Key, err error) {
	fresh := &phone{Secret: charter.NewSecret()}
	if fresh.path, err = g.pathOf(number); err != nil {
		return key, err
	}
	if err := durable.MakeDir(durable.Local, filepath.Dir(fresh.path), 0o700); err != nil {
		return key, err
	}
	if err := fresh.write(durable.CreateFile); err != nil && !errors.Is(err, fs.ErrExist) {
		return key, err
	}
	p, err := g.open(number)
	if err != nil {
		return key, err
	}
	defer p.unlock()
	return p.Secret.Key(), nil
}

// Link lets a phone use an account that has taken its key, and returns the account's name and a starting code.
// The code replaces any PIN, and is good only for choosing one. The address must be given, since anyone may add any key to their own account.
func (g *Gateway) Link(ctx context.Context, number string, address charter.Address) (name, code string, err error) {
	p, err := g.open(number)
	if err != nil {
		return "", "", err
	}
	defer p.unlock()
	account, err := g.Connect(address.Region, p.Secret).Account(ctx, address.Account)
	switch {
	case client.CodeOf(err) == client.CodeForbidden, err == nil && !slices.Contains(account.Keys, client.AccountKey{Key: p.Secret.Key()}):
		return "", "", ErrNotGranted
	case err != nil:
		return "", "", err
	case account.Limit == nil:
		return "", "", ErrNoLimit
	case p.Account != "" && p.Account != account.Address:
		return "", "", fmt.Errorf("that phone uses %s; remove it first, so that each account has a key of its own", p.Account)
	}
	digits, err := rand.Int(rand.Reader, big.NewInt(1e8))
	if err != nil {
		return "", "", err
	}
	code = fmt.Sprintf("%08d", digits)
	p.Account = account.Address
	p.PIN = pin{Digest: p.digestOf("pin", code), Starting: true}
	return account.Name, code, p.save()
}

// Remove destroys a phone's key, and returns its public half.
func (g *Gateway) Remove(number string) (charter.Key, error) {
	p, err := g.open(number)
	if err != nil {
		return charter.Key{}, err
	}
	defer p.unlock()
	return p.Secret.Key(), durable.Remove(durable.Local, p.path)
}
