package cli

import "kestrelsound.coop/islandline/charter"

// accountsOf returns a member's home account, and each of its purses that lists her key. One of them is member itself.
func (s *session) accountsOf(member *actor) ([]*actor, error) {
	home := member
	summary, err := member.Account(s.patience(), member.account)
	if err != nil {
		return nil, err
	}
	if summary.Home != "" {
		address, err := s.charter.ParseAddress(summary.Home)
		if err != nil {
			return nil, err
		}
		if home, err = s.actor(member.key, address); err != nil {
			return nil, err
		}
		if summary, err = home.Account(s.patience(), home.account); err != nil {
			return nil, err
		}
	}
	accounts := []*actor{home}
	if home != member {
		accounts = append(accounts, member)
	}
	for _, purse := range summary.Purses {
		if purse.Region == member.region.Name {
			continue
		}
		found, err := s.pursesIn(purse.Region, member.key, summary.Address)
		if err != nil {
			return nil, err
		}
		accounts = append(accounts, found...)
	}
	return accounts, nil
}

// pursesIn returns none if the first load has yet to arrive.
func (s *session) pursesIn(name string, key heldKey, home string) (purses []*actor, err error) {
	region, err := s.parseRegion(name)
	if err != nil {
		return nil, err
	}
	traveller, err := s.actor(key, charter.Address{Region: region.ID})
	if err != nil {
		return nil, err
	}
	addresses, err := traveller.FindAccounts(s.patience())
	if err != nil {
		return nil, err
	}
	for _, written := range addresses {
		address, err := s.charter.ParseAddress(written)
		if err != nil {
			return nil, err
		}
		account, err := traveller.Account(s.patience(), address.Account)
		if err != nil {
			return nil, err
		}
		if purse := *traveller; account.Home == home {
			purse.account = address.Account
			purses = append(purses, &purse)
		}
	}
	return purses, nil
}
