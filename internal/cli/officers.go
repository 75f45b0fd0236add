package cli

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// A role is an office that the charter gives to keys in each region.
type role struct {
	name string
	keys func(*charter.Region) []charter.Key
}

var (
	registrar = role{"registrar", func(r *charter.Region) []charter.Key { return r.Registrars }}
	treasurer = role{"treasurer", func(r *charter.Region) []charter.Key { return r.Treasurers }}
	operator  = role{"operator", func(r *charter.Region) []charter.Key { return r.Operators }}
)

// regionsOf returns the regions, within --region, where a key holds a role.
func (s *session) regionsOf(key heldKey, role role) (regions []*charter.Region) {
	for i := range s.charter.Regions {
		region := &s.charter.Regions[i]
		if (s.Region == "" || s.Region == region.Name) && slices.Contains(role.keys(region), key.Public()) {
			regions = append(regions, region)
		}
	}
	return regions
}

// officers returns one actor for each region where a held key has the role.
func (s *session) officers(role role) (officers []*actor, err error) {
	if err := s.readCharter(); err != nil {
		return nil, err
	}
	if s.Region != "" {
		if _, err := s.parseRegion(s.Region); err != nil {
			return nil, err
		}
	}
	keys, err := s.candidates()
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		for _, region := range s.regionsOf(key, role) {
			if slices.ContainsFunc(officers, func(other *actor) bool { return other.region == region }) {
				continue
			}
			officer, err := s.actor(key, charter.Address{Region: region.ID, Account: charter.Treasury})
			if err != nil {
				return nil, err
			}
			officers = append(officers, officer)
		}
	}
	slices.SortFunc(officers, func(a, b *actor) int { return int(a.region.ID) - int(b.region.ID) })
	return officers, nil
}

// officer returns the one region where a held key has the role.
func (s *session) officer(role role) (*actor, error) {
	switch officers, err := s.officers(role); {
	case err != nil:
		return nil, err
	case len(officers) == 0:
		return nil, usagef("this needs the key of one of the region's %ss", role.name).
			hinting(`"islandline key list" shows the keys you hold, and --as names one`)
	case len(officers) > 1:
		return nil, usagef("you are %s in %d regions", role.name, len(officers)).hinting("name one with --region")
	default:
		return officers[0], nil
	}
}

// watchers returns the officers of the first role for which we hold a key, or
// failing that, a stranger to each region.
func (s *session) watchers(roles ...role) (watchers []*actor, err error) {
	for _, role := range roles {
		if watchers, err = s.officers(role); err != nil || len(watchers) > 0 {
			return watchers, err
		}
	}
	for i, region := range s.charter.Regions {
		if s.Region == "" || s.Region == region.Name {
			stranger, err := s.connect(region.ID)
			if err != nil {
				return nil, err
			}
			watchers = append(watchers, &actor{Client: stranger, region: &s.charter.Regions[i]})
		}
	}
	return watchers, nil
}
