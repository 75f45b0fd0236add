package keyring

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
)

// A Role is an office that the charter gives to keys in each region.
type Role struct {
	Name string
	Keys func(*charter.Region) []charter.Key
}

var (
	Registrar = Role{"registrar", func(r *charter.Region) []charter.Key { return r.Registrars }}
	Treasurer = Role{"treasurer", func(r *charter.Region) []charter.Key { return r.Treasurers }}
	Operator  = Role{"operator", func(r *charter.Region) []charter.Key { return r.Operators }}
	AnyOffice = Role{"officer", (*charter.Region).Officers}
)

// regionsOf returns the regions, within --region, where a key holds a role.
func (k *Keyring) regionsOf(key Key, role Role) (regions []*charter.Region) {
	for i := range k.Charter.Regions {
		region := &k.Charter.Regions[i]
		if (k.Region == "" || k.Region == region.Name) && slices.Contains(role.Keys(region), key.Public()) {
			regions = append(regions, region)
		}
	}
	return regions
}

// Officers returns one actor for each region where a held key has the role.
func (k *Keyring) Officers(role Role) (officers []*Actor, err error) {
	if err := k.ReadCharter(); err != nil {
		return nil, err
	}
	if k.Region != "" {
		if _, err := k.ParseRegion(k.Region); err != nil {
			return nil, err
		}
	}
	keys, err := k.Candidates()
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		for _, region := range k.regionsOf(key, role) {
			if slices.ContainsFunc(officers, func(other *Actor) bool { return other.Region == region }) {
				continue
			}
			officer, err := k.Actor(key, charter.Address{Region: region.ID, Account: charter.Treasury})
			if err != nil {
				return nil, err
			}
			officers = append(officers, officer)
		}
	}
	slices.SortFunc(officers, func(a, b *Actor) int { return int(a.Region.ID) - int(b.Region.ID) })
	return officers, nil
}

// Officer returns the one region where a held key has the role.
func (k *Keyring) Officer(role Role) (*Actor, error) {
	switch officers, err := k.Officers(role); {
	case err != nil:
		return nil, err
	case len(officers) == 0:
		return nil, failure.Usagef("this needs the key of one of the region's %ss", role.Name).
			Hinting(`"islandline key list" shows the keys you hold, and --as names one`)
	case len(officers) > 1:
		return nil, failure.Usagef("you are %s in %d regions", role.Name, len(officers)).Hinting("name one with --region")
	default:
		return officers[0], nil
	}
}

// OperatorOrOfficer returns an operator, or any other officer if no operator's key is held.
func (k *Keyring) OperatorOrOfficer() (*Actor, error) {
	if operators, err := k.Officers(Operator); err != nil || len(operators) > 0 {
		return k.Officer(Operator)
	}
	return k.Officer(AnyOffice)
}

// Watchers returns the officers of the first role for which we hold a key, or
// failing that, a stranger to each region.
func (k *Keyring) Watchers(roles ...Role) (watchers []*Actor, err error) {
	for _, role := range roles {
		if watchers, err = k.Officers(role); err != nil || len(watchers) > 0 {
			return watchers, err
		}
	}
	for i, region := range k.Charter.Regions {
		if k.Region == "" || k.Region == region.Name {
			stranger, err := k.Connect(region.ID)
			if err != nil {
				return nil, err
			}
			watchers = append(watchers, &Actor{Client: stranger, Region: &k.Charter.Regions[i]})
		}
	}
	return watchers, nil
}

// AnyOfficer returns a held key to which regions show their statements, or nil.
func (k *Keyring) AnyOfficer() *charter.Secret {
	keys, _ := k.Candidates() // A region that then withholds them is reported.
	for _, key := range keys {
		if !k.Charter.InOffice(key.Public()) {
			continue
		}
		key, err := k.Unlock(key)
		if err == nil {
			return key.Secret
		}
		fmt.Fprintln(k.Stderr, "islandline:", err)
	}
	return nil
}

// Follower returns the key with which to follow, in its region.
func (k *Keyring) Follower() (*Actor, error) {
	if err := k.ReadCharter(); err != nil {
		return nil, err
	}
	key, err := k.ChosenKey("the follower's", func(Key) bool { return true })
	if err != nil {
		return nil, err
	}
	region := &k.Charter.Regions[0]
	switch named := slices.IndexFunc(k.Charter.Regions, func(region charter.Region) bool { return region.Follower == key.Public() }); {
	case k.Region != "":
		if region, err = k.ParseRegion(k.Region); err != nil {
			return nil, err
		}
	case named >= 0:
		region = &k.Charter.Regions[named]
	case len(k.Charter.Regions) > 1:
		return nil, failure.Usagef("the network has %d regions", len(k.Charter.Regions)).Hinting("name the one to follow with --region")
	}
	return k.Actor(key, charter.Address{Region: region.ID})
}

// NearestRegion is for errands that any region can do. Others may be out of
// reach for weeks, so unless --region says otherwise it is one where a held key
// has an account or an office.
func (k *Keyring) NearestRegion() (*charter.Region, error) {
	if k.Region != "" {
		return k.ParseRegion(k.Region)
	}
	keys, err := k.Candidates()
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if address, err := k.Charter.ParseAddress(key.Account); err == nil {
			return k.Charter.Region(address.Region), nil
		}
		if offices := slices.Concat(k.regionsOf(key, Operator), k.regionsOf(key, Treasurer), k.regionsOf(key, Registrar)); len(offices) > 0 {
			return offices[0], nil
		}
	}
	return &k.Charter.Regions[0], nil
}

// InReach returns an officer's key in each of some regions, or nil for one that does not soon answer.
func (k *Keyring) InReach(by *Actor, regions []charter.RegionID) ([]*Actor, error) {
	ctx, cancel := context.WithTimeout(k.Ctx, office.DraftPatience)
	defer cancel()
	reached := make([]*Actor, len(regions))
	var asking sync.WaitGroup
	defer asking.Wait()
	for i, region := range regions {
		abroad, err := k.Actor(by.Key, charter.Address{Region: region})
		if err != nil {
			return nil, err
		}
		asking.Go(func() {
			if _, err := abroad.Time(ctx); err == nil {
				reached[i] = abroad
			}
		})
	}
	return reached, nil
}
