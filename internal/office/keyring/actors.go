package keyring

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/order"
)

// An Actor is a key at work on an account. Officers work on the treasury's.
type Actor struct {
	*client.Client
	Key       Key
	Region    *charter.Region
	AccountID charter.AccountID
	// Presumed means that only its key's name named the treasury, and the region has yet to say that the key has no other account.
	Presumed bool
}

// Actor unlocks a key, and connects it to an account's region.
func (k *Keyring) Actor(key Key, address charter.Address) (*Actor, error) {
	key, err := k.Unlock(key)
	if err := cmp.Or(err, k.Given.CheckHeeded()); err != nil {
		return nil, err
	}
	connected, err := k.Connect(address.Region)
	if err != nil {
		return nil, err
	}
	return &Actor{Client: connected.As(key.Secret), Key: key, Region: k.Charter.Region(address.Region), AccountID: address.Account}, nil
}

func (k *Keyring) AddressOf(a *Actor) string {
	return k.Charter.FormatAddress(charter.Address{Region: a.Region.ID, Account: a.AccountID})
}

// Member returns the account that the chosen key spends: its own, a treasury,
// or with --region, its travel purse there. If it could be either of the first two,
// --account must say which.
func (k *Keyring) Member() (*Actor, error) {
	if err := k.ReadCharter(); err != nil {
		return nil, err
	}
	k.Given.Heed("account", "region")
	if k.Account == "treasury" {
		return k.Officer(Treasurer)
	}
	key, err := k.ChosenKey("an account's", func(key Key) bool { return key.Account != "" })
	if err != nil {
		return nil, err
	}
	if k.Account != "" {
		return k.NamedAccount(key)
	}
	own, err := k.Charter.ParseAddress(key.Account)
	hasOwn := err == nil
	treasuries := k.regionsOf(key, Treasurer)
	switch {
	case len(treasuries) > 0 && hasOwn && own.Account != charter.Treasury:
		return nil, EitherAccount(key, key.Account, treasuries[0])
	case len(treasuries) == 1:
		return k.presumeTreasury(key, treasuries[0])
	case hasOwn && (k.Region == "" || k.Region == k.RegionName(own.Region)):
		return k.Actor(key, own)
	}
	return k.findAccount(key)
}

// presumeTreasury is for a treasurer's key that has no other account, as far as this machine knows.
// Its holder may have one elsewhere and be thinking of her purse, so she must have named the key for the office alone.
func (k *Keyring) presumeTreasury(key Key, region *charter.Region) (*Actor, error) {
	if k.As == "" || key.Name != Treasurer.Name && key.Name != region.Name+"-"+Treasurer.Name {
		return nil, failure.Usagef("the key %s may use the treasury of %s, which is used only when it is named", key.Name, region.Name).
			Hinting(`name it with --account treasury, or your own account with --account ADDRESS`)
	}
	treasury, err := k.Actor(key, charter.Address{Region: region.ID, Account: charter.Treasury})
	if err != nil {
		return nil, err
	}
	treasury.Presumed = true
	return treasury, nil
}

// EitherAccount is the failure for a key that has both an account of its own and a treasury.
func EitherAccount(key Key, own string, treasury *charter.Region) error {
	return failure.Usagef("the key %s may use both %s and the treasury of %s", key.Name, own, treasury.Name).
		Hinting(`name one with --account: its address, or "treasury"`)
}

// NamedAccount returns the one that --account names.
func (k *Keyring) NamedAccount(key Key) (*Actor, error) {
	address, err := k.Charter.ParseAddress(k.Account)
	if err != nil {
		return nil, badAddress(err)
	}
	k.Given.Heed("region")
	if k.Region != "" && k.Region != k.RegionName(address.Region) {
		return nil, failure.Usagef("%s is not in %s", k.Account, k.Region)
	}
	return k.Actor(key, address)
}

// findAccount asks a region for a key's travel purse there. Anyone may add any key to their own
// account, so no other account that lists the key is taken for its holder's until she names it.
func (k *Keyring) findAccount(key Key) (*Actor, error) {
	if k.Region == "" {
		return nil, failure.Usagef("the key %s has no account that this machine knows of", key.Name).
			Hinting(`if it has been given one, run "islandline key use ADDRESS"; add --region to see which accounts list it`)
	}
	region, err := k.ParseRegion(k.Region)
	if err != nil {
		return nil, err
	}
	found, err := k.Actor(key, charter.Address{Region: region.ID})
	if err != nil {
		return nil, err
	}
	addresses, err := found.FindAccounts(k.Patience())
	if err != nil {
		return nil, err
	}
	if key.Account != "" {
		return k.FindPurse(found, addresses)
	}
	if len(addresses) == 0 {
		return nil, failure.Newf("the key %s has no account in %s", key.Name, region.Name)
	}
	return nil, failure.Usagef("the key %s is listed by %s, but anyone may add any key to their own account", key.Name, strings.Join(addresses, " and ")).
		Hinting(`check your address with whoever gave you the account, and run "islandline key use ADDRESS"`)
}

// SignerOf returns an actor with the key that --as names, or else with one that signed the order.
func (k *Keyring) SignerOf(signed *order.Signed) (*Actor, error) {
	keys, err := k.Candidates()
	if err != nil {
		return nil, err
	}
	at := slices.IndexFunc(keys, func(key Key) bool { return k.As != "" || slices.Contains(signed.Keys(), key.Public()) })
	if at < 0 {
		return nil, errors.New("the key that signed it is not here")
	}
	return k.Actor(keys[at], charter.Address{Region: signed.Region, Account: signed.Account})
}
