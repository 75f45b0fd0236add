package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// ErrDisowned means that a purse's home names another. Either home has just replaced it, or a thief of home's keys made it up.
var ErrDisowned = errors.New("the account's home does not know that travel purse")

// homePatience is a few round trips by satellite. A purse is for when home is out of reach, so the wait must be short.
const homePatience = 2 * time.Second

// CheckPurse asks the client's region whether a purse abroad is the one that it keeps for its account here.
// It returns [ErrDisowned] if not. A home that does not answer, or has forgotten the purse, strands no traveller: the error is then nil.
func (c *Client) CheckPurse(ctx context.Context, purse Account) error {
	home, err := c.charter.ParseAddress(purse.Home)
	if err != nil {
		return err
	}
	abroad, err := c.charter.ParseAddress(purse.Address)
	if err != nil {
		return err
	}
	if home.Region != c.region || c.signer == nil {
		return errors.New("a purse is checked at its home, with one of its account's keys")
	}
	// Only she can have given a key to a purse that her key founded alone. One of level 1 has no anchor to check.
	hers := certificate.Deed{Founders: []charter.Key{c.signer.secret.Key()}}
	if purse.Anchor.IsZero() || purse.Anchor == hers.Anchor(home) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, homePatience)
	defer cancel()
	account, _ := c.Account(ctx, home.Account)
	if slices.ContainsFunc(account.Purses, func(known Purse) bool {
		return known.Region == c.charter.RegionName(abroad.Region) && known.Anchor != purse.Anchor
	}) {
		return ErrDisowned
	}
	return nil
}
