package keyring

import (
	"errors"
	"iter"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/failure"
)

// FindPurse gives an actor the one of some accounts that is a purse of its key's own account.
// If none is, the actor comes back as it was, beside the error.
func (k *Keyring) FindPurse(traveller *Actor, addresses []string) (*Actor, error) {
	for purse, err := range k.pursesAmong(traveller, addresses, traveller.Key.Account) {
		if IsInDoubt(err) {
			return k.purseInDoubt(traveller, err)
		} else if err != nil {
			return nil, err
		}
		traveller.AccountID = purse.id
		return traveller, k.checkPurse(traveller.Key, purse.account)
	}
	none := failure.Newf("the key %s has no account in %s that is a purse of %s", traveller.Key.Name, traveller.Region.Name, traveller.Key.Account)
	if len(addresses) > 0 {
		return traveller, none.Hinting("a travel purse opens when its first money arrives. To use %s, name it with --account", strings.Join(addresses, " or "))
	}
	return traveller, none.Hinting("a travel purse opens when its first money arrives, by link or by boat")
}

// IsInDoubt reports whether an error says that a purse is shown to nobody. A key can still be revoked there.
func IsInDoubt(err error) bool { return err != nil && failure.Of(err).Code == client.CodeInDoubt }

// purseInDoubt finds a purse that cannot be read.
func (k *Keyring) purseInDoubt(traveller *Actor, unread error) (*Actor, error) {
	addresses, err := traveller.FindPurse(k.Patience(), traveller.Key.Account)
	if err != nil || len(addresses) == 0 {
		return nil, unread
	}
	address, err := k.Charter.ParseAddress(addresses[0])
	traveller.AccountID = address.Account
	return traveller, err
}

type foundPurse struct {
	id      charter.AccountID
	account client.Account
}

// pursesAmong yields those of some accounts that are purses of a home. It reads each only in its turn, and ends at an error.
func (k *Keyring) pursesAmong(traveller *Actor, addresses []string, home string) iter.Seq2[foundPurse, error] {
	return func(yield func(foundPurse, error) bool) {
		for _, written := range addresses {
			var account client.Account
			address, err := k.Charter.ParseAddress(written)
			if err == nil {
				account, err = traveller.Account(k.Patience(), address.Account)
			}
			if err != nil {
				yield(foundPurse{}, err)
				return
			}
			if account.Home == home && !yield(foundPurse{address.Account, account}, nil) {
				return
			}
		}
	}
}

func (k *Keyring) checkPurse(key Key, purse client.Account) error {
	address, err := k.Charter.ParseAddress(purse.Home)
	if err != nil {
		return err
	}
	atHome, err := k.Actor(key, address)
	if err != nil {
		return err
	}
	if err = atHome.CheckPurse(k.Patience(), purse); errors.Is(err, client.ErrDisowned) {
		return failure.Newf("%s does not know %s as the purse of %s. Nothing was done", atHome.Region.Name, purse.Address, purse.Home).
			Hinting("if the purse has just been replaced, wait for the next link or boat. Otherwise tell a registrar, since a thief may have made it up. To use it all the same, name it with --account")
	}
	return err
}

// AccountsOf returns a member's home account, and each of its purses that lists her key. One of them is member itself.
func (k *Keyring) AccountsOf(member *Actor) ([]*Actor, error) {
	home := member
	summary, err := member.Account(k.Patience(), member.AccountID)
	if err != nil {
		return nil, err
	}
	if summary.Home != "" {
		address, err := k.Charter.ParseAddress(summary.Home)
		if err != nil {
			return nil, err
		}
		if home, err = k.Actor(member.Key, address); err != nil {
			return nil, err
		}
		if summary, err = home.Account(k.Patience(), home.AccountID); err != nil {
			return nil, err
		}
	}
	accounts := []*Actor{home}
	if home != member {
		accounts = append(accounts, member)
	}
	for _, purse := range summary.Purses {
		if purse.Region == member.Region.Name {
			continue
		}
		found, err := k.pursesIn(purse.Region, member.Key, summary.Address)
		if err != nil {
			return nil, err
		}
		accounts = append(accounts, found...)
	}
	return accounts, nil
}

// pursesIn returns none if the first load has yet to arrive.
func (k *Keyring) pursesIn(name string, key Key, home string) (purses []*Actor, err error) {
	region, err := k.ParseRegion(name)
	if err != nil {
		return nil, err
	}
	traveller, err := k.Actor(key, charter.Address{Region: region.ID})
	if err != nil {
		return nil, err
	}
	addresses, err := traveller.FindAccounts(k.Patience())
	if err != nil {
		return nil, err
	}
	for purse, err := range k.pursesAmong(traveller, addresses, home) {
		if err != nil {
			return nil, err
		}
		spender := *traveller
		spender.AccountID = purse.id
		purses = append(purses, &spender)
	}
	return purses, nil
}

func (k *Keyring) PresentPurse(traveller Actor, home string) (client.Account, error) {
	traveller.Key.Account = home
	addresses, err := traveller.FindAccounts(k.Patience())
	if err != nil {
		return client.Account{}, err
	}
	present, err := k.FindPurse(&traveller, addresses)
	if err != nil {
		return client.Account{}, err
	}
	return present.Account(k.Patience(), present.AccountID)
}

// Home may replace a travel purse between two commands, and the second then acts for another account.

// ReplacedPurses returns those that an actor's account has replaced, oldest first, and whether there are more that its key may not read.
func (k *Keyring) ReplacedPurses(by *Actor) (purses []charter.AccountID, more bool, err error) {
	if by.AccountID == charter.Treasury || k.AddressOf(by) == by.Key.Account {
		return nil, false, nil
	}
	account, err := by.Account(k.Patience(), by.AccountID)
	for _, written := range account.Replaced {
		address, err := k.Charter.ParseAddress(written)
		if err != nil {
			return nil, false, err
		}
		purses = append(purses, address.Account)
	}
	return purses, account.ReplacedOthers, err
}
